package client

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// A Kind says what an [Event] reports.
type Kind string

// The steps of a post, which is "it" below. After a crash, the last Published, Retry or Kept may be reported
// a second time, for the same round. Events that OnEvent had yet to take are lost in a crash: a post that
// was Queued, was not cancelled, and is no longer in Client.Waiting has been published.
const (
	Accepted  Kind = "accepted"  // it is in the queue, in memory
	Queued    Kind = "queued"    // it is in the queue, in the folder
	Sent      Kind = "sent"      // it is in the table for Round, which has been handed to a connection and may have left
	Saved     Kind = "saved"     // Servers, five or more, have signed that it is in Round
	Published Kind = "published" // it is in the co-signed record of Round
	Retry     Kind = "retry"     // it is not in that record, for the reason Why, and will go again
	Kept      Kind = "kept"      // for the reason Why, it waits for Client.SendAgain or Client.Cancel
	Released  Kind = "released"  // it will go again; while Waiting.Releasing, a crash leaves it kept
	Withdrawn Kind = "withdrawn" // the folder says that it goes in no further round; only with Config.Autosave
	Cancelled Kind = "cancelled" // it is gone from the folder, and was never published
)

// Events that are not about a post.
const (
	Verified Kind = "verified" // Record is the next co-signed round; it has its posts only if the client reads
	Filled   Kind = "filled"   // Record is a Verified round again, with texts that another server withheld
	Changed  Kind = "changed"  // Client.Status has changed

	CopyFound Kind = "copy" // another copy of the folder has taken part, so every waiting post is Kept
)

// An Event is something that happened to a client. Events about posts tell who
// wrote what: do not log them.
type Event struct {
	Kind    Kind
	Serial  uint64 // rises with each event, from 1; some numbers are left out
	Time    time.Time
	Post    PostID
	Round   uint64
	Servers []int
	Why     string
	Reason  Reason // with Kept
	Record  *record.Record
	Skipped uint64 // with Verified: how many rounds just before Round the client has passed over
}

// An eventQueue delivers events in order, on a goroutine that lasts while any are pending. A
// callback that ran on the client's own goroutine would make the client slower in just those rounds
// that have a post. So would starting the goroutine. Events about no post are therefore queued like
// the rest, and dropped on delivery.
type eventQueue struct {
	deliver func(Event)
	running sync.WaitGroup

	mu      sync.Mutex
	added   uint64
	pending []Event // the first is being delivered
}

func (q *eventQueue) add(e Event) {
	if q.deliver == nil {
		return
	}
	e.Time = time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.added++
	e.Serial = q.added
	q.pending = append(q.pending, e)
	if len(q.pending) == 1 {
		q.running.Go(q.drain)
	}
}

func (q *eventQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.pending) > 0 {
		e := q.pending[0]
		q.mu.Unlock()
		if !e.isFiller() {
			q.deliver(e)
		}
		q.mu.Lock()
		q.pending = q.pending[1:]
	}
	q.pending = nil
}

// isFiller reports whether e is a step of no post.
func (e Event) isFiller() bool {
	return e.Post == 0 && e.Kind != Verified && e.Kind != Filled && e.Kind != Changed && e.Kind != CopyFound
}

func (q *eventQueue) undelivered() []Event {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(q.pending), Event.isFiller)
}

func (q *eventQueue) wait() { q.running.Wait() }
