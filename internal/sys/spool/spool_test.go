package spool

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	secret = []byte("the server's")
	salt   = SaltOf(secret)
)

func encode(records [][]byte) []byte { return salt.Frame(nil, records...) }

// reopen opens a spool of words, which must not be corrupt.
func reopen(t *testing.T, path string) (*Spool, string) {
	t.Helper()
	s, records, corruptRanges, err := Open(path, secret)
	if corruptRanges > 0 || err != nil {
		t.Fatalf("%d lost, %v", corruptRanges, err)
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

// The records that went with the folder are reported as corruption when the spool is next opened.
func TestAppendAfterTheFolderWasDeleted(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "round")
	s, _ := reopen(t, filepath.Join(dir, "spool"))
	s.Append([]byte("one"))
	os.RemoveAll(dir)
	if err := s.Append([]byte("two")); err != nil {
		t.Fatal(err)
	}
	if _, records, corruptRanges, err := Open(s.path, secret); len(records) != 1 || string(records[0]) != "two" || corruptRanges != 1 {
		t.Errorf("got %q, with %d lost: %v", records, corruptRanges, err)
	}
}

// What a failed append left must not show behind a shorter one, and look like corruption.
func TestAppendLeavesNothingOfAFailedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spool")
	s, _ := reopen(t, path)
	os.WriteFile(path, encode([][]byte{[]byte("written but"), []byte("not synced")}), 0o600)
	if err := s.Append([]byte("one")); err != nil {
		t.Fatal(err)
	}
	if _, got := reopen(t, path); got != "one" {
		t.Errorf("got %q", got)
	}
}

func FuzzScan(f *testing.F) {
	f.Add(encode([][]byte{[]byte("one"), nil, []byte("three")}))
	f.Add(slices.Concat([]byte("damage"), encode([][]byte{[]byte("one")}), []byte("torn")))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, corruptRanges := salt.scan(data)
		for _, record := range records {
			before, after, ok := bytes.Cut(data, salt.Frame(nil, record))
			if !ok {
				t.Fatal("the records do not encode back")
			}
			data, corruptRanges = after, corruptRanges-min(len(before), 1)
		}
		if corruptRanges != 0 {
			t.Fatal("the corruption was miscounted")
		}
	})
}

// Whichever byte is corrupt, only its own record is lost. The last record cannot
// be told from a torn one.
func TestCorruptionLosesOnlyItsOwnRecord(t *testing.T) {
	words := []string{"a", "three", strings.Repeat("long", 20), "of"}
	intact := encode(bytes.Fields([]byte(strings.Join(words, " "))))
	path := filepath.Join(t.TempDir(), "spool")
	var owner []int
	for i, word := range words {
		owner = append(owner, slices.Repeat([]int{i}, HeaderSize+len(word))...)
	}
	for at, hit := range owner {
		data := slices.Clone(intact)
		data[at] ^= 0x10
		os.WriteFile(path, data, 0o600)
		s, records, corruptRanges, err := Open(path, secret)
		if err != nil || len(records) != 3 || (corruptRanges == 1) != (hit < 3) {
			t.Fatalf("corrupt at %d: %q, %d lost, %v", at, records, corruptRanges, err)
		}
		if err := s.Append([]byte("new")); err != nil {
			t.Fatal(err)
		}
		want := strings.Join(slices.Concat(words[:hit], words[hit+1:], []string{"new"}), " ")
		if _, got := reopen(t, path); got != want {
			t.Fatalf("corrupt at %d: %q, want %q", at, got, want)
		}
	}
}

// A bad sector takes headers with it.
func TestLongCorruptionLosesOnlyWhatItTouches(t *testing.T) {
	data := encode([][]byte{[]byte("one"), make([]byte, 300), make([]byte, 700), []byte("four")})
	clear(data[20:532])
	if records, corruptRanges := salt.scan(data); string(bytes.Join(records, []byte(" "))) != "one four" || corruptRanges != 1 {
		t.Errorf("got %q, and %d lost", records, corruptRanges)
	}
}

// A client chooses most of its record's bytes, and can make them look like records.
// It may even run a server, and know that one's secret.
func TestTornRecordIsNotCorruptionWhateverItHolds(t *testing.T) {
	record := append(SaltOf([]byte("another server's")).Frame(Plain.Frame(nil, []byte("forged")), []byte("twice")), "and more"...)
	confirmed := encode([][]byte{record})
	path := filepath.Join(t.TempDir(), "spool")
	for n := range confirmed {
		for _, torn := range [][]byte{confirmed[:n], append(make([]byte, n+4), confirmed[min(n+4, len(confirmed)):]...)} {
			data := slices.Concat(confirmed, torn)
			os.WriteFile(path, data, 0o600)
			_, _, corruptRanges, err := Open(path, secret)
			if after, _ := os.ReadFile(path); corruptRanges > 0 || err != nil || !bytes.Equal(after, data) {
				t.Fatalf("torn at %d: %d lost, %v", n, corruptRanges, err)
			}
		}
	}
}

// A client can choose its seeds so that a part of its record has the checksum of the whole.
func TestShortRecordIsTornWhateverItsChecksum(t *testing.T) {
	short := encode([][]byte{[]byte("two")})[:HeaderSize+2]
	binary.BigEndian.PutUint32(short[8:], crc32.Update(binary.BigEndian.Uint32(short[4:]), castagnoli, []byte("tw")))
	if records, corruptRanges := salt.scan(append(encode([][]byte{[]byte("one")}), short...)); len(records) != 1 || corruptRanges > 0 {
		t.Errorf("got %q, and %d lost", records, corruptRanges)
	}
}

// If it were taken for empty, the next append would overwrite confirmed records.
func TestUnreadableSpoolIsNotEmpty(t *testing.T) {
	if _, _, _, err := Open(t.TempDir(), secret); err == nil {
		t.Error("a folder was opened as a spool")
	}
}
