package whole

import (
	"context"
	"crypto/sha256"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Five servers name the audit's result in the log before the tags are opened. With that result and
// their seeds, any five honest servers can open the tags, through any restart.

const auditFile = "audit"

// submitAudit tells the log the result of this server's audit, once that is on disk.
func (w *wholeTable) submitAudit(result []byte) error {
	if err := w.r.Write(auditFile, result); err != nil {
		return err
	}
	w.auditResult, w.auditHash = result, sha256.Sum256(result)
	w.r.Submit(ledger.Audited{Round: w.r.Number, Hash: w.auditHash})
	return nil
}

// awaitAudit returns the result that five servers have submitted: from this server's audit, from
// disk, or from a peer. No share of the tags may leave before it has returned, because until then
// the round can be given up.
func (w *wholeTable) awaitAudit(ctx context.Context) (result []byte, err error) {
	r := w.r
	if err := r.Await(ctx, func() bool { return r.Audited() }); err != nil {
		return nil, err
	}
	if hash := r.AuditHash; w.auditHash != hash {
		limit := w.Layout().Sum
		for _, bucket := range r.Buckets {
			limit += 4 * len(bucket) // if all are convicted
		}
		result = r.Fetch(ctx, auditFile, &wire.WantAudit{Round: r.Number}, limit, round.LieSum, func(b []byte) bool {
			return sha256.Sum256(b) == hash
		})
		if result == nil {
			return nil, ctx.Err()
		}
		if err := w.submitAudit(result); err != nil {
			return nil, err
		}
	}
	return w.auditResult, r.Await(ctx, func() bool { return r.Witnessed(ledger.FactAudit) })
}

// serveAudit gives a peer the result that five servers have submitted.
func (w *wholeTable) serveAudit(conn wire.Sender) error {
	if !w.r.Audited() || w.auditHash != w.r.AuditHash {
		return nil
	}
	return w.r.Send(conn, &wire.Data{Bytes: w.auditResult})
}
