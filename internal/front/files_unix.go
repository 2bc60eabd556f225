//go:build unix

package front

import "syscall"

// openFileLimit returns how many files this process may have open. Go has already raised
// the limit to the most that the system allows.
func openFileLimit() (limit uint64, known bool) {
	var rlimit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &rlimit)
	return uint64(rlimit.Cur), err == nil
}
