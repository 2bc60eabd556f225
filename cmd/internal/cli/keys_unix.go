//go:build unix

package cli

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readKeys returns what the terminal has, if anything comes within wait. It leaves no read
// waiting, for that would stop a client that is later sent to the background.
func readKeys(wait time.Duration) ([]byte, error) {
	var ready unix.FdSet
	ready.Set(unix.Stdin)
	limit := unix.NsecToTimeval(int64(wait))
	n, err := unix.Select(unix.Stdin+1, &ready, nil, nil, &limit) // macOS cannot poll a terminal
	if err == unix.EINTR || err == nil && n == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	keys := make([]byte, 4096)
	n, err = os.Stdin.Read(keys)
	return keys[:n], err
}

// inForeground is false once the keyboard is another job's.
func inForeground() bool {
	owner, err := unix.IoctlGetInt(unix.Stdin, unix.TIOCGPGRP)
	ours, _ := unix.Getpgid(0)
	return err != nil || owner == ours
}
