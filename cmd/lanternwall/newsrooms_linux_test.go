package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestTheSiteNamesTheNewsroomsThatCanInviteNow(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	term := terminal{t, t.TempDir()}
	demo, urls := term.demo("lanternwall")
	term.run(true, "", "newsroom", "init", "--home", "gazette", "--name", "Gazette")
	vote := func(motion ...string) {
		for n := 5; n >= 1; n-- {
			term.until("a vote", func() bool {
				return term.start(append([]string{"lanternwall", "vote"}, append(motion, "--home", fmt.Sprint("d/servers/server", n))...)...).Wait() == nil
			})
		}
	}
	vote("quota", "gazette/card.toml", "5")
	term.until("the new name", func() bool { return strings.Contains(download(urls.Bulletin), "Gazette") })
	vote("suspend", "Test newsroom")
	term.until("the suspended name to go", func() bool {
		page := download(urls.Bulletin)
		return strings.Contains(page, "Gazette") && !strings.Contains(page, "Test newsroom")
	})
	term.stop(demo, os.Interrupt)
}
