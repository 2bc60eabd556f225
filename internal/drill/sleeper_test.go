package drill_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/drill"
	"github.com/lanternwall/lanternwall/internal/drill/history"
	"github.com/lanternwall/lanternwall/internal/drill/workload"
	"github.com/lanternwall/lanternwall/internal/localnet/localnettest"
)

// TestSleeper wakes server 6 when its peers have pruned the blocks that it missed,
// and only four others are left. The drill's rules already demand that rounds
// resume and that its reader gets every one. The rest makes sure that the run
// really was that case.
func TestSleeper(t *testing.T) {
	out := wanted(t, "sleeper")
	w, err := workload.Load("testdata/sleeper.json")
	if err != nil {
		t.Fatal(err)
	}
	result, err := drill.Local(t.Context(), w, localnettest.Binary(t), out, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if result.Print(t.Output()); len(result.Violations) > 0 {
		t.Fail()
	}
	if log, _ := os.ReadFile(filepath.Join(out, "parts", "server6.log")); !bytes.Contains(log, []byte("restored a snapshot")) {
		t.Error("server 6 needed no snapshot, so it did not sleep for long enough")
	}
	events, err := history.Read(filepath.Join(out, drill.HistoryFile))
	if err != nil {
		t.Fatal(err)
	}

	x := history.NewIndex(events)
	last, _ := x.Round(x.End.Round)
	if !slices.Equal(last.Signers, []int{1, 2, 4, 5, 6}) || len(x.Readers[6]) != int(last.Round)+1 {
		t.Errorf("the last round, %d, was signed by %v, and server 6 served %d rounds", last.Round, last.Signers, len(x.Readers[6]))
	}
}
