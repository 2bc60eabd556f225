package client

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/table"
	"github.com/lanternwall/lanternwall/record"
)

// This file is all the code that sees the queue (docs/protocol.md, "The outbox").
// The rest of the client learns nothing about posts from any function here, which
// is why its traffic cannot depend on one.

var (
	// ErrFull is returned by [Client.Post] when 64 posts are waiting.
	ErrFull = outbox.ErrFull
	// ErrStopped is returned by [Client.Post] once [Client.Run] has ended.
	ErrStopped = errors.New("the client has stopped: start it again to post")
)

// A PostID names a post in events, across restarts too. It never leaves the
// client, and is never zero.
type PostID uint64

// Post accepts a text of 1 to 160 bytes, and returns at once. It causes no
// write and no message: the text is safe from a crash only after its [Queued]
// event, which comes with the next round's write. Posts go out one a round,
// oldest first, until each is published, which happens exactly once.
func (c *Client) Post(text string) (PostID, error) {
	id := PostID(max(random(), 1))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped {
		return 0, ErrStopped
	}
	if err := c.state.Outbox.Add(uint64(id), text); err != nil {
		return 0, err
	}
	c.unsaved = append(c.unsaved, id)
	c.events.add(Event{Kind: Accepted, Post: id})
	return id, nil
}

// A Waiting post is one that has not been seen published.
type Waiting struct {
	ID   PostID
	Text string
}

// Waiting returns the queue, oldest first.
func (c *Client) Waiting() (queue []Waiting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.state.Outbox.Posts() {
		queue = append(queue, Waiting{PostID(p.ID), p.Post().Text})
	}
	return queue
}

// save writes an image of the whole queue.
func (c *Client) save() error {
	c.mu.Lock()
	file, included := c.id.SealState(c.state), len(c.unsaved)
	c.mu.Unlock()
	if err := c.folder.WriteFile(folder.OutboxFile, file); err != nil {
		return fmt.Errorf("cannot write to the folder (%w): make room on its disk", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.unsaved[:included] {
		c.events.add(Event{Kind: Queued, Post: id})
	}
	c.unsaved = c.unsaved[included:]
	return nil
}

func random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// resume returns the first record that a client needs when it starts.
func (c *Client) resume() uint64 { return c.state.Outbox.Resume() }

// unused returns the first round for which no header has been made, with a post
// or without.
func (c *Client) unused() uint64 { return c.state.Outbox.Unused() }

// build makes the round's only submission, and syncs the outbox. If that fails
// nothing is sent, because a restart would not know of it.
func (s *session) build(r *round) error {
	coins := random()
	s.mu.Lock()
	post := s.state.Outbox.Take(r.number, r.terms.Chance, uint16(coins>>32), uint32(coins))
	s.mu.Unlock()

	scheme := submission.Scheme{Federation: s.id.Federation, Round: r.number, Shape: table.ShapeFor(r.terms.Capacity)}
	entry := scheme.Shape.Place(&post.Padded, rand.Reader)
	body, err := scheme.Build(s.state.Number, s.id.Key, &s.sealer, r.terms.SealingKeys, entry)
	if err == nil {
		err = s.save()
	}
	if err != nil {
		return err
	}
	r.body, r.post = body, PostID(post.ID)
	r.member = receipt.Member{Client: s.state.Number, Header: body.Header.Hash()}
	s.tell(r, Event{Kind: Sent})
	return nil
}

// tell reports an event about the round's post, if it has one.
func (s *session) tell(r *round, e Event) {
	e.Post, e.Round = r.post, r.number
	s.events.add(e)
}

// settle tells the outbox of a verified record. It is the only way in which a
// post is ever sent again.
func (s *session) settle(r *record.Round) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events.add(Event{Kind: Verified, Round: r.Number, Record: r})
	id, published := s.state.Outbox.Settle(&r.Record)
	e := Event{Kind: Retry, Post: PostID(id), Round: r.Number}
	switch own := s.round(r.Number); {
	case r.Outcome != record.Published:
		e.Why = r.Outcome.Reason()
	case r.Unrecovered > 0 && (own == nil || own.saved):
		e.Why = "other posts jammed its cells in the table"
	default:
		e.Why = "it did not reach five servers before the round closed"
	}
	if published {
		e.Kind, e.Why = Published, ""
	}
	s.events.add(e)
}
