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
// and looks for every seed, every used root and every key of its packets and MACs.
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
		for i, packet := range p.Sent[0].Packets {
			roots, err := f.secrets[i].Unseal(p.Sent[0].Dealing, i+1, packet)
			if err != nil {
				t.Fatal(err)
			}
			var seeds submission.Seeds
			roots.Step(uint64(step))
			roots.Seeds(sub.Header, i+1, &seeds)
			secrets := append(seeds[:], submission.Seed(roots.MACKey(sub.Header, i+1)))
			for _, root := range roots {
				secrets = append(secrets, submission.Seed(root))
			}
			for n, secret := range append(secrets, f.secrets[i].PacketSecrets(sub.Header.Dealing, i+1, packet)...) {
				if bytes.Contains(memory, secret[:]) {
					t.Errorf("secret %d of server %d in round %d is still in memory", n, i+1, step)
				}
			}
		}
	}
}

func playSuspect(f *client) {
	gob.NewDecoder(os.Stdin).Decode(&f.terms.SealingKeys)
	// A real client collects in the middle of a submission, too.
	var built atomic.Bool
	var collector sync.WaitGroup
	collector.Go(func() {
		for !built.Load() {
			runtime.GC()
		}
	})
	// Nothing else runs on the builder's stack, to overwrite by chance what was left there.
	done := make(chan parting)
	go func() {
		done <- parting{Sent: []*submission.Submission{f.next(""), f.next("a post"), f.next("")}, Decoy: f.Secret()}
		select {}
	}()
	p := <-done
	built.Store(true)
	collector.Wait()
	runtime.GC()
	gob.NewEncoder(os.Stdout).Encode(p)
	io.Copy(io.Discard, os.Stdin)
	runtime.KeepAlive(f)
}
