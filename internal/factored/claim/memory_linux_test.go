//go:build !race

package claim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/subtle"
	"encoding/gob"
	"io"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/memorytest"
	"github.com/lanternwall/lanternwall/record"
)

// TestTrapSeizedMemoryHasNoTag reads all of a client process's memory after it has built a
// submission, and looks for its tag and for all that would give it.
func TestTrapSeizedMemoryHasNoTag(t *testing.T) {
	var keys [submission.Servers][]byte
	if os.Getenv("LANTERNWALL_SUSPECT") != "" {
		gob.NewDecoder(os.Stdin).Decode(&keys)
		sender, post := submission.Sender{Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Life: submission.MaxLife}, record.Pad(record.Post{Text: "a post"})
		sub, _ := sender.Deal(2, 3, Encoder{table.Standard}, keys, &post)
		runtime.GC()
		gob.NewEncoder(os.Stdout).Encode(sub)
		io.Copy(io.Discard, os.Stdin)
		runtime.KeepAlive(sub)
		return
	}
	secret, public := submission.GenerateSealingKey()
	for i := range keys {
		keys[i] = public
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
	var sub submission.Submission
	if gob.NewEncoder(in).Encode(keys) != nil || gob.NewDecoder(out).Decode(&sub) != nil {
		t.Fatal("the suspect did not run")
	}
	memory := memorytest.Read(t, suspect.Process.Pid)

	d := &submission.Draft{Header: sub.Header}
	key, _ := submission.ParseSealingSecret(secret)
	for i, packet := range sub.Packets {
		roots, err := key.Unseal(sub.Dealing, i+1, packet)
		if err != nil {
			t.Fatal(err)
		}
		var seeds submission.Seeds
		roots.Seeds(sub.Header, i+1, &seeds)
		for k, pair := range submission.PairsOf(i + 1) {
			d.Seeds[pair] = seeds[k]
		}
	}
	masks := make([]byte, Size(table.Standard))
	for pair := range submission.Pair(submission.Pairs) {
		OfDraft(d)(masks, pair)
	}
	_, masks = Split(masks)
	_, masked := Split(sub.Header.Claim)
	plain := make([]byte, len(masked))
	subtle.XORBytes(plain, masked, masks)
	x := gf.At(plain[table.TextSize:], X)
	if post, _ := (*table.Text)(plain).Post(); post.Text != "a post" ||
		!bytes.Contains(memory, masked[table.TextSize:][:gf.ElementSize]) {
		t.Fatal("the search does not find even what is there")
	}
	for name, element := range map[string]gf.Element{
		"tag": x, "square": x.Square(), "cube": x.Cube(),
		"mask": gf.At(masks[table.TextSize:], X), "cube's mask": gf.At(masks[table.TextSize:], Cube),
	} {
		if bytes.Contains(memory, gf.Append(nil, element)) {
			t.Errorf("the %s is still in memory", name)
		}
	}
}
