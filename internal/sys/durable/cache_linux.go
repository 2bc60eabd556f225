package durable

import "golang.org/x/sys/unix"

// dropCache makes later reads of a file come from the disk. What still waits to be written stays.
func dropCache(fd uintptr) { unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) }
