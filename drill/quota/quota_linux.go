package quota

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// Stop stops a process, or resumes it.
func Stop(p *localnet.Process, stop bool) {
	if stop {
		p.Signal(unix.SIGSTOP)
	} else {
		p.Signal(unix.SIGCONT)
	}
}

// cpuTime returns the processor time that a process has used, or zero if there is no such process.
// The figures in /proc are too coarse. The clock's ID is what clock_getcpuclockid(3) makes.
func cpuTime(pid int) time.Duration {
	var t unix.Timespec
	if pid == 0 || unix.ClockGettime(int32(^pid<<3|2), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}
