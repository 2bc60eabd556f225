package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A dealer decides which claims go with a new dealing, and fetches the sealing keys for those
// (docs/protocol/client.md, "When a client deals"). The roots themselves are the [Queue]'s.
type dealer struct {
	*timing
	clock      *clock
	jitter     jitter
	schedule   *schedule
	membership *membership
	servers    *serverPool
	fed        *federation.Federation
	fetched    func(SealingKeys) // as in Config

	newest *dealing // nil before the session's first

	keys     SealingKeys // the last that were fetched, until a dealing to them stands
	keysHash [32]byte
	newKeys  wire.NewKeys
	wanted   *pendingRound          // whose keys are being fetched, or nil
	source   *Link                  // was chosen last to send them
	tried    perServer[bool]        // in this pass over the servers
	isSource perLink[*pendingRound] // the link has been chosen to send that round's keys, and has not replied
	askedFor perLink[uint64]        // the round of a WantKeys that has had no reply
	nextAt   time.Time              // when to ask one more server
}

// A dealing is what the session knows of one.
type dealing struct {
	client         uint32
	first, renewAt uint64
	end            uint64 // the first round that it does not serve
	stands         bool   // three servers have said so
}

// serves reports whether the servers would take a bare claim for a round.
func (d *dealer) serves(round uint64) bool {
	n := d.newest
	return n != nil && n.stands && n.client == d.membership.number && round < n.end
}

// isDue reports whether a round's claim should go with a new dealing.
func (d *dealer) isDue(round uint64) bool { return !d.serves(round) || round >= d.newest.renewAt }

// keysFor returns the keys to deal to in a round. It returns nil if no dealing is due, or they have not come.
func (d *dealer) keysFor(r *pendingRound) *SealingKeys {
	if !d.isDue(r.number) || d.keysHash != r.keysHash {
		return nil
	}
	return new(d.newKeys.Replace(r.number, d.keys))
}

// onStatus takes the keys that rebuilt servers have signed.
func (d *dealer) onStatus(m *wire.Status) {
	for i := 0; d.long && i < len(m.NewKeys); i++ {
		d.newKeys.Add(d.fed, i+1, m.NewKeys[i])
	}
}

// onDealt notes a new dealing, and draws the round of the next from the last quarter of its life.
func (d *dealer) onDealt(round uint64, client uint32) {
	life := uint64(submission.Life(d.length))
	d.newest = &dealing{client: client, first: round, end: round + life}
	d.newest.renewAt = d.newest.end - 1 - d.jitter.Uint64N(max(life/4, 1))
}

// onStands notes that three servers say that a dealing stands. The keys will have changed before the next is due.
func (d *dealer) onStands(n *dealing) {
	if !n.stands {
		n.stands, d.keys, d.keysHash = true, SealingKeys{}, [32]byte{}
	}
}

// onCopyFound ends the dealing, since the copy's has taken its place.
func (d *dealer) onCopyFound() {
	if d.newest != nil {
		d.newest.end = 0
	}
}

// onRecord ends the dealing where the ledger does. A record that the client skipped may have ended it too.
func (d *dealer) onRecord(r *record.Record, skipped bool) {
	switch n := d.newest; {
	case n == nil:
	case skipped:
		n.end = 0
	case n.first <= r.Number && r.Outcome == record.RootsLost:
		n.end = min(n.end, r.Number+2)
	}
}

// fetchKeys asks one server after another for the keys of the next round to be built, if it needs them.
// r is nil if there is no such round.
func (d *dealer) fetchKeys(r *pendingRound) {
	if r != nil && (!d.isDue(r.number) || d.keysHash == r.keysHash) {
		r, d.tried = nil, perServer[bool]{}
	}
	if r != d.wanted { // the pass goes on, or two liars could fill each short round with their silence
		d.wanted, d.source, d.nextAt = r, nil, d.clock.now
	}
	if r == nil || d.servers.entry == nil { // entryChooser is already trying every server
		return
	}
	if d.source != nil && !d.source.isOpen() || d.clock.due(d.nextAt) {
		d.chooseSource()
	}
	for _, p := range d.servers.peers {
		if l := p.link; l.hasStatus() && d.mayBringKeys(l) && l.mayCarryRequests() && *d.askedFor.of(l) != r.number {
			*d.askedFor.of(l) = r.number
			l.socket.Send(&wire.WantKeys{Round: r.number})
		}
	}
}

// chooseSource tries the entry first. After the last server it pauses, and begins again.
func (d *dealer) chooseSource() {
	d.clock.stepAgain()
	d.source, d.nextAt = nil, d.clock.after(d.fetchTimeout)
	for _, p := range append([]*peer{d.servers.entry.peer}, d.servers.peers...) {
		if !*d.tried.of(p) && (p.link != nil || d.servers.mayDial(p) && !p.inBackoff(d.clock.now)) {
			*d.tried.of(p), d.source = true, d.servers.connect(p)
			*d.isSource.of(d.source) = d.wanted
			return
		}
	}
	clear(d.tried[:])
}

// mayBringKeys reports whether a link has been chosen to send the keys, and has not said that it lacks them.
func (d *dealer) mayBringKeys(l *Link) bool { return d.wanted != nil && *d.isSource.of(l) == d.wanted }

// onKeys takes the keys that a co-signed record names. For any others, it asks the next server.
func (d *dealer) onKeys(l *Link, m *wire.Keys) {
	if d.wanted == nil || m.Round != d.wanted.number {
		return
	}
	*d.askedFor.of(l), *d.isSource.of(l) = 0, nil
	if l == d.source {
		d.nextAt = d.clock.now
	}
	if hashKeys(d.fed, m.Round-2, m.SealingKeys) == d.wanted.keysHash {
		if d.keys, d.keysHash = m.SealingKeys, d.wanted.keysHash; d.fetched != nil {
			d.fetched(d.keys)
		}
	}
}

// hashKeys returns the hash by which a round's record would name the keys. It is the same throughout an era.
func hashKeys(fed *federation.Federation, round uint64, keys SealingKeys) [32]byte {
	announcing := record.Record{Number: round, Next: record.Terms{SealingKeys: keys}}
	return announcing.KeysHash(fed)
}
