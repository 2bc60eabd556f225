package demo

import (
	"fmt"
	"path/filepath"

	"github.com/lanternwall/lanternwall/internal/sys/shell"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
)

func (d *demo) printInstructions(a demoURLs) {
	inBrowser := "Or join from a personal link, which works once:\n\n  " + a.Invitation
	if a.Invitation == "" {
		inBrowser = "This program lacks the door's page. Use a release, or run the demo in a copy of the repository, with Go."
	} else if !browser.Packaged() {
		inBrowser = "The door's page may take a minute to load the first time, while the demo builds it.\n" + inBrowser
	}
	fmt.Fprintf(d.Out, `
Lanternwall is running, with a round every %v.

  Post from your client's page   %s
  Read the bulletin              %s
  Join at a newsroom's door      %[13]s
  Search at a newsroom's desk    %[14]s

%[12]s

Or, in another terminal:

  %[4]s post --home %[5]s "Hello from somewhere in the crowd"
  %[4]s read --federation %[6]s --follow
  %[4]s status --home %[7]s

Then try to break it:

  kill %[8]d %[9]d
      Servers 6 and 7 are gone, and rounds go on.
  kill %[10]d
      So is 5: nothing is published, and post says why.
  %[4]s server --home %[11]s
      It is back, and the waiting posts come out.

All the keys are on this machine, so nothing here is anonymous. Press Ctrl-C to stop.
`, d.Period, a.Client, a.Bulletin, d.Command,
		shell.Quote(filepath.Join(d.Dir, clientDir)), shell.Quote(filepath.Join(d.Dir, federationFile)),
		shell.Quote(d.net.Home(1)),
		d.net.Server(6).PID(), d.net.Server(7).PID(), d.net.Server(5).PID(), shell.Quote(d.net.Home(5)), inBrowser, a.Door, a.Desk)
}
