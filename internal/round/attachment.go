package round

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Attachments lets a table add opaque bytes to an upload (its body), to each forward, and to each
// repair reply. The round carries those bytes. The table stores them, and says when they may move.
// A table that fits in its headers embeds [NoAttachments].
type Attachments interface {
	// Split checks an upload's body, and returns a function that makes the attachment of each
	// server's forward, as often as that is sent. Both are called without the lock.
	Split(body []byte) (attachmentFor func(server int) []byte, err error)
	// KeepAttachment stores this server's attachment, which has passed [Table.Check].
	KeepAttachment(m receipt.SubmissionID, attachment []byte)
	// Attachment returns this server's attachment of a submission, or nil. A restart may lose it.
	Attachment(m receipt.SubmissionID) []byte
	// ReleaseAttachments is called once the round and its tasks have ended.
	ReleaseAttachments()

	// AttachToRepair returns a function that makes the attachment of a repair reply, which
	// may be empty. That function is called without the lock. See also [Collector].
	AttachToRepair(to int, m receipt.SubmissionID, header *submission.Header) (attachment func() []byte)
	// ServeBucket answers a peer's request about all the attachments of a bucket.
	ServeBucket(to int, bucket uint32, conn wire.Sender) error

	// AcceptUpload says whether an upload may come now: Send, Early or Stalled.
	AcceptUpload(again bool) wire.Reply
	// WaitToForward waits until a forward may be made.
	WaitToForward()
	// WaitToSend waits until an attachment may go to a peer, and reports whether it still should.
	WaitToSend(to int, attachment []byte) bool
	// WaitToCheck waits until a forward may be checked. Delay is how long its sender says it took.
	WaitToCheck(from int, delay time.Duration)
}

// NoAttachments is [Attachments] for a table that has none: nothing waits, and nothing is refused.
type NoAttachments struct{}

func (NoAttachments) Split([]byte) (func(int) []byte, error) {
	return func(int) []byte { return nil }, nil
}

func (NoAttachments) AttachToRepair(int, receipt.SubmissionID, *submission.Header) func() []byte {
	return noAttachment
}

func (NoAttachments) KeepAttachment(receipt.SubmissionID, []byte) {}
func (NoAttachments) Attachment(receipt.SubmissionID) []byte      { return nil }
func (NoAttachments) ReleaseAttachments()                         {}
func (NoAttachments) ServeBucket(int, uint32, wire.Sender) error  { return nil }
func (NoAttachments) AcceptUpload(bool) wire.Reply                { return wire.Send }
func (NoAttachments) WaitToForward()                              {}
func (NoAttachments) WaitToSend(int, []byte) bool                 { return true }
func (NoAttachments) WaitToCheck(int, time.Duration)              {}

func noAttachment() []byte { return nil }

// hasAttachment reports whether the table has its attachment of a submission, or needs none.
func (r *Round) hasAttachment(m receipt.SubmissionID) bool {
	return len(r.table.Attachment(m)) == r.layout.Attachment
}
