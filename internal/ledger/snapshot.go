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
	"github.com/lanternwall/lanternwall/record"
)

// Snapshot encodes the whole state (docs/protocol.md, "Snapshots").
func (l *Ledger) Snapshot() []byte {
	c := &coder{out: make([]byte, 0, 64<<10+128*len(l.clients))}
	l.walk(c)
	return c.out
}

// Restore is the inverse of [Ledger.Snapshot]. It refuses a state that would
// crash the ledger, but cannot tell a false one: that takes three servers' word.
func Restore(fed *federation.Federation, snapshot []byte) (*Ledger, error) {
	l := &Ledger{fed: fed}
	c := reader(snapshot)
	if l.walk(c); !c.done() || !l.reindex() {
		return nil, errors.New("the ledger's snapshot is damaged, or of another federation or version")
	}
	return l, nil
}

func (l *Ledger) walk(c *coder) {
	v, id := uint8(version), l.fed.ID()
	number(c, &v, 1)
	c.fixed(id[:])
	c.require(v == version && id == l.fed.ID())
	c.time(&l.now)
	for i := range l.servers {
		l.servers[i].walk(c)
	}
	list(c, &l.newsrooms, federation.MaxNewsrooms, func(n *Newsroom) {
		c.bytes((*[]byte)(&n.Key), ed25519.PublicKeySize)
		c.string(&n.Name, federation.MaxName)
		number(c, &n.Quota, 4)
		c.bool(&n.Suspended)
		number(c, &n.Version, 8)
		c.require(n.Validate() == nil)
	})
	list(c, &l.clients, MaxClients, func(k *client) {
		c.fixed(k.key[:])
		number(c, &k.newsroom, 2)
		number(c, &k.serial, 4)
		c.bool(&k.excluded)
		c.require(int(k.newsroom) < len(l.newsrooms))
	})
	number(c, &l.demand, 4)
	c.require(0 <= l.demand && l.demand <= MaxClients)
	l.walkRounds(c)
}

func (s *server) walk(c *coder) {
	c.bytes(&s.key, MaxSealingKey)
	number(c, &s.keySerial, 8)
	number(c, &s.keyRound, 8)
	number(c, &s.published, 8)
	list(c, &s.motions, maxMotions, func(p *Motion) {
		if m := p.walk(c).(Motion); c.reading {
			*p = m
		}
	})
	number(c, &s.spent.keys, 1)
	number(c, &s.spent.motions, 1)
	c.bool(&s.spent.forged)
}

func (l *Ledger) walkRounds(c *coder) {
	number(c, &l.first, 8)
	number(c, &l.closed, 1)
	length(c, &l.rounds, maxUnpublished+2)
	c.require(l.first < 1<<63 && len(l.rounds) != 1 && l.decided() <= l.closed && l.closed <= min(len(l.rounds), maxUnpublished))
	for i := range l.rounds {
		if c.reading {
			l.rounds[i] = new(round)
		}
		r := l.rounds[i]
		walkTerms(c, &r.terms)
		list(c, &r.buckets, MaxClients, func(b *[]receipt.Member) {
			list(c, b, receipt.MaxMembers, c.member)
			c.require(len(*b) > 0)
		})
		switch {
		case i < l.decided():
			c.time(&r.closedAt)
			c.time(&r.decidedAt)
			walkVerdict(c, &r.verdict)
			c.require(r.verdict != nil)
		case i < l.closed:
			c.time(&r.closedAt)
			number(c, &r.giveUps, 1)
			for k := range r.ballots {
				c.fixed(r.ballots[k][:])
			}
			walkVerdict(c, &r.agreed)
		default:
			number(c, &r.closes, 1)
			r.admission.walk(c)
		}
	}
}

func walkTerms(c *coder, t *record.Terms) {
	c.time(&t.Deadline)
	number(c, &t.Capacity, 2)
	number(c, &t.Chance, 4)
	for i := range t.SealingKeys {
		c.bytes(&t.SealingKeys[i], MaxSealingKey)
	}
}

func walkVerdict(c *coder, p **record.Verdict) {
	present := *p != nil
	if c.bool(&present); !present {
		return
	}
	if c.reading {
		*p = new(record.Verdict)
	}
	c.verdict(*p)
}

func (a *admission) walk(c *coder) {
	for i := range a.cost {
		number(c, &a.cost[i], 4)
	}
	list(c, &a.heard, MaxClients+1, func(s *set) { number(c, s, 1) })

	members := slices.SortedFunc(maps.Keys(a.holders), compareMembers)
	if length(c, &members, federation.Size*MaxClients); c.reading {
		a.holders = make(map[receipt.Member]set)
	}
	for i := 0; i < len(members) && !c.failed; i++ {
		c.member(&members[i])
		c.require(i == 0 || compareMembers(members[i-1], members[i]) < 0)
		holders := a.holders[members[i]]
		if number(c, &holders, 1); c.reading {
			a.holders[members[i]] = holders
		}
	}
}

func compareMembers(a, b receipt.Member) int {
	if a.Client != b.Client {
		return cmp.Compare(a.Client, b.Client)
	}
	return bytes.Compare(a.Header[:], b.Header[:])
}

// reindex rebuilds what a snapshot leaves out, and reports whether every key
// and invitation appears once.
func (l *Ledger) reindex() bool {
	newsrooms, clients := l.newsrooms, l.clients
	l.register = newRegister()
	for _, n := range newsrooms {
		l.setNewsroom(n)
	}
	if len(l.newsrooms) != len(newsrooms) {
		return false
	}
	for _, c := range clients {
		l.addClient(c)
	}
	return len(l.clientByKey) == len(clients) && len(l.used) == len(clients)
}
