//go:build !unix

package durable

import (
	"io/fs"
	"path/filepath"
)

func names(fs.FileInfo) uint64 { return 1 }

// ID returns a text that is the same for every path to a folder on this machine, and differs for a copy of it.
func ID(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir)
}
