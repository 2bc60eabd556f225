package drill_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// TestSleeper wakes server 6 when its peers have pruned the blocks that it missed,
// and only four others are left. The drill's rules already demand that rounds
// resume and that its reader gets every one. The rest makes sure that the run
// really was that case.
func TestSleeper(t *testing.T) { play(t, "tests", "sleeper", sleeper, sleeper) }

func sleeper(t *testing.T, d outcome) {
	if log, _ := os.ReadFile(filepath.Join(d.out, "parts", "server6.log")); !bytes.Contains(log, []byte("restored a snapshot")) {
		t.Error("server 6 needed no snapshot, so it did not sleep for long enough")
	}
	x := d.history
	last, _ := x.Round(x.End.Round)
	if !slices.Equal(last.Signers, []int{1, 2, 4, 5, 6}) || len(x.Readers[6]) != int(last.Round)+1 {
		t.Errorf("the last round, %d, was signed by %v, and server 6 served %d rounds", last.Round, last.Signers, len(x.Readers[6]))
	}
}
