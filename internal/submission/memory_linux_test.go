//go:build !race

package submission_test

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/memorytest"
)

// A parting is what the suspect tells the test before it is searched.
type parting struct {
	Sent  []*submission.Submission
	Decoy [32]byte // a secret that is still in use
}

// TestTrapSeizedMemory reads all of a client process's memory after three rounds,
// and looks for every seed, every used root and every used secret of its chains.
func TestTrapSeizedMemory(t *testing.T) { forEachKind(t, 2, searchSuspect) }

func searchSuspect(t *testing.T, f *client) {
	if os.Getenv("LANTERNWALL_SUSPECT") != "" {
		playSuspect(f)
		return
	}
	suspect := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	suspect.Env = append(os.Environ(), "LANTERNWALL_SUSPECT=1", "GODEBUG="+submission.EraseGODEBUG)
	in, _ := suspect.StdinPipe()
	out, _ := suspect.StdoutPipe()
	if err := suspect.Start(); err != nil {
		t.Fatal(err)
	}
	defer suspect.Wait()
	defer in.Close()
	var p parting
	if gob.NewEncoder(in).Encode(f.terms.SealingKeys) != nil || gob.NewDecoder(out).Decode(&p) != nil {
		t.Fatal("the suspect did not run")
	}
	memory := memorytest.Read(t, suspect.Process.Pid)
	if !bytes.Contains(memory, p.Decoy[:]) {
		t.Fatal("the search does not find even what is there")
	}
	for step, sub := range p.Sent {
		for i, packet := range sub.Packets {
			seeds, err := f.secrets[i].Unseal(sub.Header, i+1, packet)
			if err != nil {
				t.Fatal(err)
			}
			for n, secret := range append(seeds[:], f.secrets[i].Used(sub.Header, packet)...) {
				if bytes.Contains(memory, secret[:]) {
					t.Errorf("secret %d of server %d's packet %d is still in memory", n, i+1, step)
				}
			}
		}
	}
}

func playSuspect(f *client) {
	gob.NewDecoder(os.Stdin).Decode(&f.terms.SealingKeys)
	// A real client collects in the middle of Build, too.
	var built atomic.Bool
	var collector sync.WaitGroup
	collector.Go(func() {
		for !built.Load() {
			runtime.GC()
		}
	})
	p := parting{Sent: []*submission.Submission{f.next(""), f.next("a post"), f.next("")}, Decoy: f.Dealer.Secret()}
	built.Store(true)
	collector.Wait()
	runtime.GC()
	gob.NewEncoder(os.Stdout).Encode(p)
	io.Copy(io.Discard, os.Stdin)
	runtime.KeepAlive(f)
}
