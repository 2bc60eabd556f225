package spool

import (
	"os"
	"path/filepath"
	"testing"
)

// A disk reports a bad sector with EIO. So does a read at the start of /proc/self/mem.
func TestAnUnreadableSpoolCountsAsCorrupt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spool")
	os.Symlink("/proc/self/mem", path)
	s, _, corrupt, err := Open(path, nil)
	if corrupt == 0 || err != nil {
		t.Fatalf("%d corrupt ranges, and %v", corrupt, err)
	}
	if err := s.Append([]byte("a")); err != nil {
		t.Fatal(err)
	}
	if _, records, corrupt, err := Open(path, nil); len(records) != 1 || corrupt != 0 || err != nil {
		t.Errorf("then %d records, %d corrupt ranges, and %v", len(records), corrupt, err)
	}
}
