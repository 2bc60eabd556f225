package whole

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A server asks a claim's entry for its fragment. So it knows what it is waiting for, and since when, and
// is sent nothing that it has already. See "Pulling" in docs/whole-tables.md.

const (
	// streams is how many requests may be open to one entry. At full size a pair of servers needs
	// 65 MB/s, and a connection carries 1.5 MB a round trip.
	streams = 16
	// retryDelay is the pause after a request that failed.
	retryDelay = 500 * time.Millisecond
)

// A source is an entry, as this server pulls from it in one round.
type source struct {
	queue   []*pull // from the oldest that is not done
	unasked []*pull
	streams int // that are open
	changed task.Signal
}

type pull struct {
	*claim
	since time.Time
	done  bool
}

// delay returns how long the oldest pull has taken so far.
func (s *source) delay(now time.Time) time.Duration {
	for len(s.queue) > 0 && s.queue[0].done {
		s.queue = s.queue[1:]
	}
	if len(s.queue) == 0 {
		return 0
	}
	return now.Sub(s.queue[0].since)
}

// Judge passes each contribution at once, and each claim whose fragment the server has, or gets from the entry.
func (w *wholeTable) Judge(ctx context.Context, entry int, headers []submission.Header, pass func(i int)) {
	claims := w.newClaims(headers, entry)
	var places []int
	for i, c := range claims {
		if isContributor(c.Client) {
			pass(i)
		} else {
			claims[len(places)] = c
			places = append(places, i)
		}
	}
	claims = claims[:len(places)]
	w.want(claims)
	for i, c := range claims {
		w.r.Until(ctx, &w.sources[entry-1].changed, func() bool { return !w.awaits(c) || !w.r.Wants(c.Client) })
		if w.has(c) {
			pass(places[i])
		}
	}
}

// awaits reports whether a claim's entry has yet to answer a pull.
func (w *wholeTable) awaits(c *claim) bool {
	p := w.pulls[c.item]
	return p != nil && !p.done
}

// want has the claims' fragments pulled from their entries, unless those have been asked. It does not wait.
func (w *wholeTable) want(claims []*claim) {
	for _, c := range claims {
		if s := &w.sources[c.entry-1]; w.pulls[c.item] == nil && w.needs(c) {
			p := &pull{claim: c, since: w.r.Now()}
			w.pulls[c.item], s.queue, s.unasked = p, append(s.queue, p), append(s.unasked, p)
		}
	}
	for i := range w.sources {
		w.openStreams(i + 1)
	}
}

func (w *wholeTable) openStreams(entry int) {
	s := &w.sources[entry-1]
	for ; len(s.unasked) > 0 && s.streams < streams; s.streams++ {
		n := min(len(s.unasked), wire.MaxFragments)
		pulls := s.unasked[:n]
		s.unasked = s.unasked[n:]
		w.r.Spawn(func() {
			w.stream(entry, pulls)
			s.streams--
			w.openStreams(entry)
		})
	}
}

// stream asks an entry for some fragments until it has answered, or they are not needed any more.
func (w *wholeTable) stream(entry int, pulls []*pull) {
	for {
		var asked []*claim
		for _, p := range pulls {
			if !p.done && !w.needs(p.claim) {
				p.done = true
				delete(w.pulls, p.item) // it is needed again if the log admits it
			}
			if !p.done {
				asked = append(asked, p.claim)
			}
		}
		if len(asked) == 0 || !w.yields() && w.pull(entry, asked) == nil || !w.r.Sleep(w.r.Unaudited, retryDelay) {
			break
		}
	}
	for _, p := range pulls {
		p.done = true
	}
	w.sources[entry-1].changed.Broadcast()
}

// pull makes one request. Nobody is blamed for a wrong fragment: the client or the entry may have spoiled it.
func (w *wholeTable) pull(entry int, claims []*claim) error {
	take := func(c *claim, fragment []byte) error {
		if w.isValid(c, w.r.Self, fragment) {
			w.keep(c, fragment, false)
		} else {
			w.spoilt[c.item] = true
			w.r.Monitor.Count(round.Rejected)
		}
		return nil
	}
	if entry != w.r.Self {
		return w.fetch(w.r.Unaudited, entry, false, claims, take)
	}
	for _, c := range claims {
		take(c, w.cut(c.ClaimID, entry))
	}
	return nil
}
