package check

import (
	"fmt"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// usual returns a valid scenario at the usual period, at which no client may be left out. Round n closes
// at 30n. Client 11 is convicted in round 2. That round jams post 2, which comes out in round 4.
func usual() *scenario {
	s := &scenario{w: &workload.Workload{Clients: 10, MinCrowd: 5, Capacity: 10, PeriodS: 30, Posts: []int{2},
		Attacks: []workload.Attack{{Period: 1, Clients: 1, Kind: "garbage"}}}}
	s.add(
		history.Event{Event: history.Start, T: 30, Round: 2, Tables: "whole"},
		history.Event{Event: history.Post, T: 31, Client: 1, Post: 1, Text: "same"},
		history.Event{Event: history.Post, T: 31, Client: 2, Post: 2, Text: "same"},
		history.Event{Event: history.Attack, T: 40, Client: 11, Round: 2, Kind: "garbage", Admitted: true},
		history.Event{Event: history.Saved, T: 45, Client: 1, Post: 1, Round: 2, Servers: five},
		history.Event{Event: history.Published, T: 61, Client: 1, Post: 1, Round: 2},
		history.Event{Event: history.Retry, T: 61, Client: 2, Post: 2, Round: 2},
		history.Event{Event: history.Published, T: 121, Client: 2, Post: 2, Round: 4},
		history.Event{Event: history.End, T: 122, Round: 4},
	)
	for n := range uint64(5) {
		closed := 30 * float64(n)
		r := history.Event{Event: history.Round, T: closed + 1, Round: n, Status: history.Published,
			Closed: closed, Deadline: closed, Capacity: 10, Participants: 10, Signers: five, Digest: fmt.Sprint(n)}
		switch n {
		case 0, 1:
			r.Status, r.Why = history.Aborted, history.Opening
		case 2:
			r.Count, r.Posts, r.Excluded = 1, []string{"same"}, []uint32{11}
		case 4:
			r.Count, r.Posts = 1, []string{"same"}
		}
		for r.Server = 1; r.Server <= 7; r.Server++ {
			s.add(r)
		}
	}
	return s
}

type mutation = func(*scenario)

func both(mutations ...mutation) mutation {
	return func(s *scenario) {
		for _, d := range mutations {
			d(s)
		}
	}
}

func edit(kind string, round uint64, change func(*history.Event)) mutation {
	return func(s *scenario) { s.edit(kind, round, change) }
}

func round(n uint64, change func(*history.Event)) mutation { return edit(history.Round, n, change) }

func add(e history.Event) mutation { return func(s *scenario) { s.add(e) } }

func fault(kind string, from, to float64, servers ...int) mutation {
	return func(s *scenario) { s.fault(kind, from, to, servers...) }
}

func ofPost(post int, change func(*history.Event)) func(*history.Event) {
	return func(e *history.Event) {
		if e.Post == post {
			change(e)
		}
	}
}

func posts(texts ...string) func(*history.Event) { return func(e *history.Event) { e.Posts = texts } }
func participants(n int) func(*history.Event)    { return func(e *history.Event) { e.Participants = n } }
func at(t float64) func(*history.Event)          { return func(e *history.Event) { e.T = t } }

// spammers has so many get into round 3.
func spammers(n uint32) mutation {
	return func(s *scenario) {
		for i := range n {
			s.add(history.Event{Event: history.Attack, T: 70, Client: 20 + i, Round: 3, Kind: "spam", Admitted: true,
				Texts: []string{"y"}})
		}
	}
}

const never = 1e9

var (
	savedToo = add(history.Event{Event: history.Saved, T: 45, Client: 2, Post: 2, Round: 2, Servers: five})
	overfull = round(3, abort(history.Overfull, 0))
	thin     = round(3, participants(9))

	// lateAttacker adds an attacker that is honest in rounds 2 and 3, and spams round 4.
	lateAttacker = func(s *scenario) {
		s.w.Attacks = append(s.w.Attacks, workload.Attack{Period: 3, Clients: 1, Kind: "spam"})
		s.add(history.Event{Event: history.Attack, T: 100, Client: 12, Round: 4, Kind: "spam", Admitted: true})
		for n := uint64(2); n <= 4; n++ {
			s.participants(n, 11)
		}
	}
)

// churn stops some clients in round 2. All of them are still away when round 3 begins.
func churn(s *scenario) { s.w.Churn = 0.3 }

func dropouts(n int) mutation { return func(s *scenario) { s.w.Dropout = 0.1; s.dropouts(3, n) } }

// counted has the swarms' figures for round 3.
func counted(u history.Uploads) mutation {
	u.Round = 3
	return func(s *scenario) { s.measurements = append(s.measurements, history.Measurement{Uploads: &u}) }
}

// starved has one client miss round 3, and a swarm wake late at a time.
func starved(sent bool, swarm string, at, late float64) mutation {
	u := history.Uploads{Missed: []int{1}}
	if !sent {
		u.Unsent, u.Silent = u.Missed, 1
	}
	return both(thin, counted(u), func(s *scenario) {
		s.measurements = append(s.measurements, history.Measurement{T: at, Part: swarm, Swarm: &history.SwarmSample{Late: late}})
	})
}

// turnedAway has one client miss round 3, though it uploaded to some servers from second 75 on, one in
// every 5 s. Servers 1 and 2 are hostile, and its swarm wakes late at a time.
func turnedAway(at, late float64, servers ...int) mutation {
	u := history.Uploads{Missed: []int{1}, InVain: map[int][]history.Sending{}}
	for i, server := range servers {
		u.InVain[1] = append(u.InVain[1], history.Sending{Server: server, T: 75 + 5*float64(i)})
	}
	return both(thin, counted(u), fault("withhold", 60, 90, 1, 2), func(s *scenario) {
		s.measurements = append(s.measurements, history.Measurement{T: at, Swarm: &history.SwarmSample{Late: late}})
	})
}

// visit adds one of 12 s that gets no receipts, and ends so long into round 3.
func visit(until float64) mutation {
	return func(s *scenario) {
		s.w.Visits.ForS = 12
		s.add(history.Event{Event: history.Visit, T: 48 + until, Until: 60 + until, Client: 4, Round: 3})
	}
}

// arriving has half of the clients in round 2. The others are started while round 3 fills, and have no part in it.
func arriving(s *scenario) {
	s.w.Present = []float64{0.5, 1}
	s.participants(2, 5)
	s.participants(3, 5)
}

var usualViolationCases = []violationCase{
	{"in_order", "was next", round(3, atServer(6, remove))},
	{"in_order", "closed before", round(3, func(e *history.Event) { e.Closed = 59 })},
	{"true_date", "before post 1 was written", round(2, func(e *history.Event) { e.Closed = 30 })},
	{"same_for_all", "differ", round(4, atServer(7, posts("other")))},
	{"same_for_all", "differ", round(4, atServer(7, func(e *history.Event) { e.Capacity = 20 }))},
	{"five_signers", "signed only", round(3, atServer(2, func(e *history.Event) { e.Signers = []int{1, 2, 3, 4, 4} }))},
	{"all_or_nothing", "has posts", round(1, posts("partial"))},
	{"eras", "opens an era", round(3, abort(history.Opening, 0))},

	{"five_receipts", "only", edit(history.Saved, 2, func(e *history.Event) { e.Servers = []int{1, 2, 3, 4, 8} })},
	{"never_silent", "never heard", both(savedToo, edit(history.Retry, 2, remove))},
	{"saved_is_kept", "left out 1", savedToo},
	{"no_early_word", "was not out", edit(history.Published, 2, at(50))},
	{"no_jam", "unrecovered", round(2, func(e *history.Event) { e.Unrecovered = 1 })},
	{"no_jam", "did not publish it", spammers(1)},
	{"exactly_once", "not published", edit(history.Published, 4, remove)},
	{"exactly_once", "2 times", add(history.Event{Event: history.Published, T: 91, Client: 1, Post: 1, Round: 3})},
	{"exactly_once", "by the end", edit(history.End, 4, func(e *history.Event) { e.Round = 3 })},
	{"texts_add_up", "doubled", round(3, posts("same"))},
	{"texts_add_up", "does not have it", round(4, posts())},

	{"two_periods", "took 61.0 s", round(4, at(181))},
	{"two_periods", "server 3 was well", round(4, atServer(3, remove))},
	{"two_periods", "took 61.0 s", both(fault("kill", 35, never, 6, 7), round(4, at(181)))},
	{"keeps_coming", "no round came out", edit(history.End, 4, at(300))},
	{"no_needless_abort", "gave_up", round(3, abort(history.GaveUp, 0))},
	{"no_needless_abort", "overfull", round(3, abort(history.Overfull, 14))},
	{"no_needless_abort", "too_few", both(round(3, abort(history.TooFew, 0)), round(3, participants(4)))},
	{"no_needless_abort", "overfull", both(overfull, spammers(31))},
	{"nobody_shut_out", "without 1", thin},
	{"nobody_shut_out", "without 1", both(thin, fault("kill", 70, 80, 1, 2, 3))},
	{"nobody_shut_out", "without 1", // a liar, but never three faulty at once
		both(thin, fault("lie", 35, never, 7), fault("kill", 61, 62, 1), fault("kill", 80, never, 2))},
	{"nobody_shut_out", "without 1", spammers(1)},
	{"nobody_shut_out", "without 1", starved(true, "", 80, 2)},
	{"nobody_shut_out", "without 1", starved(false, "another", 80, 2)},
	{"nobody_shut_out", "without 1", starved(false, "", 80, 0.01)},
	{"nobody_shut_out", "without 1", starved(false, "", 20, 2)},
	{"nobody_shut_out", "without 1", starved(false, "", 100, 2)},
	{"nobody_shut_out", "without 1 clients that kept trying", turnedAway(85, 2, 1, 2, 3)},
	{"nobody_shut_out", "without 1 clients that kept trying", turnedAway(85, 2, 3)},
	{"nobody_shut_out", Unreached + " (", turnedAway(85, 0.01, 1, 2)},
	{"nobody_shut_out", Unreached + " (", turnedAway(74, 2, 1, 2)},
	{"nobody_shut_out", Unreached + " (", turnedAway(93, 2, 1, 2)},
	{"nobody_shut_out", Unreached + " (", turnedAway(93, 2, 1, 2, 1, 3)}, // its last upload ends at the deadline
	{"nobody_shut_out", "without 2 clients that kept trying", both(turnedAway(85, 2, 1, 2), round(3, participants(8)))},
	{"nobody_shut_out", Stranded, turnedAway(85, 2, 1, 2)},
	{"nobody_shut_out", "without 1", both(churn, func(s *scenario) { s.participants(3, 9-len(s.w.Absences())) })},
	{"nobody_shut_out", "without 1", both(thin, dropouts(0))},
	{"nobody_shut_out", "without 1", both(lateAttacker, round(3, participants(10)))},
	{"nobody_shut_out", "without 1", both(churn, thin, counted(history.Uploads{}))}, // those that stopped had their receipts
	{"nobody_shut_out", "without 1", both(arriving, round(4, participants(9)))},
	{"no_thin_round", "only 3", both(arriving, round(3, participants(3)))},
	{"visits_admitted", "second 15 to 27", visit(27)},
	{"true_crowd", "only 9 clients", counted(history.Uploads{Away: 2, Silent: 2})},
	{"stalls", "round 4 closed and came out", fault("kill", 100, never, 1, 2, 3)},

	{"crowd", "only 4", round(3, participants(4))},
	{"sorted_posts", "not sorted", round(3, posts("b", "a"))},
	{"patient_retry", "before that round was decided", edit(history.Retry, 2, at(50))},
	{"patient_retry", "the very next", edit(history.Published, 4, func(e *history.Event) { e.Round = 3 })},
	{"one_a_round", "client 1", edit(history.Post, 0, ofPost(2, func(e *history.Event) { e.Client = 1 }))},

	{"convicts", "did not convict it", round(2, func(e *history.Event) { e.Excluded = nil })},
	{"stays_out", "got receipts",
		add(history.Event{Event: history.Attack, T: 100, Client: 11, Round: 4, Kind: "garbage", Admitted: true})},
	{"stays_out", "11 participants", round(4, participants(11))},
	{"spares_the_honest", "client 5", round(3, func(e *history.Event) { e.Excluded = []uint32{5} })},

	{"no_crash", "front 2 of server 1", func(s *scenario) { s.exit(1, 40); s.measurements[0].Exit.Front = 2 }},
	{"all_was_played", "front 1 of server 3", func(s *scenario) { s.w.Fronts = 1; s.name(40, 0, 3) }},
	{"all_was_played", "attack garbage", edit(history.Attack, 2, remove)},
}

func TestBrokenHistoriesAtTheUsualPeriod(t *testing.T) { requireCaught(t, usual, usualViolationCases) }

func TestValidHistoriesAtTheUsualPeriod(t *testing.T) {
	for name, change := range map[string]mutation{
		"plain":                               both(),
		"thinned by a liar who is needed":     both(thin, fault("censor", 35, never, 7), fault("kill", 70, never, 1, 2)),
		"a measured dropout":                  both(thin, dropouts(1)),
		"a dropout, not measured":             both(thin, func(s *scenario) { s.w.Dropout = 0.1 }),
		"a client that was away":              both(thin, counted(history.Uploads{Away: 1, Silent: 1})),
		"a starved client that sent nothing":  starved(false, "", 80, 2),
		"a crowd that arrives":                arriving,
		"a visit that ends early":             visit(25),
		"churn":                               both(thin, churn),
		"an attacker that is honest at first": lateAttacker,
		"and gives up in an outage":           both(lateAttacker, round(3, participants(10)), fault("kill", 65, 70, 1, 2, 3)),
		"and attacks in an earlier round than planned, after an outage": both(
			lateAttacker, fault("kill", 62, 210, 1, 2, 3),
			func(s *scenario) {
				s.w.Attacks[1].Period = 9
				for i, e := range s.events {
					if e.Round == 4 {
						s.events[i].T, s.events[i].Closed, s.events[i].Deadline = e.T+180, e.Closed+180, e.Deadline+180
					}
				}
				s.round(3, at(215))
			}),
	} {
		s := usual()
		change(s)
		if violations := s.check(); len(violations) > 0 {
			t.Errorf("%s: %q", name, violations)
		}
	}
}
