package traitor

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	tables "github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// factored is the [tableAttacks] for factored tables. It also abuses the server's contributions,
// asks for checks too early, and lies about product shares (factored_shares.go).
type factored struct {
	*traitor
	firstStep int // other than zero for the factors of a whole table

	mu      sync.Mutex
	rounds  map[uint64]*roundState
	changed wait.Signal // broadcast when a roundState has changed
}

func newFactored(t *traitor) tableAttacks { return factoredFrom(t, 0) }

func factoredFrom(t *traitor, firstStep int) *factored {
	return &factored{traitor: t, firstStep: firstStep, rounds: map[uint64]*roundState{}}
}

// A roundState is what a traitor has learned and made in one round.
type roundState struct {
	participants int                   // by the wrapped server's vote
	coins        map[int]*share.Shares // the true shares of checks' coins, by step
	products     map[int]*share.Shares // by reveal: its own true product share so far, and for the sheet everyone's
	lies         map[int]*pendingLie   // by reveal
}

// state returns a round's state, and forgets that of old rounds. The caller holds mu.
func (f *factored) state(round uint64) *roundState {
	if f.rounds[round] == nil {
		f.rounds[round] = &roundState{
			coins: map[int]*share.Shares{}, products: map[int]*share.Shares{}, lies: map[int]*pendingLie{},
		}
		for old := range f.rounds {
			if old+4 < round {
				delete(f.rounds, old)
			}
		}
	}
	return f.rounds[round]
}

// These are the steps of a round with one slice.
var (
	firstCheckStep = tables.CheckStep(tables.PlaceSheet, tally.FirstCheck, tables.PartCoin)
	factoredSteps  = tables.CheckStep(tables.PlaceSlice+1, tally.FirstCheck, tables.PartCoin)
)

func (f *factored) steps() (all, texts int) {
	return f.firstStep + factoredSteps, f.firstStep + firstCheckStep
}

func (f *factored) convicts(step uint32) bool {
	step -= uint32(f.firstStep)
	return step == tables.StepClaims || step == tables.StepTests
}

func (*factored) claimSize() int {
	size, _ := claim.Encoder{Shape: table.Standard}.Sizes()
	return size
}

func (f *factored) falseShare(round uint64, m *wire.Share, through []int) []byte {
	return f.offPolynomial(round, m.Bytes, through[:min(2, len(through))])
}

// falseChunk returns part of a false product share, which agrees with four honest servers' true ones.
func (c *peerConn) falseChunk(m *wire.Product, server int) wire.Message {
	through := c.t.honestFrom(server)
	wrong := c.t.offPolynomial(c.round.Load(), m.Bytes, through[:min(4, len(through))])
	return &wire.Product{Reveal: m.Reveal, Offset: m.Offset, Bytes: wrong}
}

// offPolynomial adds to a share the value of a polynomial that is zero at some servers.
func (t *traitor) offPolynomial(round uint64, genuine []byte, roots []int) []byte {
	by, wrong := share.Vanishing(t.self, roots...), slices.Clone(genuine)
	for i := range wrong {
		if round%2 == 0 || i == len(wrong)-1 {
			wrong[i] ^= by
		}
	}
	return wrong
}

func (f *factored) forge(round uint64, client uint32, _ record.Terms) *submission.Draft {
	d := submission.NewDraft(f.fed.ID(), round, client)
	d.Deal(f.config.Key.Identity, submission.Life(f.fed.Period))
	d.Header.Claim = make([]byte, f.claimSize())
	rand.Read(d.Header.Claim)
	return d
}

func (f *factored) rewrite(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool) {
	switch m := m.(type) {
	case *wire.Product:
		if kind == Lie {
			return f.sendProductShare(c, m)
		}
	case *wire.Share, *wire.Receipts:
		if kind == Pry {
			return f.prompt(c, m), true
		}
	}
	return nil, false
}

// prompt opens a feed with a share of every step of every check, long before any is allowed.
// Sending a share is how a server asks for its peer's share.
func (f *factored) prompt(c *peerConn, m wire.Message) (messages []wire.Message) {
	end, first := f.steps()
	if !c.prompted.Swap(true) {
		for step := first; step < end; step++ {
			messages = append(messages, &wire.Share{Step: uint32(step), Bytes: make([]byte, 8)})
		}
	}
	if share, ok := m.(*wire.Share); ok && first <= int(share.Step) && int(share.Step) < end {
		return messages // a second share of one step would end the feed
	}
	return append(messages, m)
}

// forgeContributions returns a contribution in the name of every server, so as to know every coin. The
// claim of each is that of a well-formed post, which must never reach the table.
func (f *factored) forgeContributions(round uint64, terms record.Terms) (subs []*submission.Submission) {
	for server := 1; server <= federation.Size; server++ {
		d := f.forge(round, submission.Contributor(server), terms)
		post := record.Pad(record.Post{Text: fmt.Sprintf("smuggled in by server %d", f.self)})
		claim.Encoder{Shape: table.Standard}.Fill(d, &post)
		d.Header.Claim = append(make([]byte, f.tables.claimSize()-f.claimSize()), d.Header.Claim...)
		subs = append(subs, d.Seal(terms.SealingKeys))
	}
	return subs
}
