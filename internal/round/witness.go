package round

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Shares from two ledgers can name every sender. So a server's own ledger is not enough to release
// a share: five servers must say that their ledgers have the same fact. Three of those are honest,
// so if the log ever forks, at most one side goes on. See "Witnessing" in docs/protocol.md.

// witness tells the peers of each fact that this server's ledger has about the round. It does so
// whether or not this server has any use for the fact.
func (r *Round) witness() {
	if r.Await(r.Alive, func() bool { return r.closed() && len(r.buckets) == len(r.Buckets) }) != nil {
		return
	}
	// The shares come from the terms and buckets that the round began work on. If a snapshot has since
	// taken the ledger off a fork, those are no longer the ledger's.
	worked := ledger.View{Number: r.Number, Terms: r.Terms, Closed: r.Closed}
	for _, b := range r.buckets {
		worked.Buckets = append(worked.Buckets, b.Submissions)
	}
	var closeHash [32]byte
	r.Unlocked(func() { closeHash, _ = worked.HashFact(ledger.FactClose) })

	own := &r.peerStates[r.Self-1].facts
	say := func(fact ledger.Fact, hash [32]byte) {
		own[fact] = hash
		r.appendToFeed(&wire.Witness{Fact: uint8(fact), Hash: hash})
	}
	say(ledger.FactClose, closeHash)
	r.Await(r.Alive, func() bool {
		for fact := ledger.FactAudit; fact < ledger.NumFacts; fact++ {
			if hash, known := r.HashFact(fact); known && own[fact] == [32]byte{} {
				say(fact, hash)
			}
		}
		return false
	})
}

// Witnessed reports whether this server's ledger has a fact, and four peers have said the same
// of that fact and of the close.
func (r *Round) Witnessed(fact ledger.Fact) bool {
	own, alike := &r.peerStates[r.Self-1].facts, 0
	for i := range r.peerStates {
		if said := &r.peerStates[i].facts; said[fact] == own[fact] && said[ledger.FactClose] == own[ledger.FactClose] {
			alike++
		}
	}
	return own[fact] != [32]byte{} && alike >= federation.Quorum
}

const auditFile = "audit"

// SubmitAudit tells the log the result of this server's audit, once that is on disk. With the
// result and their seeds, any five honest servers must be able to open the tags, through any
// restart. So the result is empty if they can work it out again from the seeds.
func (r *Round) SubmitAudit(result []byte) (err error) {
	held, _ := r.Lookup(slices.Concat(r.Buckets...))
	r.awaitNoCopy(held)
	if err = r.Alive.Err(); err != nil { // a shutdown ends that wait too
		return err
	}
	if err = r.saveAdmissions(); err != nil {
		return err
	}
	// A submission that was admitted beside absent servers may be on fewer honest disks than that takes.
	if err = r.saveHeld(r.Alive, held); err != nil {
		return err
	}
	if len(result) > 0 {
		if err = r.write(auditFile, result); err != nil {
			return err
		}
	}
	r.auditResult, r.auditResultHash = result, sha256.Sum256(result)
	r.Submit(ledger.Audited{Round: r.Number, Hash: r.auditResultHash})
	return nil
}

// AwaitAudit returns the result that five servers have submitted: from this server's audit, from
// disk, or from a peer. No share of the tags may leave before it has returned, because until then
// the round can be given up.
func (r *Round) AwaitAudit(ctx context.Context) (result []byte, err error) {
	if err := r.Await(ctx, func() bool { return r.Audited() }); err != nil {
		return nil, err
	}
	if hash := r.AuditHash; r.auditResultHash != hash {
		limit := r.layout.Sum + 4*len(r.admitted)
		result = r.fetch(ctx, auditFile, &wire.WantAudit{Round: r.Number}, limit, LieSum, func(b []byte) bool {
			return sha256.Sum256(b) == hash
		})
		if result == nil {
			return nil, ctx.Err()
		}
		if err := r.SubmitAudit(result); err != nil {
			return nil, err
		}
	}
	return r.auditResult, r.Await(ctx, func() bool { return r.Witnessed(ledger.FactAudit) })
}

// serveAudit gives a peer the result that five servers have submitted.
func (r *Round) serveAudit(conn wire.Sender) error {
	if !r.Audited() || r.auditResultHash != r.AuditHash {
		return nil
	}
	return r.Send(conn, &wire.Data{Bytes: r.auditResult})
}
