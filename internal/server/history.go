package server

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// warnTimeout is how long a server that has stopped tries to show the others why.
const warnTimeout = 3 * time.Second

// A historyGuard compares this server's bulletin with the heads that peers and clients show it. It
// acts only on five signatures. See "Two histories" in docs/protocol/recovery.md.
type historyGuard struct {
	fed     *federation.Federation
	archive *archive.Archive
	replica *replica.Replica
	links   *peer.Links
	stop    context.CancelCauseFunc // ends the era

	compared [federation.Size]atomic.Pointer[time.Time] // when each peer last took our head

	mu     sync.Mutex
	ahead  *record.Head // the latest that was beyond the archive; nil once it has been compared
	cached *record.Head // the latest of our own that was needed
}

// A forkError is two verified heads of one round.
type forkError struct{ ours, theirs record.Head }

func (forkError) Unwrap() error { return order.ErrForked }
func (e forkError) Error() string {
	return fmt.Sprintf("round %d is co-signed twice, with the root %x here and %x elsewhere",
		e.ours.Round, e.ours.Root, e.theirs.Root)
}

// own returns the head of an archived round, or the zero head if it cannot be read.
func (g *historyGuard) own(n uint64) record.Head {
	g.mu.Lock()
	cached := g.cached
	g.mu.Unlock()
	if cached != nil && cached.Round == n {
		return *cached
	}
	encoded, _ := g.archive.Bytes(n)
	round, err := record.ParseRound(encoded)
	if err != nil {
		return record.Head{}
	}
	head := round.Brief(g.fed).Head(g.fed)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.cached == nil || g.cached.Round < n {
		g.cached = &head
	}
	return head
}

func (g *historyGuard) newest() *wire.Head {
	return new(wire.Head(g.own(max(g.archive.NextRound(), 1) - 1)))
}

// believes reports whether five servers have signed a head, and an honest one is among them. Retired keys could sign anything.
func (g *historyGuard) believes(head record.Head) bool {
	seated := 0
	for i, card := range g.fed.At(head.Round).Servers {
		if head.Cosignatures[i] != [len(head.Cosignatures[i])]byte{} && card.Identity.Equal(g.fed.Servers[i].Identity) {
			seated++
		}
	}
	return seated > federation.Faulty && head.Verify(g.fed) == nil
}

var errNotCompared = errors.New("this server cannot read its own round, to compare it with another's")

// compare returns a [forkError] if a head proves a second history. It keeps one that is beyond the archive for later.
func (g *historyGuard) compare(theirs record.Head) error {
	if !g.believes(theirs) {
		return nil
	}
	if theirs.Round >= g.archive.NextRound() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.ahead == nil || g.ahead.Round < theirs.Round {
			g.ahead = &theirs
		}
		return nil
	}
	ours := g.own(theirs.Round)
	if ours.Root == theirs.Root {
		return nil
	}
	if ours.Verify(g.fed) != nil {
		return errNotCompared
	}
	return forkError{ours, theirs}
}

// hear takes a head from anyone. If that proves a second history, it ends the era and returns an error.
func (g *historyGuard) hear(m *wire.Head) error {
	err := g.compare(record.Head(*m))
	if errors.Is(err, order.ErrForked) {
		g.stop(err)
	}
	return err
}

// answer is hear for a peer, which is sent our newest head, or the one that contradicts its own.
func (g *historyGuard) answer(m *wire.Head, conn wire.Sender) error {
	err := g.compare(record.Head(*m))
	if fork, forked := errors.AsType[forkError](err); forked {
		conn.Send(new(wire.Head(fork.ours)))
		conn.Send(&wire.Done{}) // before stopping closes the connection
		g.stop(fork)
	}
	if err != nil {
		return err
	}
	return conn.Send(g.newest())
}

// hearMisfit takes a co-signed round that does not extend the archive.
func (g *historyGuard) hearMisfit(round *record.Round, refusal error) {
	if g.believes(round.Brief(g.fed).Head(g.fed)) {
		g.stop(fmt.Errorf("%w: %w", order.ErrForked, refusal))
	}
}

// hearClient is hear, except that a client cannot make the server read old rounds.
func (g *historyGuard) hearClient(m *wire.Head) {
	if m.Round+1 >= g.archive.NextRound() {
		g.hear(m)
	}
}

// behind reports whether a round is co-signed that the ledger has not even closed. It is order.Config.Behind.
func (g *historyGuard) behind() bool {
	published := g.archive.NextRound()
	g.mu.Lock()
	ahead := g.ahead
	archived := ahead != nil && ahead.Round < published
	if archived {
		g.ahead = nil
	}
	g.mu.Unlock()
	if archived {
		g.hear((*wire.Head)(ahead))
	} else if ahead != nil {
		published = ahead.Round + 1
	}
	var closed uint64
	g.replica.View(func(l *ledger.Ledger) { closed = l.NextToClose() })
	return published > closed
}

// callLog is order.Config.Request. It first exchanges heads, unless that was done within a period.
// So the log takes no snapshot from a peer whose bulletin contradicts ours.
func (g *historyGuard) callLog(ctx context.Context, to int, request []byte) ([]byte, error) {
	if last := g.compared[to-1].Load(); last == nil || time.Since(*last) > g.fed.Pace() {
		theirs, err := callOnce[*wire.Head](ctx, g.links, to, g.newest(), 0)
		if err == nil {
			err = g.hear(theirs)
		}
		if err != nil {
			return nil, err
		}
		g.compared[to-1].Store(new(time.Now()))
	}
	return callLog(ctx, g.links, to, request)
}

// halt keeps the server from starting again, and shows its peers the proof if that is two heads.
func (g *historyGuard) halt(c Config, cause error) error {
	text := fmt.Appendln(nil, cause)
	fork, hasHeads := errors.AsType[forkError](cause)
	if hasHeads {
		text = fmt.Appendf(text, "cosignatures here: %x\nelsewhere: %x\n", fork.ours.Cosignatures, fork.theirs.Cosignatures)
	}
	paths := forkedFiles(c)
	if durable.WriteFile(paths[0], text) != nil && durable.WriteFile(paths[1], text) != nil {
		c.Logger.Error("cannot keep the reason for stopping: do not let this server start again", "where", paths[0])
	}
	if hasHeads {
		ctx, cancel := context.WithTimeout(context.Background(), warnTimeout)
		defer cancel()
		var warning sync.WaitGroup
		for _, to := range g.links.Others() {
			for _, head := range []record.Head{fork.ours, fork.theirs} {
				warning.Go(func() { callOnce[*wire.Head](ctx, g.links, to, new(wire.Head(head)), 0) })
			}
		}
		warning.Wait()
	}
	return fmt.Errorf("%w: %s", cause, forkedAdvice)
}

const forkedAdvice = "this server has stopped and erased nothing: " +
	`tell the other operators, and follow "Two histories" in the operators' guide`

// forkedFiles returns where the reason for stopping is kept. The second place is for a read-only home.
func forkedFiles(c Config) [2]string {
	return [2]string{c.Path(homedir.ForkedFile), filepath.Join(c.Path(homedir.DataDir), homedir.ForkedFile)}
}

// checkNotForked fails if the server has stopped for a second history.
func checkNotForked(c Config) error {
	for _, path := range forkedFiles(c) {
		if _, state, err := durable.Lstat(path); err != nil {
			return fmt.Errorf("cannot tell whether this server has stopped for a second history (%w): check the disk and its permissions", err)
		} else if state == durable.Present {
			return fmt.Errorf("%w, as %s shows: %s", order.ErrForked, path, forkedAdvice)
		}
	}
	return nil
}
