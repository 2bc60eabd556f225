//go:build !unix

package operator

import "io/fs"

func ours(fs.FileInfo) bool { return true }
