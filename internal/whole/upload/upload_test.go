package upload

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	sheet "github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

var clientKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))

// A fixture is a round, and its servers' sealing keys.
type fixture struct {
	Scheme
	secrets [share.Servers]*submission.SealingSecret
	keys    [share.Servers][]byte
	item    table.Item
}

func newFixture(tb testing.TB, capacity int) *fixture {
	f := &fixture{Scheme: Scheme{Federation: [32]byte{1}, Round: 7, Shape: table.ShapeFor(capacity)}}
	f.item = f.Shape.NewItem(record.Post{Text: "a post", Nonce: 1}, true, rand.Reader)
	for i := range f.keys {
		secret, public := submission.GenerateSealingKey()
		parsed, err := submission.ParseSealingSecret(secret)
		if err != nil {
			tb.Fatal(err)
		}
		f.secrets[i], f.keys[i] = parsed, public
	}
	return f
}

func (f *fixture) build(tb testing.TB, client uint32, e table.Item) *submission.Submission {
	d := f.NewDraft(client)
	d.Deal(clientKey, submission.MaxLife)
	d.Claim(e)
	d.Encrypt(e)
	d.Commit()
	d.Finish()
	return d.Seal(f.keys)
}

// held returns what a server makes of a submission with a dealing.
func (f *fixture) held(sub *submission.Submission, server int) submission.Held {
	held := submission.Held{Header: sub.Header, Seeds: new(submission.Seeds)}
	must.Get(f.secrets[server-1].Unseal(sub.Dealing, server, sub.Packets[server-1])).Seeds(sub.Header, server, held.Seeds)
	return held
}

// draft returns a draft that is ready to be finished.
func (f *fixture) draft(client uint32) *Draft {
	d := f.NewDraft(client)
	d.Claim(f.item)
	d.Encrypt(f.item)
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
	want, sum := make(field.Vector, f.Shape.Len()), make(field.Vector, f.Shape.Len())
	var held [share.Servers][]submission.Held
	for client, e := range []table.Item{f.item, {}, f.item} {
		sub := f.build(t, uint32(client), e)
		f.Shape.Add(want, e)
		sum.Add(field.Elements(sub.Body))
		for i := range held {
			if err := Check(sub.Header, i+1, fragment(field.Elements(sub.Body), i+1)); err != nil {
				t.Fatal(err)
			}
			held[i] = append(held[i], f.held(sub, i+1))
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
	sum.Sub(opened.Secret())
	if !slices.Equal(sum, want) {
		t.Error("the sum did not decrypt")
	}
}

func TestTrapHeaderElementOutOfRange(t *testing.T) {
	for i := range ClaimElements + sketchPoints*3 {
		var h Declaration
		if i < ClaimElements {
			h.Claim[i] = field.Q
		} else {
			h.Sketches[i%2][i%3] = field.Q
		}
		if _, err := ParseDeclaration(h.Bytes()); err == nil {
			t.Errorf("element %d may be Q", i)
		}
	}
}

// The fragment of an all-zero ciphertext fits sketches that were never read.
func TestCheckRefusesADeclarationThatDoesNotParse(t *testing.T) {
	for element, valid := range map[field.Element]bool{field.Q - 1: true, field.Q: false} {
		d := Scheme{Shape: table.ShapeFor(1)}.NewDraft(1)
		d.Ciphertext, d.Declaration.Claim[0] = make(field.Vector, d.Scheme.Shape.Len()), element
		d.Commit()
		d.Finish()
		if err := Check(d.Header, 1, make(field.Vector, d.Scheme.FragmentLen())); (err == nil) != valid {
			t.Errorf("with %d in the claim: %v", element, err)
		}
	}
}

// An entry that could change a fragment unnoticed could get a client convicted.
// The sketch is no defence here: by now its points are public.
func TestTrapEntryChangesAFragment(t *testing.T) {
	sub := newFixture(t, 2).build(t, 1, table.Item{})
	if Check(sub.Header, 3, unnoticed(fragment(field.Elements(sub.Body), 3), Points(sub.Header))) == nil {
		t.Error("a changed fragment passed")
	}
}

// unnoticed adds to v a polynomial that vanishes at both points.
func unnoticed(v, at field.Vector) field.Vector {
	v[:3].Add(field.Vector{field.Mul(at[0], at[1]), field.Neg(field.Add(at[0], at[1])), 1})
	return v
}

// A client makes a header with one fragment off the quadratic, chosen to suit
// the points that it saw before.
func TestTrapClientSplitsItsCiphertext(t *testing.T) {
	f := newFixture(t, 2)
	for server := 1; server <= share.Servers; server++ {
		d := f.draft(1)
		d.Finish()
		odd := unnoticed(fragment(d.Ciphertext, server), Points(d.Header))
		d.Declaration.FragmentHashes[server-1] = HashFragment(d.Header, server, odd)
		d.Finish()
		if Check(d.Header, server, odd) == nil {
			t.Errorf("server %d took a fragment off the quadratic", server)
		}
		// The others hold it, and this server must be able to join them.
		three := map[int]field.Vector{}
		for other := server%share.Servers + 1; len(three) < 3; other = other%share.Servers + 1 {
			three[other] = fragment(d.Ciphertext, other)
			if err := Check(d.Header, other, three[other]); err != nil {
				t.Error(err)
			}
		}
		if !slices.Equal(share.Rebuild(three, server), fragment(d.Ciphertext, server)) {
			t.Errorf("server %d rebuilt the wrong fragment", server)
		}
	}
}

func FuzzParseDeclaration(f *testing.F) {
	f.Add(vectorDraft().Header.Claim)
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := ParseDeclaration(b); err == nil && (!bytes.Equal(s.Bytes(), b) || slices.Max(s.Claim[:]) >= field.Q) {
			t.Error("a declaration has a second encoding")
		}
	})
}

// With another nonce there, a rescued post's sender would miss its digest, and post again.
func TestTheFactorsHaveTheSamePost(t *testing.T) {
	s := newFixture(t, 1).Scheme
	for _, post := range []record.Post{{Text: "a post", Nonce: s.MaxNonce()}, {}} {
		d := submission.NewDraft(s.Federation, s.Round, 1)
		s.Fill(d, new(record.Pad(post)))
		if size, _ := s.Sizes(); len(d.Header.Claim) != size || size > submission.MaxClaim {
			t.Errorf("the claim has %d bytes, and should have %d", len(d.Header.Claim), size)
		}
		factors := must.Get(ParseDeclaration(d.Header.Claim)).Factors
		for pair := range submission.Pair(submission.Pairs) {
			claim.OfDraft(d)(factors, pair)
		}
		_, values := claim.Split(factors)
		if got, _ := (*sheet.Text)(values).Post(); got != post {
			t.Errorf("the factors have %+v, not %+v", got, post)
		}
	}
}

func TestEachFragmentHashChangesThePoints(t *testing.T) {
	d := newFixture(t, 1).draft(1)
	d.Finish()
	for i := range d.Declaration.FragmentHashes {
		before := Points(d.Header)
		d.Declaration.FragmentHashes[i][31]++
		if d.Finish(); Points(d.Header)[0] == before[0] {
			t.Errorf("fragment %d can be chosen to suit the points", i+1)
		}
	}
}
