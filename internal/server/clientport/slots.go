package clientport

import (
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

const (
	maxPerClient = 4   // connections
	maxSpare     = 512 // connections beyond each client's first, of all clients together

	handshakeRate  = 2 // a second; an honest client backs off for longer
	handshakeBurst = 32

	// A slow line brings an upload in many short pieces. Once the client has to wait for this
	// limit, its bytes gather in the kernel, and the pieces are long.
	pieceRate  = 200 // a second
	pieceBurst = 2000

	downloadRate  = 2 << 20 // bytes a second, to one client
	downloadBurst = 32 << 20

	defaultFileLimit = 20_000 // is assumed where the system sets no limit on open files
	reservedFiles    = 5_000  // are enough for peers, readers and the disk
)

// MaxConnections returns how many clients may be connected to this process.
func MaxConnections() int {
	files, known := openFileLimit()
	if !known {
		files = defaultFileLimit
	}
	return maxConnectionsFor(files)
}

// maxConnectionsFor returns how many clients may be connected to a process that may have
// so many files open. No more are of use than can be enrolled.
func maxConnectionsFor(files uint64) int {
	return int(min(files-min(files/2, reservedFiles), ledger.MaxClients))
}

// A slotTable has a slot for each connection from an enrolled client. The zero value is empty.
type slotTable struct {
	mu      sync.Mutex
	clients map[uint32]*clientState // by the client's number
	used    int                     // slots
	spare   int                     // slots beyond each client's first
}

// A slot is one connection's place in the table.
type slot struct {
	*clientState
	disconnect func()
}

// clientState outlasts a client's connections, so that reconnecting resets no rate limit.
type clientState struct {
	handshakes *rate.Limiter // of its new connections
	pieces     *rate.Limiter // of the records and frames in which its messages come
	messages   *rate.Limiter // of the messages that it sends, and the rounds that it is sent
	download   *rate.Limiter // of those rounds' bytes
	slots      []*slot       // oldest first; guarded by slotTable.mu
}

func newClientState() *clientState {
	// An honest client sends a few messages a round, and fetches one round; more after a sleep.
	return &clientState{
		handshakes: rate.NewLimiter(handshakeRate, handshakeBurst),
		pieces:     rate.NewLimiter(pieceRate, pieceBurst),
		messages:   rate.NewLimiter(20, 100),
		download:   rate.NewLimiter(downloadRate, downloadBurst),
	}
}

// stateOf returns the state of the client with that number.
func (t *slotTable) stateOf(number uint32) *clientState {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.clients == nil {
		t.clients = map[uint32]*clientState{}
	}
	if t.clients[number] == nil {
		t.clients[number] = newClientState()
	}
	return t.clients[number]
}

// acquire gives a client's new connection a slot. If the client now has too many, it
// disconnects the oldest, which is most likely dead already. Spare slots are few in all,
// so that filling a server takes as many enrolled clients as the server has slots.
func (t *slotTable) acquire(number uint32, disconnect func()) *slot {
	client := t.stateOf(number)
	t.mu.Lock()
	defer t.mu.Unlock()
	acquired := &slot{client, disconnect}
	client.slots = append(client.slots, acquired)
	t.used++
	if len(client.slots) > 1 {
		t.spare++
	}
	allowed := maxPerClient
	if t.spare > maxSpare {
		allowed = 1
	}
	for _, old := range client.slots[:max(len(client.slots)-allowed, 0)] {
		old.disconnect()
	}
	return acquired
}

// release frees the slot of a connection that has ended. A nil slot is ignored.
func (t *slotTable) release(s *slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s != nil {
		s.slots = slices.DeleteFunc(s.slots, func(other *slot) bool { return other == s })
		t.used--
		if len(s.slots) > 0 {
			t.spare--
		}
	}
}

func (t *slotTable) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.used
}
