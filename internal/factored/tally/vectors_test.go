package tally

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

const (
	vectorFile  = "testdata/round.txt"
	vectorAbout = `# One round of factored tables. Values are in hex.
#
# The federation's ID is the byte 01 and 31 zeros. Round 2. The shape has width 8 and slices of 2.
# Admitted are clients 1 to 4, in that order, and the contributions of servers 1 to 3.
# The seed of number n for pair T is 16 times the two bytes: n's lowest, and T. For a
# contribution, 0x80 is added to the first.
# Client n has the tag n·0123456789abcdef, multiplied as 64-bit integers, and the nonce n.
# Client 1 posts "one", client 2 nothing, client 3 "three" and client 4 "four".
# Client 4 then flips the lowest bit of its claim, and is convicted.
# The round is widened to 8 sheets, although its sheet peels. Every check is run.
# Shares and product shares are those of server 3.

`
)

func TestVectors(t *testing.T) {
	w := newTestCluster(t, 0, &table.Shape{Width: 8, Room: 10, Slice: 2})
	w.g = 8
	seed := func(m *member, n byte) {
		for pair := range m.draft.Seeds {
			m.draft.Seeds[pair] = submission.Seed(bytes.Repeat([]byte{n, byte(pair)}, 16))
		}
	}
	for i, m := range w.contributions {
		seed(m, 0x81+byte(i))
	}
	got := vectorAbout
	for i, text := range []string{"one", "", "three", "four"} {
		m := w.join("")
		seed(m, byte(i+1))
		if text != "" {
			m.text = table.TextOf(record.Post{Text: text, Nonce: uint64(i + 1)})
		}
		m.draft.Header.Claim = claim.New(claim.OfDraft(m.draft), w.shape, gf.Element(i+1)*0x0123456789abcdef, &m.text)
		got += fmt.Sprintf("claim of client %d = %x\n", i+1, m.draft.Header.Claim)
	}
	w.clients[3].draft.Header.Claim[0] ^= 1
	p := w.expect([]int{3}, []string{"one", "three"})

	names := []string{"coin", "claims", "tests"}
	for n, v := range p.reveals {
		got += fmt.Sprintf("SHA-256 of product share of reveal %d = %x\n", n, sha256.Sum256(v.shares[2]))
		got += fmt.Sprintf("commitment to product share of reveal %d = %x\n", n, v.Hash(3, v.shares[2]))
		got += fmt.Sprintf("SHA-256 of result of reveal %d = %x\n", n, sha256.Sum256(v.result))
		for k := FirstCheck; k <= LastCheck; k++ {
			for _, step := range []string{"coin", "factors", "sketch"} {
				names = append(names, fmt.Sprintf("%s in check %d of reveal %d", step, k, n))
			}
		}
	}
	for n, name := range names {
		got += fmt.Sprintf("share of %s = %x\nopened %s = %x\n", name, p.opens[n][2], name, p.opened[n])
	}
	got += fmt.Sprintf("hash of sum = %x\n", w.round(3).HashSum(p.opened[0]))

	if *update {
		if err := os.WriteFile(vectorFile, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(vectorFile); err != nil || got != string(want) {
		t.Errorf("%s differs from:\n%s", vectorFile, got)
	}
}
