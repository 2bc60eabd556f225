package traitor

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// factored is a traitor's [tables] when they are factored. It also abuses its
// contributions, asks for checks out of turn, and lies about points (factored_points.go).
type factored struct {
	*traitor

	mu     sync.Mutex
	rounds map[uint64]*scheme
	news   wait.Signal // rings when a scheme has changed
}

func betrayFactored(t *traitor) tables { return &factored{traitor: t, rounds: map[uint64]*scheme{}} }

// A scheme is what a traitor has learned and made in one round.
type scheme struct {
	shares  map[int]*points                // the true ones, by step
	lies    [2]*falsePoint                 // by payload
	forgery map[int]*submission.Submission // contributions, by the server that they name
}

// scheme returns a round's scheme, and forgets old ones. The caller holds mu.
func (f *factored) scheme(round uint64) *scheme {
	if f.rounds[round] == nil {
		f.rounds[round] = &scheme{shares: map[int]*points{}, forgery: map[int]*submission.Submission{}}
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
func (*factored) piece([]byte, int) []byte { return nil }

// payloadAt returns the payload whose point is sent at a step, if there is one.
func payloadAt(step uint8) (tally.Payload, bool) {
	if int(step) == tally.Texts.ProductShareStep() {
		return tally.Texts, true
	}
	return tally.Tags, int(step) == tally.Tags.ProductShareStep()
}

func isCheck(step uint8) bool {
	_, point := payloadAt(step)
	return !point && int(step) > tally.Tags.ProductShareStep()
}

// vanishing returns this server's value of the polynomial that has those roots.
func (f *factored) vanishing(roots []int) byte {
	value := byte(1)
	for _, root := range roots {
		value = gf.Mul(value, byte(f.self^root))
	}
	return value
}

func (f *factored) tilt(round uint64, m *wire.Share, through []int) []byte {
	degree := 2
	if _, point := payloadAt(m.Step); point {
		degree = 4
	}
	by, tilted := f.vanishing(through[:min(degree, len(through))]), slices.Clone(m.Bytes)
	for i := range tilted {
		if round%2 == 0 || i == len(tilted)-1 {
			tilted[i] ^= by
		}
	}
	return tilted
}

func (f *factored) forge(h *submission.Header, _ record.Terms) *submission.Draft {
	d := submission.NewDraft(h.Federation, h.Round, h.Client)
	d.Header.Claim = make([]byte, len(h.Claim))
	rand.Read(d.Header.Claim)
	d.Header.Sign(f.config.Key.Identity)
	return d
}

// falsify flips a pick. There is nothing but the header to change.
func (*factored) falsify(part *wire.Forward, _ int, _ bool) {
	h := header(part.Header)
	h.Claim[0] ^= 1
	part.Header = h.Bytes()
}

func (f *factored) bend(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool) {
	switch m := m.(type) {
	case *wire.Forward:
		if h := header(m.Header); h.Client == receipt.Contributor(f.self) {
			return f.contribute(c, kind, h, m)
		}
	case *wire.Share:
		if payload, point := payloadAt(m.Step); point && kind == Lie {
			return f.sendPoint(c, payload)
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

// prompt opens a feed with a share of every step of every check, long before any is
// allowed. That is how a server asks for its peer's.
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
func (f *factored) contribute(c *peerConn, kind string, h *submission.Header, m *wire.Forward) (parts []wire.Message, ok bool) {
	add := func(server int) {
		// Until the terms are published there is none, and the server inside tries again.
		if s := f.contribution(h, server); s != nil {
			parts = append(parts, &wire.Forward{Header: s.Header.Bytes(), Packet: s.Packets[c.peer-1]})
		}
	}
	switch kind {
	case Lie: // one with a post in it
		add(f.self)
	case Equivocate: // the true one to just enough to have it admitted, and another to the rest
		if c.favoured(h) {
			return just(m), true
		}
		add(f.self)
	case Frame: // one in the name of each honest server, so as to know every coin
		for _, victim := range f.honest {
			add(victim)
		}
		parts = append(parts, m)
	default:
		return nil, false
	}
	return parts, true
}

// contribution returns a contribution in a server's name, signed by this one. Its claim
// is that of a well-formed post, which must never reach the table.
func (f *factored) contribution(like *submission.Header, server int) *submission.Submission {
	terms, ok := f.terms(like.Round)
	if !ok {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	made := f.scheme(like.Round).forgery
	if made[server] == nil {
		d := submission.NewDraft(like.Federation, like.Round, receipt.Contributor(server))
		post := record.Pad(record.Post{Text: fmt.Sprintf("smuggled in by server %d", f.self)})
		claim.Encoder{Width: table.Width(terms.Capacity)}.Fill(d, &post)
		d.Header.Sign(f.config.Key.Identity)
		made[server] = d.Seal(terms.SealingKeys)
	}
	return made[server]
}
