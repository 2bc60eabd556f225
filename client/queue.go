package client

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// This file and save.go are all the code that sees the queue (docs/protocol/client.md, "The outbox").
// The session learns nothing about posts from any function here, which is why the
// client's traffic cannot depend on a post.

var (
	// ErrFull is returned by [Client.Post] when 64 posts are waiting.
	ErrFull = outbox.ErrFull
	// ErrStopped is returned by [Client.Post] once [Client.Run] has ended.
	ErrStopped = errors.New("the client has stopped: start it again to post")
	// ErrTooLate is returned by [Client.Cancel] for a post that is in a round.
	ErrTooLate = outbox.ErrTooLate
	// ErrNoSuchPost is returned by [Client.Cancel] for a post that is not in the queue.
	ErrNoSuchPost = outbox.ErrNoSuchPost
	// ErrNotKept is returned by [Client.SendAgain] for a post that is not kept.
	ErrNotKept = outbox.ErrNotKept
)

// Guards say what a post waits for. The zero value is the safe one:
//
//   - The post waits while fewer than a hundred members took part two rounds
//     before. That is only a forecast, and false members can inflate it.
//   - It waits for 10 to 120 rounds, counted from the first for which the client has
//     receipts. A post that appears just after a client connects points to that client. The
//     wait outlasts a restart, and begins afresh after 20 missed rounds in a row.
//
// With factored tables the wait is an hour at most, or one round if that is longer. If such
// rounds last over half an hour, the crowd that counts is that of the round just before.
type Guards = outbox.Guards

// A Level is the smallest crowd in which a post may go.
type Level = outbox.Level

// The levels. There are only these, because a number of one's own would mark its owner's posts.
const (
	Hundred     = outbox.Hundred
	Thousand    = outbox.Thousand
	TenThousand = outbox.TenThousand
	AnyCrowd    = outbox.AnyCrowd
)

// LevelOf returns the level that asks for that many members: 0, 100, 1,000 or 10,000.
func LevelOf(members int) (Level, error) { return outbox.LevelOf(members) }

// Unguarded lets a post go in the next round, whatever the crowd.
//
// That saves the wait for a crowd and the newcomer's wait, which were not measured. It is not the
// default, because a post in a small crowd, or just after its client came, points to its sender. Use
// it for demos and tests, or for a post whose sender need not hide. See "The two waits" in
// journal/outbox.md.
var Unguarded = Guards{Crowd: AnyCrowd, NoWait: true}

// A PostID names a post in events, across restarts too. It never leaves the
// client, and is never zero.
type PostID uint64

// Post accepts a text of 1 to 160 bytes, and returns at once. It causes no
// write and no message: the text is safe from a crash only after its [Queued]
// event, which comes with the next round's write, or sooner with [Config.Autosave].
// Posts go out one a round, oldest first, until each is published, which happens
// exactly once. Each waits for [Config.Guards] first. The exception is a post that is
// [Kept]: it goes only after [Client.SendAgain], and later posts pass it.
func (c *Client) Post(text string) (PostID, error) { return c.PostWith(text, c.guards) }

// PostWith is [Client.Post] with guards of the post's own.
func (c *Client) PostWith(text string, g Guards) (PostID, error) {
	id := PostID(max(random(), 1))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped {
		return 0, ErrStopped
	}
	if err := c.state.Outbox.Add(uint64(id), text, g, time.Now()); err != nil {
		return 0, err
	}
	c.lastWrite.added++
	c.unsaved = append(c.unsaved, Event{Kind: Queued, Post: id})
	c.events.add(Event{Kind: Accepted, Post: id})
	return id, nil
}

// Cancel calls a post back, and returns at once. It causes no write and no message.
// The post is gone only after its [Cancelled] event, which comes with the next
// round's write. Until that or a [Withdrawn] event, a crash could undo this call.
//
// A post is past calling back once the client knows that the cut-off of a round that takes it has gone by.
// Cancel then returns [ErrTooLate], or a [Sent] event follows. The post is published
// if that round carries it, and cancelled if not.
func (c *Client) Cancel(id PostID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped {
		return ErrStopped
	}
	now := time.Now()
	err := c.state.Outbox.Cancel(uint64(id), now)
	c.withdraw(now) // or a cut-off that the client has yet to learn would overrule this
	return err
}

// A Reason says why a post is kept until its owner has decided. The zero Reason means that it is not.
type Reason = outbox.Reason

// The reasons.
const (
	// Voided means that five operators ended the post's round without publishing it. Two lying
	// servers may have read the text. If it comes back, they may see who came back with it.
	Voided = outbox.Voided
	// Copied means that the folder was restored from a backup, or is in use elsewhere. The other
	// copy may have published the post, and a second one would point to its sender.
	Copied = outbox.Copied
	// ChangesLost means that the folder's file of changes was deleted. It may have said that the post was cancelled.
	ChangesLost = outbox.ChangesLost
	// Upgraded means that the post was written by a program so old that servers cannot tell whether a
	// backup of the folder has published it.
	Upgraded = outbox.Upgraded
	// Missed means that the client has missed 20 rounds while the post waited. Whoever kept the client out
	// may be watching for a post that is plainly old.
	Missed = outbox.Missed
	// Unrecovered means that the post is missing from a round of factored tables in which some posts could
	// not be read. Two lying servers may have read it, as with Voided.
	Unrecovered = outbox.Unrecovered
)

// SendAgain lets a [Kept] post go, with the guards that it had. That can identify its owner, so
// call it only on the word of a person who has been told why the post was kept. It returns at once, and
// causes no write and no message.
func (c *Client) SendAgain(id PostID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped {
		return ErrStopped
	}
	if err := c.state.Outbox.Release(uint64(id), time.Now()); err != nil {
		return err
	}
	c.releases = append(c.releases, &release{id})
	c.events.add(Event{Kind: Released, Post: id})
	return nil
}

// A Waiting post is one that has not been seen published.
type Waiting struct {
	ID         PostID
	Text       string
	Guards     Guards
	Sent       bool   // it is in a round that is not settled, and may have left
	Cancelling bool   // Cancel has been called
	Kept       Reason // unless this is zero, it waits for SendAgain or Cancel
	Found      bool   // it was waiting at the last start or wake, and [Status.GraceUntil] is still to come
	Saved      bool   // it is in the last round for which the client has receipts
	Releasing  bool   // SendAgain has been called, but the folder still says that it is kept
}

// Waiting returns the queue, oldest first. Look at it after [Open]: a post that an earlier run
// kept has no new event. Last come cancelled posts that only the folder still has, without their texts.
func (c *Client) Waiting() []Waiting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting()
}

func (c *Client) waiting() (queue []Waiting) {
	inGrace := time.Now().Before(c.graceUntil)
	for _, p := range c.state.Outbox.Posts() {
		found := inGrace && p.Found() && !p.Sent()
		saved := p.IsIn(slices.Max(c.state.Receipted[:]))
		releasing := slices.ContainsFunc(c.releases, func(r *release) bool { return r.post == PostID(p.ID) })
		queue = append(queue, Waiting{PostID(p.ID), p.Post().Text, p.Guards(), p.Sent(), p.Cancelling(), p.Kept(), found, saved, releasing})
	}
	for _, e := range c.unsaved {
		if e.Kind == Cancelled {
			queue = append(queue, Waiting{ID: e.Post, Cancelling: true})
		}
	}
	return queue
}

// Leaving returns the post that the coming upload is due to take, or zero. That round's cut-off has
// passed, so [Client.Cancel] cannot keep the post out of it. The post stays behind if the client sits
// the round out, or if a crowded round does not draw it.
func (c *Client) Leaving() PostID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leaving()
}

func (c *Client) leaving() PostID {
	box, round, cutOff := c.state.Outbox, c.buildRound, c.buildCutOff
	inGrace := c.graceCovers(cutOff)
	now := time.Now()
	if now.Before(cutOff) || cutOff.IsZero() || round < box.Unused() {
		return 0
	}
	return PostID(box.Take(outbox.NextRound{Round: round, CutOff: cutOff, Now: now, InGrace: inGrace}).ID) // from a copy
}

// beginGrace gives an owner time to cancel the posts that are waiting. Someone who cancelled a post and
// closed the page at once finds it here again. The caller holds mu.
func (c *Client) beginGrace() {
	if c.autosaves {
		c.state.Outbox.MarkFound()
		c.graceFrom = time.Now()
		c.fitGrace()
	}
}

// fitGrace makes that time as long as the era's rules ask, and never shorter. The caller holds mu.
func (c *Client) fitGrace() {
	if until := c.graceFrom.Add(cmp.Or(c.pause(), 2*c.fed.Period)); c.autosaves && until.After(c.graceUntil) {
		c.graceUntil = until
	}
}

// pause returns for how long the client keeps off the network, to give that time. It is zero unless rounds are long.
func (c *Client) pause() time.Duration {
	if c.autosaves && c.fed.Long() {
		return c.fed.Pace() / 3
	}
	return 0
}

// graceCovers reports whether the posts that were found stay out of the round with that cut-off. The caller holds mu.
func (c *Client) graceCovers(cutOff time.Time) bool {
	if c.pause() > 0 { // only a client that started in an era of short rounds builds so soon
		return time.Now().Before(c.graceUntil)
	}
	return cutOff.Before(c.graceUntil)
}

func random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// A builtRound is a round for which the client has made a header.
type builtRound struct {
	round    uint64
	post     PostID // for events only
	atHome   bool   // the header has reached no connection yet, and the round is not over
	recalled bool
}

// A queue is the client's [session.Queue]. Only Run's goroutine calls it. Whatever copies posts
// runs on a stack that is overwritten afterwards.
type queue struct {
	*Client
	sender         submission.Sender
	receipted      func(round uint64) // a hook, or nil
	firstUnsettled uint64             // the first round that is not settled
}

func (q *queue) Unused() uint64 { return q.state.Outbox.Unused() }
func (q *queue) Unsent() uint64 { return q.unsent }

// nonces are as wide as this kind of table allows. If the table truncated a nonce, the client would
// not recognise its post, and would send it again.
func (q *queue) nonces() outbox.Nonces {
	return outbox.Nonces{Secret: [32]byte(q.id.Key.Seed()), Max: encoder.For(q.fed, 0, record.Terms{}).MaxNonce()}
}

func (q *queue) Build(
	round uint64, terms record.Terms, cutOff time.Time, client uint32, dealTo *session.SealingKeys,
) (body *submission.Submission, err error) {
	submission.Aside(func() { body, err = q.build(round, terms, cutOff, client, dealTo) })
	return body, err
}

func (q *queue) build(
	round uint64, terms record.Terms, cutOff time.Time, client uint32, dealTo *session.SealingKeys,
) (body *submission.Submission, err error) {
	table := encoder.For(q.fed, round, terms)
	next := outbox.NextRound{
		Round: round, CutOff: cutOff, Now: time.Now(),
		WaitRandom: uint32(random()), Nonces: q.nonces(),
	}
	q.mu.Lock()
	next.InGrace = q.graceCovers(cutOff)
	post := q.state.Outbox.Take(next)
	q.sender.Previous = q.state.LastHeader
	q.mu.Unlock()

	if dealTo != nil {
		body, err = q.sender.Deal(round, client, table, *dealTo, &post.Padded)
	} else {
		body, err = q.sender.Bare(round, client, table, &post.Padded)
	}
	if err == nil {
		q.mu.Lock()
		q.state.LastHeader = submission.NameOf(body.Header.Hash())
		q.mu.Unlock()
		err = q.save()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.built[round%2] = builtRound{round: round, post: PostID(post.ID), atHome: true}
	if err != nil {
		return nil, err
	}
	q.state.BegunAnew = false
	q.unsent = round + 1
	return body, nil
}

// leaves is called just before a round's header is written to a connection. From then on a server may have the
// post. It returns false if the header must not go.
func (c *Client) leaves(round uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := &c.built[round%2]
	if b.round == round && b.atHome {
		b.atHome = false
		c.events.add(Event{Kind: Sent, Post: b.post, Round: round})
	}
	return b.round != round || !b.recalled
}

// recall puts a round's post back in the queue, if nothing has left. A client with no line gets no
// record, so without this its post would stay in that round, past cancelling. The post has had no
// Sent event, so it gets no Retry.
func (q *queue) recall(round uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if b := &q.built[round%2]; b.round == round && b.atHome {
		b.atHome, b.recalled = false, true
		q.lastWrite.outdated = true // with a post or without
		id, kept := q.state.Outbox.Recall(round)
		q.events.add(Event{Kind: Kept, Post: PostID(id), Reason: kept, Why: kept.Why()})
		q.events.add(Event{Kind: Changed})
	}
}

func (q *queue) Saved(round uint64, client uint32, servers []int) {
	if q.receipted != nil {
		q.receipted(round)
	}
	q.mu.Lock()
	q.state.Number, q.state.Confirmed, q.state.Receipted[round%2] = client, true, round
	q.state.Outbox.Attend(round, time.Now())
	q.events.add(Event{Kind: Saved, Post: q.built[round%2].post, Round: round, Servers: servers})
	q.mu.Unlock()
	if q.fed.Long() {
		q.save() // the owner may now leave, and the next visit needs the receipts
	}
}

// No post is ever sent again before Settle has seen that its round lacks it.
func (q *queue) Settle(res session.Result) { submission.Aside(func() { q.settle(res) }) }

func (q *queue) settle(res session.Result) {
	r := res.Record
	skipped := r.Number - q.firstUnsettled
	q.firstUnsettled = r.Number + 1
	if r.Number >= q.Unused() { // or else Build has stepped the roots
		q.sender.StepTo(r.Number + 1)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.state.Settled, q.state.Adrift = max(q.state.Settled, r.Number+1), res.Adrift
	q.events.add(Event{Kind: Verified, Round: r.Number, Record: r, Skipped: skipped})
	for _, id := range q.state.Outbox.Count(r.Number, res.Missed, res.Age, time.Now()) {
		q.events.add(Event{Kind: Kept, Post: PostID(id), Reason: Missed, Why: Missed.Why()})
	}
	evidence := outbox.Evidence{
		Federation: q.id.Federation, Included: res.Included, Digests: res.Digests,
	}
	id, published, kept := q.state.Outbox.Settle(r, evidence)
	if b := &q.built[r.Number%2]; b.round == r.Number {
		b.atHome = false
	}
	e := Event{Kind: Retry, Post: PostID(id), Round: r.Number, Why: res.Why}
	if published {
		e.Kind, e.Why = Published, ""
	} else if kept != 0 {
		e.Kind, e.Reason, e.Why = Kept, kept, kept.Why()
	}
	q.events.add(e)
	id = q.state.Outbox.SettleCopy(r, evidence, q.nonces())
	q.events.add(Event{Kind: Published, Post: PostID(id), Round: r.Number})
}

// CopyFound writes the outbox at once, with posts or without, because after a crash the copy might
// not be found again. If that write fails, the write before the next header keeps the posts.
func (q *queue) CopyFound(last submission.Name) {
	q.mu.Lock()
	q.events.add(Event{Kind: CopyFound})
	q.state.LastHeader = cmp.Or(last, followsNone) // zeros would follow a later copy too
	q.keepCopied()
	q.mu.Unlock()
	q.save()
}

// keepCopied keeps every post, since a copy may have published it. The caller holds mu.
func (q *queue) keepCopied() {
	for _, id := range q.state.Outbox.KeepAll(Copied) {
		q.events.add(Event{Kind: Kept, Post: PostID(id), Reason: Copied, Why: Copied.Why()})
	}
}

// Yield writes the outbox as CopyFound does. If that fails, the next start finds the admission again.
func (q *queue) Yield(to submission.Admission, lostOutbox bool) {
	submission.Aside(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if !lostOutbox {
			q.keepCopied()
		}
		if to.Round >= q.Unused() { // with no cut-off, no post is taken
			q.state.Outbox.Take(outbox.NextRound{Round: to.Round, Now: time.Now(), WaitRandom: uint32(random())})
			q.sender.StepTo(to.Round + 1)
		}
		q.state.LastHeader, q.state.BegunAnew, q.unsent = to.Header, false, to.Round+1
	})
	q.save()
}

// keepKeys ignores a failure, since the keys can be fetched again.
func (q *queue) keepKeys(keys session.SealingKeys) {
	q.folder.WriteFile(folder.KeysFile, q.id.SealKeys(keys))
}

func (q *queue) woke() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.beginGrace()
	q.events.add(Event{Kind: Changed})
}

func (q *queue) filled(r *record.Record) {
	q.events.add(Event{Kind: Filled, Round: r.Number, Record: r})
}
