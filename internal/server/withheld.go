package server

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// This file is the server's part in "Withholding", in docs/protocol/records.md.

const textsTimeout = 2 * time.Minute // for one round, which may be the largest

// ledgerPollInterval is how often the ledger's list of withheld posts is compared with the operator's.
const ledgerPollInterval = 250 * time.Millisecond

// startWithholding erases the posts that are in the operator's list. It goes on applying
// changes to the list until stop is called.
func startWithholding(ctx context.Context, a *archive.Archive, k *withhold.Keeper, log *slog.Logger) (stop func(), err error) {
	if err := k.Apply(a); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { k.Watch(ctx, log) })
	return func() { cancel(); watching.Wait() }, nil
}

// A withholder keeps the operator's list of withheld posts in step with the ledger's.
type withholder struct {
	self    int
	keeper  *withhold.Keeper
	replica *replica.Replica
	log     *replica.Log
}

// logged returns the ledger's list.
func (w *withholder) logged() withhold.List {
	list := withhold.List{}
	w.replica.View(func(l *ledger.Ledger) {
		for _, e := range l.Withholdings(w.self) {
			list[archive.Place{Round: e.Round, Post: e.Post}] = withhold.Entry{Reason: e.Reason, Serial: e.Serial}
		}
	})
	return list
}

// learn applies the ledger's list if the log is current, and returns what that list lacks.
func (w *withholder) learn() (unlogged withhold.List) {
	if !w.log.Status().Current {
		return nil
	}
	return w.keeper.Learn(w.logged())
}

// mayServe reports whether the server may hand out texts. No server can tell that its disk was restored.
// So after every start it must first have applied the list of a current ledger. From then on it misses nothing.
func (w *withholder) mayServe() bool {
	if !w.keeper.Confirmed() {
		w.learn()
	}
	return w.keeper.Confirmed()
}

// run submits each change to the operator's list, until ctx ends.
func (w *withholder) run(ctx context.Context) {
	queue := withholdingQueue{self: w.self}
	for wait.Sleep(ctx, ledgerPollInterval) {
		unlogged := w.learn()
		var due []ledger.Withholding
		w.replica.View(func(l *ledger.Ledger) { due = queue.due(l, unlogged) })
		for _, s := range due {
			w.log.SignAndSubmit(s)
		}
	}
}

// A withholdingQueue keeps a server's Withholdings within the ledger's quota. The log drops any beyond that.
type withholdingQueue struct {
	self      int
	round     uint64
	submitted map[ledger.Withholding]bool // in that round
}

// due returns the statements to submit now.
func (q *withholdingQueue) due(l *ledger.Ledger, unlogged withhold.List) (due []ledger.Withholding) {
	if q.submitted == nil || q.round != l.NextToClose() {
		q.round, q.submitted = l.NextToClose(), map[ledger.Withholding]bool{}
	}
	for place, e := range unlogged {
		s := ledger.Withholding{Round: place.Round, Post: place.Post, Serial: e.Serial, Reason: e.Reason}
		_, refusal := l.Check(ledger.Signed{From: q.self, Statement: s})
		if refusal == nil && !q.submitted[s] && len(q.submitted) < ledger.WithholdingsPerRound {
			q.submitted[s], due = true, append(due, s)
		}
	}
	return due
}

// A servedArchive is the archive as others may read it. It has no round until [withholder.mayServe].
type servedArchive struct {
	*archive.Archive
	withholder *withholder
}

func (a servedArchive) Bytes(n uint64) ([]byte, error) {
	if !a.withholder.mayServe() {
		return nil, archive.ErrUnconfirmed
	}
	return a.Archive.Bytes(n)
}

// View guards ReadAt too, which only goes on with what View has begun.
func (a servedArchive) View(n uint64, use func(*io.SectionReader) error) error {
	if a.withholder.mayServe() {
		return a.Archive.View(n, use)
	} else if n >= a.NextRound() {
		return archive.ErrNotFound
	}
	return archive.ErrUnconfirmed
}

// fetchMissingTexts keeps asking one peer for the texts that the archive lacks.
func fetchMissingTexts(ctx context.Context, a *archive.Archive, links *peer.Links, from int) {
	withhold.FetchMissing(ctx, a, func(ctx context.Context, n uint64) (*record.Round, error) {
		ctx, cancel := context.WithTimeout(ctx, textsTimeout)
		defer cancel()
		m, err := callOnce[*wire.Round](ctx, links, from, &wire.WantTexts{Round: n}, record.MaxRound)
		if err != nil {
			return nil, err
		}
		return record.ParseRound(m.Bytes)
	})
}

// sendTexts sends a peer a round with its texts, if the archive has that round.
func sendTexts(conn wire.Conn, a servedArchive, m *wire.WantTexts) error {
	encoded, err := a.Bytes(m.Round)
	if err != nil {
		return nil
	}
	return conn.Send(&wire.Round{Bytes: encoded})
}
