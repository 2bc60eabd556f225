package server

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"
)

func TestANewEraWaitsForADiskThatFails(t *testing.T) {
	for cause, waits := range map[error]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: true, syscall.EACCES: false, nil: false} {
		err := fmt.Errorf("cannot prepare data (%w): advice", &fs.PathError{Op: "sync", Path: "data", Err: cause})
		if cause == nil {
			err = nil
		}
		if got := passingCause(err); (got != nil) != waits || waits && got.Error() != "sync data: "+cause.Error() {
			t.Errorf("for %v it gives %v", cause, got)
		}
	}
}
