//go:build unix

package durable

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

func names(info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Nlink) }

// ID returns a text that is the same for every path to a folder on this machine, and differs for a copy of it.
func ID(dir string) (string, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return "", err
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d:%d", stat.Dev, stat.Ino), nil
}
