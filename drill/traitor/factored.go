package traitor

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// factored is the [tableAttacks] for factored tables. It also abuses the server's contributions,
// asks for checks too early, and lies about product shares (factored_shares.go).
type factored struct {
	*traitor

	mu      sync.Mutex
	rounds  map[uint64]*roundState
	changed wait.Signal // broadcast when a roundState has changed
}

func newFactored(t *traitor) tableAttacks {
	return &factored{traitor: t, rounds: map[uint64]*roundState{}}
}

// A roundState is what a traitor has learned and made in one round.
type roundState struct {
	shares        map[int]*share.Shares          // the true shares, by step
	lies          [2]*pendingLie                 // by payload
	contributions map[int]*submission.Submission // forged, by the server that they name
}

// state returns a round's state, and forgets that of old rounds. The caller holds mu.
func (f *factored) state(round uint64) *roundState {
	if f.rounds[round] == nil {
		f.rounds[round] = &roundState{shares: map[int]*share.Shares{}, contributions: map[int]*submission.Submission{}}
		for old := range f.rounds {
			if old+5 < round {
				delete(f.rounds, old)
			}
		}
	}
	return f.rounds[round]
}

var factoredSteps = tally.Steps(table.MinWidth)

func (*factored) steps() (all, texts int) { return len(factoredSteps), tally.Texts.ProductShareStep() }
func (*factored) convicts(step uint8) bool {
	return step == tally.StepClaims || step == tally.StepTests
}
func (*factored) attachment([]byte, int) []byte { return nil }

// payloadAt returns the payload whose product share is sent at a step, if there is one.
func payloadAt(step uint8) (tally.Payload, bool) {
	if int(step) == tally.Texts.ProductShareStep() {
		return tally.Texts, true
	}
	return tally.Tags, int(step) == tally.Tags.ProductShareStep()
}

func isCheck(step uint8) bool {
	_, productShare := payloadAt(step)
	return !productShare && int(step) > tally.Tags.ProductShareStep()
}

// vanishing evaluates, at this server's point, the monic polynomial with the given roots.
func (f *factored) vanishing(roots []int) byte {
	value := byte(1)
	for _, root := range roots {
		value = gf.Mul(value, byte(f.self^root))
	}
	return value
}

func (f *factored) falseShare(round uint64, m *wire.Share, through []int) []byte {
	degree := 2
	if _, productShare := payloadAt(m.Step); productShare {
		degree = 4
	}
	by, wrong := f.vanishing(through[:min(degree, len(through))]), slices.Clone(m.Bytes)
	for i := range wrong {
		if round%2 == 0 || i == len(wrong)-1 {
			wrong[i] ^= by
		}
	}
	return wrong
}

func (f *factored) forge(h *submission.Header, _ record.Terms) *submission.Draft {
	d := submission.NewDraft(h.Federation, h.Round, h.Client)
	d.Header.Claim = make([]byte, len(h.Claim))
	rand.Read(d.Header.Claim)
	d.Header.Sign(f.config.Key.Identity)
	return d
}

// falsify flips a bit of a selector. There is nothing but the header to change.
func (*factored) falsify(part *wire.Forward, _ int, _ bool) {
	h := header(part.Header)
	h.Claim[0] ^= 1
	part.Header = h.Bytes()
}

func (f *factored) rewrite(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool) {
	switch m := m.(type) {
	case *wire.Forward:
		if h := header(m.Header); h.Client == receipt.Contributor(f.self) {
			return f.contribute(c, kind, h, m)
		}
	case *wire.Share:
		if payload, productShare := payloadAt(m.Step); productShare && kind == Lie {
			return f.sendProductShare(c, payload)
		}
		if kind == Pry {
			return f.prompt(c, m), true
		}
	case *wire.BucketSignature:
		if kind == Pry {
			return f.prompt(c, m), true
		}
	}
	return nil, false
}

// prompt opens a feed with a share of every step of every check, long before any is allowed.
// Sending a share is how a server asks for its peer's share.
func (f *factored) prompt(c *peerConn, m wire.Message) (messages []wire.Message) {
	if !c.prompted.Swap(true) {
		for step, s := range factoredSteps {
			if isCheck(uint8(step)) {
				messages = append(messages, &wire.Share{Step: uint8(step), Bytes: make([]byte, s.Fixed+s.PerClient)})
			}
		}
	}
	if share, ok := m.(*wire.Share); ok && isCheck(share.Step) {
		return messages // a second share of one step would end the feed
	}
	return append(messages, m)
}

// contribute returns what to send in place of the server's own contribution.
func (f *factored) contribute(
	c *peerConn, kind string, h *submission.Header, m *wire.Forward,
) (parts []wire.Message, ok bool) {
	add := func(server int) {
		// Until the terms are published there is no contribution, and the wrapped server tries
		// again.
		if s := f.contribution(h, server); s != nil {
			parts = append(parts, &wire.Forward{Header: s.Header.Bytes(), Packet: s.Packets[c.peer-1]})
		}
	}
	switch kind {
	case Lie: // a contribution with a post in it
		add(f.self)
	case Equivocate: // the true contribution to just enough peers to admit it, and a second to the rest
		if c.inMinimalQuorum(h) {
			return list(m), true
		}
		add(f.self)
	case Frame: // a contribution in the name of each honest server, so as to know every coin
		for _, victim := range f.honest {
			add(victim)
		}
		parts = append(parts, m)
	default:
		return nil, false
	}
	return parts, true
}

// contribution returns a contribution in the given server's name, signed by the traitor. Its claim
// is that of a well-formed post, which must never reach the table.
func (f *factored) contribution(like *submission.Header, server int) *submission.Submission {
	terms, ok := f.terms(like.Round)
	if !ok {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	made := f.state(like.Round).contributions
	if made[server] == nil {
		d := submission.NewDraft(like.Federation, like.Round, receipt.Contributor(server))
		post := record.Pad(record.Post{Text: fmt.Sprintf("smuggled in by server %d", f.self)})
		claim.Encoder{Width: table.Width(terms.Capacity)}.Fill(d, &post)
		d.Header.Sign(f.config.Key.Identity)
		made[server] = d.Seal(terms.SealingKeys)
	}
	return made[server]
}
