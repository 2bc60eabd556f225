//go:build !unix

package front

// openFileLimit reports that the system sets no limit on open files.
func openFileLimit() (limit uint64, known bool) { return 0, false }
