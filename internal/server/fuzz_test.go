package server

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
)

// FuzzRoundFiles puts its input behind a sound checksum, in both of a round's
// spools. Whatever a restart takes from them encodes to the same bytes.
func FuzzRoundFiles(f *testing.F) {
	scheme := submission.Scheme{Shape: table.ShapeFor(1)}
	held := make([]byte, submission.HeaderSize+submission.SeedsSize)
	held[0] = 1 // the header's version
	if _, ok := parseHeld(held); !ok {
		f.Fatal("the seed is not a holding")
	}
	f.Add(held)
	f.Add(make([]byte, 4+field.WordSize*scheme.FragmentLen()))
	dir, s := f.TempDir(), &server{Config: Config{Key: testFed.Key(1)}}
	f.Fuzz(func(t *testing.T, record []byte) {
		framed := spool.SaltOf(s.Key.Identity).Frame(nil, record)
		for _, name := range []string{"held", "sums"} {
			path := filepath.Join(dir, name)
			os.WriteFile(path, framed, 0o600) // and not Append, whose syncs would starve the fuzzer
			if _, records, _, _ := spool.Open(path, s.Key.Identity); len(records) != 1 {
				t.Fatalf("%s has %d records", name, len(records))
			}
		}
		r := &round{s: s, dir: dir, scheme: scheme, held: map[uint32]*holding{}}
		if err := r.load(); err != nil {
			t.Fatal(err)
		}
		for _, h := range r.held {
			if !bytes.Equal(append(h.Header.Bytes(), h.Seeds.Bytes()...), record) {
				t.Error("a holding has two encodings")
			}
		}
		for bucket, sum := range r.savedSums {
			if !bytes.Equal(append(binary.BigEndian.AppendUint32(nil, uint32(bucket)), sum.Bytes()...), record) {
				t.Error("a bucket's sum has two encodings")
			}
		}
	})
}
