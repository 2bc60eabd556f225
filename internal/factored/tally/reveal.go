package tally

import (
	"crypto/subtle"
	"encoding/binary"
	"sync"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// Check k verifies the product shares whose hashes are the first k in the log.
const (
	FirstCheck = share.Quorum
	LastCheck  = submission.Servers
	Checks     = LastCheck - FirstCheck + 1
)

// A Reveal opens a sum of products of shared values: the sheet, a slice of the widening, or the G sheets.
type Reveal interface {
	// Number is 0 for the sheet, 1 to S for the slices, and S+1 for the G sheets.
	Number() int
	// Size is the length of the result, and of a product share.
	Size() int
	// BlindedSize is the length of what [Check.Blinded] returns.
	BlindedSize() int
	// ProductShare returns the server's product share, with its zero share added. Do not change it.
	ProductShare() []byte
	// Hash returns the hash by which a server commits to its product share.
	Hash(server int, productShare []byte) [32]byte
	// Coin returns the share of check k's coin.
	Coin(k int) []byte
	// Check returns the check k that an opened coin gives.
	Check(k int, coin Coin) Check
}

// A Check is a check whose coin has been opened.
type Check interface {
	// Blinded returns the shares of every participant's blinded factors. It fails only if an accepted
	// slice cannot be loaded.
	Blinded() ([]byte, error)
	// SketchShare returns the share of the true result's sketch, given the opened factors.
	SketchShare(opened []byte) []byte
	// Accept returns the result with the opened sketch, if any five of the shares give one.
	Accept(shares *share.Shares, sketch []byte) ([]byte, bool)
	// Map returns the map from a result to its sketch.
	Map() *reveal.Check
}

// A name tells one reveal from every other. All that is drawn for a reveal is bound to its name.
type name struct {
	round     *Round
	g, number int
}

func (n name) Number() int { return n.number }

// hash binds some bytes to a purpose, to the reveal, to a check or 0, and to a server, a pair or 0.
func (n name) hash(label string, check, index int, b []byte) [32]byte {
	prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(n.g)), uint32(n.number))
	return n.round.hash(label, append(prefix, byte(check), byte(index)), b)
}

func (n name) Hash(server int, productShare []byte) [32]byte {
	return n.hash(labelProductShare, 0, server, productShare)
}

// keys returns the keys of the summands of a secret that the servers draw among themselves. The
// secret is in pieces, each with keys of its own, so that cores can share the work.
func (n name) keys(label string, check, pieces int) []share.Keys {
	r, keys, stream := n.round, make([]share.Keys, pieces), make([]byte, 32*pieces)
	for i, pair := range submission.PairsOf(r.Server) {
		// One of the contributions is an honest server's, so the pair cannot work out its key.
		parts := [][]byte{{byte(pair)}}
		for c := range r.Contributions {
			parts = append(parts, r.Contributions[c][i][:])
		}
		key := r.hash(labelPair, parts...)
		key = n.hash(label, check, int(pair), key[:])
		gf.AddStream(stream, &key)
		for piece := range keys {
			copy(keys[piece][i][:], stream[32*piece:])
		}
		clear(stream)
	}
	return keys
}

func (n name) Coin(k int) []byte {
	coin := make([]byte, CoinSize)
	n.add(coin, 1, k, term{labelCoin, 0})
	return coin
}

// A term is Σ f_T(j)·jⁿ·v_T, where the v_T are drawn for one purpose.
type term struct {
	label string
	n     int
}

// A zero share is a pseudorandom sharing of zero. The two servers of a pair know their own product
// shares and the result, which leaves two unknowns in a polynomial of degree four. Those unknowns
// would link posts to their senders, and so it takes two terms to hide them.
var zeroG, zeroH = term{labelZeroG, 1}, term{labelZeroH, 2}

// add adds some terms to dst, which is cut into equal pieces.
func (n name) add(dst []byte, pieces, check int, terms ...term) {
	size := len(dst) / pieces
	n.draw(pieces, size, check, terms, func(i int, piece []byte) { subtle.XORBytes(dst[i*size:], dst[i*size:], piece) })
}

// draw calls use, on all cores, with each piece of the sum of some terms.
func (n name) draw(pieces, size, check int, terms []term, use func(i int, piece []byte)) {
	keys, weights := make([][]share.Keys, len(terms)), make([]*share.Weights, len(terms))
	for i, t := range terms {
		keys[i], weights[i] = n.keys(t.label, check, pieces), share.WeightsOf(n.round.Server, t.n)
		defer clear(keys[i])
	}
	parallel(pieces, 8, func(mine ranges) {
		planes, sum := share.NewPlanes(size), make([]byte, size)
		for from, to := range mine {
			for piece := from; piece < to; piece++ {
				for i := range terms {
					n.round.addStreams(planes, &keys[i][piece], weights[i])
				}
				planes.AddBytes(sum)
				use(piece, sum)
				planes.Clear()
				clear(sum)
			}
		}
	})
}

// challenge returns lists of elements, of some lengths, from the opened coin of check k.
func (n name) challenge(k int, coin Coin, lengths ...int) (lists [][]gf.Element) {
	total := 0
	for _, length := range lengths {
		total += length
	}
	elements := gf.Uniform(n.hash(labelCheck, k, 0, coin[:]), total)
	for _, length := range lengths {
		lists, elements = append(lists, elements[:length:length]), elements[length:]
	}
	return lists
}

// A check is what all checks have in common.
type check struct {
	round        *Round
	sketcher     *reveal.Check
	participants []participant

	// The triple follows from the kind of reveal and from k alone, and a participant is in one slice.
	// So no restart or order of events can use a triple twice.
	triple   int
	from, to int // the triple's pairs a, b
}

// The kinds of reveal, in the order of their triples.
const (
	kindSheet = iota
	kindSlice
	kindSheets
)

func (r *Round) newCheck(kind, k int, sketcher *reveal.Check, participants []participant) check {
	c := check{round: r, sketcher: sketcher, participants: participants, triple: kind*Checks + k - FirstCheck}
	for _, triple := range claim.TripleOf {
		if triple < c.triple {
			c.from++
		}
		if triple <= c.triple {
			c.to++
		}
	}
	return c
}

func (c *check) Map() *reveal.Check { return c.sketcher }

func (c *check) Accept(shares *share.Shares, sketch []byte) ([]byte, bool) {
	return c.sketcher.Accept(shares, gf.At(sketch, 0))
}

// size returns the length of one participant's blinded factors.
func (c *check) size() int { return (c.to - c.from) * reveal.FactorsSize }

// blind sets participant i's part of blinded to the shares of some factors, each plus its mask.
func (c *check) blind(blinded []byte, i int, e *expander, factors ...gf.Element) {
	e.load(c.participants[i].client, claim.SecretsSize(c.round.Shape))
	masks, b := e.elements(), itemAt(blinded, i, c.size())[:0]
	for pair := c.from; pair < c.to; pair, factors = pair+1, factors[2:] {
		b = gf.Append(b, factors[0]^masks[claim.A+pair], factors[1]^masks[claim.B+pair])
	}
}

// sum returns the share of the sum of all the participants' products, given their opened factors.
// Each participant's is multiplied by its element of rho, unless that is nil. No smaller sum may be opened.
func (c *check) sum(opened []byte, rho []gf.Element) (sum gf.Element) {
	var mu sync.Mutex
	parallel(len(c.participants), batch, func(mine ranges) {
		e, part := c.round.newExpander(), gf.Element(0)
		defer e.erase()
		for from, to := range mine {
			for i := from; i < to; i++ {
				e.load(c.participants[i].client, claim.SecretsSize(c.round.Shape))
				masks, blinded := e.elements(), itemAt(opened, i, c.size())
				product := masks[claim.C+c.triple]
				for pair := c.from; pair < c.to; pair, blinded = pair+1, blinded[reveal.FactorsSize:] {
					product ^= reveal.Product(blinded, masks[claim.A+pair], masks[claim.B+pair])
				}
				if rho != nil {
					product = product.Mul(rho[i])
				}
				part ^= product
			}
		}
		mu.Lock()
		defer mu.Unlock()
		sum ^= part
	})
	return sum
}
