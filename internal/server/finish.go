package server

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/durable"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/tally"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// finish takes the round from its close to the bulletin. It returns early if
// the round ends, as when the other servers publish it first.
func (r *round) finish() {
	var view ledger.Round
	var buckets []*bucket
	if r.await(r.ctx, func() bool {
		view, buckets = r.view, r.buckets
		return r.closed() && len(buckets) == len(view.Buckets)
	}) != nil {
		return
	}
	steps := tally.Round{
		Scheme:   r.scheme,
		Server:   r.s.self,
		MinCrowd: r.s.fed.MinCrowd,
		Buckets:  view.Buckets,
		Store:    store{r, buckets},
		Peers:    r,
	}
	r.timing.mark("closed")
	if view.Verdict == nil {
		r.audit(steps)
	}

	// No share of a text leaves this server before the verdict is in the log.
	// From here on the round publishes or waits; it cannot abort.
	if r.await(r.ctx, func() bool { view = r.view; return view.Verdict != nil }) != nil {
		return
	}
	r.timing.mark("verdict")
	result := view.Record()
	defer r.checkVotes(result.Verdict)
	if result.Outcome == record.Published {
		sum, err := r.decidedSum(result.Sum)
		if err == nil {
			result.Posts, err = steps.Texts(r.ctx, result.Verdict, sum)
		}
		if err != nil {
			r.failed("open the texts", err)
			return
		}
	}
	r.timing.mark("texts")
	if err := r.cosign(result); err != nil {
		r.failed("co-sign", err)
	}
}

// failed reports an error, unless it only says that the work is no longer needed.
func (r *round) failed(what string, err error) {
	if !errors.Is(err, context.Canceled) {
		r.s.logger.Error("cannot "+what+"; leaving the round to the other servers", "round", r.number, "error", err)
	}
}

// audit runs the steps up to the verdict, and votes for it.
func (r *round) audit(steps tally.Round) {
	done := r.s.metrics.timeAudit()
	verdict, sum, err := steps.Audit(r.undecided)
	done()
	if err == nil && sum != nil {
		err = r.keepSum(sum)
	}
	if err != nil {
		r.failed("audit", err)
		return
	}
	r.timing.mark("audit")
	r.s.post(ledger.Vote{Round: r.number, Verdict: verdict})
}

func (r *round) sumPath() string { return filepath.Join(r.dir, "sum") }

// keepSum saves the ciphertext sum and tags. With them and the seeds, a server
// can finish a decided round however often it is restarted.
func (r *round) keepSum(sum *tally.Sum) error {
	r.change(func() { r.sum = sum })
	return r.s.persist(r.ctx, func() error {
		if err := durable.MkdirAll(r.dir); err != nil {
			return err
		}
		return durable.WriteFile(r.sumPath(), sum.Bytes())
	})
}

// decidedSum returns the sum that the verdict names: from the audit, from disk,
// or from whichever peer is first to send it.
func (r *round) decidedSum(hash [32]byte) (*tally.Sum, error) {
	if r.sum != nil && r.sum.Hash() == hash { // only this goroutine sets r.sum
		return r.sum, nil
	}
	parse := func(b []byte) *tally.Sum {
		if sum, err := tally.ParseSum(r.scheme, b); err == nil && sum.Hash() == hash {
			return sum
		}
		return nil
	}
	saved, _ := os.ReadFile(r.sumPath()) // unreadable is as good as absent
	if sum := parse(saved); sum != nil {
		r.change(func() { r.sum = sum })
		return sum, nil
	}

	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	found := make(chan *tally.Sum)
	for _, from := range r.s.links.Others() {
		go func() {
			for ok := true; ok; ok = sleep(ctx, 2*tick) {
				r.s.links.Call(ctx, from, &wire.WantSum{Round: r.number}, wire.Small+16*r.scheme.Shape.Words(), func(m wire.Message) error {
					data, ok := m.(*wire.Data)
					if !ok {
						return errUnexpected
					}
					sum := parse(data.Bytes)
					if sum == nil {
						return r.s.caught(from, lieSum, r.number)
					}
					select {
					case found <- sum:
					case <-ctx.Done():
					}
					return nil
				})
			}
		}()
	}
	select {
	case sum := <-found:
		return sum, r.keepSum(sum)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serveSum gives a peer the sum that a decided verdict names.
func (r *round) serveSum(conn wire.Conn) error {
	r.mu.Lock()
	sum, verdict := r.sum, r.view.Verdict
	r.mu.Unlock()
	if sum == nil || verdict == nil || verdict.Outcome != record.Published {
		return nil
	}
	return conn.Send(&wire.Data{Bytes: sum.Bytes()})
}

// cosign signs the checkpoint that ends in this record, and publishes the round
// once five servers have. Records follow from the log alone, so even a server
// with an old disk cannot sign two different ones.
func (r *round) cosign(result record.Record) error {
	s := r.s
	if err := s.news.await(r.ctx, func() bool { return s.archive.Next() >= r.number }); err != nil {
		return err
	}
	body, proof, err := s.archive.Draft(&result)
	if s.archive.Next() > r.number {
		return nil
	} else if err != nil {
		return err
	}
	var lines [federation.Size][]byte
	if lines[s.self-1], err = record.Cosign(s.fed, s.Key, body, s.Now()); err != nil {
		return err
	}
	r.say(&wire.Cosignature{Lines: lines[s.self-1]})
	signers := 1
	err = r.changed.await(r.ctx, func() bool {
		for _, from := range s.links.Others() {
			r.mu.Lock()
			offered := r.heard[from-1].cosignature
			r.heard[from-1].cosignature = nil
			r.mu.Unlock()
			if offered == nil || lines[from-1] != nil {
				continue
			}
			if record.VerifyCosignature(s.fed, from, body, offered) != nil {
				s.caught(from, lieCosignature, r.number)
				continue
			}
			lines[from-1] = offered
			signers++
		}
		return signers >= federation.Quorum
	})
	if err != nil {
		return err
	}
	return s.publish(r.ctx, &record.Round{Record: result, Proof: proof, Checkpoint: record.Assemble(body, lines)})
}

// timing notes when a round reached each stage, for its one line in the log.
type timing struct {
	mu     sync.Mutex
	last   time.Time
	stages []any
}

func (t *timing) mark(stage string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if !t.last.IsZero() {
		t.stages = append(t.stages, stage, now.Sub(t.last).Round(time.Millisecond))
	}
	t.last = now
}

func (t *timing) attr() slog.Attr {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slog.Group("took", t.stages...)
}
