// Package tally works out a server's shares of a closed round of factored tables, over all its
// clients and on all cores (docs/factored-tables.md).
//
// Each function goes from values that have been opened to the next share. Every
// honest server gets the same results from the same ledger, also after a restart.
// When a share may be sent is for package factored to say. Everything here may be used
// concurrently.
package tally

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/record"
)

const (
	labelPair         = "lanternwall/v1 factored pair\x00"
	labelCoin         = "lanternwall/v1 factored coin\x00"
	labelMask         = "lanternwall/v1 factored mask\x00"
	labelZeroG        = "lanternwall/v1 factored zero g\x00"
	labelZeroH        = "lanternwall/v1 factored zero h\x00"
	labelAudit        = "lanternwall/v1 factored audit\x00"
	labelCheck        = "lanternwall/v1 factored check\x00"
	labelProductShare = "lanternwall/v1 factored product share\x00"
	labelSum          = "lanternwall/v1 factored sum\x00"
)

// CoinSize is the length of a coin.
const CoinSize = 32

// A Coin is bytes that nobody knows until the servers open them.
type Coin [CoinSize]byte

// A Client is all that a server needs of a submission.
type Client struct {
	Claim []byte
	Keys  share.Keys
}

// A Round is a closed round, as one server sees it. Its methods change nothing.
type Round struct {
	Federation    [32]byte
	Number        uint64
	Server        int
	Shape         *table.Shape
	Clients       []*Client    // in the order of admission
	Contributions []share.Keys // likewise; they give the coins, masks and zero shares

	// streams, if it is set, stands in for [share.Planes.AddStreams]. The argument for privacy takes
	// the streams to be any bytes at all, and so does its test.
	streams func(share.Planes, *share.Keys, *share.Weights)
}

func (r *Round) addStreams(p share.Planes, keys *share.Keys, weights *share.Weights) {
	if r.streams != nil {
		r.streams(p, keys, weights)
	} else {
		p.AddStreams(keys, weights)
	}
}

// hash binds some bytes to a purpose and to the round.
func (r *Round) hash(label string, parts ...[]byte) [32]byte {
	h := sha256.New()
	h.Write(binary.BigEndian.AppendUint64(append([]byte(label), r.Federation[:]...), r.Number))
	for _, part := range parts {
		h.Write(part)
	}
	return [32]byte(h.Sum(nil))
}

// Coin returns the share of the audit's coin.
func (r *Round) Coin() []byte { return name{r, 1, 0}.Coin(0) }

// HashSum returns the hash by which a verdict names the round's sum, which is the audit's coin.
func (r *Round) HashSum(coin []byte) [32]byte { return r.hash(labelSum, coin) }

// An Audit is a round whose first coin has been opened.
type Audit struct {
	round     *Round
	challenge *audit.Challenge
}

// Audit returns the audit that an opened coin gives.
func (r *Round) Audit(coin Coin) *Audit {
	return &Audit{r, audit.NewChallenge(r.hash(labelAudit, coin[:]), r.Shape, len(r.Clients))}
}

// Claims returns the shares of all clients' claims, and a function that turns the
// opened claims into the shares of their tests. That function works once.
func (a *Audit) Claims() (claims []byte, tests func(opened []byte) []byte) {
	r, n := a.round, len(a.round.Clients)
	claims, pending := make([]byte, n*audit.ClaimsSize), make([]audit.Pending, n)
	parallel(n, batch, func(mine ranges) {
		e, selectors := r.newExpander(), make([]byte, 8*r.Shape.SelectorsSize())
		defer e.erase()
		for from, to := range mine {
			for i := from; i < to; i++ {
				e.load(i, claim.SecretsSize(r.Shape))
				bits := e.secrets.Cut(0, r.Shape.SelectorsSize())
				bits.AddBits(selectors)
				a.challenge.Claims(itemAt(claims, i, audit.ClaimsSize)[:0], &pending[i], e.values(), selectors)
				clear(selectors)
			}
		}
	})
	return claims, func(opened []byte) []byte {
		defer clear(pending)
		tests := make([]byte, n*gf.ElementSize)
		parallel(n, batch, func(mine ranges) {
			for from, to := range mine {
				for i := from; i < to; i++ {
					gf.Append(itemAt(tests, i, gf.ElementSize)[:0], pending[i].Test(itemAt(opened, i, audit.ClaimsSize)))
				}
			}
		})
		return tests
	}
}

// Convicted returns the indices of the round's clients whose opened
// tests are not zero.
func Convicted(tests []byte) (indices []int) {
	for i := range len(tests) / gf.ElementSize {
		if gf.At(tests, i) != 0 {
			indices = append(indices, i)
		}
	}
	return indices
}

// A Crowd is a round's participants.
type Crowd struct {
	round        *Round
	participants []participant
}

type participant struct {
	client int // its index
	shift  gf.Element
}

// Crowd returns the round's clients without those at some indices, which are in ascending order.
func (a *Audit) Crowd(convicted []int) *Crowd {
	c := &Crowd{a.round, make([]participant, 0, len(a.challenge.Shifts))}
	for i, shift := range a.challenge.Shifts {
		if _, found := slices.BinarySearch(convicted, i); !found {
			c.participants = append(c.participants, participant{i, shift})
		}
	}
	return c
}

// Outline returns a crowd of which only the size is known. Its reveals have their sizes, their
// hashes and their checks' maps, which anyone can work out, but no shares.
func (r *Round) Outline(participants int) *Crowd { return &Crowd{r, make([]participant, participants)} }

// Len returns the number of participants.
func (c *Crowd) Len() int { return len(c.participants) }

// Read returns the valid posts in the accepted sheet, and the number of its tags. It reports false
// if the sheet does not peel, and the round must be widened.
func (c *Crowd) Read(sheet []byte) (posts []record.Post, count int, ok bool) {
	p := c.round.Shape.Peel(sheet)
	if !p.Complete {
		return nil, 0, false
	}
	return p.Posts, len(p.Tags), true
}
