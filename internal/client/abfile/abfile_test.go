package abfile

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

var errCrash = errors.New("the power is off")

// A slot writes until its budget of bytes, which two share, has run out.
type slot struct {
	content []byte
	budget  *int
}

func (h *slot) Read() ([]byte, error) { return slices.Clone(h.content), nil }

func (h *slot) Overwrite(b []byte) error {
	n := min(len(b), *h.budget)
	*h.budget -= n
	h.content = append(slices.Clone(b[:n]), h.content[min(n, len(h.content)):]...)
	if n < len(b) {
		return errCrash
	}
	return nil
}

func TestACrashLeavesTheOldVersionOrTheNew(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var budget int
		a, b := &slot{budget: &budget}, &slot{budget: &budget}
		file := SlotPair{a, b}
		var kept []byte
		for i := range byte(8) {
			next := bytes.Repeat([]byte{'a' + i}, rapid.SampledFrom([]int{100, 100, blockSize}).Draw(t, "size"))
			budget = rapid.IntRange(0, 5*blockSize).Draw(t, "budget")
			failure := file.Write(next)
			got, err := file.Read()
			switch {
			case bytes.Equal(got, next):
			case failure == nil || !bytes.Equal(got, kept) || errors.Is(err, fs.ErrNotExist) != (kept == nil):
				t.Fatalf("write %d (%v) left %.10q (%v)", i, failure, got, err)
			}
			if failure == nil && (len(a.content) != len(b.content) || kept != nil && bytes.Contains(slices.Concat(a.content, b.content), kept[:100])) {
				t.Fatalf("write %d left the old version, or slots of two sizes", i)
			}
			kept = got
		}
	})
}

// The changes are written every few seconds, so each slot must be one block of the disk.
func TestTheChangesTakeOneBlock(t *testing.T) {
	budget := 1 << 20
	a, b := &slot{budget: &budget}, &slot{budget: &budget}
	id := &folder.Identity{Key: make([]byte, ed25519.PrivateKeySize)}
	changes := id.SealChanges(id.SealState(new(folder.State)), make([]byte, outbox.ChangesSize), folder.Receipt{})
	if err := (SlotPair{a, b}).Write(changes); err != nil || len(a.content) != 4096 || len(b.content) != 4096 {
		t.Errorf("slots of %d and %d bytes, and %v", len(a.content), len(b.content), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(version{1, []byte("text"), 100}.bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if v := parse(b); v.number != 0 && parse(v.bytes()).number != v.number {
			t.Error("it does not encode back")
		}
	})
}
