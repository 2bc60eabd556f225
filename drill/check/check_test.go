package check

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A scenario is a history to be broken. In the valid one the period is 10 s, round
// n closes at 10n and is seen a second later, and period 1 is round 2.
type scenario struct {
	w            *workload.Workload
	events       []history.Event
	measurements []history.Measurement
}

const lastRound, attacker = 9, 99

var five = []int{1, 2, 3, 4, 5}

func valid() *scenario {
	s := &scenario{w: &workload.Workload{Clients: 10, MinCrowd: 5, Capacity: 10, PeriodS: 10, Posts: []int{2, 0},
		Attacks: []workload.Attack{{Period: 2, Clients: 1, Kind: "garbage"}}}}
	s.add(
		history.Event{Event: history.Start, T: 10, Round: 2},
		history.Event{Event: history.Post, T: 11, Client: 1, Post: 1, Text: "a"},
		history.Event{Event: history.Post, T: 11, Client: 2, Post: 2, Text: "b"},
		history.Event{Event: history.Saved, T: 13, Client: 1, Post: 1, Round: 2, Servers: five},
		history.Event{Event: history.Published, T: 21, Client: 1, Post: 1, Round: 2},
		history.Event{Event: history.Retry, T: 21, Client: 2, Post: 2, Round: 2},
		history.Event{Event: history.Saved, T: 33, Client: 2, Post: 2, Round: 4, Servers: five},
		history.Event{Event: history.Published, T: 41, Client: 2, Post: 2, Round: 4},
		history.Event{Event: history.End, T: 10*lastRound + 2, Round: lastRound},
	)
	for n := uint64(0); n <= lastRound; n++ {
		closed := 10 * float64(n)
		for server := 1; server <= 7; server++ {
			s.add(history.Event{Event: history.Round, T: closed + 1, Server: server, Round: n,
				Status: history.Published,
				Closed: closed, Deadline: closed, Capacity: 10, Participants: 10, Signers: five, Digest: fmt.Sprint(n),
				Posts: map[uint64][]string{2: {"a"}, 4: {"b"}}[n], Excluded: map[uint64][]uint32{3: {attacker}}[n]})
		}
		if n >= 3 {
			s.add(history.Event{
				Event: history.Attack, T: closed - 8, Client: attacker, Round: n, Kind: "garbage", Admitted: n == 3,
				Texts: []string{"x"},
			})
		}
	}
	s.oneMore(2, 2) // the attacker, which is still honest
	return s
}

// oneMore adds a participant to some rounds.
func (s *scenario) oneMore(first, last uint64) {
	for n := first; n <= last; n++ {
		s.round(n, func(e *history.Event) { e.Participants++ })
	}
}

// answer has a server name the newest round.
func (s *scenario) answer(server int, at float64, round uint64) {
	s.measurements = append(s.measurements,
		history.Measurement{T: at, Answer: &history.Answer{Server: server, Asked: at, Round: round}})
}

func (s *scenario) add(events ...history.Event) { s.events = append(s.events, events...) }

// edit changes the events of one kind and round. An event whose kind is
// cleared is left out.
func (s *scenario) edit(kind string, round uint64, change func(*history.Event)) {
	for i, e := range s.events {
		if e.Event == kind && e.Round == round {
			change(&s.events[i])
		}
	}
}

func (s *scenario) round(n uint64, change func(*history.Event)) { s.edit(history.Round, n, change) }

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
func (s *scenario) overfill(spammers int) {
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
	return history.Event{
		Event: history.Attack, T: 42, Client: client, Round: 5, Kind: "spam", Admitted: true, Texts: []string{"y"},
	}
}

func (s *scenario) fault(kind string, from, to float64, servers ...int) {
	s.add(history.Event{Event: history.Fault, T: from, Servers: servers, Kind: kind, State: "on"},
		history.Event{Event: history.Fault, T: to, Servers: servers, Kind: kind, State: "off"})
}

// resume has server 1 take its operator's word.
func (s *scenario) resume(at float64, cause string) {
	s.measurements = append(s.measurements, history.Measurement{T: at, Resumed: &history.Resumed{Server: 1, Cause: cause, Asked: at}})
}

// pauseAfter makes every round from n on come so many seconds later.
func (s *scenario) pauseAfter(n uint64, seconds float64) {
	for ; n <= lastRound; n++ {
		s.round(n, func(e *history.Event) {
			e.T, e.Closed, e.Deadline = e.T+seconds, e.Closed+seconds, e.Deadline+seconds
		})
	}
	s.edit(history.End, lastRound, func(e *history.Event) { e.T += seconds })
}

func (s *scenario) miss(rounds ...uint64) {
	for _, n := range rounds {
		s.measurements = append(s.measurements,
			history.Measurement{Uploads: &history.Uploads{Round: n, Missed: []int{4}}})
	}
}

// name adds a sample of each accuser, in which it names a server unless that is 0.
func (s *scenario) name(at float64, server int, accusers ...int) {
	for _, n := range accusers {
		sample := &history.ServerSample{Number: n}
		if server != 0 {
			sample.Accusations = []history.Accusation{{Server: server, About: "share"}}
		}
		s.measurements = append(s.measurements, history.Measurement{T: at, Server: sample})
	}
}

// nameTwice is name, for signing twice.
func (s *scenario) nameTwice(at float64, server int, accusers ...int) {
	s.name(at, server, accusers...)
	for _, m := range s.measurements[len(s.measurements)-len(accusers):] {
		m.Server.Accusations[0].About = signedTwice
	}
}

func (s *scenario) exit(server int, at float64) {
	s.measurements = append(s.measurements, history.Measurement{T: at, Exit: &history.Exit{Server: server}})
}

// replace has a server replaced, with round n and the next as the opening rounds.
func (s *scenario) replace(server int, n uint64) {
	s.w.Replacements = append(s.w.Replacements, workload.Replacement{Period: 1, Server: server})
	for _, number := range []uint64{n, n + 1} {
		s.round(number, abort(history.Opening, 0))
		s.round(number, func(e *history.Event) { e.Deadline, e.Participants = 0, 0 })
	}
}

// earlyWord has post 1 called published before the date of its round.
func (s *scenario) earlyWord() { s.edit(history.Published, 2, func(e *history.Event) { e.T = 16 }) }

// spamOf has round n publish all the texts that one spammer sent.
func (s *scenario) spamOf(client uint32, n uint64, texts ...string) {
	s.add(history.Event{
		Event: history.Attack, T: 10*float64(n) - 8, Client: client, Round: n, Kind: "spam", Texts: texts,
	})
	s.round(n, func(e *history.Event) { e.Posts = slices.Concat(e.Posts, texts) })
}

func (s *scenario) participants(round uint64, n int) {
	s.round(round, func(e *history.Event) { e.Participants = n })
}

func (s *scenario) dropouts(round uint64, n int) {
	s.measurements = append(s.measurements, history.Measurement{Uploads: &history.Uploads{Round: round, Dropped: n}})
}

// thinCrowd has 80 of 100 clients in a round, give or take 4, and needs 78. Round 5 aborts with so many.
func (s *scenario) thinCrowd(participants int) {
	s.w.Clients, s.w.Dropout, s.w.MinCrowd = 100, 0.2, 78
	for n := range uint64(lastRound + 1) {
		s.participants(n, 80)
	}
	s.round(5, abort(history.TooFew, 0))
	s.participants(5, participants)
}

// neverAdmitted has the attacker begin in the given round, and get into none.
func (s *scenario) neverAdmitted(first uint64) {
	s.w.Attacks[0].Period = int(first) - 1
	s.oneMore(3, first-1)
	s.round(3, func(e *history.Event) { e.Excluded = nil })
	for n := range first {
		s.edit(history.Attack, n, remove)
	}
}

// unfinishedPost adds a post that is saved in the round after the last.
func (s *scenario) unfinishedPost() {
	s.w.Posts[1]++
	s.add(history.Event{Event: history.Post, T: 29, Client: 3, Post: 3, Text: "c"},
		history.Event{Event: history.Saved, T: 91, Client: 3, Post: 3, Round: lastRound + 1, Servers: five})
}

func (s *scenario) planKill(period int, at float64) {
	s.w.Faults = append(s.w.Faults, workload.Fault{Period: period, At: at, Servers: []int{2}, Kind: "kill"})
}

func (s *scenario) check() []string {
	slices.SortStableFunc(s.events, func(a, b history.Event) int { return cmp.Compare(a.T, b.T) })
	return History(s.w, s.events, s.measurements)
}

// A violationCase is a mutation of a valid history, the rule that must catch it, and words of the violation.
type violationCase struct {
	rule, says string
	mutate     func(*scenario)
}

var violationCases = []violationCase{
	{"in_order", "saw round 6 when round 5 was next", func(s *scenario) { s.round(5, atServer(3, remove)) }},
	{"same_for_all", "differ on round 5", func(s *scenario) {
		s.round(5, atServer(3, func(e *history.Event) { e.Digest = "other" }))
	}},
	{"same_for_all", "differ on round 2", func(s *scenario) {
		s.round(2, atServer(3, func(e *history.Event) { e.Posts = nil }))
	}},
	{"all_was_played", "two opening rounds each, and the run has 1", func(s *scenario) {
		s.round(5, abort(history.Opening, 0))
	}},
	{"all_was_played", "1 servers were to be replaced", func(s *scenario) {
		s.w.Replacements = []workload.Replacement{{Period: 1, Server: 1}}
	}},
	{"five_signers", "signed only by", func(s *scenario) {
		s.round(5, func(e *history.Event) { e.Signers = []int{1, 2, 3, 4, 4} })
	}},
	{"all_or_nothing", "aborted, yet has posts", func(s *scenario) { s.round(2, abort(history.Overfull, 99)) }},
	{"catches_up", "server 3 is well, but never served", func(s *scenario) { s.round(lastRound, atServer(3, remove)) }},
	{"fresh_answers", "called round 4 the newest", func(s *scenario) { s.fault("rollback", 45, 55, 1); s.answer(1, 55.1, 4) }},
	{"fresh_answers", "21.0 s after the next", func(s *scenario) { s.fault("cut-peers", 45, 999, 1); s.answer(1, 72, 4) }},
	{"fresh_answers", "0.1 s after the next", func(s *scenario) { s.fault("pause", 50, 51.1, 1); s.answer(1, 51.1, 4) }},

	{"five_receipts", "receipts from only", func(s *scenario) {
		s.edit(history.Saved, 2, func(e *history.Event) { e.Servers = five[:4] })
	}},
	{"never_silent", "never heard", func(s *scenario) { s.edit(history.Published, 2, remove) }},
	{"exactly_once", "post 2 of client 2 was not published", func(s *scenario) {
		s.edit(history.Saved, 4, remove)
		s.edit(history.Published, 4, remove)
		s.round(4, func(e *history.Event) { e.Posts = nil })
	}},
	{"texts_add_up", "which does not have it", func(s *scenario) { s.round(2, func(e *history.Event) { e.Posts = nil }) }},
	{"texts_add_up", `"a", which is doubled`, func(s *scenario) {
		s.round(6, func(e *history.Event) { e.Posts = []string{"a"} })
	}},
	{"texts_add_up", `"z", which is doubled or invented`, func(s *scenario) {
		s.round(6, func(e *history.Event) { e.Posts = []string{"z"} })
	}},
	{"texts_add_up", `round 3 has "x"`, func(s *scenario) {
		s.round(3, func(e *history.Event) { e.Posts = []string{"x"} })
	}},
	{"exactly_once", "published 2 times", func(s *scenario) {
		s.add(history.Event{Event: history.Published, T: 61, Post: 1, Round: 6})
		s.round(6, func(e *history.Event) { e.Posts = []string{"a"} })
	}},
	{"saved_is_kept", "left out 1 saved posts", func(s *scenario) {
		s.add(history.Event{Event: history.Saved, T: 13, Post: 2, Round: 2, Servers: five})
	}},

	{"two_periods", "took 21.0 s", func(s *scenario) { s.round(lastRound, func(e *history.Event) { e.T += 20 }) }},
	{"no_needless_abort", "aborted (gave_up)", func(s *scenario) {
		s.fault("kill", 45, 55, 1, 2)
		s.round(5, abort(history.GaveUp, 0))
	}},
	{"no_thin_round", "published with only 1 participants", func(s *scenario) {
		s.fault("kill", 45, 55, 1, 2, 3)
		s.round(5, func(e *history.Event) { e.Participants = 1 })
	}},
	{"no_thin_round", "published with only 1 participants", func(s *scenario) {
		s.fault("lie", 0, 100, 1, 2)
		s.round(5, func(e *history.Event) { e.Participants = 1 })
	}},
	{"no_thin_round", "published with only 1 participants", func(s *scenario) { // never three at once
		s.fault("lie", 0, 100, 1)
		s.fault("kill", 25, 33, 2)
		s.fault("kill", 45, 55, 3)
		s.round(5, func(e *history.Event) { e.Participants = 1 })
	}},
	{"no_needless_abort", "aborted (stalled)", func(s *scenario) {
		s.fault("kill", 45, 55, 1, 2)
		s.round(5, abort(history.Stalled, 0))
	}},
	{"no_needless_abort", "aborted (too_few)", func(s *scenario) { s.round(5, abort(history.TooFew, 0)) }},
	{"no_jam", "left posts unrecovered", func(s *scenario) {
		s.w.Tables = federation.Factored
		s.round(5, func(e *history.Event) { e.Unrecovered = 1 })
	}},
	{"no_jam", "did not publish it", func(s *scenario) { s.w.Tables = federation.Factored; s.add(spam(attacker + 1)) }},
	{"no_needless_abort", "aborted (overfull)", func(s *scenario) { s.overfill(3) }},
	{"no_needless_abort", "aborted (overfull)", func(s *scenario) { s.round(5, abort(history.Overfull, 14)) }},
	{"no_needless_abort", "aborted (overfull)", func(s *scenario) { s.round(5, abort(history.Overfull, 15)) }},
	{"no_jam", "left posts unrecovered", func(s *scenario) { s.round(2, func(e *history.Event) { e.Unrecovered = 4 }) }},
	{"no_needless_abort", "round 9 aborted", func(s *scenario) {
		s.fault("kill", 45, 55, 1, 2, 3)
		s.round(9, abort(history.TooFew, 0))
	}},
	{"keeps_coming", "no round came out", func(s *scenario) { s.fault("kill", 45, 70, 1, 2); s.pauseAfter(5, 30) }},
	{"keeps_coming", "no round came out", func(s *scenario) { s.fault("kill", 45, 50, 1, 2, 3); s.pauseAfter(5, 60) }},
	{"no_crash", "ended by itself", func(s *scenario) { s.exit(1, 50) }},
	{"no_crash", "ended by itself", func(s *scenario) { s.fault("cut", 45, 55, 1); s.exit(1, 50) }},
	{"no_crash", "ended by itself", func(s *scenario) { s.fault("full-disk", 45, 55, 2); s.exit(1, 50) }},
	{"no_crash", "ended by itself", func(s *scenario) { s.fault("full-disk", 45, 55, 1); s.exit(1, 56) }},
	{"no_crash", "ended by itself", func(s *scenario) { // it had long been running again
		s.fault("kill", 25, 26, 1)
		s.fault("full-disk", 45, 55, 1)
		s.exit(1, 46)
	}},
	{"two_periods", "round 9 took 55.0 s", func(s *scenario) { // an outage puts the clock back, and does not stop it
		s.fault("kill", 89, 100, 1, 2, 3)
		s.round(lastRound, func(e *history.Event) { e.T = 145 })
	}},
	{"nobody_shut_out", "without 1 clients", func(s *scenario) { s.participants(5, 9) }},
	{"nobody_shut_out", "without 1 clients", func(s *scenario) { s.fault("censor", 0, 999, 1, 2); s.participants(5, 9) }},
	{"needed_word", "(missing)", func(s *scenario) { s.fault("kill", 10, 20, 1, 2, 3, 4, 5, 6, 7); s.resume(80, "missing") }},
	{"needed_word", "(missing)", func(s *scenario) { s.fault("kill", 91, 92, 1); s.fault("kill", 91, 999, 2, 3); s.resume(93, "missing") }},
	{"needed_word", "(lost)", func(s *scenario) { s.fault("wipe", 91, 92, 1, 2, 3, 4); s.resume(93, "lost") }},
	{"needed_word", "(votes)", func(s *scenario) { s.fault("wipe", 91, 92, 1, 2); s.resume(93, "votes") }},
	{"needed_word", "(votes)", func(s *scenario) { s.fault("kill", 91, 92, 1, 2, 3); s.resume(93, "votes") }},
	{"needed_word", "(snapshot)", func(s *scenario) { s.fault("kill", 10, 92, 1); s.resume(93, "snapshot") }},
	{"needed_word", "post 0 waited for its owner", func(s *scenario) {
		s.measurements = append(s.measurements, history.Measurement{T: 93, Resent: &history.Resent{Post: 0}})
	}},
	{"no_starvation", "four rounds in a row", func(s *scenario) { s.miss(4, 5, 6, 7) }},
	{"no_starvation", "while a server censored", func(s *scenario) {
		s.w.PeriodS = 30
		s.fault("censor", 45, 55, 1)
		s.miss(5)
	}},

	{"crowd", "only 4 participants", func(s *scenario) { s.round(2, func(e *history.Event) { e.Participants = 4 }) }},
	{"sorted_posts", "not sorted", func(s *scenario) {
		s.round(2, func(e *history.Event) { e.Posts = []string{"b", "a"} })
	}},
	{"patient_retry", "before that round was decided", func(s *scenario) {
		s.edit(history.Retry, 2, func(e *history.Event) { e.T = 16 })
	}},
	{"patient_retry", "the very next", func(s *scenario) {
		s.edit(history.Saved, 4, func(e *history.Event) { e.T, e.Round = 23, 3 })
		s.edit(history.Published, 4, func(e *history.Event) { e.T, e.Round = 31, 3 })
		s.round(3, func(e *history.Event) { e.Posts = []string{"b"} })
		s.round(4, func(e *history.Event) { e.Posts = nil })
	}},
	{"patient_retry", "sent again", func(s *scenario) {
		s.edit(history.Retry, 2, func(e *history.Event) { e.Event, e.Servers = history.Saved, five })
	}},

	{"spares_the_honest", "client 1, which was honest", func(s *scenario) {
		s.round(5, func(e *history.Event) { e.Excluded = []uint32{1} })
	}},
	{"spares_the_honest", "client 99, which was honest", func(s *scenario) {
		s.round(2, func(e *history.Event) { e.Excluded = []uint32{attacker} })
	}},
	{"convicts", "did not convict it", func(s *scenario) { s.round(3, func(e *history.Event) { e.Excluded = nil }) }},
	{"convicts", "for three rounds", func(s *scenario) {
		s.round(3, func(e *history.Event) { e.Excluded = nil })
		s.edit(history.Attack, 3, func(e *history.Event) { e.Admitted = false })
	}},
	{"stays_out", "was still in round 5", func(s *scenario) {
		s.round(5, func(e *history.Event) { e.Excluded = []uint32{attacker} })
	}},
	{"stays_out", "got receipts for round 8", func(s *scenario) {
		s.edit(history.Attack, 8, func(e *history.Event) { e.Admitted = true })
	}},

	{"names_only_liars", "server 2 named server 5, which was honest", func(s *scenario) {
		s.fault("kill", 45, 55, 5)
		s.name(50, 5, 2)
	}},
	{"names_only_liars", "server 2 named server 5, which was honest", func(s *scenario) {
		s.fault("pry", 65, 75, 5)
		s.name(50, 5, 2)
	}},
	{"names_liars", "server 7 did not name server 5", func(s *scenario) {
		s.fault("lie", 40, 59, 5)
		s.name(52, 5, 1, 2, 3, 4, 6)
		s.name(52, 0, 7)
	}},
	{"names_only_liars", "server 2 named server 5, which was honest", func(s *scenario) {
		s.fault("kill", 45, 55, 5)
		s.nameTwice(60, 5, 2)
	}},
	{"names_only_liars", "server 2 named server 5, which was honest", func(s *scenario) {
		s.fault("wipe", 45, 55, 5)
		s.name(60, 5, 2)
	}},
	{"names_liars", "server 7 did not name server 5", func(s *scenario) {
		s.fault("obstruct", 20, 59, 5)
		s.nameTwice(52, 5, 1)
		s.name(52, 0, 7)
	}},

	{"all_was_played", "no start or no end", func(s *scenario) { s.edit(history.End, lastRound, remove) }},
	{"all_was_played", "3 posts were planned", func(s *scenario) { s.w.Posts[1] = 1 }},
	{"all_was_played", "attack flood was not played", func(s *scenario) { s.w.Attacks[0].Kind = "flood" }},
	{"all_was_played", "fault kill of server 2", func(s *scenario) {
		s.w.Faults = []workload.Fault{{Period: 1, Servers: []int{2}, Kind: "kill"}}
	}},

	{"true_date", "before its deadline", func(s *scenario) { s.round(5, func(e *history.Event) { e.Closed-- }) }},
	{"true_date", "after a reader saw it", func(s *scenario) { s.round(5, func(e *history.Event) { e.T -= 2 }) }},
	{"five_receipts", "before it was written", func(s *scenario) {
		s.edit(history.Saved, 2, func(e *history.Event) { e.T = 10 })
	}},
	{"never_silent", "never heard", func(s *scenario) {
		s.fault("kill", 75, 80, 1, 2, 3)
		s.edit(history.Published, 2, remove)
	}},
	{"exactly_once", "was not published", func(s *scenario) {
		s.w.Drain = 10
		s.fault("kill", 75, 80, 1, 2, 3)
		s.unfinishedPost()
	}},
	{"all_or_nothing", "has the status", func(s *scenario) {
		s.round(5, func(e *history.Event) { e.Status = "partial" })
	}},
	{"eras", "round 5 opens an era", func(s *scenario) {
		s.w.Replacements = []workload.Replacement{{Period: 1, Server: 1}}
		s.round(5, abort(history.Opening, 0))
		s.round(7, abort(history.Opening, 0))
	}},
	{"eras", "only opens an era", func(s *scenario) { s.replace(1, 3) }},
	{"no_early_word", "no reader saw", func(s *scenario) {
		s.edit(history.Published, 4, func(e *history.Event) { e.Round = 20 })
	}},
	{"no_early_word", "was not out", func(s *scenario) { s.round(2, abort(history.Overfull, 15)) }},
	{"no_early_word", "was not out", func(s *scenario) { s.fault("skew", 15, 25, 1, 2); s.earlyWord() }},
	{"texts_add_up", "doubled or invented", func(s *scenario) { s.spamOf(98, 6, "buy", "sell") }},
	{"texts_add_up", "doubled or invented", func(s *scenario) { s.spamOf(attacker, 5, "buy") }},
	{"texts_add_up", "doubled or invented", func(s *scenario) {
		s.round(4, func(e *history.Event) { e.Posts = []string{"x"} })
	}},
	{"two_periods", "took 21.0 s", func(s *scenario) { // it closes late, and is then quick
		s.round(lastRound, func(e *history.Event) { e.T, e.Closed = e.T+20, e.Closed+20 })
	}},
	{"two_periods", "took 31.0 s", func(s *scenario) { // the outage comes when it is overdue
		s.round(lastRound, func(e *history.Event) { e.T += 30 })
		s.fault("kill", 115, 116, 1, 2, 3)
	}},
	{"no_needless_abort", "aborted (too_few)", func(s *scenario) { s.thinCrowd(59) }},
	{"no_needless_abort", "aborted (too_few)", func(s *scenario) { s.thinCrowd(78) }},
	{"nobody_shut_out", "without 26 clients", func(s *scenario) {
		s.thinCrowd(77)
		s.dropouts(7, 0)
		s.participants(7, 74)
	}},
	{"stalls", "written and saved", func(s *scenario) { s.fault("kill", 10, 15, 1, 2); s.fault("full-disk", 10, 15, 3) }},
	{"stalls", "round 5 closed and came out", func(s *scenario) { // by turns, but never fewer than three
		s.fault("kill", 45, 55, 1, 2)
		s.fault("pause", 45, 50.5, 3)
		s.fault("cut-peers", 50, 55, 4)
	}},
	{"stalls", "round 5 closed and came out", func(s *scenario) { s.fault("kill", 45, 999, 1, 2, 3); s.replace(1, 6) }},
	{"convicts", "never convicted", func(s *scenario) { s.neverAdmitted(lastRound) }},
	{"convicts", "never convicted", func(s *scenario) { s.neverAdmitted(lastRound - 2); s.fault("pause", 0, 999, 1) }},
	{"all_was_played", "ended before its last period", func(s *scenario) {
		s.w.Posts = append(s.w.Posts, make([]int, 9)...)
	}},
	{"all_was_played", "did not see every round", func(s *scenario) { s.round(lastRound, remove) }},
	{"all_was_played", "by 1 of its 2 clients", func(s *scenario) { s.w.Attacks[0].Clients++ }},
	{"all_was_played", "in period 5 was not played", func(s *scenario) { s.planKill(5, 0) }},
	{"all_was_played", "in period 1 was not played", func(s *scenario) {
		s.planKill(1, 0)
		s.planKill(1, 0.5)
		s.fault("kill", 10, 11, 2)
	}},
}

// requireCaught requires that each case is caught, when its mutation is applied to a new valid scenario.
func requireCaught(t *testing.T, valid func() *scenario, breaches []violationCase) {
	for i, b := range breaches {
		s := valid()
		b.mutate(s)
		promise := rules[slices.IndexFunc(rules, func(r rule) bool { return r.name == b.rule })].promise
		violations := s.check()
		if !slices.ContainsFunc(violations, func(v string) bool {
			return strings.HasPrefix(v, promise+": ") && strings.Contains(v, b.says) && strings.HasSuffix(v,
				"("+b.rule+")")
		}) {
			t.Errorf("case %d: want %s: … %s … (%s), got %q", i, promise, b.says, b.rule, violations)
		}
	}
}

func TestBrokenHistories(t *testing.T) { requireCaught(t, valid, violationCases) }

func TestEveryRuleIsSeenToFailAndIsDocumented(t *testing.T) {
	guide := string(must.Get(os.ReadFile("../../docs/drill.md")))
	for _, r := range rules {
		if !slices.ContainsFunc(slices.Concat(violationCases, usualViolationCases),
			func(b violationCase) bool { return b.rule == r.name }) {
			t.Errorf("no test breaks the rule %s", r.name)
		}
		if row := fmt.Sprintf("| `%s` | %s |", r.name, r.promise); !strings.Contains(guide, row) {
			t.Errorf("docs/drill.md has no row %s", row)
		}
	}
}

func TestManyViolationsAreCounted(t *testing.T) {
	s := valid()
	s.round(5, func(e *history.Event) { e.Signers = nil })
	s.round(6, func(e *history.Event) { e.Signers = nil })
	got := s.check()
	if len(got) != maxAlike+1 || got[maxAlike] != "sequence: and 4 more like the above (five_signers)" {
		t.Errorf("got %q", got)
	}
}

func TestValidHistories(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"plain": func(*scenario) {},
		"outage": func(s *scenario) {
			s.fault("kill", 45, 100, 1, 2, 3)
			s.pauseAfter(5, 55)
			s.round(5, abort(history.TooFew, 0))
		},
		"thinned by a liar who is needed": func(s *scenario) {
			s.fault("equivocate", 0, 100, 1)
			s.fault("kill", 45, 55, 2, 3)
			s.round(5, func(e *history.Event) { e.Participants = s.w.MinCrowd })
		},
		"third fault on rejoin": func(s *scenario) {
			s.fault("wipe", 35, 44, 1, 2)
			s.fault("kill", 45, 55, 3)
			s.round(5, abort(history.GaveUp, 0))
		},
		"dead server's reader": func(s *scenario) {
			s.fault("kill", 85, 999, 3)
			s.round(lastRound, atServer(3, remove))
		},
		"convicted again in N+1": func(s *scenario) {
			s.round(4, func(e *history.Event) { e.Excluded = []uint32{attacker} })
		},
		"liar named": func(s *scenario) { s.fault("lie", 40, 59, 5); s.name(52, 5, 1, 2, 3, 4, 6, 7) },
		"obstructor named": func(s *scenario) {
			s.fault("obstruct", 20, 59, 5)
			s.nameTwice(52, 5, 1, 2, 3, 4, 6, 7)
		},
		"wiped, and named":                     func(s *scenario) { s.fault("wipe", 45, 55, 5); s.nameTwice(60, 5, 2) },
		"admitted by a liar, without receipts": func(s *scenario) { s.fault("withhold", 0, 999, 1); s.miss(3, 4, 5, 7, 8) },
		"no start on a full disk": func(s *scenario) {
			s.fault("full-disk", 45, 55, 1)
			s.fault("kill", 46, 48, 1)
			s.exit(1, 55.02)
		},
		"asked just before the next round": func(s *scenario) { s.fault("cut", 45, 55, 1); s.answer(1, 50.9, 4) },
		"a fresh answer after a wipe":      func(s *scenario) { s.fault("wipe", 45, 55, 1); s.answer(1, 62, 6) },
		"a liar's stale answer":            func(s *scenario) { s.fault("equivocate", 45, 999, 1); s.answer(1, 85, 2) },
		"a retired server's answer":        func(s *scenario) { s.replace(1, 5); s.answer(1, 85, 4) },
		"an outage just after a round ends the run": func(s *scenario) {
			s.unfinishedPost()
			s.edit(history.Saved, lastRound+1, func(e *history.Event) { e.T, e.Round = 85, lastRound })
			s.round(lastRound, func(e *history.Event) { e.Posts = []string{"c"} })
			s.fault("kill", 91.2, 999, 1, 2, 3)
		},
		"one text twice": func(s *scenario) {
			s.edit(history.Post, 0, func(e *history.Event) { e.Text = "a" })
			s.round(4, func(e *history.Event) { e.Posts = []string{"a"} })
		},
		"spam just after a conviction": func(s *scenario) { s.spamOf(attacker, 4, "buy") },
		"three clocks ahead":           func(s *scenario) { s.fault("skew", 15, 25, 1, 2, 3); s.earlyWord() },
		"thinned by dropouts":          func(s *scenario) { s.thinCrowd(77) },
		"a change of operator":         func(s *scenario) { s.replace(1, 5) },
		"a dead server is replaced": func(s *scenario) {
			s.fault("kill", 25, 999, 1)
			s.replace(1, 5)
			s.fault("kill", 65, 999, 2, 3)
		},
		"a word beside a missing server": func(s *scenario) {
			s.fault("kill", 91.2, 92, 1, 2, 3, 4, 5, 6)
			s.fault("kill", 91.2, 999, 7)
			s.resume(93, "missing")
		},
		"a word after five lost disks": func(s *scenario) {
			s.fault("wipe", 91.2, 92, 1, 2, 3, 4, 5)
			s.resume(93, "lost")
			s.resume(93, "votes")
		},
		"a liar that its colluder does not name": func(s *scenario) {
			s.w.Faults = append(s.w.Faults, workload.Fault{Kind: "lie", Servers: []int{5, 7}, Period: 12}) // after the run
			s.fault("lie", 40, 59, 5)
			s.name(52, 5, 1, 2, 3, 4, 6)
			s.name(52, 0, 7)
		},
		"three liars":           func(s *scenario) { s.fault("lie", 0, 999, 1, 2, 3) },
		"a fault after the run": func(s *scenario) { s.planKill(12, 0) },
		"an attack after the run": func(s *scenario) {
			s.w.Attacks = append(s.w.Attacks, workload.Attack{Period: 9, Clients: 1, Kind: "spam"})
			s.oneMore(2, lastRound)
		},
		"turned away by a faulty server": func(s *scenario) {
			s.neverAdmitted(lastRound - 1)
			s.fault("pause", 0, 999, 1)
		},
		"two clients that are not enrolled": func(s *scenario) {
			s.edit(history.Post, 0, func(e *history.Event) { e.Client = 0 })
		},
		"the run ends in an outage": func(s *scenario) {
			s.w.Drain = 10
			s.fault("kill", 91.2, 999, 1, 2, 3)
			s.unfinishedPost()
		},
		"the drain ends just after one": func(s *scenario) { s.fault("kill", 75, 80, 1, 2, 3); s.unfinishedPost() },
		"spam": func(s *scenario) {
			s.w.Attacks = append(s.w.Attacks, workload.Attack{Period: 5, Clients: 1, Kind: "spam"})
			s.oneMore(2, 6)
			s.add(history.Event{
				Event: history.Attack, T: 55, Client: 98, Round: 6, Kind: "spam", Admitted: true,
				Texts: []string{"buy"},
			})
			s.round(6, func(e *history.Event) { e.Posts = []string{"buy"} })
		},
	} {
		s := valid()
		change(s)
		if violations := s.check(); len(violations) > 0 {
			t.Errorf("%s: %q", name, violations)
		}
	}
}
