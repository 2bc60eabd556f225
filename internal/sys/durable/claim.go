package durable

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// ErrGone means that a path has stopped leading to the file that was opened there.
var ErrGone = errors.New("was moved, deleted or replaced while in use")

// StillAt returns nil only if path leads to the open file or folder. It fails with [ErrGone] if path leads
// elsewhere or nowhere, and with another error if it cannot tell. Writes to a deleted file
// succeed, so call it after the sync, and before telling anyone that something is saved.
func StillAt(path string, open interface{ Stat() (fs.FileInfo, error) }) error {
	held, err := open.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(held, named) {
		return fmt.Errorf("%s %w", path, ErrGone)
	}
	return err
}

// ErrLocked is returned by [Hold] when the folder is already in use.
var ErrLocked = errors.New("the folder is in use by another process")

// Lock is [Hold] for a short task, which has no need to check its claim.
func Lock(dir string) (unlock func(), err error) {
	claim, err := Hold(dir)
	if err != nil {
		return nil, err
	}
	return claim.Release, nil
}

// A Claim is a process's lock on a folder.
type Claim struct{ lock *flock.Flock }

// Check fails with [ErrGone] if the folder or its lock was moved, deleted or made anew, since another
// process can then claim the same path. Any other error means that it could not tell.
func (c *Claim) Check() error {
	if !c.lock.Locked() {
		return fs.ErrClosed
	}
	return StillAt(c.lock.Path(), c.lock)
}

// Release gives the folder up.
func (c *Claim) Release() { c.lock.Unlock() }

// Hold claims a folder until it is released or the process ends. It then syncs all that the
// folder holds, because its last owner may have been killed between a write and its sync. It also
// drops the files' cache, because that owner may have been killed between a failed sync and [Sync]'s remedy.
func Hold(dir string) (*Claim, error) {
	lock := flock.New(filepath.Join(dir, "lock"))
	ok, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !ok {
		return nil, ErrLocked
	}
	// Errors are left to whoever uses the file. One damaged file must not keep the folder shut.
	syncPath(filepath.Join(dir, ".."))
	fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			path := filepath.Join(dir, name)
			syncPath(path)
			if f, err := os.Open(path); err == nil {
				dropCache(f.Fd())
				f.Close()
			}
		}
		return nil
	})
	return &Claim{lock}, nil
}

// watchInterval is how often [Watch] looks.
const watchInterval = 250 * time.Millisecond

// Watch repeats the checks until one fails with [ErrGone], and returns that error. It returns nil once ctx ends.
func Watch(ctx context.Context, checks ...func() error) error {
	for wait.Sleep(ctx, watchInterval) {
		for _, check := range checks {
			if err := check(); errors.Is(err, ErrGone) {
				return fmt.Errorf("%w: put it back or finish moving it, and start again", err)
			}
		}
	}
	return nil
}
