package whole

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
)

// sleepToDeadline logs the server's own rosters meanwhile, or the close would wait for them.
func (s *testServer) sleepToDeadline(after time.Duration) {
	for end := s.older.r.Terms.Deadline.Add(after); time.Until(end) > 0; time.Sleep(min(time.Until(end), time.Second)) {
		for _, roster := range submitted[ledger.Roster](s) {
			s.log(roster, self)
		}
	}
}

func (s *testServer) passAll(b *batch.Batch, servers ...int) {
	answer := ledger.Answer{Batch: b.Hash}
	for place := range b.Len() {
		answer.Passed.Add(place)
	}
	s.log(ledger.Answers{Round: roundtest.Round, Answers: []ledger.Answer{answer}}, servers...)
}

// cutOff has entry 1 answer no pull.
func cutOff(s *testServer) { s.busyUntil[1] = time.Now().Add(never) }

func TestAClaimThatLacksOnlyThisServersPassIsRebuilt(t *testing.T) {
	falsely := func(s *testServer) {
		cutOff(s)
		s.lend = func(peer int, p testSubmission) []byte { return p.fragment(min(peer, 3)) }
	}
	spoiling := func(s *testServer) {
		s.cut = func(_ int, p testSubmission) ([]byte, error) { return p.fragment(1), nil }
	}
	for name, c := range map[string]struct {
		setUp          func(*testServer)
		early, late    []int // who passes it, before the deadline and after
		misnamed, want bool
		requests       int
	}{
		"the entry is cut off":       {cutOff, []int{1, 2, 3, 4}, nil, false, true, 3},
		"it has lost the body":       {withholding, []int{1, 2, 3, 4}, nil, false, true, 3},
		"the fourth pass is late":    {cutOff, []int{1, 2, 3}, []int{4}, false, true, 3},
		"it has three passes":        {cutOff, []int{1, 2, 3}, nil, false, false, 0},
		"none is the entry's":        {cutOff, []int{2, 3, 4, 5}, nil, false, false, 0},
		"the entry sent a wrong one": {spoiling, []int{1, 2, 3, 4}, nil, false, false, 0},
		"a holder lies":              {falsely, []int{1, 2, 3, 4}, nil, false, false, 3},
		"the header names another":   {cutOff, []int{1, 2, 3, 4}, nil, true, false, 3},
	} {
		p := newSubmission(testScheme, 1)
		if c.misnamed {
			p.Declaration.FragmentHashes[self-1][0]++
			p.Finish()
		}
		withServer(t, func(s *testServer) {
			b := s.post(1, p)
			s.passAll(b, c.early...)
			if s.sleepToDeadline(-time.Second); len(s.asked(s.older, true)) > 0 {
				t.Errorf("%s: it asked before the deadline", name)
			}
			s.sleepToDeadline(testPeriod / 5)
			s.passAll(b, c.late...)
			s.sleepToDeadline(testPeriod / 2)
			if asked := len(s.asked(s.older, true)); s.passes(b) != c.want || (s.fragment(p) != nil) != c.want || asked != c.requests {
				t.Errorf("%s: it passed the claim: %v, after %d requests", name, s.passes(b), asked)
			}
		}, c.setUp)
	}
}

// The quota of answers has room for three to a roster.
func TestTrapALyingEntryGetsFewClaimsRebuiltAndOneMoreAnswer(t *testing.T) {
	parts := submissions(150)
	withServer(t, func(s *testServer) {
		b := s.post(1, parts...)
		s.passAll(b, 1, 2, 3, 4)
		s.sleepToDeadline(testPeriod / 2)
		asked := 0
		for _, request := range s.asked(s.older, true) {
			asked += len(request.Claims)
		}
		answers := map[string]bool{} // one that is not logged is submitted again
		for _, e := range submitted[ledger.Answers](s) {
			for _, a := range e.Answers {
				if a.Batch == b.Hash {
					answers[string(a.Passed)] = true
				}
			}
		}
		if asked != 3*128 || len(answers) != 1 {
			t.Errorf("it asked for %d fragments, and made %d answers", asked, len(answers))
		}
	}, withholding)
}

func TestAPendingFragmentIsLentOnlyAFewTimesAroundTheDeadline(t *testing.T) {
	withServer(t, func(s *testServer) {
		p, other := newSubmission(testScheme, 1), newSubmission(testScheme, 2)
		s.post(1, p, other)
		s.sleepToDeadline(-time.Second)
		for i := range 4 {
			if lent := bytes.Equal(s.served(p.id(), true), p.fragment(self)); lent != (i < 3) || s.served(p.rival().id(), true) != nil {
				t.Errorf("request %d: it was lent: %v", i, lent)
			}
		}
		if sent := underLock(s.older, func() int { return s.older.sent[0] }); sent != 0 {
			t.Errorf("that took %d from the budget for admitted claims", sent)
		}
		if s.closeOlder(); s.served(other.id(), true) != nil {
			t.Error("one was lent after the close")
		}
	})
}
