package door

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestADoorWhoseLockIsGoneGivesNothing(t *testing.T) {
	f := newFixture(t, 3)
	f.stock(1, 3)
	must.Get(0, os.Remove(filepath.Join(f.dir, "lock")))
	f.refuses(503, "just now")
	f.loggedOnce("lost its lock")
	f.restart()
	f.gives(3)
}

// A read at the start of /proc/self/mem gives EIO, as a disk that has gone away does.
func TestInvitationsThatCannotBeReadAreNotPassedOver(t *testing.T) {
	f, s := newFixture(t, 3), &stock{File: must.Get(os.Open("/proc/self/mem")), count: 3}
	defer s.Close()
	given := f.dispenser.tally.at(time.Now())
	if f.dispenser.draw(s, given, 1); given.Given[s.id] != 0 {
		t.Errorf("%d would be erased", given.Given[s.id])
	}
}

func TestPrepareReplacesNoFileThatItCannotRead(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	for _, name := range []string{CardFile, homedir.FederationFile} {
		path := filepath.Join(t.TempDir(), name)
		must.Get(0, os.Symlink(path, path))
		if Prepare(filepath.Dir(path), fed.Federation, fed.Newsrooms[0]) == nil || homedir.SaveFederation(path, fed.Federation) == nil {
			t.Errorf("%s was replaced", name)
		}
	}
}
