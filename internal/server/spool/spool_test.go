package spool

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// reopen opens a spool of three-letter words, which must not be damaged.
func reopen(t *testing.T, path string) (*Spool, string) {
	t.Helper()
	s, records, lost, err := Open(path, 3)
	if lost > 0 || err != nil {
		t.Fatalf("%d lost, %v", lost, err)
	}
	return s, string(bytes.Join(records, []byte(" ")))
}

// A crash can leave any part of an append, or zeros or rubbish in its place.
func TestTornAppendLosesOnlyItself(t *testing.T) {
	confirmed := encode([][]byte{[]byte("one"), []byte("two")})
	torn := encode([][]byte{[]byte("six")})
	for n := range torn {
		for _, filler := range [][]byte{nil, make([]byte, len(torn)-n), make([]byte, 40), bytes.Repeat([]byte{0xff}, len(torn)-n), bytes.Repeat([]byte{0xff}, 40)} {
			path := filepath.Join(t.TempDir(), "spool")
			os.WriteFile(path, slices.Concat(confirmed, torn[:n], filler), 0o600)
			s, _ := reopen(t, path)
			if err := s.Append([]byte("ten")); err != nil {
				t.Fatal(err)
			}
			if _, got := reopen(t, path); got != "one two ten" {
				t.Fatalf("torn at %d: %q", n, got)
			}
		}
	}
}

func TestAppendAfterFailure(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "round")
	s, _ := reopen(t, filepath.Join(dir, "spool"))
	os.WriteFile(dir, nil, 0o600) // in the folder's way
	if s.Append([]byte("six")) == nil {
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
	f.Add(encode([][]byte{[]byte("one"), []byte("two")}), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		records, lost := parse(data, int(size))
		slots := slices.Collect(slices.Chunk(data, headerSize+int(size)))[:len(records)+lost]
		for _, record := range records {
			at := slices.IndexFunc(slots, func(slot []byte) bool { return bytes.Equal(slot, encode([][]byte{record})) })
			if at < 0 {
				t.Fatal("the records do not encode back")
			}
			slots = slots[at+1:]
		}
		if len(slots) > 0 {
			t.Fatal("a torn end was counted as lost")
		}
	})
}

// Whichever byte is damaged, only its own record is lost. The last record cannot
// be told from a torn one.
func TestDamageLosesOnlyItsOwnRecord(t *testing.T) {
	words := []string{"one", "two", "six", "ten"}
	sound := encode(bytes.Fields([]byte(strings.Join(words, " "))))
	path := filepath.Join(t.TempDir(), "spool")
	for at := range sound {
		data, hit := slices.Clone(sound), at/(headerSize+3)
		data[at] ^= 0x10
		os.WriteFile(path, data, 0o600)
		s, records, lost, err := Open(path, 3)
		if err != nil || len(records) != 3 || (lost == 1) != (hit < 3) {
			t.Fatalf("damaged at %d: %q, %d lost, %v", at, records, lost, err)
		}
		if err := s.Append([]byte("new")); err != nil {
			t.Fatal(err)
		}
		want := strings.Join(slices.Concat(words[:hit], words[hit+1:], []string{"new"}), " ")
		if _, got := reopen(t, path); got != want {
			t.Fatalf("damaged at %d: %q, want %q", at, got, want)
		}
	}
}

// A client chooses most of its record's bytes, and can make them look like records.
func TestTornRecordIsNotDamageWhateverItHolds(t *testing.T) {
	record := append(encode([][]byte{[]byte("forged"), []byte("twice")}), "and more"...)
	confirmed := encode([][]byte{record})
	path := filepath.Join(t.TempDir(), "spool")
	for n := range confirmed {
		for _, torn := range [][]byte{confirmed[:n], append(make([]byte, n+4), confirmed[min(n+4, len(confirmed)):]...)} {
			data := slices.Concat(confirmed, torn)
			os.WriteFile(path, data, 0o600)
			_, _, lost, err := Open(path, len(record))
			if after, _ := os.ReadFile(path); lost > 0 || err != nil || !bytes.Equal(after, data) {
				t.Fatalf("torn at %d: %d lost, %v", n, lost, err)
			}
		}
	}
}

// A client can choose its seeds so that a part of its record has the checksum of the whole.
func TestShortRecordIsTornWhateverItsChecksum(t *testing.T) {
	short := encode([][]byte{[]byte("tw")})
	short[3] = 3 // its length
	if records, lost := parse(append(encode([][]byte{[]byte("one")}), short...), 3); len(records) != 1 || lost > 0 {
		t.Errorf("got %q, and %d lost", records, lost)
	}
}

// If it were taken for empty, the next append would overwrite confirmed records.
func TestUnreadableSpoolIsNotEmpty(t *testing.T) {
	if _, _, _, err := Open(t.TempDir(), 3); err == nil {
		t.Error("a folder was opened as a spool")
	}
}
