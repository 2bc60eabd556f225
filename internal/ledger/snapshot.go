package ledger

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// Snapshot encodes the whole state (docs/protocol.md, "Snapshots").
func (l *Ledger) Snapshot() []byte {
	return coder.Append(make([]byte, 0, 64<<10+52*len(l.clients)+96*len(l.leases)), l.serialize)
}

// Restore is the inverse of [Ledger.Snapshot]. It refuses a state that would
// crash the ledger, but cannot detect a false state: for that, three servers must vouch for it.
func Restore(fed *federation.Federation, snapshot []byte) (*Ledger, error) {
	l := &Ledger{fed: fed, sliceSize: SliceSize}
	if !coder.Parse(snapshot, l.serialize) || !l.reindex() {
		return nil, errors.New("the ledger's snapshot is damaged, or of another federation or version")
	}
	return l, nil
}

// serialize begins with what an era snapshot has, version and all. The log's files have their own version.
func (l *Ledger) serialize(c *coder.Coder) {
	l.serializeEra(c)
	l.clockState.serialize(c)
	for n := 1; n <= federation.Size; n++ {
		l.serializeServer(c, n)
	}
	l.serializeRounds(c)
	l.eraChange.serialize(c, l.fed)
}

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
	coder.List(c, &r.clients, MaxEnrolled, 1, func(member *client) {
		c.Fixed(member.key[:])
		coder.Number(c, &member.newsroom, 2)
		coder.Number(c, &member.serial, 4)
		excluded := member.ban == federation.Excluded
		c.Bool(&excluded)
		if excluded && c.Reading() {
			member.ban = federation.Excluded
		}
		c.Uint64(&member.last.Round)
		c.Fixed(member.last.Header[:])
		c.Require(int(member.newsroom) < len(r.newsrooms))
	})
	coder.List(c, &r.removals, len(r.clients), 1, func(removal *carriedRemoval) {
		c.Uint32(&removal.member)
		c.Uint64(&removal.round)
		c.Require(int64(removal.member) < int64(len(r.clients)))
	})
	r.numberPool.serialize(c, len(r.clients))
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
		serializeBuckets(c, &r.buckets)
		switch {
		case i < l.numDecided:
			c.Time(&r.closedAt)
			c.Time(&r.decidedAt)
			serializeOptionalVerdict(c, &r.verdict)
			c.Require(r.verdict != nil)
			r.commitments.serialize(c)
			r.openedHashes.serialize(c)
			coder.Number(c, &r.voidVotes, 1)
		case i < l.numClosed:
			c.Time(&r.closedAt)
			coder.Number(c, &r.giveUpVotes, 1)
			for k := range r.ballots {
				c.Fixed(r.ballots[k][:])
			}
			serializeOptionalVerdict(c, &r.agreedVerdict)
			r.commitments.serialize(c)
			r.auditHashes.serialize(c)
			coder.Number(c, &r.voidVotes, 1)
		default:
			coder.Number(c, &r.closeVotes, 1)
			coder.Number(c, &r.vouchers, 1)
			r.admission.serialize(c)
			for k := range r.namedAbsent {
				coder.Number(c, &r.namedAbsent[k], 1)
			}
		}
	}
}

func serializeBuckets(c *coder.Coder, buckets *[][]receipt.SubmissionID) {
	coder.List(c, buckets, maxAdmitted, 1, func(b *[]receipt.SubmissionID) {
		serializeSubmissionIDs(c, b, receipt.MaxBucketSize)
		c.Require(len(*b) > 0)
	})
}

func serializeTerms(c *coder.Coder, t *record.Terms) {
	c.Time(&t.Deadline)
	coder.Number(c, &t.Capacity, 2)
	coder.Number(c, &t.Chance, 4)
	for i := range t.SealingKeys {
		c.Bytes(&t.SealingKeys[i], MaxSealingKey)
	}
}

func serializeOptionalVerdict(c *coder.Coder, p **record.Verdict) {
	present := *p != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.Reading() {
		*p = new(record.Verdict)
	}
	serializeVerdict(c, *p)
}

func (a *admission) serialize(c *coder.Coder) {
	for i := range a.cost {
		coder.Number(c, &a.cost[i], 4)
	}
	for i := range a.countedContributions {
		coder.Number(c, &a.countedContributions[i], 1)
	}
	coder.List(c, &a.counted, MaxClients+1, 1, func(s *serverSet) { coder.Number(c, s, 1) })

	members := slices.SortedFunc(maps.Keys(a.holders), compareMembers)
	coder.Length(c, &members, federation.Size*maxAdmitted, 1)
	if c.Reading() {
		a.holders = make(map[receipt.SubmissionID]serverSet)
	}
	for i := 0; i < len(members) && !c.Failed(); i++ {
		serializeSubmissionID(c, &members[i])
		c.Require(i == 0 || compareMembers(members[i-1], members[i]) < 0)
		holders := a.holders[members[i]]
		coder.Number(c, &holders, 1)
		if c.Reading() {
			a.holders[members[i]] = holders
		}
	}
}

func compareMembers(a, b receipt.SubmissionID) int {
	if a.Client != b.Client {
		return cmp.Compare(a.Client, b.Client)
	}
	return bytes.Compare(a.Header[:], b.Header[:])
}

// reindex rebuilds what a snapshot leaves out, and reports whether every key
// and invitation appears once.
func (l *Ledger) reindex() bool {
	newsrooms, clients, removed, numbers := l.newsrooms, l.clients, l.removals, l.numberPool
	l.registry = newRegistry()
	l.removals, l.numberPool = removed, numbers
	for _, n := range newsrooms {
		l.setNewsroom(n)
	}
	if len(l.newsrooms) != len(newsrooms) {
		return false
	}
	for _, c := range clients {
		l.addUnnumbered(c)
	}
	for _, r := range removed {
		l.clients[r.member].ban = federation.Removed
	}
	return len(l.clientByKey) == len(clients) && len(l.clientByInvitation) == len(clients) && l.reindexNumbers()
}
