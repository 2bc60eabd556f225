package server

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A holding is this server's checked part of one submission. It is never
// changed once it is in round.held; it may be replaced.
type holding struct {
	submission.Held // without seeds while the server lacks the round's sealing key
	hash            [32]byte
	fragment        field.Vector // in memory only: nil after a restart
	rebuilt         bool         // the fragment came from repair, so the header may not name it
}

func (h *holding) member() receipt.Member {
	return receipt.Member{Client: h.Header.Client, Header: h.hash}
}

// has reports whether the holding has its fragment or, if not asked that, its seeds.
func (h *holding) has(fragment bool) bool {
	if fragment {
		return h.fragment != nil
	}
	return h.Seeds != nil
}

var errNotHeld = errors.New("the submission fails a check")

// receive checks a part that an entry forwarded. A failure blames nobody: the
// entry cannot see inside a packet, and the client cannot stop a hostile entry.
func (s *server) receive(from int, m *wire.Forward) error {
	header, err := submission.ParseHeader(m.Header)
	if err != nil {
		return err
	}
	r, hash := s.round(header.Round), header.Hash()
	if r == nil {
		return nil
	}
	r.awaitTurn(from, time.Duration(m.Delay)*time.Millisecond)
	checking := s.peers[from-1].checking
	checking <- struct{}{}
	defer func() { <-checking }()
	if !r.wants(header.Client, hash) {
		return nil
	}
	if !s.signedByClient(header) {
		return errNotHeld
	}
	if r.barred(header.Client) {
		return nil
	}
	return r.hold(header, hash, m.Packet, m.Fragment)
}

// barred reports whether the ledger has not admitted a client, and will not.
// Holding for such clients would let a hostile entry spend this server's memory
// in the name of everyone who was ever excluded or suspended.
func (r *round) barred(id uint32) bool {
	var client ledger.Client
	r.s.chain.view(func(l *ledger.Ledger) { client, _ = l.Client(id) })
	r.mu.Lock()
	defer r.mu.Unlock()
	_, admitted := r.admitted[id]
	return !admitted && client.Standing != ledger.Enrolled
}

// signedByClient reports whether an enrolled client signed the header, whatever
// its standing.
func (s *server) signedByClient(header *submission.Header) bool {
	var client ledger.Client
	var ok bool
	s.chain.view(func(l *ledger.Ledger) { client, ok = l.Client(header.Client) })
	return ok && header.Federation == s.id && header.Verify(client.Key)
}

// hold checks this server's part of a submission whose header is authentic, and
// keeps it. See "Holding" in docs/protocol.md.
func (r *round) hold(header *submission.Header, hash [32]byte, packet []byte, fragment field.Vector) error {
	self := r.s.self
	if len(fragment) != r.scheme.FragmentLen() {
		return errNotHeld
	}
	if err := header.CheckFragment(self, fragment); err != nil {
		return err
	}
	// A server that has lost its key can hold nothing. But with the fragment it
	// has only seeds to repair, which are a hundredth of the bytes.
	h := &holding{Held: submission.Held{Header: header}, hash: hash, fragment: fragment}
	if secret := r.s.keys.Secret(r.terms.SealingKeys[self-1]); secret != nil {
		var err error
		if h.Seeds, err = r.scheme.Unseal(secret, header, self, packet); err != nil {
			return err
		}
	}
	select {
	case <-r.loaded:
	case <-r.ctx.Done():
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wantsLocked(header.Client, hash) {
		if h.Seeds != nil {
			r.unannounced = append(r.unannounced, h)
		}
		r.keep(*h)
		if _, late := r.admitted[header.Client]; late {
			r.intake.lagged = time.Now()
		}
	}
	return nil
}

// keep adds to what the server has of a submission, or replaces another of the
// same client. The caller holds r.mu.
func (r *round) keep(h holding) {
	if old := r.held[h.Header.Client]; old != nil && old.hash == h.hash {
		h.Seeds = cmp.Or(old.Seeds, h.Seeds)
		if old.fragment != nil {
			h.fragment, h.rebuilt = old.fragment, old.rebuilt
		}
	}
	r.held[h.Header.Client] = &h
}

// wants reports whether the server has a use for a client's submission.
func (r *round) wants(client uint32, hash [32]byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.wantsLocked(client, hash)
}

func (r *round) wantsLocked(client uint32, hash [32]byte) bool {
	if r.view.Verdict != nil {
		return false
	}
	have := r.held[client]
	if have != nil && have.hash == hash {
		return have.fragment == nil // lost in a restart
	}
	if p, ok := r.admitted[client]; ok {
		return p.member().Header == hash // whatever else this client sent us
	}
	return have == nil // one submission a client and round
}

// announce saves new holdings and then posts them to the log, a batch at a time.
// Every admitted seed is therefore on the disk of an honest server.
func (r *round) announce() {
	for wait.For(r.undecided, tick) {
		r.mu.Lock()
		batch := r.unannounced
		r.unannounced = nil
		r.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if r.s.persist(r.ctx, func() error { return r.saveHeld(batch) }) != nil {
			return
		}
		// Those that other servers have got admitted meanwhile need no announcing.
		var members []receipt.Member
		r.mu.Lock()
		for _, h := range batch {
			if _, in := r.admitted[h.Header.Client]; !in && !r.closed() {
				members = append(members, h.member())
			}
		}
		r.mu.Unlock()
		for chunk := range slices.Chunk(members, ledger.MaxHoldings) {
			r.s.post(ledger.Holdings{Round: r.number, Members: chunk})
		}
	}
}

// noteHoldings records what a peer has announced, so that it is not sent that again.
func (s *server) noteHoldings(from int, e ledger.Holdings) {
	r := s.round(e.Round)
	if r == nil || from == s.self {
		return
	}
	var enrolled int
	s.chain.view(func(l *ledger.Ledger) { enrolled = l.Clients() })
	r.mu.Lock()
	defer r.mu.Unlock()
	h := &r.heard[from-1]
	if h.holds == nil {
		h.holds = map[uint32][32]byte{}
	}
	for _, m := range e.Members {
		if int64(m.Client) <= int64(enrolled) { // or a liar could make the map grow without end
			h.holds[m.Client] = m.Header
		}
	}
}

// saveHeld writes headers and seeds, one record each.
func (r *round) saveHeld(batch []*holding) error {
	records := make([][]byte, len(batch))
	for i, h := range batch {
		records[i] = append(h.Header.Bytes(), h.Seeds.Bytes()...)
	}
	return r.heldFile.Append(records...)
}

// loadHeld reads them back. They are not announced again, because a holding
// promises a fragment too. A later record of a client replaces an earlier one.
func (r *round) loadHeld() (err error) {
	var records [][]byte
	if r.heldFile, records, err = r.openSpool("held", submission.HeaderSize+submission.SeedsSize); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, record := range records {
		if held, ok := parseHeld(record); ok {
			r.held[held.Header.Client] = &holding{Held: held, hash: held.Header.Hash()}
		}
	}
	return nil
}

func parseHeld(record []byte) (submission.Held, bool) {
	header, err := submission.ParseHeader(record[:submission.HeaderSize])
	seeds := submission.SeedsFrom((*[submission.SeedsSize]byte)(record[submission.HeaderSize:]))
	return submission.Held{Header: header, Seeds: seeds}, err == nil
}

// release gives the fragments' memory to the next round, once this one's tasks
// have ended. Whoever else reads a fragment copies it while holding r.mu.
func (r *round) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, h := range r.held {
		if h.fragment != nil {
			wire.Recycle(h.fragment)
		}
	}
	clear(r.held)
}
