package wire

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The vectors are the Round messages of one connection, in order. They were
// deflated by zlib. A round has many streams, so ours need only inflate alike.
func TestVectorsOfDeflatedRounds(t *testing.T) {
	var vectors []struct {
		Note, Bytes string
		Deflated    bool
		SHA256      string // of the round; empty if it must be refused
	}
	if err := json.Unmarshal(must.Get(os.ReadFile("testdata/deflate.json")), &vectors); err != nil {
		t.Fatal(err)
	}
	var theirs, ours Inflater
	var previous []byte
	for _, v := range vectors {
		round, err := theirs.Inflate(&Round{must.Get(hex.DecodeString(v.Bytes)), v.Deflated}, 1<<20)
		if sum := sha256.Sum256(round); (err != nil) != (v.SHA256 == "") || err == nil && hex.EncodeToString(sum[:]) != v.SHA256 {
			t.Errorf("%s: inflates to %q, %v", v.Note, round, err)
		}
		if again, err := ours.Inflate(Deflate(round, previous), 1<<20); err != nil || !bytes.Equal(again, round) {
			t.Errorf("%s: our own stream inflates to %q, %v", v.Note, again, err)
		}
		previous = round
	}
}

func TestDeflateNeverCostsBytesAndInflateIsBounded(t *testing.T) {
	text, noise := bytes.Repeat([]byte("the same words again "), 1000), make([]byte, 9000)
	rand.Read(noise)
	if m := Deflate(noise, nil); m.Deflated || !bytes.Equal(m.Bytes, noise) {
		t.Error("random bytes were not sent as they are")
	}
	m := Deflate(text, nil)
	if got, err := new(Inflater).Inflate(m, len(text)); len(m.Bytes) > len(text)/10 || err != nil || !bytes.Equal(got, text) {
		t.Errorf("%d bytes became %d, and then %d: %v", len(text), len(m.Bytes), len(got), err)
	}
	if _, err := new(Inflater).Inflate(m, len(text)-1); !errors.Is(err, coder.ErrTooLarge) {
		t.Errorf("one byte over the limit: %v", err)
	}
}

func TestLongStreamsAreNeitherSentNorInflated(t *testing.T) {
	emptyBlock := []byte{0, 0, 0, 0xff, 0xff}
	round := Deflate(make([]byte, 300), nil).Bytes
	for blocks, want := range map[int]error{10: nil, maxDeflated / len(emptyBlock): coder.ErrTooLarge} {
		padded := &Round{Bytes: append(bytes.Repeat(emptyBlock, blocks), round...), Deflated: true}
		if _, err := new(Inflater).Inflate(padded, 1<<20); !errors.Is(err, want) {
			t.Errorf("after %d empty blocks: %v", blocks, err)
		}
	}
	large := make([]byte, 4*maxDeflated)
	rand.Read(large[:2*maxDeflated])
	if got, err := new(Inflater).Inflate(Deflate(large, nil), len(large)); err != nil || !bytes.Equal(got, large) {
		t.Errorf("an honest server's large round: %v", err)
	}
}

// FuzzInflate inflates a stream on a connection that has just carried a round
// of so many zeros and then previous. Short inputs so reach the dictionary's limit.
func FuzzInflate(f *testing.F) {
	keys := []byte("sealing keys, which seldom change")
	f.Add(Deflate(make([]byte, 300), nil).Bytes, []byte{}, uint16(0))
	f.Add(Deflate(keys, keys).Bytes, keys, uint16(0))
	f.Add(Deflate(keys, keys[:20]).Bytes, keys, uint16(9<<10-20))
	f.Fuzz(func(t *testing.T, data, previous []byte, zeros uint16) {
		previous = append(make([]byte, zeros), previous...)
		afterPrevious := func(m *Round) ([]byte, error) {
			var i Inflater
			i.Inflate(&Round{Bytes: previous}, len(previous))
			return i.Inflate(m, Small)
		}
		plain, err := afterPrevious(&Round{Bytes: data, Deflated: true})
		if err != nil {
			return
		}
		if again, err := afterPrevious(Deflate(plain, previous)); len(plain) > Small || err != nil || !bytes.Equal(again, plain) {
			t.Fatalf("%d bytes do not survive: %v", len(plain), err)
		}
	})
}
