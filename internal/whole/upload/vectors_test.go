package upload

import (
	"bytes"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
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
# The client's Ed25519 seed is 32 bytes of 0x07.
# The root dealt to pair T, from 0 to 20, is 32 bytes of value T.
# The header is at step 2, and its salt is 16 bytes of 0x02.
# The entry has cells 1, 2, 3, 4, 40, and text words 101, 102, ..., 121 (decimal).
# Shares and packet are those of server 3, whose sealing secret is 32 bytes of 0x05.
# Sealing is randomised, so the packet is one to open.
`
)

// vectorDealing returns a draft with the roots as they were dealt.
func vectorDealing() *Draft {
	d := Scheme{[32]byte(bytes.Repeat([]byte{1}, 32)), 7, table.Shape{Width: 40}}.NewDraft(9)
	for pair := range d.Roots {
		d.Roots[pair] = [32]byte(bytes.Repeat([]byte{byte(pair)}, 32))
	}
	return d
}

func vectorDraft() *Draft {
	d := vectorDealing()
	d.Header.Step, d.Header.Salt = 2, [16]byte(bytes.Repeat([]byte{2}, 16))
	for pair := range d.Roots {
		for range d.Header.Step {
			d.Roots[pair] = sha256.Sum256(append([]byte("lanternwall/v1 root\x00"), d.Roots[pair][:]...))
		}
	}
	d.DeriveSeeds()
	e := table.Item{Cells: [table.Lanes]field.Element{1, 2, 3, 4, 40}}
	for i := range e.Text {
		e.Text[i] = field.Element(101 + i)
	}
	d.Claim(e)
	d.Encrypt(e)
	d.Commit()
	d.Sign(clientKey)
	return d
}

func vectorSecret(tb testing.TB) *submission.SealingSecret {
	secret, err := submission.ParseSealingSecret(bytes.Repeat([]byte{5}, 32))
	if err != nil {
		tb.Fatal(err)
	}
	return secret
}

func readVectors(tb testing.TB) string {
	b, err := os.ReadFile(vectorFile)
	if err != nil {
		tb.Fatal(err)
	}
	return string(b)
}

func vectorPacket(tb testing.TB) []byte {
	if *update {
		d := vectorDealing()
		packet := d.Packet(vectorServer, vectorSecret(tb).Public())
		secret, header := [32]byte(firstSecret(d.Header, packet)), vectorDraft().Header
		for range header.Step {
			secret = sha256.Sum256(append([]byte("lanternwall/v1 chain step\x00"), secret[:]...))
		}
		hash := header.Hash()
		stamp := sha256.Sum256(slices.Concat([]byte("lanternwall/v1 stamp\x00"), hash[:], secret[:]))
		copy(packet[len(packet)-16:], stamp[:])
		return packet
	}
	_, text, _ := strings.Cut(readVectors(tb), "\npacket = ")
	packet, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil {
		tb.Fatal(err)
	}
	return packet
}

// firstSecret follows docs/protocol.md, "Packets", since package submission shows it to nobody.
func firstSecret(h *submission.Header, packet []byte) []byte {
	key := must.Get(hpke.MLKEM768X25519().NewPrivateKey(bytes.Repeat([]byte{5}, 32)))
	info := append(binary.BigEndian.AppendUint32(slices.Concat([]byte("lanternwall/v1 chain\x00"), h.Federation[:]), h.Client), vectorServer)
	encapsulation := packet[:1120]
	recipient := must.Get(hpke.NewRecipient(encapsulation, key, hpke.HKDFSHA256(), hpke.ExportOnly(), info))
	return must.Get(recipient.Export("lanternwall/v1 chain start\x00", 32))
}

func TestVectors(t *testing.T) {
	d, secret, packet := vectorDraft(), vectorSecret(t), vectorPacket(t)
	seeds, err := secret.Unseal(d.Header, vectorServer, packet)
	if err != nil {
		t.Fatal(err)
	}
	held := submission.Held{Header: d.Header, Seeds: seeds}
	key, c := d.Scheme.KeyShare(vectorServer, []submission.Held{held}), ClaimShare(vectorServer, held)
	claim := field.Vector(slices.Concat(c.Rho[:], c.A[:], []field.Element{c.C}, c.Coin[:], c.Text[:], c.P[:], c.W[:], c.UA[:], c.RhoC[:]))

	got := vectorAbout + "\n"
	got += fmt.Sprintf("seed of pair 0 = %x\n", d.Seeds[0])
	got += fmt.Sprintf("header = %x\n", d.Header.Bytes())
	got += fmt.Sprintf("header hash = %x\n", d.Header.Hash())
	got += fmt.Sprintf("fingerprint points = %x\n", Points(d.Header).Bytes())
	got += fmt.Sprintf("SHA-256 of ciphertext = %x\n", sha256.Sum256(d.Ciphertext.Bytes()))
	got += fmt.Sprintf("SHA-256 of key share = %x\n", sha256.Sum256(slices.Concat(key.S, key.E).Bytes()))
	got += fmt.Sprintf("claim share = %x\n", claim.Bytes())
	got += fmt.Sprintf("first secret of the chain = %x\n", firstSecret(d.Header, packet))
	got += fmt.Sprintf("packet = %x\n", packet)
	if *update {
		if err := os.WriteFile(vectorFile, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got != readVectors(t) {
		t.Errorf("%s differs from:\n%s", vectorFile, got)
	}
}
