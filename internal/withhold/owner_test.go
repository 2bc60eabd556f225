package withhold

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// archiveOfOnePost returns an archive of a federation of that name, and the place of its post.
func archiveOfOnePost(t *testing.T, name string) (*archive.Archive, archive.Place) {
	secrets := federationtest.New(federationtest.Options{Name: name})
	a := must.Get(archive.Open(t.TempDir(), secrets.Federation))
	t.Cleanup(func() { a.Close() })
	r := recordtest.New(secrets).Publish("a text")
	must.Get(0, a.Append(r))
	return a, archive.Place{Round: r.Number, Post: 1}
}

func TestAListErasesNothingInAnotherFederation(t *testing.T) {
	for name, text := range map[string]string{
		"by hand":            "# Why.\n[[withheld]]\nround = 0\npost = 1\nreason = 'why'",
		"an older program's": opening + "\nversion = 2\n[[withheld]]\nround = 0\npost = 1\nreason = 'why'\nserial = 1\n" + closing + "\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			own, place := archiveOfOnePost(t, "one")
			other, _ := archiveOfOnePost(t, "another")
			path := filepath.Join(t.TempDir(), File)
			k := NewKeeper(path)
			must.Get(0, errors.Join(os.WriteFile(path, []byte(text), 0o600), k.Apply(own)))
			ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval/2)
			defer cancel()
			k.Watch(ctx, slog.New(slog.DiscardHandler))
			if now := string(must.Get(os.ReadFile(path))); !strings.HasPrefix(now, text) {
				t.Errorf("%s: the list has become %q", name, now)
			}
			for range 2 { // and again after a command has changed it
				if err := NewKeeper(path).Apply(other); err == nil || len(other.Notices()) > 0 {
					t.Errorf("%s: it has erased %v of another federation: %v", name, other.Notices(), err)
				}
				if err := NewKeeper(path).Apply(own); err != nil || own.Notices()[place] != "why" {
					t.Errorf("%s: it is not in force in its own federation: %v", name, err)
				}
				must.Get(0, Save(path, must.Get(Load(path))))
			}
		})
	}
}

// The mirror's whole folder comes back from a backup. Nothing else knew of the withholding.
func TestARestoredMirrorStillWithholds(t *testing.T) {
	knownbug.Mark(t, "restored-withholding")
	a, place := archiveOfOnePost(t, "one")
	backup := filepath.Join(t.TempDir(), "archive")
	must.Get(0, os.CopyFS(backup, os.DirFS(a.Dir())))
	path := filepath.Join(t.TempDir(), File)
	must.Get(0, errors.Join(Save(path, List{place: {"why", 1}}), NewKeeper(path).Apply(a), os.Remove(path)))
	restored := must.Get(archive.Open(backup, a.Federation()))
	defer restored.Close()
	if must.Get(0, NewKeeper(path).Apply(restored)); restored.Notices()[place] == "" {
		t.Error("it serves the text again")
	}
}
