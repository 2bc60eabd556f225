package submission

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

const (
	vectorFile  = "testdata/dealing.txt"
	vectorAbout = `# One dealing, and a bare claim under it. Values are in hex.
#
# The federation's ID is 32 bytes of 0x01. Client 9, whose Ed25519 seed is 32 bytes of 0x07.
# The dealing begins in round 5, and its life is 12 rounds.
# The root dealt to pair T, from 0 to 20, is 32 bytes of value T.
# The claim is "a claim", in round 7. Its salt is 16 bytes of 0x02.
# MACs and packet are those of server 3, whose sealing secret is 32 bytes of 0x05.
# Sealing is randomised, so the packet is one to open.

`
)

// TestVectors works out each value twice: by the package, and by the formulas of docs/protocol/submissions.md.
func TestVectors(t *testing.T) {
	got := vectorAbout
	line := func(name string, value, byFormula []byte) {
		if got += fmt.Sprintf("%s = %x\n", name, value); !bytes.Equal(value, byFormula) {
			t.Errorf("the %s does not follow the protocol", name)
		}
	}
	L := func(x string) []byte { return []byte("lanternwall/v1 " + x + "\x00") }
	H := func(parts ...[]byte) []byte { return new(sha256.Sum256(slices.Concat(parts...)))[:] }
	root := func(pair Pair, steps int) []byte {
		r := bytes.Repeat([]byte{byte(pair)}, 32)
		for range steps {
			r = H(L("root"), r)
		}
		return r
	}

	d := fixedDraft()
	dealing, h, dealt := d.Dealing, d.Header, d.Roots.Of(3)
	id, client, round := h.Federation[:], []byte{3: 9}, []byte{7: 7}
	context := slices.Concat(id, []byte(clientKey.Public().(ed25519.PublicKey)), client, []byte{7: 5}, []byte{life})
	var ends, held, first []byte
	for pair := range Pair(Pairs) {
		if ends = append(ends, H(L("end"), context, []byte{byte(pair)}, root(pair, life))...); !pair.Has(3) {
			first, held = append(first, root(pair, 0)...), append(held, root(pair, 2)...)
		}
	}
	line("end of pair 0", dealing.Ends[0][:], ends[:32])
	line("dealing's hash", h.Dealing[:], H(L("dealing"), context, ends))
	line("signature", dealing.Signature[:], ed25519.Sign(clientKey, append(L("dealing signature"), h.Dealing[:]...)))

	h.Round, h.Claim, d.Dealing = 7, []byte("a claim"), nil
	d.Roots.Step(2)
	d.DeriveSeeds()
	sub, hash := d.Seal([Servers][]byte{}), h.Hash()
	key := H(L("MAC key"), id, round, client, []byte{3}, held)
	line("seed of pair 0", d.Seeds[0][:], H(L("seed"), id, round, client, []byte{0}, h.Salt[:], root(0, 2)))
	line("claim's hash", hash[:], H(L("claim"), id, round, client, h.Dealing[:], h.Salt[:], h.Claim))
	line("MAC", sub.MACs[2][:], H(L("upload"), key, hash[:], []byte{0})[:8])
	line("receipt", sub.Expected[2].Fallen[:], H(L("receipt"), key, hash[:], []byte{0})[:8])
	line("receipt that says stands", sub.Expected[2].Stands[:], H(L("receipt"), key, hash[:], []byte{1})[:8])

	secret := must.Get(ParseSealingSecret(bytes.Repeat([]byte{5}, 32)))
	if *update {
		must.Get(0, os.WriteFile(vectorFile, fmt.Appendf(nil, "%spacket = %x\n", got, dealt.Seal(h.Dealing, 3, secret.Public())), 0o644))
	}
	want, text, _ := strings.Cut(string(must.Get(os.ReadFile(vectorFile))), "packet = ")
	if got != want {
		t.Errorf("%s differs from:\n%s", vectorFile, got)
	}
	packet := must.Get(hex.DecodeString(strings.TrimSpace(text)))
	opened := must.Get(hpke.Open(secret.key, hpke.HKDFSHA256(), hpke.AES256GCM(), slices.Concat(L("packet"), h.Dealing[:], []byte{3}), packet))
	if !bytes.Equal(opened, first) || *must.Get(secret.Unseal(dealing, 3, packet)) != dealt {
		t.Error("the packet has other roots")
	}
}
