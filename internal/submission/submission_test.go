package submission

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

var (
	clientKey    = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	clientPublic = clientKey.Public().(ed25519.PublicKey)
)

// A fixture is a round, and its servers' sealing keys.
type fixture struct {
	Scheme
	secrets [share.Servers]*SealingSecret
	keys    [share.Servers][]byte
	entry   table.Entry
	sealer  Sealer
}

func newFixture(tb testing.TB, capacity int) *fixture {
	f := &fixture{Scheme: Scheme{Federation: [32]byte{1}, Round: 7, Shape: table.ShapeFor(capacity)}}
	f.entry = f.Shape.NewEntry(record.Post{Text: "a post", Nonce: 1}, true, rand.Reader)
	for i := range f.keys {
		secret, public := GenerateSealingKey()
		parsed, err := ParseSealingSecret(secret)
		if err != nil {
			tb.Fatal(err)
		}
		f.secrets[i], f.keys[i] = parsed, public
	}
	return f
}

func (f *fixture) build(tb testing.TB, client uint32, e table.Entry) *Submission {
	sub, err := f.Build(client, clientKey, &f.sealer, f.keys, e)
	if err != nil {
		tb.Fatal(err)
	}
	return sub
}

// draft returns a draft that is ready to be signed.
func (f *fixture) draft(client uint32) *Draft {
	d := f.Draw(client)
	d.Claim(f.entry)
	d.Encrypt(f.entry)
	d.Commit()
	return d
}

func fragment(ciphertext field.Vector, server int) field.Vector {
	v := make(field.Vector, share.FragmentLen(len(ciphertext)))
	share.Fragment(v, ciphertext, server)
	return v
}

func TestServersCanCheckAndDecryptASum(t *testing.T) {
	f := newFixture(t, 10)
	want, sum := make(field.Vector, f.Shape.Words()), make(field.Vector, f.Shape.Words())
	var held [share.Servers][]Held
	for client, e := range []table.Entry{f.entry, {}, f.entry} {
		sub := f.build(t, uint32(client), e)
		f.Shape.Add(want, e)
		sum.Add(sub.Ciphertext)
		h, err := ParseHeader(sub.Header.Bytes())
		if err != nil || *h != *sub.Header || !h.Verify(clientPublic) {
			t.Fatalf("the header did not survive: %v", err)
		}
		for i, packet := range sub.Packets {
			seeds, err := f.Unseal(f.secrets[i], h, i+1, packet)
			if err != nil {
				t.Fatal(err)
			}
			if err := h.CheckFragment(i+1, fragment(sub.Ciphertext, i+1)); err != nil {
				t.Fatal(err)
			}
			held[i] = append(held[i], Held{h, seeds})
		}
	}
	var pads [share.Servers]field.Vector
	for i := range pads {
		pads[i] = f.Pads().Pad(f.KeyShare(i+1, held[i]))
	}
	opened, ok := share.Open(pads, len(sum))
	if !ok {
		t.Fatal("the key shares disagree")
	}
	if sum.Sub(opened.Secret()); !slices.Equal(sum, want) {
		t.Error("the sum did not decrypt")
	}
}

func TestUploadIsTheSameSizeAndUnder300KB(t *testing.T) {
	f := newFixture(t, 1000)
	size := func(e table.Entry) int {
		sub := f.build(t, 1, e)
		return len(sub.Header.Bytes()) + len(sub.Ciphertext.Bytes()) + len(bytes.Join(sub.Packets[:], nil))
	}
	if real, empty := size(f.entry), size(table.Entry{}); real != empty || real > 300_000 {
		t.Errorf("%d bytes with a post, %d without", real, empty)
	} else {
		t.Logf("%d bytes", real)
	}
}

func TestNoPairOfServersHasEverySeed(t *testing.T) {
	d := newFixture(t, 2).Draw(1)
	for pair := range share.Pair(share.Pairs) {
		for server := 1; server <= share.Servers; server++ {
			if slices.Contains(d.Held(server).Seeds[:], d.Seeds[pair]) == pair.Has(server) {
				t.Errorf("server %d and the seed of pair %d", server, pair)
			}
		}
	}
	if d.Erase(); d.Seeds != [share.Pairs]Seed{} {
		t.Error("seeds are left")
	}
}

func TestEveryByteOfAHeaderIsSignedAndHashed(t *testing.T) {
	h := newFixture(t, 2).build(t, 1, table.Entry{}).Header
	for i := range HeaderSize {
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

func TestTrapHeaderWordOutOfRange(t *testing.T) {
	for i := range ClaimWords + points*3 {
		var h Header
		if i < ClaimWords {
			h.Claim[i] = field.Q
		} else {
			h.Fingerprints[i%2][i%3] = field.Q
		}
		if _, err := ParseHeader(h.Bytes()); err == nil {
			t.Errorf("word %d may be Q", i)
		}
	}
}

// An entry that could change a fragment unnoticed could get a client convicted.
// The fingerprint is no defence here: by now its points are public.
func TestTrapEntryChangesAFragment(t *testing.T) {
	sub := newFixture(t, 2).build(t, 1, table.Entry{})
	if sub.Header.CheckFragment(3, unnoticed(fragment(sub.Ciphertext, 3), sub.Header.points())) == nil {
		t.Error("a changed fragment passed")
	}
}

// unnoticed adds to v a polynomial that vanishes at both points.
func unnoticed(v, at field.Vector) field.Vector {
	v[:3].Add(field.Vector{field.Mul(at[0], at[1]), field.Neg(field.Add(at[0], at[1])), 1})
	return v
}

// A client signs a header with one fragment off the quadratic, chosen to suit
// the points that it saw before.
func TestTrapClientSplitsItsCiphertext(t *testing.T) {
	f := newFixture(t, 2)
	for server := 1; server <= share.Servers; server++ {
		d := f.draft(1)
		odd := unnoticed(fragment(d.Ciphertext, server), d.Header.points())
		d.Header.FragmentHashes[server-1] = d.Header.HashFragment(server, odd)
		d.Sign(clientKey)
		if d.Header.CheckFragment(server, odd) == nil {
			t.Errorf("server %d took a fragment off the quadratic", server)
		}
		// The others hold it, and this server must be able to join them.
		three := map[int]field.Vector{}
		for other := server%share.Servers + 1; len(three) < 3; other = other%share.Servers + 1 {
			three[other] = fragment(d.Ciphertext, other)
			if err := d.Header.CheckFragment(other, three[other]); err != nil {
				t.Error(err)
			}
		}
		if !slices.Equal(share.Rebuild(three, server), fragment(d.Ciphertext, server)) {
			t.Errorf("server %d rebuilt the wrong fragment", server)
		}
	}
}

func TestTrapClientDealsDifferentSeeds(t *testing.T) {
	f := newFixture(t, 2)
	d := f.draft(1)
	for i := range len(Seeds{}) {
		held := d.Held(2)
		held.Seeds[i][31]++
		if _, err := f.Unseal(f.secrets[1], d.Header, 2, held.Seal(2, f.keys[1])); err == nil {
			t.Errorf("seed %d is not checked", i)
		}
	}
	if d.Header.CheckSeed(-1, Seed{}) || d.Header.CheckSeed(share.Pairs, Seed{}) {
		t.Error("a seed of no pair passed")
	}
}

// If a thief could submit another's seeds, the audit would open that client's
// masks a second time, over a claim of the thief's choosing.
func TestTrapSeedsCannotBeReused(t *testing.T) {
	f := newFixture(t, 2)
	d := f.draft(1)
	packet := d.Held(1).Seal(1, f.keys[0])
	for name, change := range map[string]func(*Header){
		"client":     func(h *Header) { h.Client++ },
		"round":      func(h *Header) { h.Round++ },
		"federation": func(h *Header) { h.Federation[0]++ },
		"claim":      func(h *Header) { h.Claim[0] = 0 },
	} {
		h := *d.Header
		change(&h)
		scheme := Scheme{h.Federation, h.Round, f.Shape}
		if _, err := scheme.Unseal(f.secrets[0], &h, 1, packet); err == nil {
			t.Errorf("a packet opened under another %s", name)
		}
		if name != "claim" && h.CheckSeed(0, d.Seeds[0]) {
			t.Errorf("a seed's hash holds for another %s", name)
		}
	}
}

func TestUnsealRefuses(t *testing.T) {
	f := newFixture(t, 2)
	sub := f.build(t, 1, f.entry)
	refuses := func(name string, s Scheme, server int, packet []byte) {
		if _, err := s.Unseal(f.secrets[0], sub.Header, server, packet); err == nil {
			t.Errorf("took %s", name)
		}
	}
	refuses("a replay in the next round", Scheme{f.Federation, f.Round + 1, f.Shape}, 1, sub.Packets[0])
	refuses("a replay in another federation", Scheme{[32]byte{2}, f.Round, f.Shape}, 1, sub.Packets[0])
	refuses("another server's packet", f.Scheme, 1, sub.Packets[1])
	refuses("its packet as another server", f.Scheme, 2, sub.Packets[0])
	refuses("a short packet", f.Scheme, 1, sub.Packets[0][:PacketSize-1])
}

func TestUnusableSealingKeys(t *testing.T) {
	f := newFixture(t, 2)
	if len(f.keys[0]) != SealingKeySize {
		t.Errorf("a key has %d bytes", len(f.keys[0]))
	}
	f.keys[0] = nil
	f.keys[1] = f.keys[1][:100]
	f.keys[2] = bytes.Repeat([]byte{0xff}, SealingKeySize) // ML-KEM coefficients out of range
	clear(f.keys[3][SealingKeySize-32:])                   // an X25519 point of small order
	sub := f.build(t, 1, f.entry)
	for i, packet := range sub.Packets {
		_, err := f.Unseal(f.secrets[i], sub.Header, i+1, packet)
		if len(packet) != PacketSize || bytes.Count(packet, []byte{0}) > 100 || (err == nil) != (i > 3) {
			t.Errorf("server %d: %d bytes, error %v", i+1, len(packet), err)
		}
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(newFixture(f, 2).build(f, 1, table.Entry{}).Header.Bytes())
	f.Add(new(Header).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := ParseHeader(b); err == nil && (!bytes.Equal(h.Bytes(), b) || slices.Max(h.Claim[:]) >= field.Q) {
			t.Error("a header has a second encoding")
		}
	})
}

// Whatever unseals must be the header's own seeds.
func FuzzUnseal(f *testing.F) {
	d, secret, packet := vectorDraft(), vectorSecret(f), vectorPacket(f)
	f.Add(packet)
	f.Fuzz(func(t *testing.T, b []byte) {
		if seeds, err := d.Scheme.Unseal(secret, d.Header, vectorServer, b); err == nil && *seeds != *d.Held(vectorServer).Seeds {
			t.Error("other seeds were accepted")
		}
	})
}

func FuzzSealingKeys(f *testing.F) {
	secret, public := GenerateSealingKey()
	f.Add(secret)
	f.Add(public)
	held := vectorDraft().Held(1)
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := ParseSealingSecret(b); err == nil && len(s.Public()) != SealingKeySize {
			t.Error("a secret has no proper public key")
		}
		if len(held.Seal(1, b)) != PacketSize {
			t.Error("a server's key changed the size of its packet")
		}
	})
}
