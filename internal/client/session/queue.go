package session

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// SealingKeys are those of one round's terms.
type SealingKeys = [submission.Servers][]byte

// A Queue holds the posts. No result of its methods may show whether it has any.
type Queue interface {
	// Unused returns the first round for which no header has been made.
	Unused() uint64
	// Unsent is like Unused, but a Build that has failed since the start does not move it.
	Unsent() uint64
	// Build uses up a round, and returns the round's only submission once that is durable.
	// A post that was not written before the cut-off stays out of the submission.
	// It deals anew to the keys in dealTo. If that is nil, the claim is bare.
	Build(round uint64, terms record.Terms, cutOff time.Time, client uint32, dealTo *SealingKeys) (*submission.Submission, error)
	// Saved says that the listed servers have given receipts for the submission,
	// which also confirms the client's number.
	Saved(round uint64, client uint32, servers []int)
	// Settle hands over the result of each round that the client follows.
	Settle(Result)
	// CopyFound says that another copy of the folder has taken part. It may have published any post
	// that is now waiting. The next header follows the copy's, which has that name. It follows none if the name is zero.
	CopyFound(submission.Name)
	// Yield uses up the round of an admission that the folder did not make, and lets the next header follow
	// that one. Unless it is the lost outbox's, it may hold any post that is now waiting.
	Yield(to submission.Admission, lostOutbox bool)
}

// A Result is a verified record, with what it means for the client's submission.
type Result struct {
	Record *record.Record // with its posts only for a client that reads

	// A post that was sent in the round is published if Included, or if the post is
	// among the Digests. Otherwise it certainly is not.
	Included bool
	Digests  record.Digests

	Missed bool   // the round was published or looked back on, and the client has no receipt for it
	Why    string // why a post would be missing

	// Age is how long ago the round closed, at the least. It is not positive unless three servers have confirmed
	// the clock, and is negative if the machine's clock has yet to reach that time.
	Age time.Duration
	// Adrift means that the client has still to date the rounds after this one.
	Adrift bool
}
