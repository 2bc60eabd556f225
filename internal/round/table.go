package round

import (
	"context"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A Kind is a kind of table, at one server.
type Kind interface {
	// NewTable returns a round's table. It may start tasks, but not wait.
	NewTable(*Round) Table
}

// A Table is all that a round knows of what its submissions carry.
type Table interface {
	Layout() Layout
	// Prepare does the work on a bucket that need not wait for the close. Held has the bucket's claims
	// and seeds, in order, and their batches and roots are on disk. Prepare reports whether this server
	// may give receipts, which means that all else that the table needs of the bucket is on disk too.
	Prepare(b *Bucket, held []submission.Held) bool

	// Audit runs from the close, with every bucket known, until ctx ends. Unless its
	// verdict is to abort, it also returns the sum: all that was opened and that the
	// texts will need. The verdict names the sum by hash. It releases no share that
	// says anything about posts until five servers have witnessed the audit. If it
	// votes to publish without that, it has been given every bucket to prepare.
	Audit(ctx context.Context) (v record.Verdict, sum []byte, err error)
	// Adopt reports whether sum is the one that a decided verdict names, and if so
	// keeps it for Texts. This server may have had no part in the audit.
	Adopt(v record.Verdict, sum []byte) bool
	// Texts opens the posts and puts them in the record. It may also set the record's count, and mark it
	// as having unrecovered posts. It is called only once the verdict is in the log, and witnessed.
	Texts(ctx context.Context, result *record.Record) error

	// Serve answers a peer's WantProducts, WantFragments, WantBucket or WantAudit. It ignores those of another kind.
	Serve(ctx context.Context, to int, request wire.Message, conn Replier) error
	// Forget lets go of all that the table holds. It is called once the round and its tasks have ended.
	Forget()
}

// A Layout has the sizes of a round's messages, in bytes.
type Layout struct {
	Claim int                         // in every header
	Sum   int                         // at most
	Share func(step, clients int) int // at most; zero if a round of so many clients has no such step
	Steps []string                    // the names of the first steps. No later step has longer shares.

	// Reveals returns the most reveals that a round of so many clients can have. Each has facts to witness.
	Reveals func(clients int) int
	// Shape is what servers must agree on about the table, and the terms do not say.
	Shape []byte

	Body   int    // that a client uploads beside its claim
	Bodies Bodies // nil if Body is zero

	// Contributions says that each server adds seeds of its own to the round.
	Contributions bool
}
