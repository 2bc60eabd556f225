package simulation

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/record"
)

type fault string

const (
	honest  fault = ""
	lies    fault = "lies"    // it runs the same code, with its messages bent
	forgets fault = "forgets" // it may come back with an empty disk
)

// A server drives a ledger and a tally as package server does.
type server struct {
	w      *world
	number int
	fault  fault
	skew   time.Duration
	disk
	*memory // nil while it is down
}

type disk struct {
	snapshot       []byte
	snapshotHeight int
	stored         map[uint64]*stored
	archive        []*record.Record
}

// stored is what a server has on disk of a round that it has not published.
type stored struct {
	held  []*upload // at most one a client
	seeds map[*upload]bool
	sum   []byte
}

type memory struct {
	ledger *ledger.Ledger
	height int
	said   map[string]bool
	outbox [][]byte // entries, until the ledger has no more use for them
	live   map[uint64]*live
}

// live is what a server has in memory of a round that it has not published.
type live struct {
	fragments    map[*upload]bool
	announced    int // how many of those held
	mine         [tally.Steps]field.Vector
	theirs       [tally.Steps][share.Servers]field.Vector
	audit, texts *coroutine
	waitingSince time.Time // for a verdict
	record       *record.Record
	cosigners    map[int]bool
}

func newServer(w *world, number int) *server {
	s := &server{w: w, number: number, skew: time.Duration(w.IntN(5)-2) * time.Second}
	s.wipe()
	s.start()
	return s
}

func (s *server) wipe() { s.disk = disk{snapshot: s.w.genesis, stored: make(map[uint64]*stored)} }

func (s *server) start() {
	l, err := ledger.Restore(s.w.fed.Federation, s.snapshot)
	s.w.require(err == nil, "invariant 5: server %d cannot restore the snapshot of height %d: %v", s.number, s.snapshotHeight, err)
	s.memory = &memory{ledger: l, height: s.snapshotHeight, said: make(map[string]bool), live: make(map[uint64]*live)}
}

func (s *server) up() bool { return s.memory != nil }

func (s *server) crash() {
	if s.up() {
		for _, l := range s.live {
			l.stop()
		}
	}
	s.memory = nil
}

// round returns the server's state for a round, which it makes if need be.
func (s *server) round(n uint64) (*stored, *live) {
	if s.stored[n] == nil {
		s.stored[n] = &stored{seeds: make(map[*upload]bool)}
	}
	if s.live[n] == nil {
		s.live[n] = &live{fragments: make(map[*upload]bool), cosigners: make(map[int]bool)}
	}
	return s.stored[n], s.live[n]
}

func (s *server) step() {
	w := s.w
	switch {
	case !s.up():
		if w.calm() || w.chance(0.3) {
			s.comeBack()
		}
		return
	case w.chance(w.restart), s.fault == forgets && !w.calm() && w.chance(0.02):
		for _, r := range s.ledger.Rounds() {
			if l := s.live[r.Number]; l != nil && l.texts.running() {
				w.tell("restarted in texts: server %d, round %d", s.number, r.Number)
			} else if l != nil && l.audit.running() {
				w.tell("restarted in audit: server %d, round %d", s.number, r.Number)
			}
		}
		w.tell("down: server %d", s.number)
		s.crash()
		return
	case w.chance(w.idle):
		return
	}
	s.follow()
	if _, serial, _ := s.ledger.SealingKey(s.number); serial == 0 {
		s.say(ledger.SealingKey{Serial: 1, Key: []byte{byte(s.number)}})
	}
	for _, r := range s.ledger.Rounds() {
		if int(r.Number) >= len(s.archive) {
			s.work(r)
		}
	}
	s.publish()
	if s.fault == lies {
		s.lie()
	}
	s.flush()
}

func (s *server) comeBack() {
	w := s.w
	if s.fault == forgets {
		s.wipe()
		w.tell("wiped: server %d", s.number)
	}
	if peer := oneOf(w, w.servers[:]...); peer.snapshotHeight > s.snapshotHeight && w.chance(0.5) {
		s.snapshot, s.snapshotHeight = peer.snapshot, peer.snapshotHeight
		w.tell("took a snapshot: server %d, at height %d", s.number, s.snapshotHeight)
	}
	s.start()
}

// follow applies committed blocks, though not always all of them.
func (s *server) follow() {
	w := s.w
	for s.height < len(w.blocks) && !w.chance(w.idle/2) {
		b := w.blocks[s.height]
		s.ledger.Apply(b.time, b.entries)
		if s.height++; w.chance(0.1) {
			s.snapshot, s.snapshotHeight = s.ledger.Snapshot(), s.height
			w.require(sha256.Sum256(s.snapshot) == b.state, "invariant 5: server %d has its own ledger at height %d", s.number, s.height)
		}
	}
}

// say signs an entry, once between restarts, for flush to send.
func (s *server) say(e ledger.Entry) {
	if key := fmt.Sprintf("%T%v", e, e); !s.said[key] {
		s.said[key] = true
		raw := ledger.Sign(s.w.fed.Federation, s.w.fed.Key(s.number), e)
		s.outbox, s.w.history = append(s.outbox, raw), append(s.w.history, raw)
	}
}

// flush sends each entry again and again, for as long as it would have an effect.
func (s *server) flush() {
	w := s.w
	s.outbox = slices.DeleteFunc(s.outbox, func(raw []byte) bool {
		signed := w.parse(raw)
		w.require(signed.From == s.number, "progress: an entry of server %d does not parse", s.number)
		_, err := s.ledger.Check(signed)
		return err != nil
	})
	for _, raw := range s.outbox {
		w.send(func() { w.pool = append(w.pool, raw) })
	}
}

func (s *server) hold(u *upload) {
	if !s.up() || int(u.Scheme.Round) < len(s.archive) {
		return
	}
	d, l := s.round(u.Scheme.Round)
	if !slices.ContainsFunc(d.held, func(h *upload) bool { return h.client == u.client }) {
		d.held, d.seeds[u], l.fragments[u] = append(d.held, u), true, true
	}
}

// work does what is due for a round that the server has not published.
func (s *server) work(r ledger.Round) {
	d, l := s.round(r.Number)
	now := s.w.now().Add(s.skew)
	if !s.w.chance(s.w.unfixed) {
		s.repair(r)
	}
	switch {
	case r.Closed.IsZero():
		if l.announced < len(d.held) {
			holdings := ledger.Holdings{Round: r.Number}
			for _, u := range d.held[l.announced:] {
				holdings.Members = append(holdings.Members, u.member)
			}
			s.say(holdings)
			l.announced = len(d.held)
		}
		if !now.Before(r.Terms.Deadline) {
			s.say(ledger.Close{Round: r.Number})
		}

	case r.Verdict == nil:
		s.audit(r)
		undecided := func(o ledger.Round) bool { return o.Number < r.Number && o.Verdict == nil }
		if l.waitingSince.IsZero() || slices.ContainsFunc(s.ledger.Rounds(), undecided) {
			l.waitingSince = now
		}
		// In a storm a timer may be early: safety must not depend on timing.
		if now.Sub(l.waitingSince) >= period || s.w.chance(s.w.loss/5) {
			s.say(ledger.GiveUp{Round: r.Number})
		}

	case l.record == nil:
		l.audit.stop()
		if r.Verdict.Outcome == record.Published {
			s.openTexts(r)
		} else {
			s.sign(r, nil)
		}
	}
}

// ask returns the other servers that answer a request now.
func (s *server) ask() (peers []*server) {
	for _, p := range s.w.servers {
		if p != s && p.up() && !s.w.chance(s.w.loss) && (p.fault != lies || s.w.chance(s.w.helpful)) {
			peers = append(peers, p)
		}
	}
	return peers
}

// repair fetches what the server lacks of admitted submissions. Three servers
// have all the seeds between them, and three fragments rebuild a fourth.
func (s *server) repair(r ledger.Round) {
	d, l := s.round(r.Number)
	for _, members := range r.Buckets {
		for _, m := range members {
			u := s.w.uploads[m.Header]
			if l.fragments[u] {
				continue
			}
			seeds, fragments := 0, 0
			for _, p := range s.ask() {
				if theirs := p.stored[r.Number]; theirs != nil && theirs.seeds[u] {
					seeds++
				}
				if theirs := p.live[r.Number]; theirs != nil && theirs.fragments[u] {
					fragments++
				}
			}
			if !d.seeds[u] && seeds >= 3 {
				d.seeds[u] = true
				s.w.tell("repaired: server %d, round %d, client %d", s.number, r.Number, m.Client)
			}
			l.fragments[u] = d.seeds[u] && fragments >= 3
		}
	}
}

// sign makes the record of a decided round.
func (s *server) sign(r ledger.Round, posts []record.Post) {
	_, l := s.round(r.Number)
	l.record = new(r.Record())
	l.record.Posts = posts
	l.cosigners[s.number] = true
	if s.fault != lies {
		s.w.checkRecord(s.number, l.record)
	}
}

// publish takes the next round, once five servers have signed it, and erases its
// secrets. The checker has made sure that those who sign, sign the same.
func (s *server) publish() {
	w, n := s.w, len(s.archive)
	_, l := s.round(uint64(n))
	var published *record.Record
	for _, p := range s.ask() {
		if len(p.archive) > n {
			published = p.archive[n]
		} else if theirs := p.live[uint64(n)]; len(p.archive) == n && theirs != nil && theirs.record != nil {
			l.cosigners[p.number] = true
		}
	}
	if l.record != nil && len(l.cosigners) >= federation.Quorum {
		published = l.record
	}
	if published != nil {
		if l.record == nil {
			w.tell("took a record: server %d, round %d", s.number, n)
		}
		if s.archive = append(s.archive, published); n == len(w.bulletin) {
			w.checkPublished(published)
		}
		l.stop()
		delete(s.live, uint64(n))
		delete(s.stored, uint64(n))
	}
	// Only what its ledger has decided: it may have taken records from further on.
	for _, r := range slices.Backward(s.ledger.Rounds()) {
		if r.Verdict != nil && int(r.Number) < len(s.archive) {
			s.say(ledger.Published{Round: r.Number})
			break
		}
	}
}
