package operator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// FrontOptions are the addresses in a front's file. An empty one is taken from the server's card or settings.
type FrontOptions struct{ Server, Clients, Web string }

// AddFront lists a new front in a server's home, and writes the front's file.
func AddFront(home, name, file string, o FrontOptions) error {
	var key *homedir.FrontKey // once the file may be there
	err := changeFronts(home, func(c homedir.Contents, list homedir.Fronts) error {
		if self, err := c.Federation.Number(c.Key); err == nil {
			o.Server = cmp.Or(o.Server, c.Federation.Server(self).PeerAddress)
		} else if o.Server == "" {
			return fmt.Errorf("the server in %s has no seat: wait until it has, or give its port for peers with --server", home)
		}
		public, private, _ := ed25519.GenerateKey(nil) // it never fails
		f := homedir.Front{
			Name: name, Server: o.Server, Clients: cmp.Or(o.Clients, c.Settings.Listen.Clients), Web: cmp.Or(o.Web, c.Settings.Listen.Web),
			Identity: homedir.FrontKey(c.Key.Card().Identity), Seed: homedir.FrontKey(private.Seed()),
		}
		if err := f.Check(); err != nil {
			return err
		} else if _, taken := list[name]; taken {
			return fmt.Errorf("there is a front called %s already: choose another name, or remove that one first", name)
		} else if len(list) >= homedir.MaxFronts {
			return fmt.Errorf("a server may have %d fronts: remove one first", homedir.MaxFronts)
		} else if !homedir.Missing(file) {
			return fmt.Errorf("%s is in the way: delete it, or name another file with --out", file)
		}
		key = new(homedir.FrontKey(public))
		list[name] = *key
		return f.Save(file)
	})
	if err == nil || key == nil {
		return err
	}
	// A write can fail after it has replaced the list.
	if list, unread := homedir.LoadFronts(filepath.Join(home, homedir.FrontsFile)); unread != nil || list[name] == *key {
		return fmt.Errorf("%w; then see `lanternwall front list`, remove %s if it is there, delete %s, and run this again", err, name, file)
	}
	os.Remove(file)
	return err
}

// RemoveFront takes a front off the list in a server's home. It returns a sentence on what it did.
func RemoveFront(ctx context.Context, home, name string) (string, error) {
	err := changeFronts(home, func(_ homedir.Contents, list homedir.Fronts) error {
		if _, listed := list[name]; !listed {
			return fmt.Errorf("there is no front called %.80q: see `lanternwall front list`", name)
		}
		delete(list, name)
		return nil
	})
	if err != nil {
		return "", err
	}
	port, err := PrivatePortOf(home)
	if err != nil {
		return "", err
	}
	// The server reads its list first. One that runs from another folder counts too, since home may be a copy.
	status, err := port.Status(ctx)
	if err != nil {
		return fmt.Sprintf("Removed %s. The server is not serving, and will refuse it.", name), nil
	} else if slices.ContainsFunc(status.Fronts, func(f health.Front) bool { return f.Name == name }) {
		return "", fmt.Errorf("%s is off the list in %s, but the running server still has it: check that this is its folder, and see `lanternwall status`", name, home)
	}
	return fmt.Sprintf("Removed %s. The server has cut it off. Take its address out of your DNS or balancer.", name), nil
}

// changeFronts saves what change makes of a home's list. No other command changes it meanwhile.
func changeFronts(home string, change func(homedir.Contents, homedir.Fronts) error) error {
	c, err := loadServerHome(home)
	if err != nil {
		return err
	}
	if info, state, _ := durable.Stat(c.Path(homedir.KeyFile)); state != durable.Present || !ownedByUser(info) { // the server could not read the list
		return fmt.Errorf("%s belongs to another user: run this as the one who runs the server, with sudo -u", home)
	}
	path := c.Path(homedir.FrontsFile)
	ctx, cancel := context.WithTimeout(context.Background(), logTimeout)
	defer cancel()
	lock := flock.New(path + ".lock")
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return fmt.Errorf("cannot lock %s (%w): if another `lanternwall front` is changing it, try again when that has finished", path, err)
	}
	defer lock.Unlock()
	list, err := homedir.LoadFronts(path)
	if err == nil {
		err = change(c, list)
	}
	if err != nil {
		return err
	}
	return list.Save(path)
}

func loadServerHome(home string) (homedir.Contents, error) {
	if _, err := PrivatePortOf(home); err != nil { // which has the advice for a wrong folder
		return homedir.Contents{}, err
	}
	return homedir.Load(home)
}

// ListFronts prints the fronts of a server, which may be stopped.
func ListFronts(ctx context.Context, home string, out io.Writer) error {
	c, err := loadServerHome(home)
	if err != nil {
		return err
	}
	list, err := homedir.LoadFronts(c.Path(homedir.FrontsFile))
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if status, err := StatusOf(ctx, home); len(list) == 0 {
		fmt.Fprintln(w, "This server has no fronts, and holds its clients itself.")
	} else if err != nil {
		fmt.Fprintln(w, "The server is not serving, so no front is linked.")
		printTable(w, "FRONT", slices.Sorted(maps.Keys(list)), func(name string) string { return name })
	} else {
		fmt.Fprintf(w, "The server and its fronts have %d clients, in %d seats.\n", status.Connections, status.MaxConnections)
		printFronts(w, status.Fronts)
	}
	return w.Flush()
}

func printFronts(w io.Writer, fronts []health.Front) {
	printTable(w, "FRONT\tCLIENTS\tSEATS\tCONDITION", fronts, func(f health.Front) string {
		return fmt.Sprintf("%s\t%d\t%d\t%s", f.Name, f.Connections, f.Seats, f.Condition)
	})
}

func (r *Report) assessFronts() {
	if r.FrontListProblem != "" {
		r.advise("This server keeps its last list of fronts, and would let none in after a restart: %s.", sanitize.Text(r.FrontListProblem))
	}
	for _, f := range r.Fronts {
		switch f.Condition {
		case health.FrontUnlinked:
			r.advise("Front %s is not linked. Start it, and let it reach this server's port for peers. If it hangs, kill it. If it is gone for good, run `lanternwall front remove %[1]s`.", f.Name)
		case health.FrontUnwell:
			r.advise("Front %s %s. If it hangs, restart it. If it is overloaded, add another front.", f.Name, f.Trouble)
		}
		if f.Twice {
			r.advise("A second process has lately tried to link as front %s. If you did not start it, the file is stolen: run `lanternwall front remove %[1]s`.", f.Name)
		}
	}
	if r.FrontsProblem != "" {
		r.advise("This server counts as faulty, because %s. Mend that, or add fronts, and tell the other operators if that takes long.", r.FrontsProblem)
	}
}
