package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
)

// A story is a history to be broken. In the sound one the period is 10 s, round
// n closes at 10n and is seen a second later, and period 1 is round 2.
type story struct {
	w        *workload.Workload
	events   []history.Event
	measures []history.Measure
}

const lastRound, attacker = 9, 99

var five = []int{1, 2, 3, 4, 5}

func sound() *story {
	s := &story{w: &workload.Workload{Clients: 10, MinCrowd: 5, Capacity: 10, PeriodS: 10, Posts: []int{2, 0},
		Attacks: []workload.Attack{{Period: 2, Clients: 1, Kind: "garbage"}}}}
	s.add(
		history.Event{Event: history.Start, T: 10, Round: 2},
		history.Event{Event: history.Post, T: 11, Client: 1, Post: 1, Text: "a"},
		history.Event{Event: history.Post, T: 11, Client: 2, Post: 2, Text: "b"},
		history.Event{Event: history.Saved, T: 13, Client: 1, Post: 1, Round: 2, Servers: five},
		history.Event{Event: history.Published, T: 21, Client: 1, Post: 1, Round: 2},
		history.Event{Event: history.Retry, T: 21, Client: 2, Post: 2, Round: 2},
		history.Event{Event: history.Saved, T: 23, Client: 2, Post: 2, Round: 3, Servers: five},
		history.Event{Event: history.Published, T: 31, Client: 2, Post: 2, Round: 3},
		history.Event{Event: history.End, T: 10*lastRound + 2, Round: lastRound},
	)
	for n := uint64(0); n <= lastRound; n++ {
		closed := 10 * float64(n)
		for server := 1; server <= 7; server++ {
			s.add(history.Event{Event: history.Round, T: closed + 1, Server: server, Round: n, Status: history.Published,
				Closed: closed, Deadline: closed, Capacity: 10, Participants: 10, Signers: five, Digest: fmt.Sprint(n),
				Posts: map[uint64][]string{2: {"a"}, 3: {"b"}}[n], Excluded: map[uint64][]uint32{3: {attacker}}[n]})
		}
		if n >= 3 {
			s.add(history.Event{Event: history.Attack, T: closed - 8, Client: attacker, Round: n, Kind: "garbage", Admitted: n == 3, Texts: []string{"x"}})
		}
	}
	return s
}

func (s *story) add(events ...history.Event) { s.events = append(s.events, events...) }

// edit changes the events of one kind and round. An event whose kind is
// cleared is left out.
func (s *story) edit(kind string, round uint64, change func(*history.Event)) {
	for i, e := range s.events {
		if e.Event == kind && e.Round == round {
			change(&s.events[i])
		}
	}
}

func (s *story) round(n uint64, change func(*history.Event)) { s.edit(history.Round, n, change) }

func remove(e *history.Event) { e.Event = "" }

func atServer(server int, change func(*history.Event)) func(*history.Event) {
	return func(e *history.Event) {
		if e.Server == server {
			change(e)
		}
	}
}

func abort(why string, count int) func(*history.Event) {
	return func(e *history.Event) { e.Status, e.Why, e.Count = history.Aborted, why, count }
}

// overfill aborts round 5 of factored tables, with a capacity of 1, after one post and so many spammers got in.
func (s *story) overfill(spammers int) {
	s.w.Tables = federation.Factored
	s.round(5, abort(history.Overfull, 0))
	s.round(5, func(e *history.Event) { e.Capacity = 1 })
	s.w.Posts[1]++
	s.add(history.Event{Event: history.Post, T: 29, Client: 3, Post: 3, Text: "c"},
		history.Event{Event: history.Saved, T: 43, Client: 3, Post: 3, Round: 5, Servers: five},
		history.Event{Event: history.Retry, T: 51, Client: 3, Post: 3, Round: 5},
		history.Event{Event: history.Published, T: 71, Client: 3, Post: 3, Round: 7})
	s.round(7, func(e *history.Event) { e.Posts = []string{"c"} })
	for i := range spammers {
		s.add(spam(attacker + 1 + uint32(i)))
	}
}

func spam(client uint32) history.Event {
	return history.Event{Event: history.Attack, T: 42, Client: client, Round: 5, Kind: "spam", Admitted: true, Texts: []string{"y"}}
}

// nearlyOverfill is one post short of an excuse, with a third spammer that adds none.
func nearlyOverfill(change func(*history.Event)) func(*story) {
	return func(s *story) {
		third := spam(attacker + 3)
		change(&third)
		s.overfill(2)
		s.add(third)
	}
}

func (s *story) fault(kind string, from, to float64, servers ...int) {
	s.add(history.Event{Event: history.Fault, T: from, Servers: servers, Kind: kind, State: "on"},
		history.Event{Event: history.Fault, T: to, Servers: servers, Kind: kind, State: "off"})
}

// pauseAfter makes every round from n on come so many seconds later.
func (s *story) pauseAfter(n uint64, seconds float64) {
	for ; n <= lastRound; n++ {
		s.round(n, func(e *history.Event) { e.T, e.Closed, e.Deadline = e.T+seconds, e.Closed+seconds, e.Deadline+seconds })
	}
	s.edit(history.End, lastRound, func(e *history.Event) { e.T += seconds })
}

func (s *story) miss(rounds ...uint64) {
	for _, n := range rounds {
		s.measures = append(s.measures, history.Measure{Uploads: &history.Uploads{Round: n, Missed: []int{4}}})
	}
}

// name adds a sample of each accuser, in which it names a server unless that is 0.
func (s *story) name(at float64, server int, accusers ...int) {
	for _, n := range accusers {
		sample := &history.Server{Number: n}
		if server != 0 {
			sample.Named = []history.Lie{{Server: server, About: "share"}}
		}
		s.measures = append(s.measures, history.Measure{T: at, Server: sample})
	}
}

// nameTwice is name, for signing twice.
func (s *story) nameTwice(at float64, server int, accusers ...int) {
	s.name(at, server, accusers...)
	for _, m := range s.measures[len(s.measures)-len(accusers):] {
		m.Server.Named[0].About = signedTwice
	}
}

func (s *story) exit(server int, at float64) {
	s.measures = append(s.measures, history.Measure{T: at, Exit: &history.Exit{Server: server}})
}

func (s *story) check() []string {
	slices.SortStableFunc(s.events, func(a, b history.Event) int { return cmp.Compare(a.T, b.T) })
	return History(s.w, s.events, s.measures)
}

func TestBrokenHistories(t *testing.T) {
	for _, test := range []struct {
		promise, says string
		damage        func(*story)
	}{
		{Sequence, "saw round 6 when round 5 was next", func(s *story) { s.round(5, atServer(3, remove)) }},
		{Sequence, "differ on round 5", func(s *story) { s.round(5, atServer(3, func(e *history.Event) { e.Digest = "other" })) }},
		{Sequence, "differ on round 2", func(s *story) { s.round(2, atServer(3, func(e *history.Event) { e.Posts = nil })) }},
		{Drill, "two opening rounds each, and the run has 1", func(s *story) { s.round(5, abort(history.Opening, 0)) }},
		{Drill, "1 servers were to be replaced", func(s *story) { s.w.Replacements = []workload.Replacement{{Period: 1, Server: 1}} }},
		{Sequence, "signed only by", func(s *story) { s.round(5, func(e *history.Event) { e.Signers = []int{1, 2, 3, 4, 4} }) }},
		{Sequence, "aborted, yet has posts", func(s *story) { s.round(2, abort(history.Overfull, 99)) }},
		{Sequence, "server 3 is well, but never served", func(s *story) { s.round(lastRound, atServer(3, remove)) }},

		{Delivery, "receipts from only", func(s *story) { s.edit(history.Saved, 2, func(e *history.Event) { e.Servers = five[:4] }) }},
		{Delivery, "never heard", func(s *story) { s.edit(history.Published, 2, remove) }},
		{Delivery, "post 2 of client 2 was not published", func(s *story) {
			s.edit(history.Saved, 3, remove)
			s.edit(history.Published, 3, remove)
			s.round(3, func(e *history.Event) { e.Posts = nil })
		}},
		{Delivery, "which does not have it", func(s *story) { s.round(2, func(e *history.Event) { e.Posts = nil }) }},
		{Delivery, `"a", which is doubled`, func(s *story) { s.round(6, func(e *history.Event) { e.Posts = []string{"a"} }) }},
		{Delivery, `"z", which is doubled or invented`, func(s *story) { s.round(6, func(e *history.Event) { e.Posts = []string{"z"} }) }},
		{Delivery, `round 3 has "x"`, func(s *story) { s.round(3, func(e *history.Event) { e.Posts = []string{"b", "x"} }) }},
		{Delivery, "published 2 times", func(s *story) {
			s.add(history.Event{Event: history.Published, T: 61, Post: 1, Round: 6})
			s.round(6, func(e *history.Event) { e.Posts = []string{"a"} })
		}},
		{Delivery, "left out 1 saved posts", func(s *story) {
			s.add(history.Event{Event: history.Saved, T: 13, Post: 2, Round: 2, Servers: five})
		}},

		{Progress, "took 21.0 s", func(s *story) { s.round(lastRound, func(e *history.Event) { e.T += 20 }) }},
		{Progress, "aborted (gave_up)", func(s *story) { s.fault("kill", 45, 55, 1, 2); s.round(5, abort(history.GaveUp, 0)) }},
		{Progress, "published with only 1 participants", func(s *story) {
			s.fault("kill", 45, 55, 1, 2, 3)
			s.round(5, func(e *history.Event) { e.Participants = 1 })
		}},
		{Progress, "published with only 1 participants", func(s *story) {
			s.fault("lie", 0, 100, 1, 2)
			s.round(5, func(e *history.Event) { e.Participants = 1 })
		}},
		{Progress, "published with only 1 participants", func(s *story) { // never three at once
			s.fault("lie", 0, 100, 1)
			s.fault("kill", 25, 33, 2)
			s.fault("kill", 45, 55, 3)
			s.round(5, func(e *history.Event) { e.Participants = 1 })
		}},
		{Progress, "aborted (stalled)", func(s *story) { s.fault("kill", 45, 55, 1, 2); s.round(5, abort(history.Stalled, 0)) }},
		{Progress, "aborted (too_few)", func(s *story) { s.round(5, abort(history.TooFew, 0)) }},
		{Delivery, "left posts unrecovered", func(s *story) {
			s.w.Tables = federation.Factored
			s.round(5, func(e *history.Event) { e.Unrecovered = 1 })
		}},
		{Delivery, "did not publish it", func(s *story) { s.w.Tables = federation.Factored; s.add(spam(attacker + 1)) }},
		{Progress, "aborted (overfull)", func(s *story) { s.overfill(2) }},
		{Progress, "aborted (overfull)", nearlyOverfill(func(e *history.Event) { e.Client-- })},
		{Progress, "aborted (overfull)", nearlyOverfill(func(e *history.Event) { e.Admitted = false })},
		{Progress, "aborted (overfull)", nearlyOverfill(func(e *history.Event) { e.Round++ })},
		{Progress, "aborted (overfull)", nearlyOverfill(func(e *history.Event) { e.Texts = nil })},
		{Progress, "aborted (overfull)", func(s *story) { s.round(5, abort(history.Overfull, 14)) }},
		{Progress, "round 9 aborted", func(s *story) { s.fault("kill", 45, 55, 1, 2, 3); s.round(9, abort(history.TooFew, 0)) }},
		{Progress, "no round came out", func(s *story) { s.fault("kill", 45, 70, 1, 2); s.pauseAfter(5, 30) }},
		{Progress, "no round came out", func(s *story) { s.fault("kill", 45, 50, 1, 2, 3); s.pauseAfter(5, 60) }},
		{Progress, "ended by itself", func(s *story) { s.exit(1, 50) }},
		{Progress, "ended by itself", func(s *story) { s.fault("cut", 45, 55, 1); s.exit(1, 50) }},
		{Progress, "ended by itself", func(s *story) { s.fault("full-disk", 45, 55, 2); s.exit(1, 50) }},
		{Progress, "ended by itself", func(s *story) { s.fault("full-disk", 45, 55, 1); s.exit(1, 56) }},
		{Progress, "four rounds in a row", func(s *story) { s.miss(4, 5, 6, 7) }},
		{Progress, "while a server censored", func(s *story) { s.w.PeriodS = 30; s.fault("censor", 45, 55, 1); s.miss(5) }},

		{Anonymity, "only 4 participants", func(s *story) { s.round(2, func(e *history.Event) { e.Participants = 4 }) }},
		{Anonymity, "not sorted", func(s *story) { s.round(2, func(e *history.Event) { e.Posts = []string{"b", "a"} }) }},
		{Anonymity, "before that round was decided", func(s *story) { s.edit(history.Retry, 2, func(e *history.Event) { e.T = 16 }) }},
		{Anonymity, "sent again", func(s *story) {
			s.edit(history.Retry, 2, func(e *history.Event) { e.Event, e.Servers = history.Saved, five })
		}},

		{Exclusion, "client 1, which was honest", func(s *story) { s.round(5, func(e *history.Event) { e.Excluded = []uint32{1} }) }},
		{Exclusion, "client 99, which was honest", func(s *story) { s.round(2, func(e *history.Event) { e.Excluded = []uint32{attacker} }) }},
		{Exclusion, "did not convict it", func(s *story) { s.round(3, func(e *history.Event) { e.Excluded = nil }) }},
		{Exclusion, "for three rounds", func(s *story) {
			s.round(3, func(e *history.Event) { e.Excluded = nil })
			s.edit(history.Attack, 3, func(e *history.Event) { e.Admitted = false })
		}},
		{Exclusion, "was still in round 5", func(s *story) { s.round(5, func(e *history.Event) { e.Excluded = []uint32{attacker} }) }},
		{Exclusion, "got receipts for round 8", func(s *story) { s.edit(history.Attack, 8, func(e *history.Event) { e.Admitted = true }) }},

		{Naming, "server 2 named server 5, which was honest", func(s *story) { s.fault("kill", 45, 55, 5); s.name(50, 5, 2) }},
		{Naming, "server 2 named server 5, which was honest", func(s *story) { s.fault("pry", 65, 75, 5); s.name(50, 5, 2) }},
		{Naming, "server 7 did not name server 5", func(s *story) { s.fault("lie", 40, 59, 5); s.name(52, 5, 1, 2, 3, 4, 6); s.name(52, 0, 7) }},
		{Naming, "server 2 named server 5, which was honest", func(s *story) { s.fault("kill", 45, 55, 5); s.nameTwice(60, 5, 2) }},
		{Naming, "server 2 named server 5, which was honest", func(s *story) { s.fault("wipe", 45, 55, 5); s.name(60, 5, 2) }},
		{Naming, "server 7 did not name server 5", func(s *story) { s.fault("obstruct", 20, 59, 5); s.nameTwice(52, 5, 1); s.name(52, 0, 7) }},

		{Drill, "no start or no end", func(s *story) { s.edit(history.End, lastRound, remove) }},
		{Drill, "3 posts were planned", func(s *story) { s.w.Posts[1] = 1 }},
		{Drill, "attack flood was not played", func(s *story) { s.w.Attacks[0].Kind = "flood" }},
		{Drill, "fault kill of server 2", func(s *story) { s.w.Faults = []workload.Fault{{Period: 1, Servers: []int{2}, Kind: "kill"}} }},
	} {
		s := sound()
		test.damage(s)
		violations := s.check()
		if !slices.ContainsFunc(violations, func(v string) bool { return strings.HasPrefix(v, test.promise+": ") && strings.Contains(v, test.says) }) {
			t.Errorf("want %s: … %s …, got %q", test.promise, test.says, violations)
		}
	}
}

func TestSoundHistories(t *testing.T) {
	for name, change := range map[string]func(*story){
		"plain":                   func(*story) {},
		"overfull":                func(s *story) { s.round(5, abort(history.Overfull, 15)) },
		"overfull factored table": func(s *story) { s.overfill(3) },
		"outage": func(s *story) {
			s.fault("kill", 45, 100, 1, 2, 3)
			s.pauseAfter(5, 55)
			s.round(5, abort(history.TooFew, 0))
		},
		"thinned by a liar who is needed": func(s *story) {
			s.fault("equivocate", 0, 100, 1)
			s.fault("kill", 45, 55, 2, 3)
			s.round(5, func(e *history.Event) { e.Participants = s.w.MinCrowd })
		},
		"third fault on rejoin": func(s *story) {
			s.fault("wipe", 35, 44, 1, 2)
			s.fault("kill", 45, 55, 3)
			s.round(5, abort(history.GaveUp, 0))
		},
		"dead server's reader":   func(s *story) { s.fault("kill", 85, 999, 3); s.round(lastRound, atServer(3, remove)) },
		"convicted again in N+1": func(s *story) { s.round(4, func(e *history.Event) { e.Excluded = []uint32{attacker} }) },
		"liar named":             func(s *story) { s.fault("lie", 40, 59, 5); s.name(52, 5, 1, 2, 3, 4, 6, 7) },
		"obstructor named":       func(s *story) { s.fault("obstruct", 20, 59, 5); s.nameTwice(52, 5, 1, 2, 3, 4, 6, 7) },
		"wiped, and named":       func(s *story) { s.fault("wipe", 45, 55, 5); s.nameTwice(60, 5, 2) },
		"back in three rounds":   func(s *story) { s.miss(3, 4, 5, 7, 8) },
		"exit on a full disk":    func(s *story) { s.fault("full-disk", 45, 55, 1); s.exit(1, 55.02) },
		"one text twice": func(s *story) {
			s.edit(history.Post, 0, func(e *history.Event) { e.Text = "a" })
			s.round(3, func(e *history.Event) { e.Posts = []string{"a"} })
		},
		"jammed, and told": func(s *story) {
			s.add(history.Event{Event: history.Saved, T: 13, Post: 2, Round: 2, Servers: five})
			s.round(2, func(e *history.Event) { e.Unrecovered = 4 })
		},
		"spam": func(s *story) {
			s.add(history.Event{Event: history.Attack, T: 55, Client: 98, Round: 6, Kind: "spam", Admitted: true, Texts: []string{"buy"}})
			s.round(6, func(e *history.Event) { e.Posts = []string{"buy"} })
		},
	} {
		s := sound()
		change(s)
		if violations := s.check(); len(violations) > 0 {
			t.Errorf("%s: %q", name, violations)
		}
	}
}
