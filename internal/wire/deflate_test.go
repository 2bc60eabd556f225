package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
)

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
	if _, err := new(Inflater).Inflate(m, len(text)-1); !errors.Is(err, errTooLarge) {
		t.Errorf("one byte over the limit: %v", err)
	}
}

func TestLongStreamsAreNeitherSentNorInflated(t *testing.T) {
	emptyBlock := []byte{0, 0, 0, 0xff, 0xff}
	round := Deflate(make([]byte, 300), nil).Bytes
	for blocks, want := range map[int]error{10: nil, maxDeflated / len(emptyBlock): errTooLarge} {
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

func FuzzInflate(f *testing.F) {
	f.Add(Deflate(make([]byte, 300), nil).Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		plain, err := new(Inflater).Inflate(&Round{Bytes: data, Deflated: true}, Small)
		if err != nil {
			return
		}
		if again, err := new(Inflater).Inflate(Deflate(plain, nil), Small); len(plain) > Small || err != nil || !bytes.Equal(again, plain) {
			t.Fatalf("%d bytes do not survive: %v", len(plain), err)
		}
	})
}
