package session

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file looks for the texts that a reading client's copy of a round lacked
// (docs/protocol.md, "Withholding"). The round has been settled by then, so a notice
// delays nothing. And every such client looks for every such text, its own included.

const (
	maxSearches = 16
	// searchPasses is how many times every server is asked, each after twice the rest of the last.
	searchPasses = 5
)

// A search is for the texts of one round.
type search struct {
	record *record.Record
	from   *peer   // whose copy lacked them
	queue  []*peer // yet to be asked in this lap
	laps   int
	next   time.Time // when to ask one more
}

func (s *Session) startSearch(l *Link, r *record.Record) {
	if !r.Complete() {
		s.searches = append(s.searches[max(0, len(s.searches)+1-maxSearches):], &search{record: r, from: l.peer})
	}
}

// seekTexts asks one server after another, and does not wait long for any.
func (s *Session) seekTexts() {
	s.searches = slices.DeleteFunc(s.searches, func(q *search) bool {
		return q.record.Complete() || len(q.queue) == 0 && q.laps == searchPasses && s.due(q.next)
	})
	for _, q := range s.searches {
		if !s.due(q.next) {
			continue
		}
		if len(q.queue) == 0 {
			q.queue = slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return p == q.from })
			q.laps++
		}
		p := q.queue[0]
		if q.queue, q.next = q.queue[1:], s.now.Add(s.shortTimeout); len(q.queue) == 0 {
			q.next = s.now.Add(s.period << q.laps / 2)
		}
		s.due(q.next)
		if p.link == nil {
			s.connect(p)
		}
		p.link.textsToAsk, p.link.textsUntil = append(p.link.textsToAsk, q.record.Number), s.now.Add(s.period+4*s.longTimeout)
	}
}

// askForTexts sends the requests that have waited for a link to be ready.
func (s *Session) askForTexts(l *Link) {
	if l.exchange != idle {
		return // nothing may come between an offer and its body
	}
	for _, number := range l.textsToAsk {
		l.socket.Send(&wire.WantTexts{Round: number})
	}
	l.textsAsked, l.textsToAsk = append(l.textsAsked, l.textsToAsk...), nil
}

// mayBringTexts reports whether a link is worth keeping for a search.
func (s *Session) mayBringTexts(l *Link) bool {
	return len(l.textsToAsk)+len(l.textsAsked) > 0 && len(s.searches) > 0 && !s.due(l.textsUntil)
}

// onTexts takes in an update, if it answers a request for texts.
func (s *Session) onTexts(l *Link, m *wire.Update) error {
	asked := slices.Index(l.textsAsked, m.Round)
	i := slices.IndexFunc(s.searches, func(q *search) bool { return q.record.Number == m.Round })
	if asked < 0 || m.Chained {
		return nil
	}
	if l.textsAsked = slices.Delete(l.textsAsked, asked, asked+1); i < 0 {
		return nil
	}
	v, err := update.Verify(s.fed, m, nil)
	if err != nil {
		return err
	}
	l.peer.excessBytes = max(l.peer.excessBytes-v.Brief.MaxPostBytes(), 0)
	q := s.searches[i]
	if fuller := *q.record; fuller.Fill(s.fed, v.Record.Posts) {
		q.record = &fuller
		s.filled(q.record)
		s.shun(q.from) // or a liar could make the client fetch every round twice
	}
	if len(q.queue) > 0 {
		q.next = s.now
	}
	return nil
}
