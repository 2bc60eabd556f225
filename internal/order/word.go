package order

import (
	"errors"
	"slices"
	"sync"
)

// A Hold is a wait that no time ends. Other servers can end it, and so can the operator: see [Log.Resume].
type Hold string

const (
	// HeldForMissing is the wait of a starting server that hears neither all six peers, nor three that take part.
	HeldForMissing Hold = "missing"
	// HeldForSound is the wait of a server that has lost its log, while under three peers have kept theirs.
	HeldForSound Hold = "lost"
	// HeldForVotes is the wait of a server that has lost its votes, while the others decide no block without it.
	HeldForVotes Hold = "votes"
	// HeldForTrails is the wait of a server that is offered a snapshot, while under three peers remember its last block.
	HeldForTrails Hold = "snapshot"
)

// A word is what the operator is asked, and has answered. It is kept only in memory, so that no backup restores it.
type word struct {
	mu       sync.Mutex
	awaited  Hold // or ""
	answered []Hold
}

// await notes whether the server is in that hold now.
func (w *word) await(h Hold, held bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if held && !slices.Contains(w.answered, h) {
		w.awaited = h
	} else if w.awaited == h {
		w.awaited = ""
	}
}

func (w *word) hold() Hold {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.awaited
}

func (w *word) given(h Hold) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(w.answered, h)
}

// forget ends a hold, so that the next of its kind needs a new word.
func (w *word) forget(h Hold) {
	w.await(h, false)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered = slices.DeleteFunc(w.answered, func(a Hold) bool { return a == h })
}

// ErrNotHeld is returned for a word that the server is not waiting for.
var ErrNotHeld = errors.New("this server is not waiting for its operator's word: see `lanternwall status`")

// Resume ends the hold that [Status] shows, on the operator's word that the log has not gone on elsewhere.
// The word counts for no later hold, and overrides no proof that the server is behind.
func (l *Log) Resume(h Hold) error {
	w := &l.word
	w.mu.Lock()
	defer w.mu.Unlock()
	if h == "" || h != w.awaited {
		return ErrNotHeld
	}
	w.awaited, w.answered = "", append(w.answered, h)
	return nil
}
