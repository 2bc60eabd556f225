package server

import (
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

const (
	maxPerClient = 4   // connections
	maxSpare     = 512 // of all the clients' connections beyond their first

	downloadRate  = 2 << 20  // bytes a second, to one client
	downloadBurst = 32 << 20 // more than the largest round

	usualFiles = 20_000 // is assumed where the system sets no limit on open files
	otherFiles = 5_000  // are enough for peers, readers and the disk
)

// seatsFor returns how many clients may be connected to a process that may have so many
// files open. No more are of use than can be enrolled.
func seatsFor(files uint64) int {
	return int(min(files-min(files/2, otherFiles), ledger.MaxClients))
}

// An honest client sends a few messages a round, and fetches one round; more
// after a sleep.
func newClientLimiter() *rate.Limiter { return rate.NewLimiter(20, 100) }

// clients are the enrolled clients that have connected to this server.
type clients struct {
	mu       sync.Mutex
	byNumber map[uint32]*clientState
	sessions int
	spare    int // sessions beyond each client's first
}

// clientState outlasts connections, so that reconnecting buys nothing.
type clientState struct {
	limiter  *rate.Limiter // of its messages, and of the rounds that it is sent
	download *rate.Limiter // of those rounds' bytes
	sessions []*session    // oldest first; guarded by clients.mu
}

func newClientState() *clientState {
	return &clientState{limiter: newClientLimiter(), download: rate.NewLimiter(downloadRate, downloadBurst)}
}

// join adds a session, and ends the client's oldest if it now has too many:
// that one is most likely dead already. Spare sessions are few in all, so that
// filling a server takes as many enrolled clients as it has seats.
func (cs *clients) join(id uint32, c *session) *clientState {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	state := cs.byNumber[id]
	if state == nil {
		state = newClientState()
		cs.byNumber[id] = state
	}
	state.sessions = append(state.sessions, c)
	cs.sessions++
	if len(state.sessions) > 1 {
		cs.spare++
	}
	allowed := maxPerClient
	if cs.spare > maxSpare {
		allowed = 1
	}
	for _, old := range state.sessions[:max(len(state.sessions)-allowed, 0)] {
		old.hangUp()
	}
	return state
}

func (cs *clients) leave(c *session) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.client != nil {
		c.client.sessions = slices.DeleteFunc(c.client.sessions, func(other *session) bool { return other == c })
		cs.sessions--
		if len(c.client.sessions) > 0 {
			cs.spare--
		}
	}
}

func (cs *clients) count() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.sessions
}
