package spool

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func reopen(t *testing.T, path string) (*Spool, string) {
	t.Helper()
	s, records, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return s, string(bytes.Join(records, []byte(" ")))
}

// A crash can leave any part of an append, or zeros or rubbish in its place.
func TestTornAppendLosesOnlyItself(t *testing.T) {
	confirmed := encode([][]byte{[]byte("one"), []byte("two")})
	torn := encode([][]byte{[]byte("a record that was never confirmed")})
	for n := range torn {
		for _, filler := range [][]byte{nil, make([]byte, len(torn)-n), bytes.Repeat([]byte{0xff}, len(torn)-n)} {
			path := filepath.Join(t.TempDir(), "spool")
			os.WriteFile(path, bytes.Join([][]byte{confirmed, torn[:n], filler}, nil), 0o600)
			s, _ := reopen(t, path)
			if err := s.Append([]byte("three")); err != nil {
				t.Fatal(err)
			}
			if _, got := reopen(t, path); got != "one two three" {
				t.Fatalf("torn at %d: %q", n, got)
			}
		}
	}
}

func TestAppendAfterFailure(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "round")
	s, _ := reopen(t, filepath.Join(dir, "spool"))
	os.WriteFile(dir, nil, 0o600) // in the folder's way
	if s.Append([]byte("lost")) == nil {
		t.Fatal("an append that could not be written was confirmed")
	}
	os.Remove(dir)
	if err := s.Append([]byte("one"), []byte("two")); err != nil {
		t.Fatal(err)
	}
	if _, got := reopen(t, s.path); got != "one two" {
		t.Errorf("got %q", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(encode([][]byte{[]byte("one"), []byte("two")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, end := parse(data); !bytes.Equal(encode(records), data[:end]) {
			t.Fatal("the records do not encode back")
		}
	})
}
