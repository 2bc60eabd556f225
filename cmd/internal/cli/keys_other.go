//go:build !unix

package cli

import (
	"io"
	"os"
	"time"
)

// reading has the result of the read that is under way, if one is. It is empty at the input's end.
var reading chan []byte

// readKeys returns what the terminal has, if anything comes within wait.
func readKeys(wait time.Duration) ([]byte, error) {
	if reading == nil {
		result := make(chan []byte, 1)
		reading = result
		go func() {
			keys := make([]byte, 4096)
			n, _ := os.Stdin.Read(keys)
			result <- keys[:n]
		}()
	}
	select {
	case keys := <-reading:
		if reading = nil; len(keys) == 0 {
			return nil, io.EOF
		}
		return keys, nil
	case <-time.After(wait):
		return nil, nil
	}
}

func inForeground() bool { return true }
