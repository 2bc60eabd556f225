package submission

import (
	"bytes"
	"crypto/hpke"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestADealingLastsAnHourAtMost(t *testing.T) {
	for period, want := range map[time.Duration]int{time.Second: 120, 30 * time.Second: 120, 31 * time.Second: 116, time.Hour: 1, 2 * time.Hour: 1} {
		if got := Life(period); got != want {
			t.Errorf("%d rounds of %v", got, period)
		}
	}
}

func TestEveryByteOfADealingIsSignedAndHashed(t *testing.T) {
	d := fixedDraft().Dealing
	public := func(d *Dealing) func(*coder.Coder) {
		return func(c *coder.Coder) {
			c.Fixed(d.Federation[:])
			c.Fixed(d.Key[:])
			c.Uint32(&d.Client)
			c.Uint64(&d.First)
			coder.Number(c, &d.Life, 1)
			for i := range d.Ends {
				c.Fixed(d.Ends[i][:])
			}
		}
	}
	b := coder.Append(nil, public(d))
	if !d.Verify() || d.Signed().Dealing(d.Federation, d.First, d.Client, d.Life) != *d {
		t.Fatal("the dealing does not survive")
	}
	for i := range b {
		b[i] ^= 1
		if other := (Dealing{Signature: d.Signature}); !coder.Parse(b, public(&other)) || other.Verify() || other.Hash() == d.Hash() {
			t.Errorf("byte %d can be changed", i)
		}
		b[i] ^= 1
	}
}

func TestTrapClientDealsDifferentSeeds(t *testing.T) {
	f, d := newFixture(), fixedDraft()
	for i := range heldPairs {
		roots := d.Roots.Of(2)
		roots[i][31]++
		if _, err := f.secrets[1].Unseal(d.Dealing, 2, roots.Seal(d.Header.Dealing, 2, f.keys[1])); err == nil {
			t.Errorf("root %d is not checked", i)
		}
	}
	ahead := d.Roots.Of(2)
	ahead.Step(1)
	if _, err := f.secrets[1].Unseal(d.Dealing, 2, ahead.Seal(d.Header.Dealing, 2, f.keys[1])); err == nil {
		t.Error("the roots of another round pass")
	}
}

func TestUnsealRefuses(t *testing.T) {
	f := newFixture()
	f.keys[1] = f.keys[0] // as a hostile server might
	sub := f.deal()
	short := must.Get(hpke.Seal(must.Get(kem.NewPublicKey(f.keys[0])), kdf, aead, packetInfo(sub.Header.Dealing, 1), nil))
	for name, packet := range map[string][]byte{"another server's packet": sub.Packets[1], "a packet without roots": short, "nothing": nil} {
		if _, err := f.secrets[0].Unseal(sub.Dealing, 1, packet); err == nil {
			t.Errorf("took %s", name)
		}
	}
	if _, err := f.secrets[0].Unseal(sub.Dealing, 2, sub.Packets[0]); err == nil {
		t.Error("took its packet as another server")
	}
}

func TestUnusableSealingKeys(t *testing.T) {
	f := newFixture()
	if len(f.keys[0]) != SealingKeySize {
		t.Errorf("a key has %d bytes", len(f.keys[0]))
	}
	f.keys[0] = nil
	f.keys[1] = f.keys[1][:100]
	f.keys[2] = bytes.Repeat([]byte{0xff}, SealingKeySize) // ML-KEM coefficients out of range
	clear(f.keys[3][SealingKeySize-32:])                   // an X25519 point of small order
	sub := f.deal()
	for i, packet := range sub.Packets {
		_, err := f.secrets[i].Unseal(sub.Dealing, i+1, packet)
		if len(packet) != PacketSize || bytes.Count(packet, []byte{0}) > 100 || (err == nil) != (i > 3) {
			t.Errorf("server %d: %d bytes, error %v", i+1, len(packet), err)
		}
	}
}

// The roots and the dealing stay the same, so a part of a packet that was left
// in the clear, or sealed twice with one key, would show as a bit that never changes.
func TestEveryBitOfTheSealedSeedsVaries(t *testing.T) {
	const samples = 128
	roots := fixedDraft().Roots.Of(1)
	for name, key := range map[string][]byte{"sealed": newFixture().keys[0], "filler for a missing key": nil} {
		var ones [8 * RootsSize]int
		for range samples {
			// The roots are followed by the cipher's tag of 16 bytes.
			sealed := roots.Seal([32]byte{}, 1, key)[PacketSize-16-RootsSize:]
			for bit := range ones {
				ones[bit] += int(sealed[bit/8] >> (bit % 8) & 1)
			}
		}
		if slices.Min(ones[:]) < samples/8 || slices.Max(ones[:]) > samples-samples/8 {
			t.Errorf("%s: a bit hardly changes", name)
		}
	}
}

// Whatever unseals must be the dealing's own roots.
func FuzzUnseal(f *testing.F) {
	d, secret := fixedDraft(), must.Get(ParseSealingSecret(make([]byte, 32)))
	right := d.Roots.Of(3)
	f.Add(right.Seal(d.Header.Dealing, 3, secret.Public()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if roots, err := secret.Unseal(d.Dealing, 3, b); err == nil && *roots != right {
			t.Error("other roots were accepted")
		}
	})
}

func FuzzSealingKeys(f *testing.F) {
	secret, public := GenerateSealingKey()
	f.Add(secret)
	f.Add(public)
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := ParseSealingSecret(b); err == nil && len(s.Public()) != SealingKeySize {
			t.Error("a secret has no proper public key")
		}
		if len(new(ServerRoots).Seal([32]byte{}, 1, b)) != PacketSize {
			t.Error("a server's key changed the size of its packet")
		}
	})
}
