package keeper

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// pause stops a process and waits until all its threads have stopped. If paused is false, it
// resumes the process.
func pause(p *localnet.Process, paused bool) error {
	if !paused {
		p.Signal(unix.SIGCONT)
		return nil
	}
	p.Signal(unix.SIGSTOP)
	for p.Running() && !stopped(p.PID()) {
		time.Sleep(time.Millisecond)
	}
	return nil
}

func stopped(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return false
		}
	}
	return true
}

// fillDisk makes every write of a process to a file fail, or work again. It is
// harsher than a full disk, which would still allow overwriting.
func fillDisk(p *localnet.Process, full bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if full {
		limit.Cur = 0
	}
	// PID 0 would mean the keeper's own process.
	if pid := p.PID(); pid != 0 {
		if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil); !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
