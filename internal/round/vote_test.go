package round_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// vouch has peers say whether they could take uploads, in the middle half and to the end.
func (s *testServer) vouch(able, toTheEnd bool, peers ...int) {
	for _, peer := range peers {
		s.Feeds[peer] <- &wire.Vouch{Able: able}
		s.Feeds[peer] <- &wire.Vouch{ToTheEnd: true, Able: toTheEnd}
	}
}

// vote is like awaitVote. Four peers vouch, so the vote rests on this server's own word.
func (s *testServer) vote(silent func(left time.Duration) bool) (vote ledger.Statement, late time.Duration) {
	s.vouch(true, true, 2, 3, 4, 5)
	return s.awaitVote(silent)
}

// awaitVote runs the log, but for the times at which it is silent, and returns the server's
// vote to close and how long after the deadline that came.
func (s *testServer) awaitVote(silent func(left time.Duration) bool) (vote ledger.Statement, late time.Duration) {
	deadline := s.round.Terms.Deadline
	for vote == nil && time.Since(deadline) < fed.Period*5/4 {
		s.quiesce()
		if !silent(time.Until(deadline)) {
			s.log(nil)
			s.secondAbsent()
		}
		s.Do(func() {
			for _, e := range s.Submitted {
				if e == (ledger.Close{Round: number}) || e == (ledger.Stall{Round: number}) {
					vote = e
				}
			}
		})
	}
	return vote, time.Since(deadline)
}

// secondAbsent logs the server's Absent, if it has submitted one, with those of two peers that have seen the same.
func (s *testServer) secondAbsent() {
	var absent ledger.Statement
	s.Do(func() {
		for _, e := range s.Submitted {
			if _, is := e.(ledger.Absent); is {
				absent = e
			}
		}
	})
	if absent != nil && !s.unseconded {
		s.BlockApplied(s.Apply(absent, 1, 2, 3))
		synctest.Wait()
	}
}

// silence returns a silence of the log, between two times before the deadline.
func silence(from, to time.Duration) func(time.Duration) bool {
	return func(left time.Duration) bool { return to < left && left <= from }
}

func TestAServerVouchesOnlyIfTheLogRanWhileClientsSent(t *testing.T) {
	tenth := fed.Period / 10
	for name, c := range map[string]struct {
		from, to time.Duration
		want     ledger.Statement
	}{
		"no silence":               {0, 0, ledger.Close{Round: number}},
		"what two liars can cause": {6 * tenth, 6*tenth - 4*time.Second, ledger.Close{Round: number}},
		"before clients send":      {12 * tenth, 8 * tenth, ledger.Close{Round: number}},
		"while they send":          {7 * tenth, 4 * tenth, ledger.Stall{Round: number}},
		"past the deadline":        {4 * tenth, -tenth, ledger.Stall{Round: number}},
	} {
		withServer(t, name, func(s *testServer) {
			if got, _ := s.vote(silence(c.from, c.to)); got != c.want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

// Two liars have kept the log still for just over five seconds. No client is lost by that.
func TestASilenceThatBarelyCountsAsAStallCostsNoRound(t *testing.T) {
	defer func(usual *federationtest.Federation) { fed = usual }(fed)
	fed = federationtest.New(federationtest.Options{Seed: "stand", Tables: federation.Whole, Period: 10 * time.Second})
	for gap, want := range map[time.Duration]ledger.Statement{5200 * time.Millisecond: closeVote, 6 * time.Second: stallVote} {
		withServer(t, gap.String(), func(s *testServer) {
			for time.Until(s.round.Terms.Deadline) > fed.Period*9/10 {
				s.log(nil)
			}
			s.BlockApplied(s.Apply(nil))
			time.Sleep(gap)
			s.log(nil)
			if got, _ := s.vote(silence(0, 0)); got != want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

// The log may run while a record waits for its signatures. Clients then lack the next terms.
func TestAServerVouchesOnlyIfTheTermsWereOutInTime(t *testing.T) {
	for left, want := range map[time.Duration]ledger.Statement{
		fed.Period * 6 / 10: ledger.Close{Round: number},
		fed.Period * 4 / 10: ledger.Stall{Round: number},
	} {
		withServerAfter(t, left.String(), func(*testServer) {}, func(s *testServer) {
			for time.Until(s.round.Terms.Deadline) > left {
				s.log(nil)
			}
			s.publishOpening()
			if got, _ := s.vote(silence(0, 0)); got != want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

// Two liars, who vote Stall at once, need only one more among the first five. So a server
// that has merely restarted must come well after those that wait for a backlog.
func TestTrapAStallComesAfterEveryClose(t *testing.T) {
	var closed, stalled time.Duration
	withServer(t, "backlog", func(s *testServer) {
		s.Do(func() { s.backlog = true })
		_, closed = s.vote(silence(0, 0))
	})
	withServer(t, "break", func(s *testServer) { _, stalled = s.vote(silence(fed.Period, fed.Period/2)) })
	if liarsTurns := 4 * time.Second; closed < fed.Period/6 || stalled < closed+liarsTurns {
		t.Errorf("Close came %v after the deadline, and Stall %v", closed, stalled)
	}
}

// An upload comes three seconds before the deadline. The next two proposers lie. They take their
// time, and leave out every holding. With votes to close, they would close the round without the client.
func TestHostileProposersCannotCloseARoundBeforeItsHoldings(t *testing.T) {
	for name, isAdmitted := range map[string]bool{"an honest client": true, "a member that never gets in": false} {
		withServer(t, name, func(s *testServer) {
			s.vouch(true, true, 2, 3, 4, 5)
			for time.Until(s.round.Terms.Deadline) > 3*time.Second {
				s.log(nil)
			}
			sub := newSubmission(1, 'a')
			s.HandleForward(2, s.forward(sub))
			s.quiesce()
			s.log(nil) // was under way
			for range federation.Faulty {
				time.Sleep(1600 * time.Millisecond)
				s.log(nil)
			}
			s.Do(func() {
				if slices.Contains(s.Submitted, closeVote) {
					s.T.Error("it voted before an honest server could propose its holdings")
				}
			})
			if isAdmitted {
				s.admit(sub)
			}
			if got, late := s.awaitVote(silence(0, 0)); got != closeVote || late > 3*time.Second {
				s.T.Errorf("it voted %#v, %v after the deadline", got, late)
			}
		})
	}
}

var closeVote, stallVote ledger.Statement = ledger.Close{Round: number}, ledger.Stall{Round: number}

func TestAServerVotesCloseOnlyIfFiveVouch(t *testing.T) {
	waiting := func(s *testServer) { s.HandleForward(2, s.forward(newSubmission(1, 'a'))) }
	keyless := func(s *testServer) { s.Do(func() { s.secret = nil }) }
	for name, c := range map[string]struct {
		happen func(*testServer)
		want   ledger.Statement
		atOnce bool
	}{
		"two liars decline":              {func(s *testServer) { s.vouch(false, false, 6, 7); s.vouch(true, true, 2, 3, 4, 5) }, closeVote, true},
		"three say nothing":              {func(s *testServer) { s.vouch(true, true, 2, 3, 4) }, stallVote, false},
		"three decline":                  {func(s *testServer) { s.vouch(false, false, 5, 6, 7); s.vouch(true, true, 2, 3, 4) }, stallVote, true},
		"keyless, beside four":           {func(s *testServer) { keyless(s); s.vouch(true, true, 2, 3, 4, 5) }, stallVote, false},
		"keyless, beside five":           {func(s *testServer) { keyless(s); s.vouch(true, true, five...) }, closeVote, true},
		"a member never gets in":         {func(s *testServer) { waiting(s); s.vouch(true, true, 2, 3, 4, 5) }, closeVote, true},
		"late trouble, with everyone in": {func(s *testServer) { s.vouch(true, false, five...) }, closeVote, true},
		"late trouble, with one waiting": {func(s *testServer) { waiting(s); s.vouch(true, false, five...) }, stallVote, false},
		"late trouble, unseen":           {func(s *testServer) { keyless(s); s.vouch(true, false, five...) }, stallVote, false},
		"a voucher has restarted": {func(s *testServer) {
			s.vouch(true, true, 2, 3, 4, 5)
			s.feed(5, nil)
			s.vouch(false, false, 5)
		}, closeVote, true},
	} {
		withServer(t, name, func(s *testServer) {
			c.happen(s)
			if got, late := s.awaitVote(silence(0, 0)); got != c.want || (late < time.Second) != c.atOnce {
				s.T.Errorf("it voted %#v, %v after the deadline", got, late)
			}
		})
	}
}

// The log may run while a server turns clients away, as when its peers' reports are late.
func TestAServerThatTurnedClientsAwayDoesNotVouch(t *testing.T) {
	for away, want := range map[time.Duration]ledger.Statement{time.Second: closeVote, 4 * time.Second: stallVote} {
		withServer(t, away.String(), func(s *testServer) {
			got, _ := s.vote(func(left time.Duration) bool {
				s.SetDeclining(left > fed.Period/5 && left%(5*time.Second) < away)
				return false
			})
			if got != want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

func TestAStarvedServerDoesNotVouch(t *testing.T) {
	for late, want := range map[time.Duration]ledger.Statement{time.Second / 2: closeVote, 2 * time.Second: stallVote} {
		withServer(t, late.String(), func(s *testServer) {
			s.timersLate.Store(int64(late))
			if got, _ := s.vote(silence(0, 0)); got != want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

// The log can run on while forwards are lost, and each lost upload is one of a client's three.
func TestAServerThatLostUploadsDoesNotVouch(t *testing.T) {
	for name, c := range map[string]struct {
		peers    int32
		from     time.Duration // before the deadline
		admitted bool
		want     ledger.Statement
	}{
		"two liars hang up":       {2, fed.Period, false, closeVote},
		"three peers":             {3, fed.Period, false, stallVote},
		"in the last quarter":     {3, fed.Period / 8, false, stallVote},
		"the client got in since": {3, fed.Period, true, closeVote},
	} {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			p.Body = p.Header.Claim
			s.Upload(p.Seal(s.round.Terms.SealingKeys))
			if c.admitted {
				s.admit(p)
			}
			got, _ := s.vote(func(left time.Duration) bool {
				if left < c.from {
					s.Lossy.Store(c.peers)
				}
				return false
			})
			s.Do(func() {
				early := slices.Contains(s.declined, number)
				if got != c.want || early != (name == "three peers") {
					s.T.Errorf("it voted %#v, and has not vouched for rounds %v", got, s.declined)
				}
			})
		})
	}
}

// A member's submission is waiting here, and servers 2 to 6 have vouched. Two liars need one honest
// server to name the seventh in error.
func TestAServerNamesAPeerAsAbsentOnlyAfterWaitingForIt(t *testing.T) {
	period := fed.Period
	for name, c := range map[string]struct {
		first, last time.Duration // when the seventh vouches, from the deadline
		lossy       int32
		named       bool
		within      time.Duration
		stillUntil  time.Duration // if set, the log stands still from before the last quarter until so much is left
	}{
		"it is down":               {first: period, last: period, named: true, within: period / 10},
		"it is slow":               {first: -period / 10, last: period * 4 / 10, within: period / 2},
		"both vouch late":          {first: period / 15, last: period / 10, within: period / 5, stillUntil: period / 8},
		"it fails after its first": {first: -period / 4, last: period, named: true, within: period * 6 / 10},
		"it has missed forwards":   {first: -period / 4, lossy: 1, named: true, within: period / 10},
	} {
		withServer(t, name, func(s *testServer) {
			s.HandleForward(2, s.forward(newSubmission(1, 'a')))
			s.vouch(true, true, five...)
			s.Lossy.Store(c.lossy)
			for toTheEnd, at := range map[bool]time.Duration{false: c.first, true: c.last} {
				time.AfterFunc(time.Until(s.round.Terms.Deadline)+at, func() { s.Feeds[7] <- &wire.Vouch{ToTheEnd: toTheEnd, Able: true} })
			}
			s.unseconded = true
			absent, named := ledger.Absent{Round: number, Servers: 1 << 6}, false
			got, late := s.awaitVote(func(left time.Duration) bool {
				if !named && s.hasSubmitted(absent) {
					if named = true; s.hasSubmitted(closeVote) {
						s.T.Error("it has voted before its Absent is in the log")
					}
					s.log(absent, 1)
				}
				return c.stillUntil > 0 && silence(period*28/100, c.stillUntil)(left)
			})
			if got != closeVote || named != c.named || late > c.within {
				s.T.Errorf("it voted %#v, %v after the deadline; named: %v", got, late, named)
			}
		})
	}
}

// The seventh server's clock is a second slow. Two liars keep the log still for four seconds, from just
// before it would vouch. It needs a block for that.
func TestASlowClockAndAPauseGetNobodyNamedAsAbsent(t *testing.T) {
	defer func(usual *federationtest.Federation) { fed = usual }(fed)
	fed = federationtest.New(federationtest.Options{Seed: "stand", Tables: federation.Whole, Period: federation.LeastPeriod})
	withServer(t, "", func(s *testServer) {
		s.HandleForward(2, s.forward(newSubmission(1, 'a')))
		s.vouch(true, true, five...)
		time.AfterFunc(time.Until(s.round.Terms.Deadline)+time.Second, func() { s.vouch(true, true, 7) })
		s.unseconded = true
		got, _ := s.awaitVote(silence(4*time.Second, 0))
		if got != closeVote || s.hasSubmitted(ledger.Absent{Round: number, Servers: 1 << 6}) {
			s.T.Errorf("it has named the seventh, or voted %#v", got)
		}
	})
}

// The peer has the forward at its second try, but may have voted without it.
func TestAForwardThatIsMadeGoodAfterTheDeadlineStaysLost(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.HandleForward(2, s.forward(newSubmission(1, 'a')))
		s.vouch(true, true, five...)
		s.Lossy.Store(1)
		s.unseconded = true
		absent := ledger.Absent{Round: number, Servers: 1 << 6}
		s.Feeds[7] <- &wire.Vouch{Able: true}
		time.AfterFunc(time.Until(s.round.Terms.Deadline)+time.Second, func() {
			s.Lossy.Store(0)
			s.Feeds[7] <- &wire.Vouch{ToTheEnd: true, Able: true}
		})
		s.awaitVote(func(time.Duration) bool {
			if s.hasSubmitted(absent) {
				s.log(absent, 1)
			}
			return false
		})
		if !s.hasSubmitted(absent) {
			s.T.Error("it has not named the peer")
		}
	})
}

// Beside a server that is down, two liars can leave a server's holdings out of every block.
func TestAServerVotesOnlyOnceItsHoldingsAreInTheLog(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.HandleForward(2, s.forward(p))
		s.Waiting.Store(1)
		s.vouch(true, true, 2, 3, 4, 5, 6, 7)
		got, late := s.awaitVote(func(left time.Duration) bool {
			if left < -fed.Period/2 {
				s.log(ledger.Holdings{Round: number, Submissions: []receipt.SubmissionID{p.submissionID()}}, 1)
			}
			return false
		})
		if got != closeVote || late < fed.Period/2 {
			s.T.Errorf("it voted %#v, %v after the deadline", got, late)
		}
	})
}

func (s *testServer) hasSubmitted(want ledger.Statement) (has bool) {
	s.Do(func() { has = slices.Contains(s.Submitted, want) })
	return has
}

// A seed that came by repair may be on no other honest disk, if its client was admitted beside absent servers.
func TestAServerSaysAuditedOnlyWithItsSeedsOnDisk(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.DiskFull.Store(true)
		s.HandleForward(2, s.forward(p))
		s.admit(p)
		s.close()
		go s.round.Locked(func() { s.round.SubmitAudit(nil) })
		for _, full := range []bool{true, false} {
			s.DiskFull.Store(full)
			time.Sleep(2 * time.Second)
			if s.hasSubmitted(ledger.Audited{Round: number, Hash: sha256.Sum256(nil)}) == full {
				s.T.Errorf("it has said Audited: %v, with its seeds on disk: %v", full, !full)
			}
		}
	})
}

func TestAServerWithoutASealingKeySaysSo(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		if s.LacksKey() {
			s.T.Error("it has its key, and denies that")
		}
		s.Do(func() { s.secret = nil })
		if !s.LacksKey() {
			s.T.Error("it can open no submission, and does not say so")
		}
	})
}

// An old disk's ledger can seem caught up before any peer has been heard.
func TestAServerRepairsWhatWasAdmittedBeforeItReachedTheTip(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.repairs = true
		s.admit(newSubmission(1, 'a'))
		s.ReachedTip()
		if !s.Repairing() {
			s.T.Error("it lacks a seed that it may have promised, and does not say so")
		}
	})
}
