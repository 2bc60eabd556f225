package round

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	batchFile = "batches" // each record is an entry's number, and a body
	// maxFetch is about the most bytes that one request asks for. Many missing batches are thus shared out among the peers.
	maxFetch = 4 << 20
	// freeSends is how often a peer is sent a batch before that counts as a repeat.
	freeSends = 2
)

// batches fetches, keeps and serves one round's batches. See "Fetching and answering" in docs/protocol/round.md.
type batches struct {
	r       *Round
	byHash  map[[32]byte]*batchState
	active  []*batchState // those in the ledger that may yet need fetching or judging, in its order
	changed task.Signal   // one may be wanted from some peer
	liars   [federation.Size]bool
	seen    int // how many of the ledger's have been taken in

	unsaved []*batchState
	saving  task.Semaphore
}

// A batchState is what a server knows of one batch.
type batchState struct {
	ledger.Batch               // zero until the ledger has the roster
	pending      ledger.Places // the pending items that lack this server's pass; while there are any, also some that did
	admitted     ledger.Places

	body    *batch.Batch            // nil before it is fetched, and while it is of no use
	packets [federation.Size][]byte // only at the entry
	saved   bool
	ready   task.Signal // the body has come, or its packets are opened

	fetched, fromEntry bool // the body has been here; and so has the entry's own reply, with any packets
	judgement
	rootsBypassed bool
	bodyBypassed  ledger.Places

	loggedAt time.Time                  // when this server saw the roster in the ledger
	hedgeAt  time.Time                  // from when others than the entry may be asked
	askedAt  [federation.Size]time.Time // when each peer last was
	sent     [federation.Size]int
}

func newBatches(r *Round) *batches {
	return &batches{r: r, byHash: map[[32]byte]*batchState{}, saving: task.Semaphore{Free: 1}}
}

func (s *batches) state(hash [32]byte) *batchState {
	if s.byHash[hash] == nil {
		s.byHash[hash] = new(batchState)
	}
	return s.byHash[hash]
}

// add takes a batch that needs no fetching. It is judged once the ledger has its roster.
func (s *batches) add(body *batch.Batch) *batchState {
	b := s.state(body.Hash)
	b.body = body
	return b
}

// update takes in the ledger's rosters, and what is pending in them.
func (s *batches) update() {
	r, known := s.r, len(s.active)
	if r.closed() { // the list has been cut down
		s.seen = 0
	}
	for _, logged := range r.Batches[s.seen:] {
		s.seen++
		if b := s.state(logged.Hash); b.Entry == 0 {
			b.Batch, b.loggedAt, b.hedgeAt = logged, r.Now(), r.Now().Add(HedgeDelay)
			s.active = append(s.active, b)
		}
	}
	r.Log.View(func(l *ledger.Ledger) {
		for _, b := range s.active {
			// Looking up every item at every block would slow a server the more, the further it is behind.
			if !l.StillUnpassed(r.Number, b.Hash, r.Self, b.pending) {
				b.pending = l.Unpassed(r.Number, b.Hash, r.Self)
			}
		}
	})
	for _, b := range s.active[known:] {
		if b.body != nil {
			s.arrive(b, r.Self, b.body, b.packets[r.Self-1])
		}
	}
	s.active = slices.DeleteFunc(s.active, func(b *batchState) bool { return b.pending == nil && !b.isMissed() })
	s.changed.Broadcast()
}

// admit notes that a bucket has an item.
func (s *batches) admit(ref submission.Ref) {
	b := s.state(ref.Batch)
	if b.admitted == nil && b.Entry != 0 && b.pending == nil {
		s.active = append(s.active, b) // it had seemed to be of no more use
	}
	b.admitted.Add(int(ref.Place))
}

// isMissed reports whether a bucket waits for the body.
func (b *batchState) isMissed() bool { return b.admitted != nil && b.body == nil }

// awaitsEntry reports whether the server needs more of a batch to judge a pending item. Only the entry has packets.
func (s *batches) awaitsEntry(b *batchState) bool {
	if b.pending == nil || b.fromEntry || s.liars[b.Entry-1] || b.Entry == s.r.Self && s.r.Federation.Long() {
		return false
	}
	for place := range b.Roster.Items {
		if b.pending.Has(place) && !(b.fetched && b.Roster.Items[place].Bare()) {
			return true
		}
	}
	return false
}

// lacking returns how many entries have a pending item in those batches that this server has yet to judge.
func (s *batches) lacking(due []*batchState) int {
	entries := map[int]bool{}
	for _, b := range due {
		if s.awaitsEntry(b) || b.pending != nil && b.judging > 0 {
			entries[b.Entry] = true
		}
	}
	return len(entries)
}

// arrive takes in a batch that matches its roster, and has it judged.
func (s *batches) arrive(b *batchState, from int, body *batch.Batch, packets []byte) {
	fromEntry := from == b.Entry || b.Entry == s.r.Self
	if !fromEntry {
		packets = nil
	}
	if b.body == nil {
		b.body = body
	}
	if !b.fetched || fromEntry && !b.fromEntry {
		s.r.answers.start(b, packets)
	}
	b.fetched, b.fromEntry = true, b.fromEntry || fromEntry
	b.ready.Broadcast()
}

// wantedFrom returns what to ask a peer for now: its own batches, then admitted ones, then those that it was asked
// for longest ago. Later reports whether there is more to ask for after a while.
func (s *batches) wantedFrom(peer int) (wanted []*batchState, later bool) {
	var own, admitted, others []*batchState
	now := s.r.Now()
	for _, b := range s.active {
		switch {
		case !b.isMissed() && !((b.Entry == peer || !b.fetched) && s.awaitsEntry(b)):
		case now.Sub(b.askedAt[peer-1]) < HedgeDelay || b.Entry != peer && now.Before(b.hedgeAt):
			later = true
		case b.Entry == peer:
			own = append(own, b)
		case b.isMissed():
			admitted = append(admitted, b)
		default:
			others = append(others, b)
		}
	}
	size := 0
	for _, some := range [][]*batchState{own, admitted, others} {
		slices.SortStableFunc(some, func(a, b *batchState) int { return a.askedAt[peer-1].Compare(b.askedAt[peer-1]) })
		for _, b := range some {
			if len(wanted) < wire.MaxWanted && size < maxFetch {
				wanted, size = append(wanted, b), size+s.replySize(b)
			}
		}
	}
	return wanted, later
}

func (s *batches) replySize(b *batchState) int {
	return s.r.format.Size(b.Items, b.Dealings) + b.Dealings*submission.PacketSize
}

// fetchFrom asks one peer for batches, or waits until some may be wanted of it. Each peer has a task of its own, so a slow
// one costs a batch one HedgeDelay, and delays no other request.
func (s *batches) fetchFrom(peer int) bool {
	r, patience := s.r, task.Forever
	switch wanted, later := s.wantedFrom(peer); {
	case s.liars[peer-1]:
	case wanted != nil:
		return s.request(peer, wanted) == nil
	case later:
		patience = Tick
	}
	r.Wait(r.Alive, s.changed.Next(), patience)
	return true
}

func (s *batches) request(peer int, wanted []*batchState) error {
	r, limit := s.r, 0
	request := &wire.WantBatches{Round: r.Number}
	for _, b := range wanted {
		if b.askedAt[peer-1].IsZero() { // the others wait for it only once, or two liars could take turns
			b.hedgeAt = r.Now().Add(HedgeDelay)
		}
		request.Hashes, limit = append(request.Hashes, b.Hash), max(limit, s.replySize(b))
	}
	left := wanted
	err := Call(r.Alive, r.Host, peer, request, wire.MaxControlMessage+limit, func(m *wire.Batch) error {
		at := slices.IndexFunc(left, func(b *batchState) bool { return b.Hash == m.Hash })
		if at < 0 {
			return s.reportLie(peer)
		}
		b := left[at]
		left = left[at+1:]
		var body *batch.Batch
		if r.Unlocked(func() { body, _ = r.format.Open(b.Entry, m.Hash, m.Body) }); body == nil {
			return s.reportLie(peer) // no honest server keeps a batch that does not match its roster
		}
		s.arrive(b, peer, body, m.Packets)
		return nil
	})
	for _, b := range wanted {
		b.askedAt[peer-1], b.hedgeAt = r.Now(), r.Now()
		// An entry that has restarted may have lost the batch for good, and in a long round any number of them may restart.
		b.fromEntry = b.fromEntry || r.Federation.Long() && b.Entry == peer && err == nil
	}
	s.changed.Broadcast()
	return err
}

// reportLie names a server. For the rest of the round it is asked for no batch, and none of its own is judged.
func (s *batches) reportLie(server int) error {
	s.liars[server-1] = true
	return s.r.ReportLie(server, LieBatch, s.r.Number)
}

// await returns the batch of each admitted claim, once all are on disk, and any packets that came with them are opened.
func (s *batches) await(refs []submission.Ref) ([]*batch.Batch, error) {
	bodies := make([]*batch.Batch, len(refs))
	var states []*batchState
	for i, ref := range refs {
		if i == 0 || ref.Batch != refs[i-1].Batch {
			b := s.byHash[ref.Batch]
			if err := s.r.Until(s.r.Alive, &b.ready, func() bool { return b.body != nil && b.unsealing == 0 }); err != nil {
				return nil, err
			}
			states = append(states, b)
		}
		bodies[i] = states[len(states)-1].body
	}
	return bodies, s.save(states...)
}

// save returns once the batches are on disk. Those that come during one write share the next.
func (s *batches) save(some ...*batchState) error {
	r := s.r
	isUnsaved := func(b *batchState) bool { return !b.saved }
	for _, b := range some {
		if !b.saved && !slices.Contains(s.unsaved, b) {
			s.unsaved = append(s.unsaved, b)
		}
	}
	if !slices.ContainsFunc(some, isUnsaved) || !r.Acquire(r.Alive, &s.saving) {
		return r.Alive.Err()
	}
	defer s.saving.Release()
	if !slices.ContainsFunc(some, isUnsaved) {
		return nil
	}
	var bodies []*batch.Batch
	for _, b := range s.unsaved {
		bodies = append(bodies, b.body)
	}
	if err := r.tryUnlocked(func() error {
		var records [][]byte
		for _, body := range bodies {
			records = append(records, slices.Concat([]byte{byte(body.Entry)}, body.Body))
		}
		return r.Disk.Append(r.Alive, r.Number, batchFile, records...)
	}); err != nil {
		return err
	}
	for _, b := range s.unsaved[:len(bodies)] {
		b.saved = true
	}
	s.unsaved = s.unsaved[len(bodies):]
	return nil
}

// load reads back what save wrote.
func (s *batches) load() error {
	records, err := s.r.Load(batchFile, 0)
	for _, record := range records {
		var body *batch.Batch
		if len(record) > 0 {
			s.r.Unlocked(func() { body, _ = s.r.format.Parse(int(record[0]), record[1:]) })
		}
		if body != nil {
			s.add(body).saved = true
		}
	}
	return err
}

// serve sends a peer those of the batches that are here. The entry adds that peer's packets, and no other's.
func (s *batches) serve(to int, m *wire.WantBatches, conn wire.Sender) error {
	r, slots := s.r, &s.r.limits[to-1].batchSlots
	if !r.Acquire(r.Alive, slots) {
		return nil
	}
	defer slots.Release()
	for _, hash := range m.Hashes {
		b := s.byHash[hash]
		if b == nil || b.body == nil {
			continue
		}
		reply := &wire.Batch{Hash: hash, Body: b.body.Body, Packets: b.packets[to-1]}
		if b.sent[to-1]++; b.sent[to-1] > freeSends && !r.WaitToResend(r.Alive, to, len(reply.Body)+len(reply.Packets)) {
			return nil
		}
		if err := r.Send(conn, reply); err != nil {
			return err
		}
	}
	return nil
}
