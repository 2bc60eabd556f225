// Package ledger is the state machine that the seven servers run over their
// common log. It fixes who is enrolled, who is in each round, when the round
// closed, its verdict, and the terms of the rounds to come. It holds no
// ciphertext and no secret.
//
// It is pure: the same blocks give the same [Ledger.Snapshot], byte for byte.
// It trusts neither a block's proposer nor any two servers. Every statement is
// idempotent, so there are no sequence numbers for a wiped server to forget,
// and a statement that is replayed changes nothing and counts against no rate limit.
//
// Statements only record what a server has said. What follows from that (buckets,
// closes, verdicts, terms) happens at the end of the block, in one place:
// [Ledger.Apply].
//
// See docs/protocol/ledger.md, "The ledger".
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
	// errRateLimited means that the server may submit this statement only after a later close.
	errRateLimited = errors.New("this server has said as much as it may for now; try again next round")
)

// The rate limits: how many sealing keys, and votes on newsrooms or removals, one server may
// submit between two closes.
const (
	keysPerRound  = 4
	votesPerRound = 32
)

// A Ledger is the state after some block. Methods other than [Ledger.Apply]
// only read the state, and may run concurrently.
type Ledger struct {
	fed      *federation.Federation
	verifier *verifier // is no part of the state
	now      time.Time // of the latest block; only five ClockVotes set it back

	// rounds is empty until the era opens. From then on all but the last two rounds are final.
	// The first numDecided have a verdict, and the first numClosed have closed.
	rounds     []*round
	firstRound uint64 // the number of rounds[0]
	numDecided int
	numClosed  int
	sizer      wholeSizer
	sliceSize  int
	headroom   int

	servers [federation.Size]serverState

	newsroomVotes pendingVotes[NewsroomVote]
	removalVotes  pendingVotes[RemovalVote]

	registry
	eraChange
	clockState
	servedState
}

// A serverState is what the ledger remembers of one server.
type serverState struct {
	key          []byte // its newest sealing key
	keySerial    uint64
	keyRound     uint64 // the round that was next to close when the key was submitted
	numPublished uint64 // how many rounds it says it has published
	spent        usage
	moves        moveState
	withholdings []Withholding // by round and post
}

// usage is how much of its rate limits a server has used since the last close.
type usage struct {
	keys, votes    uint8
	withholdings   uint8
	relayedForgery bool // it passed on an enrolment or a rejoin request that does not verify
}

// renewQuotas is called at each close, and as often between the closes of long rounds.
func (l *Ledger) renewQuotas() {
	for i := range l.servers {
		l.servers[i].spent = usage{}
	}
}

// A serverSet has bit n-1 for server n.
type serverSet uint8

const allServers serverSet = 1<<federation.Size - 1

func setOf(server int) serverSet        { return 1 << (server - 1) }
func (s serverSet) has(server int) bool { return s&setOf(server) != 0 }
func (s serverSet) size() int           { return bits.OnesCount8(uint8(s)) }
func (s serverSet) quorum() bool        { return s.size() >= federation.Quorum }

// servers returns the members of s, ascending.
func (s serverSet) servers() (servers []int) {
	for n := 1; n <= federation.Size; n++ {
		if s.has(n) {
			servers = append(servers, n)
		}
	}
	return servers
}

// votersFor returns the servers whose vote is that hash.
func votersFor(votes [federation.Size][32]byte, hash [32]byte) (voters serverSet) {
	for i, vote := range votes {
		if vote == hash {
			voters |= setOf(i + 1)
		}
	}
	return voters
}

// New returns the founding ledger, before the first block. For a later era, use [NewEra].
func New(fed *federation.Federation) *Ledger {
	l := newEmpty(fed)
	for _, n := range fed.Newsrooms {
		l.setNewsroom(Newsroom{Newsroom: n})
	}
	return l
}

func newEmpty(fed *federation.Federation) *Ledger {
	return &Ledger{
		fed: fed, verifier: &verifier{federation: fed.ID()}, sliceSize: SliceSize, headroom: Headroom,
		now: time.UnixMilli(0).UTC(), registry: newRegistry(),
	}
}

func (l *Ledger) factored() bool { return l.fed.Tables == federation.Factored }

// Check returns an error unless the statement would have an effect now. An urgent
// statement must not wait behind others; limits keep urgent statements few.
func (l *Ledger) Check(s Signed) (urgent bool, err error) {
	switch s.Statement.(type) {
	case Roster, Answers, Convictions, Enrol, ChangeVote, NewsroomVote, Rejoin, Cancel, RemovalVote, ClockVote, Withholding:
	default:
		urgent = true
	}
	return urgent, l.checkStatement(s)
}

// Apply runs one block. Statements without effect are skipped.
func (l *Ledger) Apply(blockTime time.Time, statements []Signed) {
	if t := time.UnixMilli(blockTime.UnixMilli() - int64(l.offset)).UTC(); t.After(l.now) && !l.Frozen() {
		l.passTime(t)
	}
	l.newsroomVotes.expire(l.voteTime())
	l.removalVotes.expire(l.voteTime())
	l.changeVotes.expire(l.voteTime())
	l.clockVotes.expire(l.now)
	for _, s := range statements {
		if l.checkStatement(s) == nil {
			s.Statement.apply(l, s.From)
		}
	}
	l.openEra()
	for _, r := range l.rounds[l.numClosed:] {
		l.lapseItems(r)
		r.formBuckets()
	}
	l.dropPublished()
	l.closeRounds()
	l.decideRounds()
	l.finalizeRounds()
	l.setSnapshotHash()
	l.pruneRecents()
}

// openEra begins the era once five servers have sealing keys. It adds two empty
// rounds, whose records carry the first terms.
func (l *Ledger) openEra() {
	var haveKeys serverSet
	for i, s := range l.servers {
		if s.key != nil {
			haveKeys |= setOf(i + 1)
		}
	}
	if len(l.rounds) > 0 || !haveKeys.quorum() || !l.readyToOpen(haveKeys) {
		return
	}
	for n := 1; l.fed.Long() && n <= federation.Size; n++ { // none can say so before it has the first round
		l.Able(true).apply(l, n)
	}
	l.rounds, l.numClosed = []*round{{closedAt: l.now}, {closedAt: l.now}}, 2
	l.decide(l.rounds[0], record.Verdict{Outcome: record.Opening})
	l.decide(l.rounds[1], record.Verdict{Outcome: record.Opening})
	l.finalizeRounds()
}

func (e SealingKey) check(l *Ledger, from int) error {
	switch s := &l.servers[from-1]; {
	case e.Serial != s.keySerial+1:
		return errNoEffect
	case s.spent.keys >= keysPerRound:
		return errRateLimited
	}
	return nil
}

func (e SealingKey) apply(l *Ledger, from int) {
	s := &l.servers[from-1]
	s.key, s.keySerial, s.keyRound = e.Key, e.Serial, l.NextToClose()
	s.spent.keys++
}

// SealingKey returns a server's newest sealing key, its serial, and the round
// that was next to close when the key was submitted. Before the first key, all are zero.
func (l *Ledger) SealingKey(server int) (key []byte, serial, submittedInRound uint64) {
	s := &l.servers[server-1]
	return s.key, s.keySerial, s.keyRound
}

// PublishedBy returns how many rounds a server says it has published.
func (l *Ledger) PublishedBy(server int) uint64 { return l.servers[server-1].numPublished }
