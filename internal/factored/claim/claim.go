// Package claim is what a client puts in its header when tables are factored: selectors (a one-hot
// vector for each lane) for the cells that it uses, its text, and a proof that the selectors are
// one post's or none, all masked by its seeds (docs/factored-tables.md, "The factors").
//
// A client needs an [Encoder]. That is all of factored tables that its program needs.
package claim

import (
	"crypto/rand"
	"crypto/subtle"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// Triples is the number of triples: one for each of three checks of the sheet, of a slice, and
	// of the G sheets.
	Triples = 9
	// Factors is the number of pairs a, b. Each triple of a slice has two.
	Factors = Triples + 3
	// Products is the number of products that a client proves: x·x², and each a·b.
	Products = 1 + Factors
)

// After a client's selectors and text come its elements. These are their numbers.
const (
	// The client sends these masked, and may lie.
	X    = 0           // its tag x
	Cube = X + 1       // x³
	C    = Cube + 1    // for each triple, the sum of its a·b
	K    = C + Triples // Σ p·n + Σ u·m

	// These are the sums of what the seeds give.
	A = K + 1
	B = A + Factors
	M = B + Factors  // for each product, what hides its factor v
	N = M + Products // for each lane, what hides its selectors

	// Elements is the number of them all.
	Elements = N + table.AllLanes
)

// TripleOf has the triple that each pair a, b belongs to.
var TripleOf = [Factors]int{0, 1, 2, 3, 3, 4, 4, 5, 5, 6, 7, 8}

// MaskedSize is the length of what follows the selectors in a claim.
const MaskedSize = table.TextSize + A*gf.ElementSize

// Size returns the length of a claim.
func Size(s *table.Shape) int { return s.SelectorsSize() + MaskedSize }

// SecretsSize returns the length of all of a client's secrets: those in its claim, and then the
// rest of its elements.
func SecretsSize(s *table.Shape) int { return Size(s) + (Elements-A)*gf.ElementSize }

// Split returns the two parts of a claim, without copying.
func Split(claim []byte) (selectors, masked []byte) {
	return claim[:len(claim)-MaskedSize], claim[len(claim)-MaskedSize:]
}

// KeyLabel is the purpose for which a seed gives its [Key].
const KeyLabel = "lanternwall/v1 factored claim\x00"

// Key returns the key of the stream that a seed gives. It is bound to the header's federation,
// round and client, so a copy of a submission is noise under any other name.
func Key(h *submission.Header, pair submission.Pair, seed *submission.Seed) [32]byte {
	return h.Derive(KeyLabel, pair, seed)
}

// A Summands function adds to dst the start of a pair's summand of a client's secrets.
type Summands func(dst []byte, pair submission.Pair)

// Expand returns the summands of a header's seeds.
func Expand(h *submission.Header, seed func(submission.Pair) *submission.Seed) Summands {
	return func(dst []byte, pair submission.Pair) {
		key := Key(h, pair, seed(pair))
		gf.AddStream(dst, &key)
		clear(key[:])
	}
}

// OfDraft returns the summands of all of a draft's seeds.
func OfDraft(d *submission.Draft) Summands {
	return Expand(d.Header, func(pair submission.Pair) *submission.Seed { return &d.Seeds[pair] })
}

// An Encoder is a [submission.Encoder] for factored tables.
type Encoder struct{ Shape *table.Shape }

// Sizes returns the lengths of the claim, and of the body: there is none.
func (e Encoder) Sizes() (claim, body int) { return Size(e.Shape), 0 }

// MaxNonce returns the largest nonce that the table has room for.
func (Encoder) MaxNonce() uint64 { return record.MaxNonce }

// Fill sets a draft's claim to that of a post, or of none, under a fresh tag. No branch
// and no address depends on the post or the tag.
//
// The tag is overwritten, and must never be kept: the servers see the shifted tags
// and know every shift, so the tag would identify the post.
func (e Encoder) Fill(d *submission.Draft, post *record.Padded) {
	var tag [gf.ElementSize]byte
	defer clear(tag[:])
	rand.Read(tag[:])
	text := table.NewText(post.Length, &post.Text, post.Nonce)
	d.Header.Claim = New(OfDraft(d), e.Shape, gf.At(tag[:], 0), &text)
}

// New returns the claim of a text under the tag x.
func New(summands Summands, s *table.Shape, x gf.Element, text *table.Text) []byte {
	claim, sum := make([]byte, Size(s)), make([]byte, SecretsSize(s))
	defer clear(sum)
	for pair := range submission.Pair(submission.Pairs) {
		summands(sum, pair)
	}
	var e [Elements]gf.Element
	defer clear(e[:])
	gf.Read(e[A:], sum[len(claim):])
	e[X], e[Cube], e[K] = x, x.Cube(), x.Mul(e[M])
	for i, triple := range TripleOf {
		e[C+triple] ^= e[A+i].Mul(e[B+i])
		e[K] ^= e[A+i].Mul(e[M+1+i])
	}
	for lane := range table.AllLanes {
		e[K] ^= gf.Element(s.Cell(x, lane)).Mul(e[N+lane])
	}
	selectors, masked := Split(claim)
	s.Select(selectors, x, byte(1^subtle.ConstantTimeByteEq(text[0], 0)))
	gf.Append(append(masked[:0], text[:]...), e[:A]...)
	subtle.XORBytes(claim, claim, sum)
	return claim
}
