// Package whole is the kind of table that each client sends whole, encrypted
// (docs/whole-tables.md, "Whole tables"). This package is the server's side of it, as
// package round needs it. The folders beneath have the arithmetic:
//
//	upload  what a client sends     audit  the test on shares
//	table   cells, and decoding     tally  the steps after the close
//	pad     the encryption          share  shares and fragments
//	field   elements and vectors
//
// A whole table is 284 KB, and a round's worth can fill the links between servers. Each server
// holds a fragment of it (fragments.go). The rules for full links are in links.go and uplink.go. No
// other kind needs them.
package whole

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

type kind struct {
	ceiling      int
	uplink       *uplink
	repairLimits repairLimits
}

// New returns one server's whole tables. If uplinkMbit is set, the server sends no
// more megabits a second of fragments than that.
func New(fed *federation.Federation, uplinkMbit int) round.Kind {
	return &kind{fed.Ceiling, newUplink(uplinkMbit), newRepairLimits()}
}

func (k *kind) MaxAttachment() int {
	return field.ElementSize * share.FragmentLen(table.ShapeFor(k.ceiling).Len())
}

// A wholeTable is one round's table at one server: a [round.Table]. The lock guards its fields.
type wholeTable struct {
	*round.Round
	scheme       upload.Scheme
	uplink       *uplink
	repairLimits repairLimits

	fragments      map[uint32]heldFragment // by client
	inbound        inboundLink
	lastSumFailure time.Time
	savedSums      map[int]field.Vector // fragment sums from before a restart; nil until read
	buckets        map[int]*bucketSums  // by index, once summed

	sum *tally.Sum // from this server's audit, and then the one that the verdict names
}

func (k *kind) NewTable(r *round.Round) round.Table {
	w := &wholeTable{
		Round: r, scheme: upload.For(r.Federation.ID(), r.Number, r.Terms),
		uplink: k.uplink, repairLimits: k.repairLimits,
		fragments: map[uint32]heldFragment{}, buckets: map[int]*bucketSums{},
	}
	r.Spawn(w.loadSums)
	r.Spawn(w.adjustUplink)
	return w
}

func (w *wholeTable) Layout() round.Layout {
	shape := w.scheme.Shape
	l := round.Layout{
		Attachment: field.ElementSize * w.scheme.FragmentLen(),
		Sum:        2 * field.ElementSize * shape.Len(),
		Reveals:    func(int) int { return 0 },
	}
	l.Share = func(step, clients int) int {
		if step >= int(tally.Steps) {
			return 0
		}
		return field.ElementSize * tally.MaxShare(shape, clients)
	}
	l.Claim, l.Body = w.scheme.Sizes()
	for step := range tally.Steps {
		l.Steps = append(l.Steps, step.String())
	}
	return l
}

// Check verifies a header's declaration and, if there is one, a server's fragment.
func (w *wholeTable) Check(header *submission.Header, server int, fragment []byte) error {
	if fragment == nil {
		_, err := upload.ParseDeclaration(header.Claim)
		return err
	}
	vector, err := field.Parse(fragment, w.scheme.FragmentLen())
	if err != nil {
		return err
	}
	return upload.Check(header, server, vector)
}

// tallyRound returns the closed round as package tally sees it. Package tally runs without the lock.
func (w *wholeTable) tallyRound() *tally.Round {
	store := tallyStore{w, w.Buckets}
	return &tally.Round{
		Scheme: w.scheme, Server: w.Self, MinCrowd: w.Federation.MinCrowd, Buckets: w.Buckets,
		Store: store, Peers: store,
	}
}

// Audit needs the fragments, which a restart loses, only until five servers have the audit's result
// on disk. A server that has not got that far by then fetches the result.
func (w *wholeTable) Audit(ctx context.Context) (v record.Verdict, encoded []byte, err error) {
	closed := w.tallyRound()
	var result *tally.Result
	w.Unlocked(func() { result, v, err = closed.Audit(w.Unaudited) })
	switch {
	case result != nil:
		err = w.SubmitAudit(result.Bytes())
	case err == nil:
		return v, nil, nil
	}
	if err != nil && !w.Audited() {
		return v, nil, err
	}
	agreed, err := w.AwaitAudit(ctx)
	if err != nil {
		return v, nil, err
	}
	var sum *tally.Sum
	w.Unlocked(func() {
		if result, err = tally.ParseResult(w.scheme, agreed); err == nil {
			v, sum, err = closed.Tags(ctx, result)
		}
		if sum != nil {
			encoded = sum.Bytes()
		}
	})
	w.sum = sum
	return v, encoded, err
}

// ServeProducts has nothing to send: every share of a whole table is in the feed.
func (w *wholeTable) ServeProducts(context.Context, int, *wire.WantProducts, round.Replier) error {
	return nil
}

func (w *wholeTable) Forget() {
	clear(w.buckets)
	w.savedSums, w.sum = nil, nil
}

func (w *wholeTable) Adopt(v record.Verdict, encoded []byte) (matches bool) {
	var sum *tally.Sum
	own := w.sum
	w.Unlocked(func() {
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
	closed, sum := w.tallyRound(), w.sum
	w.Unlocked(func() { result.Posts, err = closed.Texts(ctx, result.Verdict, sum) })
	return err
}
