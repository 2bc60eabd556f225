package server

import (
	"context"
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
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

// cosign signs the checkpoint that ends in this record, and publishes the round
// once five servers have. Records follow from the log alone, so even a server
// with an old disk cannot sign two different ones.
func (r *round) cosign(result record.Record) error {
	s := r.s
	if err := s.news.Await(r.ctx, func() bool { return s.archive.Next() >= r.number }); err != nil {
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
	if err := r.gatherCosignatures(body, &lines); err != nil {
		return err
	}
	return s.publish(r.ctx, &record.Round{Record: result, Proof: proof, Checkpoint: record.Assemble(body, lines)})
}

// gatherCosignatures adds the peers' valid lines to this server's, until there are five.
func (r *round) gatherCosignatures(body []byte, lines *[federation.Size][]byte) error {
	s, signers := r.s, 1
	return r.changed.Await(r.ctx, func() bool {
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
}
