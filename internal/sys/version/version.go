// Package version says which build this program is.
package version

import "runtime/debug"

// stamp names a build that Go cannot, such as one made without a git checkout:
//
//	go build -ldflags '-X github.com/lanternwall/lanternwall/internal/sys/version.stamp=v1.2.3'
var stamp string

// String returns the tag, or else the commit and whether it was modified.
func String() string {
	if stamp != "" {
		return stamp
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}
