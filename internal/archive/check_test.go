//go:build unix

package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCheckEndsOnlyOnceEveryRoundIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		fill(t, open(t, dir), postsLog(5).Rounds)
		flipAt(filepath.Join(dir, "rounds"), 20)
		flipAt(filepath.Join(dir, "index"), 3*indexEntrySize+20)
		a, unreadable := open(t, dir), separatePath(dir, 2)
		check(t, errors.Join(os.Mkdir(filepath.Dir(unreadable), 0o700), os.Symlink(unreadable, unreadable)))
		go a.CheckAll(t.Context())
		time.Sleep(time.Minute)
		synctest.Wait()
		if c := a.Checking(); c == nil || c.Done != 2 || c.Of != 5 || c.Problem == "" {
			t.Fatalf("with round 2 unreadable, it has got to %+v", c)
		}
		check(t, os.Remove(unreadable))
		time.Sleep(time.Minute)
		if synctest.Wait(); a.Checking() != nil || !slices.Equal(a.Wanted(), []uint64{0, 3}) {
			t.Errorf("it has got to %+v, and wants %v", a.Checking(), a.Wanted())
		}
	})
}

func TestTheCheckDoesNotGiveUpAWholeDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := open(t, t.TempDir())
		a.index, a.next, a.check.Of = unreadableFile{a.index.(*os.File)}, 10*maxUnreadable, 10*maxUnreadable
		go a.CheckAll(t.Context())
		time.Sleep(time.Minute)
		if synctest.Wait(); a.Checking() == nil || len(a.Wanted()) > 2*maxUnreadable {
			t.Errorf("it has got to %+v, and wants %d rounds", a.Checking(), len(a.Wanted()))
		}
	})
}
