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
	if m := Deflate(noise); m.Deflated || !bytes.Equal(m.Bytes, noise) {
		t.Error("random bytes were not sent as they are")
	}
	m := Deflate(text)
	if got, err := m.Inflate(len(text)); len(m.Bytes) > len(text)/10 || err != nil || !bytes.Equal(got, text) {
		t.Errorf("%d bytes became %d, and then %d: %v", len(text), len(m.Bytes), len(got), err)
	}
	if _, err := m.Inflate(len(text) - 1); !errors.Is(err, errTooLarge) {
		t.Errorf("one byte over the limit: %v", err)
	}
}

func FuzzInflate(f *testing.F) {
	f.Add(Deflate(make([]byte, 300)).Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		plain, err := (&Round{Bytes: data, Deflated: true}).Inflate(Small)
		if err != nil {
			return
		}
		if again, err := Deflate(plain).Inflate(Small); len(plain) > Small || err != nil || !bytes.Equal(again, plain) {
			t.Fatalf("%d bytes do not survive: %v", len(plain), err)
		}
	})
}
