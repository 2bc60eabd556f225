package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A textFinder looks for the texts that a reading client's copy of a round lacked
// (docs/protocol/records.md, "Withholding"). The round has been settled by then, so withholding delays
// nothing. Every reading client looks for every missing text, its own included.
type textFinder struct {
	*timing
	clock   *clock
	servers *serverPool
	fed     *federation.Federation
	filled  func(*record.Record) // as in Config

	searches  []*search // oldest first
	waiting   []*search // for a place among those
	inherited []uint64  // the rounds of Config.Lacking that have had no search yet
	requests  perLink[textRequests]
}

const (
	maxSearches, maxWaiting = 16, 20_000
	// searchPasses is how many times every server is asked. The wait between passes doubles each time.
	searchPasses = 5
)

// A search is for the texts of one round.
type search struct {
	round      uint64
	record     *record.Record // nil if the search had to wait, until a reply comes
	withholder *peer          // the server whose copy lacked the texts; nil if the search is inherited
	toAsk      []*peer        // in this pass
	passes     int
	askAt      time.Time // when to ask one more server
	freshUntil time.Time // by then, three servers have had their turn; zero if the search is inherited
}

// textRequests are the requests for texts on one link.
type textRequests struct {
	unsent, sent []uint64  // rounds
	deadline     time.Time // after which the link is not kept for them
}

// onRecord starts a search, if a link has brought a record that lacks texts.
func (t *textFinder) onRecord(sender *Link, r *record.Record) {
	switch s := (&search{round: r.Number, withholder: sender.peer, freshUntil: t.clock.after(MinAgreeing * t.shortTimeout)}); {
	case r.Complete():
	case len(t.searches) < maxSearches:
		s.record, t.searches = r, append(t.searches, s)
	default:
		t.waiting = append(t.waiting[max(0, len(t.waiting)+1-maxWaiting):], s)
	}
}

// advance asks one server after another, and does not wait long for any.
func (t *textFinder) advance() {
	t.searches = slices.DeleteFunc(t.searches, func(s *search) bool {
		return s.record != nil && s.record.Complete() || len(s.toAsk) == 0 && s.passes == searchPasses && t.clock.due(s.askAt)
	})
	free := min(maxSearches-len(t.searches), len(t.waiting))
	t.searches, t.waiting = append(t.searches, t.waiting[:free]...), t.waiting[free:]
	// Many inherited searches are hopeless, so they leave half the places to new ones.
	for len(t.inherited) > 0 && len(t.searches) < maxSearches/2 && t.servers.entry != nil {
		t.searches, t.inherited = append(t.searches, &search{round: t.inherited[0]}), t.inherited[1:]
	}
	for _, s := range t.searches {
		if !t.clock.due(s.askAt) {
			continue
		}
		if len(s.toAsk) == 0 {
			s.toAsk = slices.DeleteFunc(slices.Clone(t.servers.peers), func(p *peer) bool { return p == s.withholder })
			s.passes++
		}
		p := s.toAsk[0]
		s.toAsk, s.askAt = s.toAsk[1:], t.clock.after(t.shortTimeout)
		if len(s.toAsk) == 0 {
			s.askAt = t.clock.after(t.period << s.passes / 2)
		}
		t.clock.due(s.askAt) // asks for a step then
		requests := t.requests.of(t.servers.connect(p))
		requests.unsent = append(requests.unsent, s.round)
		requests.deadline = t.clock.after(t.period + 4*t.longTimeout)
	}
}

// hasFreshSearch reports whether a search that has just begun may still be waiting for an honest server.
func (t *textFinder) hasFreshSearch() bool {
	return slices.ContainsFunc(t.searches, func(s *search) bool { return !t.clock.due(s.freshUntil) })
}

// sendRequests sends the requests that have waited for a link to be ready.
func (t *textFinder) sendRequests(l *Link) {
	if l.hasOffer {
		return // nothing may come between an offer and its body
	}
	requests := t.requests.of(l)
	for _, number := range requests.unsent {
		l.socket.Send(&wire.WantTexts{Round: number})
	}
	requests.sent, requests.unsent = append(requests.sent, requests.unsent...), nil
}

// mayBringTexts reports whether a link is worth keeping for a search.
func (t *textFinder) mayBringTexts(l *Link) bool {
	requests := t.requests.of(l)
	return len(requests.unsent)+len(requests.sent) > 0 && len(t.searches) > 0 && !t.clock.due(requests.deadline)
}

// onUpdate handles an update, if the update is the reply to a request for texts.
func (t *textFinder) onUpdate(l *Link, m *wire.Update) error {
	requests := t.requests.of(l)
	asked := slices.Index(requests.sent, m.Round)
	if asked < 0 || m.Chained {
		return nil
	}
	requests.sent = slices.Delete(requests.sent, asked, asked+1)
	i := slices.IndexFunc(t.searches, func(s *search) bool { return s.round == m.Round })
	if i < 0 {
		return nil
	}
	v, err := update.Verify(t.fed, m, nil)
	if err != nil {
		return err
	}
	t.servers.refund(l.peer, v.Brief.MaxPostBytes())
	s := t.searches[i]
	fuller := *cmp.Or(s.record, v.Record)
	found := fuller.Fill(t.fed, v.Record.Posts) || fuller.Complete()
	if found || s.record == nil {
		s.record = &fuller
		t.filled(s.record)
	}
	if found && s.withholder != nil {
		t.servers.demote(s.withholder) // or a liar could make the client fetch every round twice
	}
	if len(s.toAsk) > 0 {
		s.askAt = t.clock.now
	}
	return nil
}
