package round_test

import (
	"crypto/ed25519"
	"math/bits"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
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
			s.logOwn()
		}
		for _, e := range submitted[ledger.Close](s) {
			if e.Round == number {
				if vote, s.named = closeVote, e.Absent; bits.OnesCount8(e.Absent) > federation.Faulty {
					vote = stallVote
				}
			}
		}
	}
	return vote, time.Since(deadline)
}

// logOwn commits a block, with the server's answers unless those are censored.
func (s *testServer) logOwn() {
	for _, e := range submitted[ledger.Answers](s) {
		if !s.censored {
			s.Apply(e, 1)
		}
	}
	s.log(nil)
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
		"while they send":          {7 * tenth, 4 * tenth, stallVote},
		"past the deadline":        {4 * tenth, -tenth, stallVote},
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
		fed.Period * 4 / 10: stallVote,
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
		s.Do(func() { s.backlog = []int{2} })
		s.post(s.pack(2, newSubmission(1, 'a')))
		_, closed = s.vote(silence(0, 0))
	})
	withServer(t, "break", func(s *testServer) { _, stalled = s.vote(silence(fed.Period, fed.Period/2)) })
	if liarsTurns := 4 * time.Second; closed < fed.Period/6 || stalled < closed+liarsTurns {
		t.Errorf("Close came %v after the deadline, and Stall %v", closed, stalled)
	}
}

// An upload comes three seconds before the deadline. The next two proposers lie. They take their
// time, and leave out every answer. With votes to close, they would close the round without the client.
func TestHostileProposersCannotCloseARoundBeforeItsAnswers(t *testing.T) {
	for name, isAdmitted := range map[string]bool{"an honest client": true, "a member that never gets in": false} {
		withServer(t, name, func(s *testServer) {
			s.vouch(true, true, 2, 3, 4, 5)
			for time.Until(s.round.Terms.Deadline) > 3*time.Second {
				s.log(nil)
			}
			b := s.post(s.pack(2, newSubmission(1, 'a')))
			s.log(nil) // was under way
			for range federation.Faulty {
				time.Sleep(1600 * time.Millisecond)
				s.log(nil)
			}
			if submitted[ledger.Close](s) != nil {
				s.T.Error("it voted before an honest server could propose its answers")
			}
			if isAdmitted {
				s.log(b.passAll(), five...)
			}
			if got, late := s.awaitVote(silence(0, 0)); got != closeVote || late > 3*time.Second {
				s.T.Errorf("it voted %#v, %v after the deadline", got, late)
			}
		})
	}
}

var closeVote, stallVote ledger.Statement = ledger.Close{Round: number}, ledger.Close{Round: number, Absent: ledger.AllAbsent}

func TestAServerVotesCloseOnlyIfFiveVouch(t *testing.T) {
	waiting := func(s *testServer) { s.post(s.pack(2, newSubmission(1, 'a'))) }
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

// A member's submission is waiting here, and servers 2 to 6 have vouched. Two liars need one honest
// server to name the seventh in error.
func TestAServerNamesAPeerAsAbsentOnlyAfterWaitingForIt(t *testing.T) {
	period := fed.Period
	for name, c := range map[string]struct {
		first, last time.Duration // when the seventh vouches, from the deadline
		named       bool
		within      time.Duration
		stillUntil  time.Duration // if set, the log stands still from before the last quarter until so much is left
	}{
		"it is down":               {first: period, last: period, named: true, within: period / 10},
		"it is slow":               {first: -period / 10, last: period * 4 / 10, within: period / 2},
		"both vouch late":          {first: period / 15, last: period / 10, within: period / 5, stillUntil: period / 8},
		"it fails after its first": {first: -period / 4, last: period, named: true, within: period*2/3 + 3*time.Second},
	} {
		withServer(t, name, func(s *testServer) {
			s.post(s.pack(2, newSubmission(1, 'a')))
			s.vouch(true, true, five...)
			for toTheEnd, at := range map[bool]time.Duration{false: c.first, true: c.last} {
				time.AfterFunc(time.Until(s.round.Terms.Deadline)+at, func() { s.Feeds[7] <- &wire.Vouch{ToTheEnd: toTheEnd, Able: true} })
			}
			got, late := s.awaitVote(func(left time.Duration) bool {
				return c.stillUntil > 0 && silence(period*28/100, c.stillUntil)(left)
			})
			if named := s.named != 0; got != closeVote || s.named&^(1<<6) != 0 || named != c.named || late > c.within {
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
		s.post(s.pack(2, newSubmission(1, 'a')))
		s.vouch(true, true, five...)
		time.AfterFunc(time.Until(s.round.Terms.Deadline)+time.Second, func() { s.vouch(true, true, 7) })
		got, _ := s.awaitVote(silence(4*time.Second, 0))
		if got != closeVote || s.named != 0 {
			s.T.Errorf("it has named the seventh, or voted %#v", got)
		}
	})
}

func TestAQueueOfHandshakesCountsOnlySoonAfterTrouble(t *testing.T) {
	for name, c := range map[string]struct {
		wellFor, queueEnds time.Duration // before the round's time, and before its deadline
		want               ledger.Statement
	}{
		"clients are returning": {0, 0, stallVote},
		"they have returned":    {0, fed.Period / 2, closeVote},
		"strangers flood":       {3 * fed.Period, 0, closeVote},
	} {
		withServer(t, name, func(s *testServer) {
			s.log(nil)
			s.Backdate(c.wellFor)
			got, _ := s.vote(func(left time.Duration) bool {
				if left > c.queueEnds {
					s.NoteLateHandshake()
				}
				return false
			})
			if got != c.want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

func TestTrapAServerWhoseFrontsAreDownDoesNotVouch(t *testing.T) {
	for name, c := range map[string]struct {
		from, to time.Duration // before the deadline
		want     ledger.Statement
	}{
		"for a moment":          {fed.Period / 2, fed.Period/2 - time.Second, closeVote},
		"in the middle half":    {fed.Period, fed.Period / 4, stallVote},
		"into the last quarter": {fed.Period * 2 / 5, 0, stallVote},
	} {
		withServer(t, name, func(s *testServer) {
			got, _ := s.vote(func(left time.Duration) bool {
				s.SetFrontsDown(silence(c.from, c.to)(left))
				return false
			})
			if got != c.want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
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
		s.admitUnseen(newSubmission(1, 'a'))
		s.ReachedTip()
		if !s.Repairing() {
			s.T.Error("it lacks a seed that it may have promised, and does not say so")
		}
	})
}

// The log stands still from the first uploads on, and the server goes on hearing its peers.
func TestASlowLogCostsNoRoundUnlessClientsWereKeptOut(t *testing.T) {
	defer func(usual *federationtest.Federation) { fed = usual }(fed)
	period := fed.Period
	within := func(from, to time.Duration, do func(*testServer, bool)) func(*testServer, time.Duration) {
		return func(s *testServer, left time.Duration) { do(s, silence(from, to)(left)) }
	}
	when := func(note func(*testServer)) func(*testServer, bool) {
		return func(s *testServer, now bool) {
			if now {
				note(s)
			}
		}
	}
	nothing := func(*testServer, time.Duration) {}
	for name, c := range map[string]struct {
		tables federation.Tables
		lasts  time.Duration
		happen func(*testServer, time.Duration)
		want   ledger.Statement
	}{
		"slow":                 {federation.Factored, period * 3 / 4, nothing, closeVote},
		"whole tables":         {federation.Whole, period * 3 / 4, nothing, stallVote},
		"for over a period":    {federation.Factored, period * 7 / 5, nothing, stallVote},
		"a queue that ends":    {federation.Factored, period * 3 / 4, within(period, period/4, when((*testServer).NoteLateSpare)), closeVote},
		"a queue of spares":    {federation.Factored, period * 3 / 4, within(period, 0, when((*testServer).NoteLateSpare)), stallVote},
		"a queue of others":    {federation.Factored, period * 3 / 4, within(period, 0, when((*testServer).NoteLateHandshake)), stallVote},
		"a queue, and no more": {federation.Factored, 0, within(period, 0, when((*testServer).NoteLateSpare)), closeVote},
		"briefly full":         {federation.Factored, period * 3 / 4, within(period/3, period/3-time.Second, (*testServer).SetFrontsDown), stallVote},
		"full at the end":      {federation.Factored, period * 3 / 4, within(period/8, period/16, (*testServer).SetFrontsDown), stallVote},
		"stalled at the end":   {federation.Factored, period * 3 / 4, within(period/8, period/16, (*testServer).SetDeclining), stallVote},
	} {
		fed = federationtest.New(federationtest.Options{Seed: "stand", Tables: c.tables})
		withServer(t, name, func(s *testServer) {
			s.log(nil)
			s.Backdate(3 * period)
			got, _ := s.vote(func(left time.Duration) bool {
				s.NoteInTouch(time.Now().Add(-3 * time.Second))
				c.happen(s, left)
				if _, stalled := s.Health(); stalled && c.want == closeVote {
					s.T.Fatalf("it turns clients away with %v left", left)
				}
				for _, own := range submitted[ledger.Roster](s) { // of its contributions
					s.Apply(own, 1)
				}
				from := min(c.lasts, period*9/10)
				return silence(from, from-c.lasts)(left)
			})
			if got != c.want {
				s.T.Errorf("it voted %#v", got)
			}
		})
	}
}

func TestAnAuditThatGoesOnIsNotGivenUp(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.config.Monitor = s.Host // which does not mind giving up
		s.restart()
		s.log(closeVote, five...)
		run := func(d time.Duration) bool {
			for end := time.Now().Add(d); time.Now().Before(end); {
				s.log(nil)
			}
			return submitted[ledger.GiveUp](s) != nil
		}
		for step := range 4 {
			if gaveUp := run(fed.Period * 9 / 10); gaveUp != (step == 3) {
				s.T.Errorf("after step %d, it has given up: %v", step, gaveUp)
			}
			s.round.Locked(func() { s.round.MarkStage("step") })
		}
	})
}

func TestAnEntrySaysWhetherItHasTakenAClaim(t *testing.T) {
	useFactored(t)
	withServer(t, "", func(s *testServer) {
		s.upload(1, s.uploadOf(newSubmission(1, 'a')))
		for client, want := range map[uint32]wire.Reply{1: wire.Admitted, 2: wire.Refused} {
			conn := new(roundtest.Conn)
			s.HandleOffer(&round.Client{Key: roundtest.ClientKey(client).Public().(ed25519.PublicKey), Conn: conn}, &wire.Offer{Round: number}, false)
			if got := conn.Heard()[0].(*wire.UploadReply).Reply; got != want {
				s.T.Errorf("client %d was told %v", client, got)
			}
		}
	})
}

// No silence is an outage, but three blocks take nine seconds. Callers queue all the time.
func TestTrapASwampedServerDoesNotVouch(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		got, _ := s.vote(func(left time.Duration) bool {
			s.NoteLateSpare()
			return left%(3*time.Second) > 400*time.Millisecond
		})
		if got != stallVote {
			s.T.Errorf("it voted %#v", got)
		}
	})
}

// This server has no queue, but its peers may have lost callers in theirs.
func TestTrapBesideASlowLogFiveMustVouchToTheEnd(t *testing.T) {
	for declining, want := range map[int]ledger.Statement{2: closeVote, 3: stallVote} {
		withServer(t, "", func(s *testServer) {
			peers := []int{2, 3, 4, 5, 6, 7}
			s.vouch(true, false, peers[:declining]...)
			s.vouch(true, true, peers[declining:]...)
			if got, _ := s.awaitVote(func(left time.Duration) bool { return left%(3*time.Second) > 400*time.Millisecond }); got != want {
				s.T.Errorf("beside %d that decline, it voted %#v", declining, got)
			}
		})
	}
}

func TestOnlyABlockAtAHealthyServerBringsAVoteToGiveUp(t *testing.T) {
	useFactored(t)
	for name, pass := range map[string]func(*testServer){
		"in touch, with no block": func(s *testServer) { s.NoteInTouch(time.Now()); s.Recheck(); s.quiesce() },
		"unable to write":         func(s *testServer) { s.OtherWriteFails.Store(true); s.log(nil) },
	} {
		withServer(t, name, func(s *testServer) { // whose monitor fails the test at such a vote
			s.log(closeVote, five...)
			began := time.Now()
			for time.Since(began) < fed.Period/2 {
				s.log(nil)
			}
			for time.Since(began) < fed.Period*5/4 {
				pass(s)
			}
		})
	}
}

func TestAnOutageCountsBeforeTheManagerHasSeenItsEnd(t *testing.T) {
	useFactored(t)
	// The log is silent throughout. The server is in touch with its peers at first, and then cut off.
	silent := func(s *testServer, inTouch, cutOff time.Duration) {
		for end := time.Now().Add(inTouch); time.Now().Before(end); s.quiesce() {
			s.NoteInTouch(time.Now())
		}
		s.sleep(cutOff)
	}
	for name, test := range map[string]func(*testServer){
		"it does not give up": func(s *testServer) { // or its monitor fails the test
			s.log(closeVote, five...)
			for end := time.Now().Add(fed.Period / 2); time.Now().Before(end); {
				s.log(nil)
			}
			silent(s, fed.Period*3/4, fed.Period/2)
			s.log(nil)
		},
		"it does not vouch": func(s *testServer) {
			for time.Until(s.round.Terms.Deadline) > fed.Period/2 {
				s.log(nil)
			}
			silent(s, fed.Period/3, fed.Period/2)
			if s.log(nil); len(s.declined) == 0 {
				s.T.Error("it has vouched")
			}
		},
	} {
		withServer(t, name, func(s *testServer) {
			s.config.Scheduler = managerLast{s.config.Scheduler}
			s.restart()
			test(s)
		})
	}
}
