package tally

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

const (
	vectorFile  = "testdata/round.txt"
	vectorAbout = `# One round after its close. Values are in hex, and words are 8 bytes, little-endian.
#
# The federation's ID is 32 bytes of 0x01. Round 7, width 3.
# Bucket 0 has client 0, and bucket 1 has clients 1 to 18, in order.
# Each client is at place 0 of a batch whose hash is taken to be its claim's hash.
# Its seed for pair T, from 0 to 20, is 32 bytes of value T. Its dealing's hash and its salt are zero.
# Client i, for i = 0, 1, 2, has cell i + 1 in each lane, and i + 101 (decimal) in
# each text word. The others are empty.
# Client 2 adds 1 to word 0 of its ciphertext, before it makes its header.
#
# For each step: the SHA-256 of server 3's share, then the opened values at zero.
`
)

func TestVectors(t *testing.T) {
	w := &testCluster{tb: t, scheme: upload.Scheme{
		Federation: [32]byte(bytes.Repeat([]byte{1}, 32)), Round: 7, Shape: table.Shape{Width: 3},
	}}
	clients := make([]*client, 19)
	for i := range clients {
		c := &client{Draft: w.scheme.NewDraft(uint32(i))}
		for pair := range c.Seeds {
			c.Seeds[pair] = submission.Seed(bytes.Repeat([]byte{byte(pair)}, 32))
		}
		clear(c.Header.Salt[:])
		c.build()
		if i < 3 {
			for m := range c.item.Text {
				c.item.Text[m] = field.Element(i + 101)
			}
			c.place(field.Element(i + 1))
		}
		clients[i] = c
	}
	clients[2].change(0, 1)
	w.buckets = [][]*client{clients[:1], clients[1:]}
	res := w.run()

	got := vectorAbout + "\n"
	for step := range Steps {
		got += fmt.Sprintf("%v share = %x\n", step, sha256.Sum256(res.points[step][2].Bytes()))
		got += fmt.Sprintf("%v = %x\n", step, res.opened[step].Secret().Bytes())
	}
	got += fmt.Sprintf("convicted = %x\nsum hash = %x\n", res.verdict.Convicted, res.verdict.Sum)
	if *update {
		if err := os.WriteFile(vectorFile, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(vectorFile); err != nil || got != string(want) {
		t.Errorf("%s (error %v) differs from:\n%s", vectorFile, err, got)
	}
}
