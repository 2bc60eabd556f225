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
	// Triples is the number of triples: one for each check of each of two reveals.
	Triples = 6
	// Products is the number of products that a client proves: x·x², and the triples.
	Products = 1 + Triples
	// Coins is the number of coins: one for the audit, and one for each check.
	Coins = 1 + Triples

	// MaskedSize is the length of the masked values: those that a client chooses, and sends masked.
	// They follow the selectors in its claim.
	MaskedSize = table.TextSize + (2+Triples+1)*gf.ElementSize
	// ValuesSize is the length of the encoding of [Values].
	ValuesSize = MaskedSize + (2*Triples+Products+table.Lanes)*gf.ElementSize + Coins*len(Coin{})
)

// Split returns the two parts of a claim, without copying.
func Split(claim []byte) (selectors, masked []byte) {
	return claim[:len(claim)-MaskedSize], claim[len(claim)-MaskedSize:]
}

// A Coin is four elements that nobody knows until the servers open them.
type Coin [4 * gf.ElementSize]byte

// Values are all of a client's secrets but its selectors; or a share of them.
type Values struct {
	// The client sends these masked, and may lie.
	Text    table.Text
	X, Cube gf.Element          // its tag x, and x³
	C       [Triples]gf.Element // a·b
	K       gf.Element          // Σ p·n + Σ u·m

	// These are the sums of what the seeds give.
	A, B  [Triples]gf.Element
	M     [Products]gf.Element    // hides the factor v of a product
	N     [table.Lanes]gf.Element // hides a lane's selectors
	Coins [Coins]Coin
}

// Read sets v from the first [ValuesSize] bytes of b, in the order of its fields.
func (v *Values) Read(b []byte) {
	b = b[copy(v.Text[:], b):]
	v.X, v.Cube = gf.At(b, 0), gf.At(b, 1)
	b = gf.Read(v.C[:], b[2*gf.ElementSize:])
	v.K, b = gf.At(b, 0), b[gf.ElementSize:]
	b = gf.Read(v.N[:], gf.Read(v.M[:], gf.Read(v.B[:], gf.Read(v.A[:], b))))
	for i := range v.Coins {
		b = b[copy(v.Coins[i][:], b):]
	}
}

// A Part is one of the two streams that a seed gives. Its value is its label.
type Part string

const (
	// PartSelectors is the summand of the selectors.
	PartSelectors Part = "lanternwall/v1 factored picks\x00"
	// PartValues is the summand of the [Values], and then a zero-share key.
	PartValues Part = "lanternwall/v1 factored values\x00"
)

// A Summands function adds to dst the start of one part of a pair's summand.
type Summands func(dst []byte, part Part, pair submission.Pair)

// Expand returns the summands of a header's seeds. They are bound to the header's
// federation, round and client, so a copy of a submission is noise under any other
// name.
func Expand(h *submission.Header, seed func(submission.Pair) *submission.Seed) Summands {
	return func(dst []byte, part Part, pair submission.Pair) {
		key := h.Derive(string(part), pair, seed(pair))
		gf.AddStream(dst, &key)
		clear(key[:])
	}
}

// OfDraft returns the summands of all of a draft's seeds.
func OfDraft(d *submission.Draft) Summands {
	return Expand(d.Header, func(pair submission.Pair) *submission.Seed { return &d.Seeds[pair] })
}

// An Encoder is a [submission.Encoder] for a round's factored table.
type Encoder struct{ Width table.Width }

// Sizes returns the lengths of the claim, and of the body: there is none.
func (e Encoder) Sizes() (claim, body int) { return e.Width.SelectorsSize() + MaskedSize, 0 }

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
	d.Header.Claim = New(OfDraft(d), e.Width, gf.At(tag[:], 0), &text)
}

// New returns the claim of a text under the tag x.
func New(summands Summands, w table.Width, x gf.Element, text *table.Text) []byte {
	claim, sum := make([]byte, w.SelectorsSize()+MaskedSize), make([]byte, ValuesSize)
	defer clear(sum)
	selectors, masked := Split(claim)
	for pair := range submission.Pair(submission.Pairs) {
		summands(selectors, PartSelectors, pair)
		summands(sum, PartValues, pair)
	}
	w.Select(selectors, x, byte(1^subtle.ConstantTimeByteEq(text[0], 0)))

	var v Values
	defer func() { v = Values{} }()
	v.Read(sum)
	v.K = x.Mul(v.M[0])
	for k := range Triples {
		v.C[k] = v.A[k].Mul(v.B[k])
		v.K ^= v.A[k].Mul(v.M[1+k])
	}
	for lane := range table.Lanes {
		v.K ^= gf.Element(w.Cell(x, lane)).Mul(v.N[lane])
	}
	gf.Append(gf.Append(gf.Append(append(masked[:0], text[:]...), x, x.Cube()), v.C[:]...), v.K)
	subtle.XORBytes(masked, masked, sum)
	return claim
}
