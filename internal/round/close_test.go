package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Beside a server that is down, two liars can leave anything out of every block.
func TestTrapNoVoteWhileCensorsKeepSomethingOutOfTheLog(t *testing.T) {
	for name, censored := range map[string]func(*testServer) (relent func()){
		"its answer": func(s *testServer) func() {
			s.post(s.pack(2, newSubmission(1, 'a')))
			s.censored = true
			return func() { s.censored = false }
		},
		"its roster": func(s *testServer) func() {
			s.upload(1, s.uploadOf(newSubmission(1, 'a')))
			return func() { s.Apply(submitted[ledger.Roster](s)[0], 1) }
		},
		"a peer's roster": func(s *testServer) func() {
			b := s.pack(3, newSubmission(1, 'a'))
			s.offer(b.reply(), 3)
			s.Do(func() { s.slow[3] = fed.Period / 5 }) // its time begins only once the roster is logged
			s.offerUnlogged(3, ledger.Sign(fed.Federation, fed.Key(3), b.roster()))
			return func() { s.Apply(submitted[ledger.Roster](s)[0], 3) }
		},
	} {
		withServer(t, name, func(s *testServer) {
			relent := censored(s)
			s.vouch(true, true, 2, 3, 4, 5, 6, 7)
			got, late := s.awaitVote(func(left time.Duration) bool {
				if left < -fed.Period*3/4 {
					relent()
				}
				return false
			})
			if got != closeVote || late < fed.Period*3/4 || !s.Ledger.PassedPending(number, 1) {
				s.T.Errorf("it voted %#v, %v after the deadline; its pass is logged: %v", got, late, s.Ledger.PassedPending(number, 1))
			}
		})
	}
}

func (s *testServer) offerUnlogged(peer int, statements ...[]byte) {
	s.Do(func() {
		s.replies = func(from int, request wire.Message) (replies []wire.Message) {
			if m, ok := request.(*wire.WantUnlogged); ok && from == peer && m.Round == number {
				for _, b := range statements {
					replies = append(replies, &wire.Data{Bytes: b})
				}
			}
			return replies
		}
	})
}

func TestALiarsUnloggedRostersCostLittle(t *testing.T) {
	for name, test := range map[string]struct {
		signer, want int
		change       func(ledger.Roster) ledger.Statement
	}{
		"too many":      {3, 64, func(e ledger.Roster) ledger.Statement { return e }},
		"another's":     {4, 0, func(e ledger.Roster) ledger.Statement { return e }},
		"another round": {3, 0, func(e ledger.Roster) ledger.Statement { e.Round++; return e }},
		"no roster":     {3, 0, func(ledger.Roster) ledger.Statement { return ledger.GiveUp{Round: number} }},
	} {
		withServer(t, name, func(s *testServer) {
			signed := ledger.Sign(fed.Federation, fed.Key(test.signer), test.change(s.pack(3, newSubmission(9, 'a')).roster()))
			s.offerUnlogged(3, slices.Repeat([][]byte{signed}, 1000)...)
			got, late := s.vote(silence(0, 0))
			if n := len(submitted[ledger.Roster](s)) + len(submitted[ledger.GiveUp](s)); n != test.want || got != closeVote || late > time.Second {
				s.T.Errorf("it submitted %d, and voted %#v after %v", n, got, late)
			}
		})
	}
	withServer(t, "silence", func(s *testServer) {
		s.latency = fed.Period
		if got, late := s.vote(silence(0, 0)); got != closeVote || late > 3*time.Second {
			s.T.Errorf("it voted %#v after %v", got, late)
		}
	})
}

// The log can run on over links that carry no batch, and a server can be too busy to judge them.
func TestAServerThatLacksThreeEntriesDoesNotVouch(t *testing.T) {
	period := fed.Period
	for name, c := range map[string]struct {
		entries  []int
		until    time.Duration // after the deadline
		admitted bool
		want     ledger.Statement
		from, to time.Duration
	}{
		"two liars":               {[]int{6, 7}, period, false, closeVote, period / 4, period / 3},
		"three":                   {[]int{5, 6, 7}, period, false, stallVote, period * 2 / 3, period * 4 / 5},
		"three, for a while":      {[]int{5, 6, 7}, period * 4 / 10, false, closeVote, period * 4 / 10, period / 2},
		"three, until in time":    {[]int{5, 6, 7}, -period / 8, false, closeVote, 0, time.Second},
		"the client got in since": {[]int{5, 6, 7}, period, true, closeVote, 0, time.Second},
	} {
		for _, lacks := range []string{"batches", "bodies"} {
			withServer(t, name+", "+lacks, func(s *testServer) {
				var batches []testBatch
				s.Do(func() { s.backlog = c.entries })
				for _, entry := range c.entries {
					b := s.pack(entry, newSubmission(1, 'a'))
					if batches = append(batches, b); lacks == "bodies" {
						s.offer(b.reply(), entry)
					}
					s.log(b.roster(), entry)
				}
				if c.admitted {
					s.admit(newSubmission(1, 'a'))
				}
				got, late := s.vote(func(left time.Duration) bool {
					for _, b := range batches {
						if -left > c.until {
							s.offer(b.reply(), b.Entry)
							s.Do(func() { s.backlog = nil })
						}
					}
					return false
				})
				if got != c.want || late < c.from || late > c.to {
					s.T.Errorf("it voted %#v, %v after the deadline", got, late)
				}
			})
		}
	}
}

// Otherwise censors could fill every honest entry's backlog, and let their own entries choose the crowd.
func TestTrapAServerWhoseBacklogWasFullDoesNotVouch(t *testing.T) {
	period := fed.Period
	for name, c := range map[string]struct {
		from, to time.Duration // before the deadline
		want     ledger.Statement
	}{
		"briefly":            {period / 2, period * 4 / 10, closeVote},
		"while clients send": {period * 7 / 10, period * 3 / 10, stallVote},
		"across the vouch":   {period * 45 / 100, period / 20, stallVote},
		"at the deadline":    {period / 10, -period / 10, closeVote}, // which members can cause
	} {
		withServer(t, name, func(s *testServer) {
			flooded := false
			got, _ := s.vote(func(left time.Duration) bool {
				if left < c.from && !flooded {
					flooded = true
					s.flood()
				}
				if left < c.to {
					s.suspendAll() // so the ledger has no more use for the rosters
				}
				return false
			})
			if early := slices.Contains(s.declined, number); got != c.want || early != (name == "while clients send") {
				s.T.Errorf("it voted %#v, and has not vouched for rounds %v", got, s.declined)
			}
		})
	}
}

func TestARebuiltServerDoesNotVouchUntilItHasTheRoots(t *testing.T) {
	p := newSubmission(1, 'a')
	for repaired, want := range map[bool]ledger.Statement{false: stallVote, true: closeVote} {
		withServerAfter(t, "", func(s *testServer) { s.publishOpening(); s.admitUnseen(p) }, func(s *testServer) {
			if repaired {
				s.offerRoots(p)
			}
			if got, _ := s.vote(silence(0, 0)); got != want {
				s.T.Errorf("with the roots: %v, it voted %#v", repaired, got)
			}
		})
	}
}

// An honest peer may judge for half a period, and then wait for its answers while liars keep the log still.
func TestTrapAPeerThatIsStillJudgingIsNotNamed(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.post(s.pack(2, newSubmission(1, 'a')))
		s.vouch(true, true, five...)
		s.feed(7, &wire.Vouch{Able: true})
		time.AfterFunc(time.Until(s.round.Terms.Deadline)+fed.Period+time.Second, func() { s.Feeds[7] <- &wire.Vouch{ToTheEnd: true, Able: true} })
		if got, _ := s.awaitVote(silence(-fed.Period/2, -fed.Period)); got != closeVote || s.named != 0 {
			s.T.Errorf("it voted %#v, and named %b", got, s.named)
		}
	})
}

// One batch is late. After the deadline members upload at three more entries, whose batches never come.
func TestMembersWhoKeepSendingCannotPutOffTheVote(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		due, entries := s.pack(2, newSubmission(1, 'a')), []int{5, 6, 7}
		s.log(due.roster(), 2)
		got, late := s.vote(func(left time.Duration) bool {
			if left < -time.Second && len(entries) > 0 {
				s.log(s.pack(entries[0], newSubmission(2, 'b')).roster(), entries[0])
				entries = entries[1:]
			}
			if left < -fed.Period/6 {
				s.offer(due.reply(), 2)
			}
			return false
		})
		if got != closeVote || len(entries) > 0 || late < fed.Period/6 || late >= fed.Period/4 {
			s.T.Errorf("it voted %#v, %v after the deadline", got, late)
		}
	})
}
