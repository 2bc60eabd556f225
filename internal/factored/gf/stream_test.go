package gf

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
)

const plain = "plain"

// checkStream holds each path to AES, block by block. The bytes round dst must not change.
func checkStream(t *testing.T, key [32]byte, offset, n, align int) {
	t.Helper()
	before := bytes.Repeat([]byte{7}, align+n+600)
	want, got := bytes.Clone(before), bytes.Clone(before)
	cipher, _ := aes.NewCipher(key[:])
	var block [aes.BlockSize]byte
	for i := range n {
		at := offset + i
		if i == 0 || at%len(block) == 0 {
			clear(block[:])
			binary.BigEndian.PutUint64(block[8:], uint64(at/len(block)))
			cipher.Encrypt(block[:], block[:])
		}
		want[align+i] ^= block[at%len(block)]
	}
	for path := range paths() {
		copy(got, before)
		if AddStreamAt(got[align:][:n], &key, offset); !bytes.Equal(got, want) {
			t.Fatalf("%s: %d bytes from %d are wrong", path, n, offset)
		}
	}
}

// checkStreams holds each path to one stream at a time.
func checkStreams(t *testing.T, key [32]byte, n, align int) {
	t.Helper()
	var keys [15][32]byte
	nibbles := [15]byte(key[:])
	lists := func(b []byte) (lists [4][]byte) {
		for i := range lists {
			lists[i] = b[i*(align+n)+align:][:n]
		}
		return lists
	}
	want := make([]byte, 4*(align+n)+600)
	for i := range keys {
		key = sha256.Sum256(key[:])
		keys[i] = key
		for b, list := range lists(want) {
			if nibbles[i]>>b&1 == 1 {
				AddStream(list, &key)
			}
		}
	}
	for path := range paths() {
		got := make([]byte, len(want))
		if AddStreams(new(lists(got)), &keys, &nibbles); !bytes.Equal(got, want) {
			t.Fatalf("%s: lists of %d bytes are wrong", path, n)
		}
	}
}

func TestStreamsOfEveryLength(t *testing.T) {
	for n := range 1100 {
		key := sha256.Sum256(fmt.Append(nil, n))
		checkStream(t, key, 0, n, n%67)
		checkStream(t, key, 4000+n%101, n, n%61)
		checkStreams(t, key, n, n%59)
	}
	checkStreams(t, sha256.Sum256(nil), 10504, 1)
	checkStream(t, [32]byte{1}, 0, 1<<20+999, 1)              // the counter carries twice
	checkStream(t, [32]byte{2}, int(^uint(0)>>28)-99, 999, 1) // and past 32 bits
}

func TestMisusedStreamsPanic(t *testing.T) {
	b, key := make([]byte, 64), new([32]byte)
	for name, misuse := range map[string]func(){
		"before the start":  func() { AddStreamAt(b, key, -16) },
		"different lengths": func() { AddStreams(&[4][]byte{b, b, b, b[:1]}, new([15][32]byte), new([15]byte)) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			misuse()
		})
	}
}

func TestStreamsAllocateNothing(t *testing.T) {
	for path := range paths() {
		allocations := testing.AllocsPerRun(10, func() {
			var dst [100]byte
			AddStreamAt(dst[:], &[32]byte{}, 5)
		})
		if path != plain && allocations != 0 {
			t.Errorf("%s: %v allocations", path, allocations)
		}
	}
}

func FuzzStream(f *testing.F) {
	f.Add([]byte("key"), uint64(600), uint16(350), uint8(3))
	f.Fuzz(func(t *testing.T, seed []byte, offset uint64, n uint16, align uint8) {
		checkStream(t, sha256.Sum256(seed), int(uint(offset)>>2), int(n), int(align))
		checkStreams(t, sha256.Sum256(seed), int(n), int(align))
	})
}

// BenchmarkStreams uses the sizes of one client's claim, and of its part in a widening to 64 sheets.
func BenchmarkStreams(b *testing.B) {
	keys, nibbles := new([15][32]byte), &[15]byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	for _, n := range []int{952, 3528} {
		lists := &[4][]byte{make([]byte, n), make([]byte, n), make([]byte, n), make([]byte, n)}
		for path := range paths() {
			b.Run(fmt.Sprint(n, "/", path), func(b *testing.B) {
				b.SetBytes(int64(len(keys) * n))
				for b.Loop() {
					AddStreams(lists, keys, nibbles)
				}
			})
		}
	}
}
