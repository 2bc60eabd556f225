// Package tally works out a server's shares of a closed round of factored tables, over all its
// clients and on all cores (docs/factored-tables.md, "After the close of a factored round").
//
// Each function goes from values that have been opened to the next share. Every
// honest server gets the same results from the same ledger, also after a restart.
// When a share may be sent is for package factored to say.
package tally

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

const (
	labelAudit        = "lanternwall/v1 factored audit\x00"
	labelCheck        = "lanternwall/v1 factored check\x00"
	labelZeroShare    = "lanternwall/v1 factored veil\x00"
	labelProductShare = "lanternwall/v1 factored point\x00"
	labelSum          = "lanternwall/v1 factored sum\x00"
)

// A Round is a closed round, as one server sees it. Its methods change nothing.
type Round struct {
	Federation    [32]byte
	Number        uint64
	Width         table.Width
	Server        int
	Clients       []*share.Share // in the order of admission
	Contributions []*share.Share // of servers; they count only in coins and zero shares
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

// xorAll adds up 32 bytes of everything that was admitted. The contributions keep the result secret
// from liars who have let only their own clients in.
func (r *Round) xorAll(of func(*share.Share) []byte) []byte {
	sum := make([]byte, 32)
	for _, list := range [][]*share.Share{r.Clients, r.Contributions} {
		for _, s := range list {
			subtle.XORBytes(sum, sum, of(s))
		}
	}
	return sum
}

func (r *Round) coin(n int) []byte {
	return r.xorAll(func(s *share.Share) []byte { return s.Coins[n][:] })
}

// Coin returns the share of the audit's coin.
func (r *Round) Coin() []byte { return r.coin(0) }

// An Audit is a round whose first coin has been opened.
type Audit struct {
	round     *Round
	challenge *audit.Challenge
}

// Audit returns the audit that an opened coin gives.
func (r *Round) Audit(coin claim.Coin) *Audit {
	return &Audit{r, audit.NewChallenge(r.hash(labelAudit, coin[:]), r.Width, len(r.Clients))}
}

// Claims returns the shares of all clients' claims, and a function that turns the
// opened claims into the shares of their tests.
func (a *Audit) Claims() (claims []byte, tests func(opened []byte) []byte) {
	r := a.round
	claims, lanes := make([]byte, len(r.Clients)*audit.ClaimsSize), make([]gf.Element, len(r.Clients))
	parallel(len(r.Clients), batch, func(mine ranges) {
		selectors, scratch := make([]byte, r.Width.Cells()), make([]byte, r.Width.SelectorsSize())
		defer clear(selectors)
		for from, to := range mine {
			for i := from; i < to; i++ {
				r.Clients[i].Selectors(selectors, scratch, 0)
				_, lanes[i] = a.challenge.Claims(itemAt(claims, i, audit.ClaimsSize)[:0], r.Clients[i], selectors)
			}
		}
	})
	return claims, func(opened []byte) []byte {
		defer clear(lanes)
		tests := make([]byte, len(r.Clients)*gf.ElementSize)
		parallel(len(r.Clients), batch, func(mine ranges) {
			for from, to := range mine {
				for i := from; i < to; i++ {
					test := a.challenge.Test(r.Clients[i], itemAt(opened, i, audit.ClaimsSize), lanes[i])
					gf.Append(itemAt(tests, i, gf.ElementSize)[:0], test)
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

// itemAt returns item i of a list of items of one size.
func itemAt(list []byte, i, size int) []byte { return list[i*size : (i+1)*size : (i+1)*size] }

const (
	// batch is how many clients a core takes at a time.
	batch = 32
	// maxWorkers bounds memory: each worker may hold a table, of up to 22 MB.
	maxWorkers = 16
)

// ranges are the parts of some work that fall to one core: half-open ranges of indices.
type ranges = iter.Seq2[int, int]

// parallel cuts the numbers below n into ranges of up to size, and works on them on all cores.
func parallel(n, size int, worker func(mine ranges)) {
	var taken atomic.Int64
	mine := func(yield func(from, to int) bool) {
		for {
			from := int(taken.Add(int64(size))) - size
			if from >= n || !yield(from, min(from+size, n)) {
				return
			}
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), maxWorkers, (n+size-1)/size) {
		workers.Go(func() { worker(mine) })
	}
	workers.Wait()
}
