package whole

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// lag has some entries each take so long over a claim of the client with the entry's number.
func (s *testServer) lag(w *wholeTable, d time.Duration, entries ...int) {
	for _, entry := range entries {
		s.Do(func() { s.busyUntil[entry] = time.Now().Add(d) })
		s.post(entry, newSubmission(w.scheme, uint32(entry)))
	}
}

// admitHeldBack admits a claim whose entry never answers.
func (s *testServer) admitHeldBack(w *wholeTable) {
	s.Do(func() { s.busyUntil[6] = time.Now().Add(never) })
	s.admit(newSubmission(w.scheme, 6))
}

// timeToAsk returns how long the round waits before its first pull or repair, in whole seconds.
func (s *testServer) timeToAsk(w *wholeTable, repair bool) time.Duration {
	for start := time.Now(); time.Since(start) < 2*testPeriod; time.Sleep(tick) {
		if asked := s.asked(w, repair); len(asked) > 0 {
			return asked[0].at.Sub(start).Round(time.Second)
		}
	}
	return never
}

func (s *testServer) sleepUntilLeft(d time.Duration) {
	time.Sleep(time.Until(s.older.r.Terms.Deadline) - d)
}

func offer(w *wholeTable, again bool) wire.Reply {
	return underLock(w, func() wire.Reply { clear(w.invited); return w.Offer(1, again) })
}

// Any one of these is enough, so neither a stalled log nor a slow clock keeps clients out.
func TestANewerRoundStartsTakingUploads(t *testing.T) {
	for name, event := range map[string]func(*testServer){
		"at the older one's deadline": func(*testServer) { time.Sleep(time.Millisecond) },
		"at its close":                (*testServer).closeOlder,
		"when it is published":        (*testServer).publishOlder,
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				s.lag(s.newer, 0, 1) // a liar can take them sooner
				s.sleepUntilLeft(time.Millisecond)
				if offer(s.older, false) != wire.Send || offer(s.newer, false) != wire.Early || len(s.asked(s.newer, false)) > 0 {
					s.T.Fatal("it is not the older round alone that takes uploads")
				}
				event(s)
				if offer(s.newer, false) != wire.Send || s.timeToAsk(s.newer, false) > time.Second {
					t.Error("it is still not the newer round that takes uploads")
				}
			})
		})
	}
}

func TestAnUploadIsDeclinedOnlyForADelayThatMatters(t *testing.T) {
	four := []int{1, 2, 3, 4}
	for name, test := range map[string]struct {
		entries           []int
		lag, waited, left time.Duration
		first, second     wire.Reply
	}{
		"congestion":           {four, never, testPeriod / 10, 10 * time.Second, wire.Send, wire.Stalled},
		"a shorter delay":      {four, never, testPeriod/10 - time.Millisecond, 10 * time.Second, wire.Send, wire.Send},
		"three entries":        {four[:3], never, testPeriod / 2, time.Second, wire.Send, wire.Send},
		"past congestion":      {four, 10 * time.Second, 10*time.Second + tick, time.Second, wire.Send, wire.Send},
		"beyond the deadline":  {four, never, 2 * time.Second, time.Second, wire.Stalled, wire.Stalled},
		"a link that keeps up": {four, never, lateAfter - time.Millisecond, -tick, wire.Send, wire.Send},
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				s.sleepUntilLeft(test.left + test.waited)
				s.lag(s.older, test.lag, test.entries...)
				time.Sleep(test.waited)
				if first, second := offer(s.older, false), offer(s.older, true); first != test.first || second != test.second {
					t.Errorf("the reply to a first upload is %d, and to a second %d", first, second)
				}
			})
		})
	}
}

// A server whose own link has room would otherwise take everyone's second uploads.
func TestASecondUploadIsDeclinedWhileThreePeersLinksAreFull(t *testing.T) {
	const delay = 5 * time.Second
	withServer(t, func(s *testServer) {
		for peer := 1; peer <= 3; peer++ {
			if offer(s.older, true) != wire.Send {
				t.Errorf("it is declined on the word of %d", peer-1)
			}
			s.HandleRequest(s.T.Context(), peer, &wire.WantFragments{Round: testScheme.Round, Delay: uint32(delay.Milliseconds())}, nil)
		}
		if time.Sleep(delay - tick); offer(s.older, true) != wire.Stalled || offer(s.older, false) != wire.Send {
			t.Error("want only the second declined")
		}
		if time.Sleep(tick); offer(s.older, true) != wire.Send {
			t.Error("it is declined for a delay that has passed")
		}
		s.lag(s.older, never, 1, 2, 3, 4)
		time.Sleep(delay)
		if s.lag(s.older, 0, 5); int64(s.asked(s.older, false)[4].Delay) != delay.Milliseconds() {
			t.Error("it does not report its own delay")
		}
	})
}

func TestRepairWaitsForAFullLinkButNotForLiars(t *testing.T) {
	for name, test := range map[string]struct {
		two, third time.Duration // for how long the other entries lag
		want       time.Duration
	}{
		"its entry alone":              {0, 0, testPeriod / 10},
		"three entries":                {never, 0, testPeriod / 10}, // two liars, and one whose own link is slow
		"a full link":                  {20 * time.Second, 20 * time.Second, 20*time.Second + testPeriod/10},
		"three go on after the fourth": {never, 10 * time.Second, 10*time.Second + testPeriod/10},
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				s.lag(s.older, test.two, 1, 2)
				s.lag(s.older, test.third, 3)
				s.admitHeldBack(s.older)
				if got := s.timeToAsk(s.older, true); got != test.want {
					t.Errorf("repair began after %v, want %v", got, test.want)
				}
			})
		})
	}
}

func TestAfterTheCloseRepairWaitsOnlyForAFullLink(t *testing.T) {
	for others, want := range map[int]time.Duration{2: 0, 3: testPeriod / 2} {
		withServer(t, func(s *testServer) {
			s.lag(s.older, never, five[:others]...)
			s.admitHeldBack(s.older)
			time.Sleep(lateAfter)
			s.closeOlder()
			if got := s.timeToAsk(s.older, true); got != want {
				t.Errorf("with %d more entries late, repair began after %v, want %v", others, got, want)
			}
		})
	}
}

func TestAWithheldFragmentIsRepairedAsSoonAsTheLinkHasRoom(t *testing.T) {
	for _, full := range []time.Duration{0, 10 * time.Second} {
		withServer(t, func(s *testServer) {
			s.lag(s.older, lateAfter+full, 1, 2, 3, 4)
			time.Sleep(lateAfter)
			s.admit(newSubmission(testScheme, 6))
			if got := s.timeToAsk(s.older, true); got != full {
				t.Errorf("repair began after %v, want %v", got, full)
			}
		}, withholding)
	}
}

func TestAFullLinkIsLeftToTheOlderRound(t *testing.T) {
	nothing, repair := func(*testServer) {}, func(s *testServer) { s.admit(newSubmission(testScheme, 6)) }
	for name, test := range map[string]struct {
		entries       int
		left          time.Duration     // when they stop lagging
		before, after func(*testServer) // a second before the older round's deadline, and 5 s after
		want          time.Duration
	}{
		"until it is published":       {4, time.Second, nothing, (*testServer).publishOlder, 5 * time.Second},
		"or for half a period":        {4, time.Second, nothing, (*testServer).closeOlder, testPeriod / 2},
		"not for three entries":       {3, time.Second, nothing, nothing, 0},
		"the link was full lately":    {4, testPeriod/10 - 3*tick, nothing, nothing, testPeriod / 2},
		"the link was full earlier":   {4, testPeriod / 10, nothing, nothing, 0},
		"repairs keep it full":        {4, testPeriod / 2, repair, nothing, testPeriod / 2},
		"repairs do not make it full": {0, testPeriod / 2, repair, nothing, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withServer(t, func(s *testServer) {
				s.sleepUntilLeft(test.left + 2*lateAfter)
				s.lag(s.older, 2*lateAfter, five[:test.entries]...)
				s.sleepUntilLeft(time.Second)
				test.before(s)
				s.sleepUntilLeft(0)
				if declined := offer(s.newer, false) == wire.Stalled; declined != (test.want > 0) {
					t.Errorf("an upload is declined: %v", declined)
				}
				time.AfterFunc(5*time.Second-tick, func() { test.after(s) })
				s.admitHeldBack(s.newer)
				if pull := s.timeToAsk(s.newer, false); pull != test.want || offer(s.newer, false) != wire.Send {
					t.Errorf("a pull waited %v, want %v, and then uploads taken", pull, test.want)
				}
				if repair := s.timeToAsk(s.newer, true); repair != testPeriod/10 {
					t.Errorf("the entry got %v before the repair", repair)
				}
			}, withholding)
		})
	}
}

func TestNoFragmentMovesWhileTheLogIsStalled(t *testing.T) {
	for name, waited := range map[string]func(*testServer, testSubmission) time.Duration{
		"a repair": func(s *testServer, p testSubmission) time.Duration { s.admit(p); return s.timeToAsk(s.older, true) },
		"a peer's pull": func(s *testServer, p testSubmission) time.Duration {
			start := time.Now()
			if s.upload(p, p.Body); s.served(p.id(), false) == nil {
				return never
			}
			return time.Since(start)
		},
	} {
		withServer(t, func(s *testServer) {
			time.AfterFunc(4*time.Second, func() { s.BlockApplied(nil) })
			if got := waited(s, newSubmission(testScheme, 1)); got != 4*time.Second {
				t.Errorf("%s waited %v, and the log spoke after 4s", name, got)
			}
		}, withholding, func(s *testServer) { s.logStalled = true })
	}
}
