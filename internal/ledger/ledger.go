// Package ledger is the state machine that the seven servers run over their
// common log. It fixes who is enrolled, who is in each round, when the round
// closed, its verdict, and the terms of the rounds to come. It holds no
// ciphertext and no secret.
//
// It is pure: the same blocks give the same [Ledger.Snapshot], byte for byte.
// It trusts neither a block's proposer nor any two servers. Every statement is
// idempotent, so there are no sequence numbers for a wiped server to forget,
// and a statement that is replayed changes nothing and spends nobody's quota.
//
// Statements only record what a server has said. What follows from that (buckets,
// closes, verdicts, terms) happens at the end of the block, in one place:
// [Ledger.Apply].
//
// See docs/protocol.md, "The ledger".
package ledger

import (
	"errors"
	"math/bits"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// Errors of [Ledger.Check].
var (
	// errNoEffect means that the statement has been applied already, or is for a
	// round that is not at that stage.
	errNoEffect = errors.New("the statement would change nothing")
	// errQuota means that the server may say this only after the next close.
	errQuota = errors.New("this server has said as much as it may for now; try again next round")
)

// What one server may post between two closes.
const (
	keysPerRound    = 4
	motionsPerRound = 32
)

// A Ledger is the state after some block. Methods other than [Ledger.Apply]
// only read it, and may run together.
type Ledger struct {
	fed *federation.Federation
	now time.Time // of the latest block; never goes back

	// rounds is empty until the opening. From then on its last two are the
	// only ones without a verdict, and the first `closed` have closed.
	rounds []*round
	first  uint64 // the number of rounds[0]
	closed int
	sizer  sizer

	servers [federation.Size]server

	newsroomVotes pendingVotes[NewsroomVote]
	removalVotes  pendingVotes[RemovalVote]

	register
	handover
}

type server struct {
	key       []byte // its newest sealing key
	keySerial uint64
	keyRound  uint64 // the round that was next to close when the key was posted
	published uint64 // how many rounds it says it has published
	spent     spent

	whereabouts whereabouts
}

// spent is what a server has used up since the last close.
type spent struct {
	keys, motions uint8
	forged        bool // it passed on an enrolment or a return that does not verify
}

// A set has bit n-1 for server n.
type set uint8

func only(server int) set         { return 1 << (server - 1) }
func (s set) has(server int) bool { return s&only(server) != 0 }
func (s set) size() int           { return bits.OnesCount8(uint8(s)) }
func (s set) quorum() bool        { return s.size() >= federation.Quorum }

// servers returns the members of s, ascending.
func (s set) servers() (servers []int) {
	for n := 1; n <= federation.Size; n++ {
		if s.has(n) {
			servers = append(servers, n)
		}
	}
	return servers
}

// votersFor returns the servers whose vote is that hash.
func votersFor(votes [federation.Size][32]byte, hash [32]byte) (voters set) {
	for i, vote := range votes {
		if vote == hash {
			voters |= only(i + 1)
		}
	}
	return voters
}

// New returns the founding ledger, before the first block. Later eras [NewEra] theirs.
func New(fed *federation.Federation) *Ledger {
	l := &Ledger{fed: fed, sizer: newSizer(fed), now: time.UnixMilli(0).UTC(), register: newRegister()}
	for _, n := range fed.Newsrooms {
		l.setNewsroom(Newsroom{Newsroom: n})
	}
	return l
}

func (l *Ledger) factored() bool { return l.fed.Tables == federation.Factored }

// Check returns an error unless the statement would have an effect now. An urgent
// statement must not wait behind others; quotas keep the urgent ones few.
func (l *Ledger) Check(s Signed) (urgent bool, err error) {
	switch s.Statement.(type) {
	case Holdings, Enrol, ChangeVote, NewsroomVote, Rejoin, Cancel, RemovalVote:
	default:
		urgent = true
	}
	return urgent, l.allows(s)
}

// Apply runs one block. Statements without effect are skipped.
func (l *Ledger) Apply(blockTime time.Time, statements []Signed) {
	if t := time.UnixMilli(blockTime.UnixMilli()).UTC(); t.After(l.now) && !l.Frozen() {
		l.now = t
	}
	l.newsroomVotes.expire(l.now)
	l.removalVotes.expire(l.now)
	l.changeVotes.expire(l.now)
	for _, s := range statements {
		if l.allows(s) == nil {
			s.Statement.apply(l, s.From)
		}
	}
	l.open()
	for _, r := range l.rounds[l.closed:] {
		r.formBuckets()
	}
	l.dropPublished()
	l.closeRounds()
	l.decideRounds()
	l.bequeath()
}

// open begins the bulletin once five servers can be sealed to, with two empty
// rounds whose records carry the first terms.
func (l *Ledger) open() {
	var keyed set
	for i, s := range l.servers {
		if s.key != nil {
			keyed |= only(i + 1)
		}
	}
	if len(l.rounds) > 0 || !keyed.quorum() || !l.mustered(keyed) {
		return
	}
	l.rounds, l.closed = []*round{{closedAt: l.now}, {closedAt: l.now}}, 2
	l.decide(l.rounds[0], record.Verdict{Outcome: record.Opening})
	l.decide(l.rounds[1], record.Verdict{Outcome: record.Opening})
}

func (e SealingKey) check(l *Ledger, from int) error {
	switch s := &l.servers[from-1]; {
	case e.Serial != s.keySerial+1:
		return errNoEffect
	case s.spent.keys >= keysPerRound:
		return errQuota
	}
	return nil
}

func (e SealingKey) apply(l *Ledger, from int) {
	s := &l.servers[from-1]
	s.key, s.keySerial, s.keyRound = e.Key, e.Serial, l.NextToClose()
	s.spent.keys++
}

// SealingKey returns a server's newest sealing key, its serial, and the round
// that was next to close when it was posted. Before the first, all are zero.
func (l *Ledger) SealingKey(server int) (key []byte, serial, postedInRound uint64) {
	s := &l.servers[server-1]
	return s.key, s.keySerial, s.keyRound
}

// PublishedBy returns how many rounds a server says it has published.
func (l *Ledger) PublishedBy(server int) uint64 { return l.servers[server-1].published }
