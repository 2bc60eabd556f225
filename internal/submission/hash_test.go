package submission

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"
)

func TestARowHashesAsTheLibraryDoes(t *testing.T) {
	for length := len(Root{}); length < 2*sha256.BlockSize-8; length++ {
		for count := 1; count <= Pairs; count++ {
			var row hashRow
			var want [][32]byte
			for range count {
				m := make([]byte, length)
				rand.Read(m)
				root := (*Root)(m[length-len(Root{}):])
				row.add(m[:length-len(root)], root)
				*root = sha256.Sum256(m)
				want = append(want, sha256.Sum256(m))
			}
			generic := row
			for range 2 {
				row.hash()
				generic.hashGeneric()
			}
			for i := range want {
				if *row.tail(i) != want[i] || *generic.tail(i) != want[i] {
					t.Fatalf("message %d of %d, of %d bytes", i, count, length)
				}
			}
		}
	}
}

func TestChainsStepAsTheLibraryDoes(t *testing.T) {
	var first Roots
	first.generate()
	want := first
	for rounds := range uint64(MaxLife + 1) {
		for count := range Pairs + 1 {
			got := first
			step(got[:count], rounds)
			if !slices.Equal(got[:count], want[:count]) || !slices.Equal(got[count:], first[count:]) {
				t.Fatalf("%d roots, after %d rounds", count, rounds)
			}
		}
		for i := range want {
			want[i] = sha256.Sum256(append([]byte(labelRoot), want[i][:]...))
		}
	}
}
