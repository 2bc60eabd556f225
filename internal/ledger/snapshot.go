package ledger

import (
	"crypto/ed25519"
	"errors"
	"io"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// Snapshot encodes the whole state (docs/protocol/ledger.md, "Snapshots").
func (l *Ledger) Snapshot() []byte {
	return coder.Append(make([]byte, 0, 64<<10+l.Size()), l.serialize)
}

// DeferSnapshot returns what writes the present state as [Ledger.Snapshot] would, however the ledger has changed
// by then. It takes time in proportion to the crowds of the unpublished rounds, and not to the members. It may run
// beside readers, but not beside itself.
func (l *Ledger) DeferSnapshot() (write func(io.Writer) error) {
	start, middle, end := coder.Append(nil, l.serializeEraStart), coder.Append(nil, l.serializeMiddle), coder.Append(nil, l.serializeEnd)
	members := &Ledger{fed: l.fed, registry: l.registry.share(), firstRound: l.firstRound, numClosed: l.numClosed}
	for _, r := range l.rounds {
		members.rounds = append(members.rounds, &round{dealingsEnded: r.dealingsEnded})
	}
	return func(w io.Writer) error {
		return coder.Write(w, func(c *coder.Coder) {
			c.Fixed(start)
			members.registry.serialize(c)
			c.Fixed(middle)
			members.serializeRecent(c)
			c.Fixed(end)
		})
	}
}

// Size returns how many bytes a snapshot takes for the members while all are absent. It never falls.
func (l *Ledger) Size() int { return 51*int(l.clients.size) + 9*int(l.leases.size) }

// Scale returns by how much the log's blocks and rates are enlarged, from 1 to 4. So a small federation needs
// no links that could carry a liar's flood in a large one. It never falls.
func (l *Ledger) Scale() int { return min(1+int(l.leases.size)/150_000, 4) }

// Restore is the inverse of [Ledger.Snapshot]. It refuses a state that would
// crash the ledger, but cannot detect a false state: for that, three servers must vouch for it.
func Restore(fed *federation.Federation, snapshot []byte) (*Ledger, error) {
	l := newEmpty(fed)
	if !coder.Parse(snapshot, l.serialize) || !l.reindex() {
		return nil, errors.New("the ledger's snapshot is damaged, or of another federation or version")
	}
	return l, nil
}

// serialize begins with what an era snapshot has, version and all. The log's files have their own version.
func (l *Ledger) serialize(c *coder.Coder) {
	l.serializeEraStart(c)
	l.registry.serialize(c)
	l.serializeMiddle(c)
	l.serializeRecent(c)
	l.serializeEnd(c)
}

func (l *Ledger) serializeMiddle(c *coder.Coder) {
	l.serializeEraEnd(c)
	l.clockState.serialize(c)
	if l.fed.Long() {
		l.servedState.serialize(c)
	}
	for n := 1; n <= federation.Size; n++ {
		l.serializeServer(c, n)
	}
	l.serializeRounds(c)
}

func (l *Ledger) serializeEnd(c *coder.Coder) { l.eraChange.serialize(c, l.fed) }

func (r *registry) serialize(c *coder.Coder) {
	coder.List(c, &r.newsrooms, federation.MaxNewsrooms, 1, func(n *Newsroom) {
		c.Bytes((*[]byte)(&n.Key), ed25519.PublicKeySize)
		c.String(&n.Name, federation.MaxName)
		coder.Number(c, &n.Quota, 4)
		c.Bool(&n.Suspended)
		coder.Number(c, &n.Version, 8)
		n.Cancelled.serialize(c)
		c.Require(n.Validate() == nil)
	})
	r.clients.serialize(c, MaxEnrolled, func(i uint32, member *client) {
		c.Fixed(member.key[:])
		coder.Number(c, &member.newsroom, 2)
		coder.Number(c, &member.serial, 4)
		excluded := member.ban == federation.Excluded
		c.Bool(&excluded)
		if excluded && c.Reading() {
			member.ban = federation.Excluded
		}
		if c.Reading() {
			r.latest.push(submission.Admission{})
		}
		last := r.latest.at(i)
		c.Uint64(&last.Round)
		c.Fixed(last.Header[:])
		c.Require(int(member.newsroom) < len(r.newsrooms))
	})
	coder.List(c, &r.removals, int(r.clients.size), 1, func(removal *carriedRemoval) {
		c.Uint32(&removal.member)
		c.Uint64(&removal.round)
		c.Require(removal.member < r.clients.size)
	})
	r.numberPool.serialize(c, r.clients.size)
}

func (l *Ledger) serializeServer(c *coder.Coder, n int) {
	s := &l.servers[n-1]
	c.Bytes(&s.key, MaxSealingKey)
	coder.Number(c, &s.keySerial, 8)
	coder.Number(c, &s.keyRound, 8)
	coder.Number(c, &s.numPublished, 8)
	l.newsroomVotes.serialize(c, n, maxPendingVotes)
	l.removalVotes.serialize(c, n, maxPendingVotes)
	coder.Number(c, &s.spent.keys, 1)
	coder.Number(c, &s.spent.votes, 1)
	coder.Number(c, &s.spent.withholdings, 1)
	c.Bool(&s.spent.relayedForgery)
}

func (l *Ledger) serializeRounds(c *coder.Coder) {
	coder.Number(c, &l.numDecided, 1)
	coder.Number(c, &l.numClosed, 1)
	coder.Length(c, &l.rounds, maxUnpublished+2, 1)
	c.Require(l.firstRound < 1<<63 && len(l.rounds) != 1 &&
		l.numFinal() <= l.numDecided && l.numDecided <= l.numClosed && l.numClosed <= min(len(l.rounds), maxUnpublished))
	for i := range l.rounds {
		if c.Reading() {
			l.rounds[i] = new(round)
		}
		r := l.rounds[i]
		serializeTerms(c, &r.terms)
		c.Uint64(&r.dealingsEnded)
		serializeBuckets(c, &r.buckets)
		switch {
		case i < l.numDecided:
			r.serializeBatches(c)
			c.Time(&r.closedAt)
			c.Time(&r.decidedAt)
			serializeOptional(c, &r.verdict, serializeVerdict)
			c.Require(r.verdict != nil)
			r.commitments.serialize(c)
			r.openedHashes.serialize(c)
			coder.Number(c, &r.voidVotes, 1)
		case i < l.numClosed:
			r.serializeBatches(c)
			c.Time(&r.closedAt)
			coder.Number(c, &r.giveUpVotes, 1)
			for k := range r.ballots {
				c.Fixed(r.ballots[k][:])
			}
			serializeOptional(c, &r.agreedVerdict, serializeVerdict)
			r.verdictParts.serialize(c)
			r.commitments.serialize(c)
			r.auditHashes.serialize(c)
			coder.Number(c, &r.voidVotes, 1)
		default:
			r.closeVotes.serialize(c)
			l.serializeAdmission(c, r, l.firstRound+uint64(i))
		}
	}
}

func serializeTerms(c *coder.Coder, t *record.Terms) {
	c.Time(&t.Deadline)
	coder.Number(c, &t.Capacity, 2)
	coder.Number(c, &t.Chance, 4)
	for i := range t.SealingKeys {
		c.Bytes(&t.SealingKeys[i], MaxSealingKey)
	}
}

// reindex rebuilds what a snapshot leaves out, and reports whether every key
// and invitation appears once.
func (l *Ledger) reindex() bool {
	newsrooms := l.newsrooms
	l.newsrooms = nil
	for _, n := range newsrooms {
		l.setNewsroom(n)
	}
	if len(l.newsrooms) != len(newsrooms) {
		return false
	}
	for _, r := range l.removals {
		l.clients.edit(r.member).ban = federation.Removed
	}
	return l.indexFrom(0) && l.reindexNumbers()
}
