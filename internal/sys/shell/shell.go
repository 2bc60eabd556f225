// Package shell writes commands for a person to copy.
package shell

import (
	"runtime"
	"strings"
	"unicode"
)

// Quote makes a path one word for this system's shells.
func Quote(path string) string { return quote(path, runtime.GOOS == "windows") }

func quote(path string, windows bool) string {
	special := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("-_./:+", r) && !(windows && r == '\\')
	}
	switch {
	case path != "" && !strings.ContainsFunc(path, special):
		return path
	case windows: // where no path has a double quote, and cmd.exe knows no other
		return `"` + path + `"`
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
