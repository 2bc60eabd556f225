package localnet

import "syscall"

// childAttributes makes a child die with its parent, and keeps it out of the
// terminal's process group, so that Ctrl-C reaches the parent alone.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
