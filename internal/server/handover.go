package server

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/clientport"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// pollAfterStall is how long a server is stalled before it asks whether the others have
// gone on to a later era.
const pollAfterStall = 3 * time.Second

// A handover ends an era at a server that has a seat in it. See "Eras" in docs/protocol/federation.md.
type handover struct {
	fed       *federation.Federation
	key       *federation.ServerKey
	directory *federation.Directory
	replica   *replica.Replica
	log       *replica.Log
	archive   *archive.Archive
	snapshots *eraSnapshots
	notifier  *clientport.Notifier // says whether the server is stalled
	dial      wire.DialFunc
	linksIn   func(*federation.Federation) *peer.Links // to the servers of a later era; nil if this one has no seat there
	history   *historyGuard
	logger    *slog.Logger
	endEra    context.CancelCauseFunc
}

// signSuccession signs the succession once the next era could begin from this disk alone,
// and ends this era once five servers have signed. Three of those five are honest, and two
// of the three stay.
func (h *handover) signSuccession(ctx context.Context) {
	var snapshot []byte
	err := h.replica.Await(ctx, func() bool {
		h.replica.View(func(l *ledger.Ledger) {
			if l.Frozen() {
				snapshot = l.NextEraSnapshot()
			}
		})
		return snapshot != nil
	})
	if err != nil || h.snapshots.save(ctx, h.fed.Era()+1, snapshot) != nil {
		return
	}
	signed := false
	h.replica.Await(ctx, func() bool {
		var succession federation.Succession
		h.replica.View(func(l *ledger.Ledger) { succession, _ = l.Succession() })
		if next, err := h.directory.Federation().NextEra(succession); err == nil {
			h.endEra(eraEnded{next})
		} else if !signed && h.archive.NextRound() >= succession.First {
			signed = true
			signature := h.fed.SignSuccession(h.key, succession)
			h.log.SignAndSubmit(ledger.SuccessionSignature{Signature: [64]byte(signature)})
		}
		return false
	})
}

// watchForSuccessor ends the era if other servers have left it. They erase the old log, so
// a server that missed its last block can learn of the next era in no other way.
func (h *handover) watchForSuccessor(ctx context.Context) {
	for next := h.awaitSuccessor(ctx); ctx.Err() == nil; {
		// That era may be over too, and its snapshot gone.
		attempt, supersede := context.WithCancelCause(ctx)
		var following sync.WaitGroup
		following.Go(func() { h.follow(attempt, next) })
		pollForSuccessor(attempt, h.dial, supersede, func() *federation.Federation { return next }, eraPollInterval, always)
		following.Wait()
		next = successor(attempt)
	}
}

// awaitSuccessor returns once another server has shown a later era, or ctx has ended.
func (h *handover) awaitSuccessor(ctx context.Context) *federation.Federation {
	ctx, found := context.WithCancelCause(ctx)
	var mu sync.Mutex
	lastServing := time.Now()
	pollForSuccessor(ctx, h.dial, found, h.directory.Federation, eraPollInterval, func() bool {
		mu.Lock()
		defer mu.Unlock()
		if !h.notifier.Stalled() {
			lastServing = time.Now()
		}
		var frozen bool
		h.replica.View(func(l *ledger.Ledger) { frozen = l.Frozen() })
		return h.log.Status().Loaded && (frozen || time.Since(lastServing) > pollAfterStall)
	})
	return successor(ctx)
}
