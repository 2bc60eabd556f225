package upload

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

const (
	vectorFile   = "testdata/submission.txt"
	vectorServer = 3
	vectorAbout  = `# One submission. Values are in hex, and words are 8 bytes, little-endian.
#
# The federation's ID is 32 bytes of 0x01. Round 7, client 9, width 40.
# The root of pair T, from 0 to 20, is 32 bytes of value T in round 5.
# The header's salt is 16 bytes of 0x02, and its dealing's hash is 32 bytes of 0x03.
# The entry has cells 1, 2, 3, 4, 40, and text words 101, 102, ..., 121 (decimal).
# The factors, which have vectors of their own, are 600 zeros.
# Shares are those of server 3.
`
)

func vectorDraft() *Draft {
	d := Scheme{Federation: [32]byte(bytes.Repeat([]byte{1}, 32)), Round: 7, Shape: table.Shape{Width: 40}}.NewDraft(9)
	for pair := range d.Roots {
		d.Roots[pair] = [32]byte(bytes.Repeat([]byte{byte(pair)}, 32))
	}
	d.Roots.Step(2)
	d.Header.Salt, d.Header.Dealing = [16]byte(bytes.Repeat([]byte{2}, 16)), [32]byte(bytes.Repeat([]byte{3}, 32))
	d.DeriveSeeds()
	e := table.Item{Cells: [table.Lanes]field.Element{1, 2, 3, 4, 40}}
	for i := range e.Text {
		e.Text[i] = field.Element(101 + i)
	}
	d.Claim(e)
	d.Encrypt(e)
	d.Commit()
	d.Finish()
	return d
}

func readVectors(tb testing.TB) string {
	b, err := os.ReadFile(vectorFile)
	if err != nil {
		tb.Fatal(err)
	}
	return string(b)
}

func TestVectors(t *testing.T) {
	d := vectorDraft()
	held := d.Held(vectorServer)
	key, c := d.Scheme.KeyShare(vectorServer, []submission.Held{held}), ClaimShare(vectorServer, held)
	claim := field.Vector(slices.Concat(c.Rho[:], c.A[:], []field.Element{c.C}, c.Coin[:], c.Text[:], c.P[:], c.W[:], c.UA[:], c.RhoC[:]))

	got := vectorAbout + "\n"
	got += fmt.Sprintf("seed of pair 0 = %x\n", d.Seeds[0])
	got += fmt.Sprintf("claim = %x\n", d.Header.Claim)
	got += fmt.Sprintf("claim's hash = %x\n", d.Header.Hash())
	got += fmt.Sprintf("fingerprint points = %x\n", Points(d.Header).Bytes())
	got += fmt.Sprintf("SHA-256 of ciphertext = %x\n", sha256.Sum256(d.Ciphertext.Bytes()))
	got += fmt.Sprintf("SHA-256 of key share = %x\n", sha256.Sum256(slices.Concat(key.S, key.E).Bytes()))
	got += fmt.Sprintf("claim share = %x\n", claim.Bytes())
	if *update {
		if err := os.WriteFile(vectorFile, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got != readVectors(t) {
		t.Errorf("%s differs from:\n%s", vectorFile, got)
	}
}
