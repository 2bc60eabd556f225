package history

import (
	"math"
	"slices"
)

// An Index is a history, grouped for the checker's and the report's lookups.
type Index struct {
	Start, End *Event
	Rounds     []Event             // each round as it was first seen, in order
	Readers    map[int][]Event     // by server, in the order seen
	Posts      map[int]*PostEvents // by number
	Attacks    []Event
	Visits     []Event
	Faults     []FaultSpan

	byNumber map[uint64]Event
}

// PostEvents are all the events of one post.
type PostEvents struct {
	Posted                    []Event // exactly one, in a valid history
	Saved, Retried, Published []Event
}

// A FaultSpan is a time during which one server had one fault.
type FaultSpan struct {
	Server   int
	Kind     string
	From, To float64 // To is infinite if the fault never ended
}

// NewIndex indexes events that are in order of time.
func NewIndex(events []Event) *Index {
	x := &Index{Readers: map[int][]Event{}, Posts: map[int]*PostEvents{}, byNumber: map[uint64]Event{}}
	for _, e := range events {
		switch e.Event {
		case Start:
			x.Start = &e
		case End:
			x.End = &e
		case Round:
			x.Readers[e.Server] = append(x.Readers[e.Server], e)
			if _, seen := x.byNumber[e.Round]; !seen {
				x.byNumber[e.Round] = e
				x.Rounds = append(x.Rounds, e)
			}
		case Post, Saved, Retry, Published:
			x.addPostEvent(e)
		case Attack:
			x.Attacks = append(x.Attacks, e)
		case Visit:
			x.Visits = append(x.Visits, e)
		case Fault:
			for _, server := range e.Servers {
				x.addFault(server, e)
			}
		}
	}
	slices.SortStableFunc(x.Rounds, func(a, b Event) int { return int(a.Round) - int(b.Round) })
	return x
}

func (x *Index) addPostEvent(e Event) {
	j := x.Posts[e.Post]
	if j == nil {
		j = new(PostEvents)
		x.Posts[e.Post] = j
	}
	to := map[string]*[]Event{Post: &j.Posted, Saved: &j.Saved, Retry: &j.Retried, Published: &j.Published}[e.Event]
	*to = append(*to, e)
}

func (x *Index) addFault(server int, e Event) {
	if e.State == "on" {
		x.Faults = append(x.Faults, FaultSpan{server, e.Kind, e.T, math.Inf(1)})
		return
	}
	for i, s := range x.Faults {
		if s.Server == server && s.Kind == e.Kind && math.IsInf(s.To, 1) {
			x.Faults[i].To = e.T
			return
		}
	}
}

// Round returns a round as it was first seen.
func (x *Index) Round(number uint64) (Event, bool) {
	e, ok := x.byNumber[number]
	return e, ok
}

// RunRounds returns the rounds from period 1 to the end of the run.
func (x *Index) RunRounds() []Event {
	return slices.DeleteFunc(slices.Clone(x.Rounds), func(r Event) bool {
		return r.Round < x.Start.Round || r.Round > x.End.Round
	})
}

// Faulty returns the servers that had a fault at some moment between two times.
func (x *Index) Faulty(from, to float64) []int {
	var servers []int
	for _, s := range x.Faults {
		if s.From <= to && from < s.To {
			servers = append(servers, s.Server)
		}
	}
	slices.Sort(servers)
	return slices.Compact(servers)
}
