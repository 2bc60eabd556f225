package submission

import (
	"bytes"
	"crypto/ed25519"
	"math/bits"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

var (
	clientKey    = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	clientPublic = clientKey.Public().(ed25519.PublicKey)
)

// A fixture is a client, a round, and its servers' sealing keys.
type fixture struct {
	Sender
	Round   uint64
	secrets [Servers]*SealingSecret
	keys    [Servers][]byte
}

func newFixture(testing.TB) *fixture {
	f := &fixture{Sender: Sender{Federation: [32]byte{1}, Key: clientKey}, Round: 7}
	for i := range f.keys {
		secret, public := GenerateSealingKey()
		f.secrets[i], f.keys[i] = must.Get(ParseSealingSecret(secret)), public
	}
	return f
}

// plain is an encoder whose claim is always the same.
type plain struct{ Encoder }

func (plain) Fill(d *Draft, _ *record.Padded) { d.Header.Claim = []byte("a claim") }

func (f *fixture) build(_ testing.TB, client uint32) *Submission {
	return must.Get(f.Build(f.Round, client, plain{}, f.keys, nil))
}

func (f *fixture) draft(client uint32) *Draft {
	d := NewDraft(f.Federation, f.Round, client)
	plain{}.Fill(d, nil)
	return d
}

// fixedDraft is the same in every process, so that a fuzzer's inputs can be kept.
func fixedDraft() *Draft {
	d := NewDraft([32]byte{}, 0, 1)
	d.Roots, d.Header.Salt = Roots{}, [saltSize]byte{}
	d.DeriveSeeds()
	return d
}

func TestNoPairOfServersHasEverySeed(t *testing.T) {
	d := newFixture(t).draft(1)
	for pair := range Pair(Pairs) {
		for server := 1; server <= Servers; server++ {
			if slices.Contains(d.Held(server).Seeds[:], d.Seeds[pair]) == pair.Has(server) {
				t.Errorf("server %d and the seed of pair %d", server, pair)
			}
		}
	}
	d.Erase()
	if d.Seeds != [Pairs]Seed{} || d.Roots != (Roots{}) {
		t.Error("seeds are left")
	}
}

func TestEveryByteOfAHeaderIsSignedAndHashed(t *testing.T) {
	h := newFixture(t).build(t, 1).Header
	for i := range h.Bytes() {
		b := h.Bytes()
		b[i] ^= 1
		if other, err := ParseHeader(b); err == nil && (other.Verify(clientPublic) || other.Hash() == h.Hash()) {
			t.Errorf("byte %d can be changed", i)
		}
	}
	if h.Verify(nil) {
		t.Error("verified without a key")
	}
}

func TestTrapClientDealsDifferentSeeds(t *testing.T) {
	f := newFixture(t)
	d := f.draft(1)
	for i, pair := range PairsOf(2) {
		other := *d
		other.Roots[pair][31]++
		if _, err := f.secrets[1].Unseal(d.Header, 2, other.Packet(2, f.keys[1])); err == nil {
			t.Errorf("seed %d is not checked", i)
		}
	}
	if d.Header.CheckSeed(-1, Seed{}) || d.Header.CheckSeed(Pairs, Seed{}) {
		t.Error("a seed of no pair passed")
	}
}

// If a thief could submit another's seeds, the audit would open that client's
// masks a second time, over a claim of the thief's choosing.
func TestTrapSeedsCannotBeReused(t *testing.T) {
	f := newFixture(t)
	d := f.draft(1)
	packet := d.Packet(1, f.keys[0])
	for name, change := range map[string]func(*Header){
		"client":     func(h *Header) { h.Client++ },
		"round":      func(h *Header) { h.Round++ },
		"federation": func(h *Header) { h.Federation[0]++ },
		"claim":      func(h *Header) { h.Claim = nil },
		"step":       func(h *Header) { h.Step++ },
		"salt":       func(h *Header) { h.Salt[0]++ },
	} {
		h := *d.Header
		change(&h)
		if _, err := f.secrets[0].Unseal(&h, 1, packet); err == nil {
			t.Errorf("a packet opened under another %s", name)
		}
		if name != "claim" && name != "step" && name != "salt" && h.CheckSeed(0, d.Seeds[0]) {
			t.Errorf("a seed's hash holds for another %s", name)
		}
	}
}

func TestUnsealRefuses(t *testing.T) {
	f := newFixture(t)
	sub := f.build(t, 1)
	refuses := func(name string, server int, packet []byte) {
		if _, err := f.secrets[0].Unseal(sub.Header, server, packet); err == nil {
			t.Errorf("took %s", name)
		}
	}
	refuses("another server's packet", 1, sub.Packets[1])
	refuses("its packet as another server", 2, sub.Packets[0])
	refuses("a short packet", 1, sub.Packets[0][:PacketSize-1])
}

func TestUnusableSealingKeys(t *testing.T) {
	f := newFixture(t)
	if len(f.keys[0]) != SealingKeySize {
		t.Errorf("a key has %d bytes", len(f.keys[0]))
	}
	f.keys[0] = nil
	f.keys[1] = f.keys[1][:100]
	f.keys[2] = bytes.Repeat([]byte{0xff}, SealingKeySize) // ML-KEM coefficients out of range
	clear(f.keys[3][SealingKeySize-32:])                   // an X25519 point of small order
	sub := f.build(t, 1)
	for i, packet := range sub.Packets {
		_, err := f.secrets[i].Unseal(sub.Header, i+1, packet)
		if len(packet) != PacketSize || bytes.Count(packet, []byte{0}) > 100 || (err == nil) != (i > 3) {
			t.Errorf("server %d: %d bytes, error %v", i+1, len(packet), err)
		}
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(newFixture(f).build(f, 1).Header.Bytes())
	f.Add(new(Header).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := ParseHeader(b); err == nil && !bytes.Equal(h.Bytes(), b) {
			t.Error("a header has a second encoding")
		}
	})
}

// Whatever unseals must be the header's own seeds.
func FuzzUnseal(f *testing.F) {
	d, secret := fixedDraft(), must.Get(ParseSealingSecret(make([]byte, 32)))
	f.Add(d.Packet(3, secret.Public()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if seeds, err := secret.Unseal(d.Header, 3, b); err == nil && *seeds != *d.Held(3).Seeds {
			t.Error("other seeds were accepted")
		}
	})
}

func FuzzSealingKeys(f *testing.F) {
	secret, public := GenerateSealingKey()
	f.Add(secret)
	f.Add(public)
	d := fixedDraft()
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := ParseSealingSecret(b); err == nil && len(s.Public()) != SealingKeySize {
			t.Error("a secret has no proper public key")
		}
		if len(d.Packet(1, b)) != PacketSize {
			t.Error("a server's key changed the size of its packet")
		}
	})
}

func TestAnyThreePeersSuffice(t *testing.T) {
	d := fixedDraft()
	for set := range uint(1 << Servers) {
		for to := 1; to <= Servers; to++ {
			if set>>(to-1)&1 == 1 {
				continue
			}
			var collector SeedCollector
			for from := 1; from <= Servers; from++ {
				if repairSeeds := d.Held(from).Seeds.For(from, to); set>>(from-1)&1 == 1 && d.Header.CheckRepairSeeds(repairSeeds, from, to) {
					collector.Add(repairSeeds, from, to)
				}
			}
			if got := collector.Seeds(); (got != nil) != (bits.OnesCount(set) >= 3) || got != nil && *got != *d.Held(to).Seeds {
				t.Fatalf("server %d, helped by %07b, has %v", to, set, got)
			}
		}
	}
}

func TestOnlyTheRequestersOwnSeedsAreServed(t *testing.T) {
	d := fixedDraft()
	for from := 1; from <= Servers; from++ {
		for to := 1; to <= Servers; to++ {
			for seed := range slices.Chunk(d.Held(from).Seeds.For(from, to), len(Seed{})) {
				if !slices.Contains(d.Held(to).Seeds[:], Seed(seed)) {
					t.Fatalf("server %d gave server %d a seed that was not dealt to it", from, to)
				}
			}
		}
	}
}

// Whatever passes the check is what the client dealt.
func FuzzCheckRepairSeeds(f *testing.F) {
	d := fixedDraft()
	right := d.Held(2).Seeds.For(2, 5)
	f.Add(right)
	f.Add(right[1:])
	f.Add(append(slices.Clone(right), 0))
	f.Add(append(slices.Clone(right[:len(right)-1]), 1))
	f.Fuzz(func(t *testing.T, repairSeeds []byte) {
		if d.Header.CheckRepairSeeds(repairSeeds, 2, 5) != bytes.Equal(repairSeeds, right) {
			t.Error("false seeds passed, or true ones did not")
		}
	})
}

func TestLengthsAreChecked(t *testing.T) {
	header := fixedDraft().Header
	header.Claim = make([]byte, MaxClaim+1)
	for _, b := range [][]byte{header.Bytes(), header.Bytes()[:BaseHeaderSize-1]} {
		if _, err := ParseHeader(b); err == nil {
			t.Errorf("a header of %d bytes parses", len(b))
		}
	}
	key, _ := GenerateSealingKey()
	secret, _ := ParseSealingSecret(key)
	if _, err := secret.Unseal(header, 1, nil); err == nil {
		t.Error("an empty packet opens")
	}
}
