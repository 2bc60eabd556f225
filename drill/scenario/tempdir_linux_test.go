package scenario

import (
	"os"
	"syscall"
)

// No scenario cuts the power, so its folders are kept in memory if there is room. A disk would only make it wait for syncs.
func init() {
	var fs syscall.Statfs_t
	if syscall.Statfs("/dev/shm", &fs) == nil && fs.Bavail*uint64(fs.Bsize) > 4<<30 {
		os.Setenv("GOTMPDIR", "/dev/shm")
	}
}
