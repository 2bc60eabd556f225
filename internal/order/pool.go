package order

import (
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// The sizes and rates here are for each unit of [App.Scale].
const (
	// sendWindow is how many bytes of each of its two queues a server sends ahead of the commits. A
	// peer keeps twice as much for that server, and drops the rest.
	sendWindow = 2 * maxBlock
	// resendAfterBlocks is how many blocks a statement waits before it is checked and sent again.
	// Every server gets to propose in that time.
	resendAfterBlocks = servers + 1
	// bulkInterval is the least time between blocks that are begun for a few bulk (not urgent)
	// statements. It matters only where round trips are shorter than on any real network.
	bulkInterval = 100 * time.Millisecond

	// A peer's statements are checked no faster than checkRate, counting each as at least
	// minCheckCost bytes. A liar can give each proposer different statements, which every server
	// must then apply, so checkRate is well below what a link carries.
	checkRate    = 512 << 10 // bytes a second
	minCheckCost = 8 << 10
	// A liar can fill its own blocks with junk, and the faster blocks come, the more often it
	// proposes. So each statement that first arrives in a block delays the next block for bulk
	// statements, by its cost at checkRate, up to maxBulkPause. The engine still makes a block
	// every idleInterval.
	maxBulkPause = 2 * time.Second
)

// A pendingStatement is a statement that waits for a block.
type pendingStatement struct {
	raw         []byte
	id          [sha256.Size]byte
	height      int64 // at which its sender checked it
	refusedOnce bool  // at a lower height than that
	checkedAt   time.Time

	sentOn [servers]*link // for our own statements; belongs to broadcast
}

// cost is the room that a statement takes in a queue or a block, with its framing.
// The floor bounds the number of statements as well as their bytes.
func (e *pendingStatement) cost() int { return max(len(e.raw)+8, maxBlock/MaxStatements) }

// A queue holds statements in order of arrival, each once.
type queue struct {
	statements []*pendingStatement
	ids        map[[sha256.Size]byte]bool
	cost       int
}

func (q *queue) add(e *pendingStatement, room int) bool {
	if q.ids[e.id] || q.cost+e.cost() > room {
		return false
	}
	if q.ids == nil {
		q.ids = map[[sha256.Size]byte]bool{}
	}
	q.statements, q.ids[e.id], q.cost = append(q.statements, e), true, q.cost+e.cost()
	return true
}

func (q *queue) remove(id [sha256.Size]byte) {
	if q.ids[id] {
		i := slices.IndexFunc(q.statements, func(e *pendingStatement) bool { return e.id == id })
		q.cost -= q.statements[i].cost()
		q.statements = slices.Delete(q.statements, i, i+1)
		delete(q.ids, id)
	}
}

// front returns a copy of the statements at the front that fit in room.
func (q *queue) front(room int) []*pendingStatement {
	for i, e := range q.statements {
		room -= e.cost()
		if room < 0 {
			return slices.Clone(q.statements[:i])
		}
	}
	return slices.Clone(q.statements)
}

// senderQueues hold the statements that one server has sent us.
type senderQueues struct {
	unchecked, urgent, bulk queue
	wake                    chan struct{} // notified of each new statement and block
	budget                  *rate.Limiter // for checks
}

// A pool is the mempool: it holds the statements that wait for a block. Each server sends what it submits
// straight to the six others, whoever signed it, and relays nothing. So every statement is charged to the
// link that it came on, and no server can use another's room.
type pool struct {
	self      int
	app       App
	gather    time.Duration // see [Config.Gather]
	available chan struct{} // tells the engine that there is something to propose
	changed   chan struct{} // tells broadcast that there may be something to send

	mu              sync.Mutex // never held while calling the app
	scale           int
	height          int64
	senders         [servers]senderQueues
	links           [servers]*link
	lastWakeHeight  int64 // the height after which we last woke the engine
	lastWakeTime    time.Time
	bulkPausedUntil time.Time   // until then, a few bulk statements begin no block
	wakeTimer       *time.Timer // for the end of bulkInterval, of that pause, or of gather
}

func newPool(self int, app App) *pool {
	p := &pool{self: self, app: app, scale: 1, available: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	p.wakeTimer = time.AfterFunc(math.MaxInt64, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.wakeEngine()
	})
	for i := range p.senders {
		p.senders[i].wake = make(chan struct{}, 1)
		p.senders[i].budget = rate.NewLimiter(checkRate, 2*sendWindow)
	}
	return p
}

func (p *pool) setScale(scale int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.scale = scale
	for i := range p.senders {
		p.senders[i].budget.SetLimit(rate.Limit(scale * checkRate))
	}
}

// room returns how much each of a server's queues may hold. The caller holds p.mu.
func (p *pool) room(server int) int {
	if server == p.self {
		return math.MaxInt
	}
	return p.scale * 2 * sendWindow
}

func (p *pool) run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for server := 1; server <= servers; server++ {
		wg.Go(func() { p.check(ctx, server) })
	}
	for {
		select {
		case <-p.changed:
			p.broadcast()
		case <-ctx.Done():
			return
		}
	}
}

// receive takes a statement that a server found valid at the given height.
func (p *pool) receive(server int, height int64, raw []byte) {
	e := &pendingStatement{raw: raw, id: sha256.Sum256(raw), height: height}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.senders[server-1]
	if !s.urgent.ids[e.id] && !s.bulk.ids[e.id] && s.unchecked.add(e, p.room(server)) {
		notify(s.wake)
	}
}

// check passes one server's statements through App.Check.
func (p *pool) check(ctx context.Context, server int) {
	s := &p.senders[server-1]
	for ctx.Err() == nil {
		e, height := p.nextUnchecked(s)
		if e == nil {
			select {
			case <-s.wake:
			case <-ctx.Done():
			}
			continue
		}
		if server != p.self && wait.Tokens(ctx, s.budget, max(len(e.raw), minCheckCost)) != nil {
			return
		}
		urgent, err := p.app.Check(e.raw)
		p.mu.Lock()
		// A statement that was committed meanwhile has left the queue. A statement that is refused
		// while we are behind its sender may be valid once we have caught up.
		if s.unchecked.ids[e.id] && (err == nil || height >= e.height) {
			s.unchecked.remove(e.id)
			e.height, e.checkedAt = height, time.Now()
			q := &s.bulk
			if urgent {
				q = &s.urgent
			}
			if err == nil && q.add(e, p.room(server)) {
				p.wakeEngine()
				notify(p.changed)
			}
		} else {
			e.refusedOnce = true
		}
		p.mu.Unlock()
	}
}

// nextUnchecked picks the smallest statement. Only Check can tell which statements are urgent, but
// urgent ones are small, and so do not wait behind megabytes of signatures.
func (p *pool) nextUnchecked(s *senderQueues) (next *pendingStatement, height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range s.unchecked.statements {
		if (!e.refusedOnce || e.height <= p.height) && (next == nil || len(e.raw) < len(next.raw)) {
			next = e
		}
	}
	return next, p.height
}

func (p *pool) queued() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.senders[p.self-1].bulk.cost
}

// connect makes broadcast use a new link.
func (p *pool) connect(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links[l.server-1] = l
	notify(p.changed)
}

// broadcast sends the statements at the front of our own queues, on every link that has not carried
// them yet.
func (p *pool) broadcast() {
	p.mu.Lock()
	own := &p.senders[p.self-1]
	urgent, bulk := own.urgent.front(p.scale*sendWindow), own.bulk.front(p.scale*sendWindow)
	height, links := p.height, p.links
	p.mu.Unlock()

	for n, e := range slices.Concat(urgent, bulk) {
		if height >= e.height+resendAfterBlocks {
			e.height, e.sentOn = height, [servers]*link{}
			if _, err := p.app.Check(e.raw); err != nil {
				p.mu.Lock()
				own.remove(e.id)
				p.mu.Unlock()
				continue
			}
		}
		var frame lazyFrame
		for i, l := range links {
			if l == nil || e.sentOn[i] == l {
				continue
			}
			if frame == nil {
				checkedAt := e.height
				frame = sync.OnceValue(func() []byte { return statementFrame(checkedAt, e.raw) })
			}
			priority := n < min(len(urgent), linkQueueSize/8) // the engine needs the rest of that queue
			if l.tryEnqueue(frame, priority) {
				e.sentOn[i] = l
			}
		}
	}
}

func (s *senderQueues) remove(id [sha256.Size]byte) {
	s.unchecked.remove(id)
	s.urgent.remove(id)
	s.bulk.remove(id)
}

// isChecked reports whether a statement has passed App.Check, and waits. The caller holds p.mu.
func (p *pool) isChecked(id [sha256.Size]byte) bool {
	return slices.ContainsFunc(p.senders[:], func(s senderQueues) bool { return s.urgent.ids[id] || s.bulk.ids[id] })
}

// committed forgets the statements of a block that the app has applied.
func (p *pool) committed(height int64, statements [][]byte) {
	ids := make([][sha256.Size]byte, len(statements))
	for i, raw := range statements {
		ids[i] = sha256.Sum256(raw)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.height = height
	select {
	case <-p.available:
	default:
	}
	pause := max(time.Until(p.bulkPausedUntil), 0)
	for i, id := range ids {
		if !p.isChecked(id) {
			pause += time.Duration((&pendingStatement{raw: statements[i]}).cost()) * time.Second / time.Duration(p.scale*checkRate)
		}
	}
	p.bulkPausedUntil = time.Now().Add(min(pause, maxBulkPause))
	for i := range p.senders {
		s := &p.senders[i]
		for _, id := range ids {
			s.remove(id)
		}
		if s.unchecked.cost > 0 {
			notify(s.wake)
		}
	}
	p.wakeEngine()
	notify(p.changed)
}

// wakeEngine ends the pause before the next block, now or in a moment, if there
// is anything to propose. The caller holds p.mu.
func (p *pool) wakeEngine() {
	voters, bulk, pause := 0, 0, time.Duration(math.MaxInt64)
	for i := range p.senders {
		if urgent := p.senders[i].urgent.statements; len(urgent) > 0 {
			voters, pause = voters+1, min(pause, p.gather-time.Since(urgent[0].checkedAt))
		}
		bulk += p.senders[i].bulk.cost
	}
	if voters+bulk == 0 || p.lastWakeHeight == p.height {
		return
	}
	if bulk > 0 {
		pause = min(pause, max(bulkInterval-time.Since(p.lastWakeTime), time.Until(p.bulkPausedUntil)))
	}
	if pause > 0 && voters < quorum && bulk < maxBlock/2 {
		p.wakeTimer.Reset(pause)
		return
	}
	p.lastWakeHeight, p.lastWakeTime = p.height, time.Now()
	notify(p.available)
}

// propose fills a block. The server that has had the least room so far goes next, with its urgent
// statements first. So each server is sure of about a seventh of the block, and may use whatever
// the others leave. In the block the urgent statements come last, so that a vote to close does not
// shut out the statements that came with it.
func (p *pool) propose(room int) [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	var waiting [servers][]*pendingStatement
	var used [servers]int
	for i := range p.senders {
		waiting[i] = append(p.senders[i].urgent.front(room), p.senders[i].bulk.front(room)...)
	}
	var urgent, bulk [][]byte
	taken := map[[sha256.Size]byte]bool{}
	for {
		next := -1
		for i, w := range waiting {
			if len(w) > 0 && w[0].cost() <= room && (next < 0 || used[i] < used[next]) {
				next = i
			}
		}
		if next < 0 {
			return append(bulk, urgent...)
		}
		e := waiting[next][0]
		waiting[next] = waiting[next][1:]
		if taken[e.id] {
			continue
		}
		taken[e.id], used[next], room = true, used[next]+e.cost(), room-e.cost()
		if p.senders[next].urgent.ids[e.id] {
			urgent = append(urgent, e.raw)
		} else {
			bulk = append(bulk, e.raw)
		}
	}
}
