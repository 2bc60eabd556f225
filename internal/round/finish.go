package round

import (
	"context"
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

const sumFile = "sum"

// finish takes the round from its close to the bulletin. It returns early if
// the round ends, as when the other servers publish it first.
func (r *Round) finish() {
	if r.Await(r.Alive, func() bool { return r.Witnessed(ledger.FactClose) || r.Verdict != nil }) != nil {
		return
	}
	r.MarkStage("closed")
	if !r.Agreed {
		r.reportError("audit", r.audit())
	}

	// No share of a text leaves this server before the verdict is in the log.
	// From here on the round publishes or waits, unless five operators void it.
	if r.Await(r.Alive, func() bool { return r.Verdict != nil }) != nil {
		return
	}
	r.MarkStage("verdict")
	defer r.checkVotes()
	result, err := r.finalRecord()
	if r.reportError("find the record", err) {
		return
	}
	// The record has the terms of two rounds on, which exist only once every earlier round has ended too.
	if r.Await(r.Alive, func() bool { return r.Final }) != nil {
		return
	}
	result.Next = r.Next
	r.MarkStage("confirm")
	r.reportError("co-sign", r.cosign(*result))
}

// reportError tells the monitor of an error, unless the error only says that the work is no longer
// needed. It reports whether there was any error.
func (r *Round) reportError(what string, err error) bool {
	if err != nil && !errors.Is(err, context.Canceled) {
		r.Monitor.Failed(r.Number, what, err)
	}
	return err != nil
}

// audit runs the steps up to the verdict, and votes for the verdict once the sum is on disk. With
// the sum and the seeds, a server can finish a decided round however often it is restarted.
func (r *Round) audit() error {
	fallen, err := r.crowdHasFallen(r.Undecided)
	if err != nil {
		return err
	}
	if fallen {
		r.Submit(ledger.VerdictVote{Round: r.Number, Verdict: record.Verdict{Outcome: record.TooFew, Participants: r.crowd()}})
		return nil
	}
	done := r.Monitor.Auditing()
	verdict, sum, err := r.table.Audit(r.Undecided)
	done()
	if err == nil && sum != nil {
		r.sum, err = sum, r.Write(sumFile, sum)
	}
	if err != nil {
		return err
	}
	r.MarkStage("audit")
	vote, pieces := ledger.NewVote(r.Number, verdict)
	for _, piece := range pieces {
		r.Submit(piece)
	}
	r.Submit(vote)
	return nil
}

// loadSum gives the table the sum that the verdict names: from the audit, from disk,
// or from a peer.
func (r *Round) loadSum(ctx context.Context, v record.Verdict) error {
	if r.sum != nil && r.table.Adopt(v, r.sum) {
		return nil
	}
	r.sum = nil
	r.sum = r.Fetch(ctx, sumFile, &wire.WantSum{Round: r.Number}, r.layout.Sum, LieSum, func(b []byte) bool {
		return r.table.Adopt(v, b)
	})
	if r.sum == nil {
		return ctx.Err()
	}
	return r.Write(sumFile, r.sum)
}

// serveSum gives a peer the sum that a decided verdict names.
func (r *Round) serveSum(conn wire.Sender) error {
	if r.sum == nil || r.Verdict == nil || r.Verdict.Outcome != record.Published {
		return nil
	}
	return r.Send(conn, &wire.Data{Bytes: r.sum})
}

// cosign signs the checkpoint that ends in this record, and publishes the round
// once five servers have signed. The log allows a round only one record, so even a server
// with an old disk cannot sign two records.
func (r *Round) cosign(result record.Record) error {
	if err := r.Until(r.Alive, &r.hostChanged, func() bool { return r.Archive.NextRound() >= r.Number }); err != nil {
		return err
	}
	out := &record.Round{Record: result}
	var body []byte
	var lines [federation.Size][]byte
	err := r.tryUnlocked(func() (err error) {
		if body, out.Proof, err = r.Archive.Draft(&out.Record); err == nil {
			lines[r.Self-1], err = record.Cosign(r.Federation, r.Key, body, r.Clock())
		}
		return err
	})
	if r.Archive.NextRound() > r.Number {
		return nil
	} else if err != nil {
		return err
	}
	r.appendToFeed(&wire.Cosignature{Lines: lines[r.Self-1]})
	signers := 1
	if err := r.Await(r.Alive, func() bool {
		for _, from := range r.Others {
			offered := r.peerStates[from-1].cosignature
			r.peerStates[from-1].cosignature = nil
			if offered == nil || lines[from-1] != nil {
				continue
			}
			if r.tryUnlocked(func() error {
				return record.VerifyCosignature(r.Federation, from, body, offered)
			}) != nil {
				r.ReportLie(from, LieCosignature, r.Number)
				continue
			}
			lines[from-1] = offered
			signers++
		}
		return signers >= federation.Quorum
	}); err != nil {
		return err
	}
	out.Checkpoint = record.Assemble(body, lines)
	return r.publish(r.Alive, out)
}
