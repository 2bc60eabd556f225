package clientport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file keeps track of the fronts, and says whether clients can count on them.
// See "Fronts and vouching" in docs/protocol/fronts.md.

// ErrLinked refuses a second link of one front. If the newer won, a thief and the owner would take turns.
var ErrLinked = errors.New("that front is linked already: if it does not run twice, its file has been stolen")

var (
	errUnlisted = errors.New("that front is not listed")
	errReplaced = errors.New("that front has linked again")
)

// A FrontState is how one front is doing.
type FrontState struct {
	Name             string    // empty for the one inside the server
	Linked, Draining bool      // a front that has drained is Draining until it links again
	Since            time.Time // when Linked last changed; zero if it has not linked in this run
	Trouble          string    // why clients cannot count on it, if they should be able to
	link.Figures               // from its last beat; zero unless it is linked
}

// A frontTable has the links of all fronts. The zero value is empty.
type frontTable struct {
	mu     sync.Mutex
	inner  *frontLink
	listed map[string]*listedFront // nil until the first list
}

type listedFront struct {
	atStart bool       // it was listed when the server started, so clients may be sent to it already
	link    *frontLink // the newest, which may have ended; or nil
	earlier *frontLink // one that may still be draining
}

// SetFronts gives the names of the fronts that may link, and cuts off any other.
// Those of the first call are expected at once, and later ones from their first link.
func (p *Port) SetFronts(names []string) {
	t := &p.fronts
	t.mu.Lock()
	defer t.mu.Unlock()
	listed := map[string]*listedFront{}
	for _, name := range names {
		if listed[name] = t.listed[name]; listed[name] == nil {
			listed[name] = &listedFront{atStart: t.listed == nil}
		}
	}
	for name, f := range t.listed {
		if listed[name] == nil {
			cut(f.link, errUnlisted)
			cut(f.earlier, errUnlisted)
		}
	}
	t.listed = listed
}

func cut(l *frontLink, why error) {
	if l != nil {
		l.cut(why)
	}
}

func (t *frontTable) setInner(l *frontLink) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inner = l
}

// attach makes l a front's link. One that drains may go on beside it, so that an upgrade leaves no gap.
func (t *frontTable) attach(name string, l *frontLink) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.listed[name]
	if f == nil {
		return errUnlisted
	}
	switch old := f.link.state(); {
	case old.Linked && old.Draining:
		cut(f.earlier, errReplaced)
		f.earlier = f.link
	case old.Linked && !f.link.conn.Silent():
		return ErrLinked
	default:
		cut(f.link, errReplaced)
	}
	f.link = l
	return nil
}

// Fronts returns the state of the front inside the server, and then of the listed ones by name.
func (p *Port) Fronts() []FrontState {
	t := &p.fronts
	t.mu.Lock()
	defer t.mu.Unlock()
	states := []FrontState{t.inner.state()}
	for _, name := range slices.Sorted(maps.Keys(t.listed)) {
		f := t.listed[name]
		state := f.link.state()
		if state.Name = name; f.link == nil && f.atStart {
			state.Trouble = notLinked
		}
		states = append(states, state)
	}
	return states
}

// farewellTime is how long the fronts get to tell their clients of the next era.
const farewellTime = time.Second

// Farewell has each front tell its clients that a later era has begun, and hang up. Otherwise they would take the
// end of this era for the loss of their servers. It returns when no client is left, or after a moment.
func (p *Port) Farewell(ctx context.Context, era int) {
	t := &p.fronts
	t.mu.Lock()
	links := []*frontLink{t.inner}
	for _, f := range t.listed {
		links = append(links, f.link, f.earlier)
	}
	t.mu.Unlock()
	links = slices.DeleteFunc(links, func(l *frontLink) bool { return l == nil })
	for _, l := range links {
		l.conn.PutMessage(link.Message, link.Everyone, &wire.Era{Number: uint32(era)})
	}
	ctx, cancel := context.WithTimeout(ctx, farewellTime)
	defer cancel()
	hasClients := func(l *frontLink) bool { return len(l.allSessions()) > 0 }
	for wait.Sleep(ctx, farewellTime/20) && slices.ContainsFunc(links, hasClients) {
	}
}

// Trouble says why the fronts keep the server from vouching, or is empty.
func (p *Port) Trouble() string { return trouble(p.Fronts()) }

// trouble applies the rule. The front inside counts only against the server, since the server's name may not lead to it.
func trouble(states []FrontState) string {
	var unwell []string
	var well, drained int
	for _, f := range states {
		switch {
		case f.Name == "" && f.Trouble != "":
			unwell = append(unwell, "the server's own client port "+f.Trouble)
		case f.Trouble != "":
			unwell = append(unwell, fmt.Sprintf("front %s %s", f.Name, f.Trouble))
		case f.Draining:
			drained++
		case f.Linked && f.Name != "":
			well++
		}
	}
	switch {
	case 4*len(unwell) > well+len(unwell):
		return strings.Join(unwell, ", and ")
	case drained > 0 && well == 0:
		return "every front has been drained"
	}
	return ""
}

const notLinked = "is not linked"

// lateFor is how long a front counts as late, after it has reported a late timer.
const lateFor = time.Second

// state returns how a link is doing. The link may be nil.
func (l *frontLink) state() (s FrontState) {
	if l == nil {
		return s
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s = FrontState{Linked: l.ctx.Err() == nil, Draining: l.draining, Since: l.since}
	if s.Linked {
		s.Figures = l.figures
	}
	switch {
	case s.Draining:
	case s.Seats > 0 && s.Used >= s.Seats-s.Seats/64: // handshakes need room too
		s.Trouble = "is full"
	case l.inner: // the rounds watch this process themselves
	case !s.Linked:
		s.Trouble = notLinked
	case l.conn.Silent():
		s.Trouble = "is silent"
	case s.Seats == 0:
		s.Trouble = "is not listening"
	case time.Since(l.lateAt) < lateFor:
		s.Trouble = "is short of processor time"
	}
	return s
}
