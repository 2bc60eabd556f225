package front

import (
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/front/link"
)

const (
	handshakeRate  = 2 // a second; an honest client backs off for longer
	handshakeBurst = 32

	// A slow line brings an upload in many short pieces. Once the client has to wait for this
	// limit, its bytes gather in the kernel, and the pieces are long.
	pieceRate  = 200 // a second
	pieceBurst = 2000

	// An honest client sends a few messages a round, and fetches one round; more after a sleep.
	messageRate  = 20
	messageBurst = 100
	dealingCost  = 10 // messages: it is long, and has a signature to check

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

// maxConnectionsFor returns how many clients may be connected to a process that may have so many files open.
func maxConnectionsFor(files uint64) int {
	return int(min(files-min(files/2, reservedFiles), link.MaxSeats))
}

// A budget outlasts a member's connections, so that reconnecting resets no rate limit.
type budget struct {
	client     uint32
	handshakes *rate.Limiter // of its new connections
	pieces     *rate.Limiter // of the records and frames in which its messages come
	messages   *rate.Limiter // of the messages that it sends, and the rounds that it is sent
	download   *rate.Limiter // of those rounds' bytes
	sessions   int           // guarded by budgetTable.mu
}

func newBudget(client uint32) *budget {
	return &budget{
		client:     client,
		handshakes: rate.NewLimiter(handshakeRate, handshakeBurst),
		pieces:     rate.NewLimiter(pieceRate, pieceBurst),
		messages:   rate.NewLimiter(messageRate, messageBurst),
		download:   rate.NewLimiter(downloadRate, downloadBurst),
	}
}

// A budgetTable has the budgets of the members who were here lately. The zero value is empty.
type budgetTable struct {
	mu       sync.Mutex
	byClient map[uint32]*budget
}

func (t *budgetTable) acquire(client uint32) *budget {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byClient == nil {
		t.byClient = map[uint32]*budget{}
	}
	if t.byClient[client] == nil {
		t.byClient[client] = newBudget(client)
	}
	t.byClient[client].sessions++
	return t.byClient[client]
}

func (t *budgetTable) release(b *budget) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b.sessions--
}

// forgetIdle drops the budgets that are unused, and as good as new.
func (t *budgetTable) forgetIdle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.byClient, func(_ uint32, b *budget) bool {
		return b.sessions == 0 && isFull(b.handshakes) && isFull(b.pieces) && isFull(b.messages) && isFull(b.download)
	})
}

func isFull(l *rate.Limiter) bool { return l.Tokens() >= float64(l.Burst()) }
