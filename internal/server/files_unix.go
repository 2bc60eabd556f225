//go:build unix

package server

import "syscall"

// openFiles returns how many files this process may have open. Go has already raised
// that to the most that the system allows it.
func openFiles() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return usualFiles
	}
	return uint64(limit.Cur)
}
