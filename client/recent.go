package client

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/recent"
	"github.com/lanternwall/lanternwall/record"
)

// A KeptRound is the posts of a round, as [Recent] keeps them.
type KeptRound = recent.Round

// Recent keeps the newest 4 MB of posts in the folder of a client that reads, so
// that its owner never needs to visit the bulletin. It holds what any other reader
// would hold, and nothing says which posts were this client's.
type Recent struct {
	client  *Client
	mu      sync.Mutex
	ring    recent.Ring
	unsaved []int // the pages that have changed since their last write, oldest change first
	unread  error // is set if a page could not be read. Nothing is written then, since the page may be sound
}

// ErrRecentUnread is returned, with a usable [Recent], if the disk failed to read some of the kept posts.
var ErrRecentUnread = errors.New("some kept posts cannot be read, so new ones are kept only until the client stops")

// Recent opens the posts kept in the folder. Call it once. A file that is missing
// or corrupt is made anew, so the folder has its full size from the start.
// Call it before [Client.Run], which then searches again for the texts that the kept rounds lack.
func (c *Client) Recent() (*Recent, error) {
	r := &Recent{client: c}
	var lost []int
	for i := range recent.Pages {
		file, err := c.folder.ReadFile(folder.RecentFile(i))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, folder.ErrStorageDamaged) {
			r.unread = fmt.Errorf("%w (%w): start it again, and delete the file %s if this goes on", ErrRecentUnread, err, folder.RecentFile(i))
		}
		if snapshot, err := c.id.OpenRecent(file); err == nil {
			r.ring.Load(i, snapshot)
		} else {
			lost = append(lost, i)
		}
	}
	c.recent.Store(r)
	return r, r.write(lost)
}

// lacking returns the kept rounds that have a withheld post.
func (c *Client) lacking() (rounds []uint64) {
	if r := c.recent.Load(); r != nil {
		for _, kept := range r.Since(0) {
			if slices.Contains(kept.Texts, "") {
				rounds = append(rounds, kept.Number)
			}
		}
	}
	return rounds
}

// Add keeps the record of a [Verified] event.
func (r *Recent) Add(round *record.Record) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.write(r.ring.Add(round))
}

// Skip notes the rounds before a [Verified] event's that were passed over, or lost in a crash. Call it before Add.
func (r *Recent) Skip(e Event) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.write(r.ring.Skip(e.Round-e.Skipped, e.Record))
}

// Fill keeps the new texts of a [Filled] event.
func (r *Recent) Fill(round *record.Record) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.write(r.ring.Fill(round))
}

// write also writes the pages that failed before. It stops at a failure, so that the folder lacks
// only the newest rounds, and Skip can tell.
func (r *Recent) write(pages []int) error {
	if r.unread != nil {
		return r.unread
	}
	for _, i := range pages {
		if !slices.Contains(r.unsaved, i) {
			r.unsaved = append(r.unsaved, i)
		}
	}
	for ; len(r.unsaved) > 0; r.unsaved = r.unsaved[1:] {
		file := r.client.id.SealRecent(r.ring.Snapshot(r.unsaved[0]))
		if err := r.client.folder.WriteFile(folder.RecentFile(r.unsaved[0]), file); err != nil {
			return err
		}
	}
	return nil
}

// Since returns the rounds that have posts, and the gaps, oldest first, starting at round from.
func (r *Recent) Since(from uint64) []KeptRound {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ring.Since(from)
}
