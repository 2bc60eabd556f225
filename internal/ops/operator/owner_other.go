//go:build !unix

package operator

import "io/fs"

func ownedByUser(fs.FileInfo) bool { return true }
