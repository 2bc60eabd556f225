package operator

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/faulttest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func onDisk(dir, text string) (found bool) {
	must.Get(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		found = found || err == nil && !entry.IsDir() && bytes.Contains(must.Get(os.ReadFile(path)), []byte(text))
		return err
	}))
	return found
}

// A mirror has three rounds, and the only copy of each text. It already withholds a post of the first.
func TestNoFailedCallLosesATextOrBringsOneBack(t *testing.T) {
	slowtest.Mark(t)
	fed, model := federationtest.New(federationtest.Options{}), t.TempDir()
	log := recordtest.New(fed)
	must.Get(0, os.WriteFile(filepath.Join(model, homedir.FederationFile), fed.Marshal(), 0o600))
	a := must.Get(archive.Open(filepath.Join(model, "archive"), fed.Federation))
	for _, text := range []string{"text zero", "text one", "text two"} {
		must.Get(0, a.Append(log.Publish(text, "lawful")))
	}
	a.Close()
	place := func(round uint64) archive.Place {
		if log.Rounds[round].Posts[0].Text == "lawful" {
			return archive.Place{Round: round, Post: 2}
		}
		return archive.Place{Round: round, Post: 1}
	}
	must.Get(Withhold(t.Context(), model, place(0), "why"))
	next := log.Publish("lawful")

	// start does what a mirror does, and passes its archive to use.
	start := func(home string, use func(*archive.Archive) error) error {
		a, err := archive.Open(filepath.Join(home, "archive"), fed.Federation)
		if err != nil {
			return err
		}
		defer a.Close()
		if err := withhold.NewKeeper(filepath.Join(home, withhold.File)).Apply(a); err != nil {
			return err
		}
		return use(a)
	}
	addRound := func(home string) error { return start(home, func(a *archive.Archive) error { return a.Append(next) }) }
	withholds := func(round uint64) func(string) error {
		return func(home string) error {
			_, err := Withhold(t.Context(), home, place(round), "why")
			return err
		}
	}
	for name, test := range map[string]struct {
		lost      string
		operation func(home string) error
		erases    string
		rounds    uint64 // after a success
	}{
		"a start":                     {"", addRound, "text zero", 4},
		"a start without the index":   {"archive/index", addRound, "text zero", 4},
		"a start without the list":    {withhold.File, addRound, "text zero", 4},
		"withholding in an old round": {"", withholds(1), "text one", 3},
		"withholding in the newest":   {"", withholds(2), "text two", 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			faulttest.Each(t, func(t *testing.T, run faulttest.Run) {
				home := t.TempDir()
				must.Get(0, os.CopyFS(home, os.DirFS(model)))
				if test.lost != "" {
					must.Get(0, os.Remove(filepath.Join(home, test.lost)))
				}
				var failure error
				if run(func() { failure = test.operation(home) }); failure == nil && onDisk(home, test.erases) {
					t.Error("it reports success, and the text is on the disk")
				}
				err := start(home, func(a *archive.Archive) error {
					if a.NextRound() < 3 || failure == nil && a.NextRound() != test.rounds {
						t.Errorf("%d rounds are left, after %v", a.NextRound(), failure)
					}
					for n := range a.NextRound() {
						encoded, err := a.Bytes(n)
						r, parseErr := record.ParseRound(encoded)
						if err != nil || parseErr != nil {
							return errors.Join(err, parseErr)
						}
						for i, post := range r.Posts {
							text := log.Rounds[n].Posts[i].Text
							has, may := text == "text zero" || text == test.erases && failure == nil, text == test.erases
							if withheld := post.Withheld != nil; withheld && !has && !may || !withheld && has {
								t.Errorf("%q is withheld: %v, after %v", text, withheld, failure)
							}
						}
					}
					return nil
				})
				if err == nil && failure != nil {
					err = test.operation(home)
				}
				if err != nil || onDisk(home, test.erases) {
					t.Errorf("on a sound disk it then gives %v, or leaves the text", err)
				}
			})
		})
	}
}
