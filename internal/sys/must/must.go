// Package must is for calls that cannot fail unless the program is wrong: a test's
// set-up, or encoding a value known to be well formed. It is never for a peer's bytes.
package must

// Get returns v, or panics with err.
func Get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
