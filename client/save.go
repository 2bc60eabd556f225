package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

// This file writes the queue to the folder (docs/implementation/client-files.md, "Saving between
// rounds"). No post decides whether a write is made, when, or of what size.

const (
	autosaveInterval = 3 * time.Second

	// quietAfterWrite is left free of writes after a round's write, since the upload comes
	// next. In a browser a write holds up the client's only thread.
	quietAfterWrite = time.Second
)

// An outboxWrite is one write of the outbox file, and what has happened since. Client.mu guards it.
type outboxWrite struct {
	startedAt time.Time
	file      []byte // kept only for autosaving; nil unless the write has succeeded

	hasChanges bool // the file says that the folder has changes
	outdated   bool // a round has been recalled since, which the changes cannot say

	added      int                  // posts added since the write began
	releasable [outbox.Slots]uint64 // the posts whose release the changes can save
}

// A release is a call of [Client.SendAgain].
type release struct{ post PostID }

func (c *Client) write(name string, file []byte) error {
	if err := c.folder.WriteFile(name, file); errors.Is(err, ErrFolderGone) {
		return err
	} else if err != nil {
		return fmt.Errorf("cannot write to the folder (%w): make room on its disk", err)
	}
	return nil
}

// save writes a snapshot of the whole queue, less the posts that are cancelled. The snapshot
// includes all earlier changes, and makes the changes file obsolete.
func (c *Client) save() error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()

	c.mu.Lock()
	for _, id := range c.state.Outbox.Sweep() {
		if id != 0 {
			c.unsaved = append(c.unsaved, Event{Kind: Cancelled, Post: PostID(id)})
		}
	}
	file, included := c.id.SealState(c.state), len(c.unsaved)
	released := slices.Clone(c.releases)
	c.lastWrite = &outboxWrite{startedAt: time.Now(), hasChanges: c.state.HasChanges, releasable: c.state.Outbox.Releasable()}
	c.mu.Unlock()

	if err := c.write(folder.OutboxFile, file); err != nil {
		return err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.unsaved[:included] {
		c.events.add(e)
	}
	c.unsaved = c.unsaved[included:]
	c.releases = slices.DeleteFunc(c.releases, func(r *release) bool { return slices.Contains(released, r) })
	if c.autosaves {
		c.lastWrite.file = file
	}
	return nil
}

// autosaveLoop saves the queue's changes at a fixed interval, until ctx ends.
func (c *Client) autosaveLoop(ctx context.Context) {
	ticker := time.NewTicker(autosaveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			c.autosave()
		case <-ctx.Done():
			return
		}
	}
}

func (c *Client) autosave() {
	c.mu.Lock()
	age, known, period := time.Since(c.lastWrite.startedAt), c.lastWrite.file != nil, c.fed.Pace()
	c.mu.Unlock()
	if age < quietAfterWrite {
		return
	}
	var err error
	// After a failed write nobody knows which outbox the folder has. And a client
	// that is in no rounds must still erase cancelled posts, and make room for new ones.
	if !known || age >= 2*period {
		err = c.save()
	}
	c.setAutosaveErr(cmp.Or(err, c.saveChanges()))
}

// withdraw makes every cancellation final, unless it came after a cut-off that the client knows.
// It returns the IDs of those posts. The caller holds mu.
func (c *Client) withdraw(now time.Time) [outbox.Slots]uint64 {
	// The time left is by the monotonic clock, as in Leaving. By the date, a sleep that the session
	// has yet to notice would put the cut-off in the past.
	left := cmp.Or(c.buildCutOff, now.Add(time.Millisecond)).Sub(now)
	return c.state.Outbox.Withdraw(now.Add(left), now)
}

// saveChanges writes what has changed since the outbox file was written. A round's
// write does not wait for this write, and may overtake it.
func (c *Client) saveChanges() error {
	c.mu.Lock()
	base := c.lastWrite
	if base.file == nil { // that write has failed, or is under way
		c.mu.Unlock()
		return nil
	}
	withdrawn := c.withdraw(time.Now())
	changes, queued := c.state.Outbox.Changes(base.added)
	receipt, released := c.state.LastReceipt(), slices.Clone(c.releases)
	c.mu.Unlock()

	if err := c.write(folder.ChangesFile, c.id.SealChanges(base.file, changes, receipt)); err != nil {
		return err
	}

	c.mu.Lock()
	if base.outdated || !base.hasChanges { // the outbox may say that the file exists only once it does, and then it counts
		c.state.HasChanges = true
		c.mu.Unlock()
		if err := c.save(); err != nil {
			return err
		}
		return c.saveChanges()
	}
	defer c.mu.Unlock()
	if c.lastWrite == base { // or else the later write reports
		c.reportChanges(queued, withdrawn)
		c.releases = slices.DeleteFunc(c.releases, func(r *release) bool {
			return slices.Contains(released, r) && slices.Contains(base.releasable[:], uint64(r.post))
		})
	}
	return nil
}

// reportChanges reports the posts that are newly saved, and the posts that are newly withdrawn.
func (c *Client) reportChanges(queued [outbox.NewSlots]uint64, withdrawn [outbox.Slots]uint64) {
	for len(c.unsaved) > 0 && slices.Contains(queued[:], uint64(c.unsaved[0].Post)) {
		c.events.add(c.unsaved[0])
		c.unsaved = c.unsaved[1:]
	}
	for i, id := range withdrawn {
		if slices.ContainsFunc(c.built[:], func(b builtRound) bool { return b.atHome && b.post == PostID(id) }) {
			withdrawn[i] = 0 // it may yet leave in this round
		} else if id != 0 && !slices.Contains(c.withdrawn, id) {
			c.events.add(Event{Kind: Withdrawn, Post: PostID(id)})
		}
	}
	c.withdrawn = withdrawn[:]
}

func (c *Client) setAutosaveErr(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if (err == nil) != (c.autosaveErr == nil) {
		c.events.add(Event{Kind: Changed})
	}
	c.autosaveErr = err
}
