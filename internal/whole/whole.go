// Package whole is the kind of table that each client sends whole, encrypted
// (docs/whole-tables.md, "Whole tables"). This package is the server's side of it, as
// package round needs it. The folders beneath have the arithmetic:
//
//	upload  what a client sends     audit  the test on shares
//	table   cells, and decoding     tally  the steps after the close
//	pad     the encryption          share  shares and fragments
//	field   elements and vectors
//
// A whole table is 276 KB, and a round's worth can fill the links between servers. The entry keeps it
// (entry.go), and each server pulls a fragment (pull.go) or rebuilds that from its peers' (repair.go).
// The rules for full links are in links.go and uplink.go.
//
// Every claim ends in the factors of the same post. A round whose table cannot be decoded is read from
// those, by package factored (docs/whole-tables.md, "Rescue").
package whole

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// kind is what one server's rounds share.
type kind struct {
	rescue         factored.Kind
	uplink         *uplink
	repairSlots    task.Semaphore
	repairs        int                  // how many have begun
	repairFailures [federation.Size]int // by peer: repairs in a row that it did not help with
}

// New returns one server's whole tables. If uplinkMbit is set, the server sends no
// more megabits a second of fragments than that.
func New(rescue factored.Kind, uplinkMbit int) round.Kind {
	return &kind{rescue: rescue, uplink: newUplink(uplinkMbit), repairSlots: task.Semaphore{Free: maxRepairs}}
}

// A wholeTable is one round's table at one server: a [round.Table] and its [round.Bodies]. The lock
// guards its fields.
type wholeTable struct {
	*kind
	r       *round.Round
	scheme  upload.Scheme
	factors *factored.Table // its steps follow this table's

	// As an entry.
	invited   map[uint32]int  // by client: how often it was asked for its body
	bodies    map[uint32]body // by client
	uploaders []uint32        // oldest first
	maxBodies int

	fragments map[uint32]heldFragment // by client
	pulls     map[item]*pull          // also those that were answered, so that each is asked for once
	spoilt    map[item]bool           // the entry has sent a wrong fragment
	sources   [federation.Size]source
	sent      [federation.Size]int // by peer: fragments and sums
	reports   [federation.Size]report
	lastFull  time.Time // when the link was last full
	overran   bool      // it was still busy with this round near the deadline

	savedSums      map[int]field.Vector // fragment sums from before a restart; nil until read
	lastSumFailure time.Time
	admitted       map[uint32]admission // by client
	buckets        map[int]*bucket      // by index, once summed

	auditResult []byte // see [wholeTable.submitAudit]
	auditHash   [32]byte
	sum         *tally.Sum // from this server's audit, and then the one that the verdict names
	rescued     bool       // the verdict names the factors' coin instead
}

func (k *kind) NewTable(r *round.Round) round.Table {
	w := &wholeTable{
		kind: k, r: r, scheme: upload.For(r.Federation.ID(), r.Number, r.Terms),
		invited: map[uint32]int{}, bodies: map[uint32]body{}, fragments: map[uint32]heldFragment{},
		pulls: map[item]*pull{}, spoilt: map[item]bool{}, admitted: map[uint32]admission{}, buckets: map[int]*bucket{},
	}
	w.scheme.Sheet, w.factors = k.rescue.Shape, k.rescue.TableFrom(r, int(tally.Steps))
	w.maxBodies = maxBodyBytes / field.ElementSize / w.scheme.Shape.Len()
	r.Spawn(w.loadSums)
	r.Spawn(w.watch)
	return w
}

// watch does what no signal announces.
func (w *wholeTable) watch() {
	for w.r.Sleep(w.r.Alive, round.Tick) {
		w.adjustUplink()
		w.watchLink()
		w.dropBodies()
		for i := range w.sources {
			w.sources[i].changed.Broadcast()
		}
	}
}

func (w *wholeTable) Layout() round.Layout {
	shape, factors := w.scheme.Shape, w.factors.Layout()
	l := round.Layout{
		Sum: 2 * field.ElementSize * shape.Len(), Bodies: w,
		Reveals: factors.Reveals, Shape: factors.Shape, Contributions: factors.Contributions,
	}
	l.Share = func(step, clients int) int {
		if step >= int(tally.Steps) {
			return factors.Share(step-int(tally.Steps), clients)
		}
		return field.ElementSize * tally.MaxShare(shape, clients)
	}
	l.Claim, l.Body = w.scheme.Sizes()
	for step := range tally.Steps {
		l.Steps = append(l.Steps, step.String())
	}
	for _, name := range factors.Steps {
		l.Steps = append(l.Steps, "factors_"+name)
	}
	return l
}

// tallyRound returns the closed round as package tally sees it. Package tally runs without the lock.
func (w *wholeTable) tallyRound() *tally.Round {
	store, buckets := tallyStore{w}, make([][]submission.Ref, len(w.r.Buckets))
	for b, refs := range w.r.Buckets {
		buckets[b] = withoutContributions(refs)
	}
	return &tally.Round{
		Scheme: w.scheme, Server: w.r.Self, MinCrowd: w.r.Federation.MinCrowd, Buckets: buckets,
		Store: store, Peers: store,
	}
}

// Audit needs the fragments, which a restart loses, only until five servers have the audit's result
// on disk. A server that has not got that far by then fetches the result.
func (w *wholeTable) Audit(ctx context.Context) (v record.Verdict, encoded []byte, err error) {
	result, v, err := w.auditBoth(w.r.Unaudited)
	switch {
	case result != nil:
		err = w.submitAudit(result.Bytes())
	case err == nil:
		return v, nil, nil
	}
	if err != nil && !w.r.Audited() {
		return v, nil, err
	}
	agreed, err := w.awaitAudit(ctx)
	if err != nil {
		return v, nil, err
	}
	var sum *tally.Sum
	closed := w.tallyRound()
	w.r.Unlocked(func() {
		if result, err = tally.ParseResult(w.scheme, agreed); err == nil {
			v, sum, err = closed.Tags(ctx, result)
		}
		if sum != nil {
			encoded = sum.Bytes()
		}
	})
	if w.sum = sum; sum == nil && err == nil { // a rescue
		v.Sum, encoded = w.factors.HashSum(result.Coin[:]), slices.Clone(result.Coin[:])
	}
	return v, encoded, err
}

// auditBoth returns the result of both audits, or else a verdict to abort. The factors go first, since they need no fragments.
func (w *wholeTable) auditBoth(ctx context.Context) (result *tally.Result, v record.Verdict, err error) {
	v, coin, err := w.factors.AuditOnly(ctx)
	if coin == nil {
		return nil, v, err
	}
	closed, factors := w.tallyRound(), tally.Factors{Coin: [32]byte(coin), Convicted: v.Convicted}
	w.r.Unlocked(func() { result, v, err = closed.Audit(ctx, factors) })
	return result, v, err
}

func (w *wholeTable) Serve(ctx context.Context, to int, request wire.Message, conn round.Replier) error {
	switch m := request.(type) {
	case *wire.WantFragments:
		return w.serveFragments(to, m, conn)
	case *wire.WantBucket:
		return w.serveBucket(to, m.Bucket, conn)
	case *wire.WantAudit:
		return w.serveAudit(conn)
	}
	return w.factors.Serve(ctx, to, request, conn)
}

// Forget also gives the fragments' memory to the next round.
func (w *wholeTable) Forget() {
	for _, f := range w.fragments {
		wire.Recycle(f.bytes)
	}
	w.factors.Forget()
	clear(w.fragments)
	clear(w.bodies)
	clear(w.admitted)
	clear(w.buckets)
	clear(w.pulls)
	clear(w.spoilt)
	clear(w.sources[:])
	w.savedSums, w.auditResult, w.sum = nil, nil, nil
}

func (w *wholeTable) Adopt(v record.Verdict, encoded []byte) (matches bool) {
	if w.factors.Adopt(v, encoded) {
		w.rescued = true
		return true
	}
	var sum *tally.Sum
	own := w.sum
	w.r.Unlocked(func() {
		var err error
		sum, err = tally.ParseSum(w.scheme, encoded)
		if matches = err == nil && sum.Hash() == v.Sum; matches && own != nil && own.Hash() == v.Sum {
			sum = own // this server's own sum has been peeled already
		}
	})
	if matches {
		w.sum = sum
	}
	return matches
}

func (w *wholeTable) Texts(ctx context.Context, result *record.Record) (err error) {
	if w.rescued {
		return w.factors.Texts(ctx, result)
	}
	closed, sum := w.tallyRound(), w.sum
	w.r.Unlocked(func() { result.Posts, err = closed.Texts(ctx, result.Verdict, sum) })
	return err
}
