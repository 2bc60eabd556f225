package round

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A Kind is a kind of table, at one server.
type Kind interface {
	// NewTable returns a round's table. It may start tasks, but not wait.
	NewTable(*Round) Table
	// MaxAttachment returns the most that Layout.Piece can be.
	MaxAttachment() int
}

// A Table is all that a round knows of what its submissions carry.
type Table interface {
	Layout() Layout
	// Check judges a header's claim and a server's piece, whose lengths are right.
	// With a nil piece it judges the claim alone. It is called without the turn.
	Check(header *submission.Header, server int, piece []byte) error
	// Prepare does the work on a bucket that need not wait for the close. It reports
	// whether this server may sign the bucket: it has all that it needs of it, on disk.
	Prepare(*Bucket) bool

	// Audit runs from the close, with every bucket known, until ctx ends. Unless its
	// verdict is to abort, it also returns the sum: all that was opened and that the
	// texts will need. The verdict names that by hash.
	Audit(ctx context.Context) (v record.Verdict, sum []byte, err error)
	// Adopt reports whether sum is the one that a decided verdict names, and if so
	// keeps it for Texts. This server may have had no part in the audit.
	Adopt(v record.Verdict, sum []byte) bool
	// Texts opens the posts and puts them in the record, which it may also make say that
	// some are unrecovered. It is called only once the verdict is in the log.
	Texts(ctx context.Context, result *record.Record) error

	Bodies
}

// A Layout has the sizes of a round's messages, in bytes.
type Layout struct {
	Claim int                         // in every header
	Body  int                         // that a client uploads beside its header
	Piece int                         // of that body, which each server holds in memory
	Sum   int                         // at most
	Share func(step, clients int) int // at most
	Steps []string                    // the names of the steps at which shares are given

	// Contributions says that each server adds seeds of its own to the round.
	Contributions bool
}

// Bodies are the rules for what does not fit in a header. Such bytes can fill the
// links between servers. A table that has none embeds [NoBodies].
type Bodies interface {
	// Split checks a body, and returns what cuts each server's piece from it, once.
	// Both are called without the turn, as is Rebuild.
	Split(body []byte) (cut func(server int) []byte, err error)
	// Rebuild returns a server's piece, from those of three others.
	Rebuild(three map[int][]byte, server int) []byte
	// SendBucketSum sends a peer the sum of this server's pieces of a bucket, if it has that.
	SendBucketSum(to int, bucket uint32, conn wire.Sender) error

	// AcceptUpload says whether an upload may come now: Send, Early or Stalled.
	AcceptUpload(again bool) wire.Reply
	// WaitToForward waits until a forward may be made.
	WaitToForward()
	// WaitToSend waits until a piece may go to a peer, and reports whether it still should.
	WaitToSend(to int, piece []byte) bool
	// WaitToCheck waits until a forward, which took so long to come, may be looked at.
	WaitToCheck(from int, delay time.Duration)
	// UploadsInFlight reports whether uploads that came in time have yet to reach the log.
	UploadsInFlight() bool
}

// NoBodies are the rules for a table that fits in its headers: nothing is held
// back, and nothing is refused.
type NoBodies struct{}

func (NoBodies) Split([]byte) (func(int) []byte, error)       { return func(int) []byte { return nil }, nil }
func (NoBodies) Rebuild(map[int][]byte, int) []byte           { return nil }
func (NoBodies) SendBucketSum(int, uint32, wire.Sender) error { return nil }
func (NoBodies) AcceptUpload(bool) wire.Reply                 { return wire.Send }
func (NoBodies) WaitToForward()                               {}
func (NoBodies) WaitToSend(int, []byte) bool                  { return true }
func (NoBodies) WaitToCheck(int, time.Duration)               {}
func (NoBodies) UploadsInFlight() bool                        { return false }
