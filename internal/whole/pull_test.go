package whole

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// passedWith reports whether the server passes a claim whose entry sends this fragment. It must blame nobody.
func passedWith(t *testing.T, p testSubmission, fragment []byte) (passed bool) {
	withServer(t, func(s *testServer) {
		b := s.post(1, p)
		time.Sleep(5 * time.Second)
		if passed = s.passes(b); passed != (s.fragment(p) != nil) || len(s.asked(s.older, false)) != 1 {
			t.Errorf("it passed the claim: %v; it has %d bytes; it asked %d times", passed, len(s.fragment(p)), len(s.asked(s.older, false)))
		}
		s.WantLies()
	}, func(s *testServer) { s.cut = func(int, testSubmission) ([]byte, error) { return fragment, nil } })
	return passed
}

func TestAClaimPassesOnlyWithItsFragment(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for name, fragment := range map[string][]byte{
		"": p.fragment(self), "a wrong one": corrupt(p.fragment(self)), "a short one": p.fragment(self)[field.ElementSize:],
		"another's": p.fragment(3), "an empty one": {}, "none": nil,
	} {
		if passed := passedWith(t, p, fragment); passed != (name == "") {
			t.Errorf("%q passed: %v", name, passed)
		}
	}
}

// A hostile client's header can name fragments of any length.
func TestAFragmentMustFitTheRound(t *testing.T) {
	larger := testScheme
	larger.Shape = table.ShapeFor(100)
	if p := newSubmission(larger, 1); passedWith(t, p, p.fragment(self)) {
		t.Error("a fragment of a larger table passed")
	}
	p := newSubmission(testScheme, 1)
	clear(p.Ciphertext) // so that an empty fragment fits the sketches
	p.Declaration.FragmentHashes[self-1] = upload.HashFragment(p.Header, self, nil)
	if p.Finish(); passedWith(t, p, []byte{}) {
		t.Error("an empty fragment passed")
	}
}

func TestAnEntryThatSpoilsOrHoldsBackKeepsNobodyOut(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		spoilt, heldBack, honest := s.post(1, p), s.post(2, p), s.post(3, p)
		if time.Sleep(2 * tick); s.passes(spoilt) || s.passes(heldBack) || !s.passes(honest) {
			t.Error("want the third entry's item passed at once, and no other")
		}
	}, func(s *testServer) {
		s.busyUntil[2] = time.Now().Add(never)
		s.cut = func(entry int, p testSubmission) ([]byte, error) {
			return p.fragment(map[int]int{1: 1, 3: self}[entry]), nil
		}
	})
}

func TestAFragmentIsPulledOnceWhateverEntriesHaveIt(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		first, second := s.post(1, p), s.post(2, p)
		time.Sleep(time.Second)
		s.admit(p)
		if time.Sleep(time.Second); !s.passes(first) || !s.passes(second) || len(s.asked(s.older, false)) != 1 {
			t.Errorf("want both passed after one request, and got %d requests", len(s.asked(s.older, false)))
		}
	})
}

// Two censors could otherwise keep the client out.
func TestAPullOutlastsBrokenConnections(t *testing.T) {
	withServer(t, func(s *testServer) {
		p, began, passed := newSubmission(testScheme, 1), time.Now(), false
		s.post(1, p)
		s.older.r.Locked(func() { s.older.Judge(s.T.Context(), 1, []submission.Header{*p.Header}, func(int) { passed = true }) })
		if lacked := time.Since(began).Truncate(time.Second); !passed || lacked != 10*time.Second || len(s.asked(s.older, false)) > 25 {
			t.Errorf("the entry was lacking for %v, and got %d requests; the claim passed: %v", lacked, len(s.asked(s.older, false)), passed)
		}
	}, func(s *testServer) {
		mended := time.Now().Add(10 * time.Second)
		s.cut = func(_ int, p testSubmission) ([]byte, error) {
			if time.Now().Before(mended) {
				return nil, errBroken
			}
			return p.fragment(self), nil
		}
	})
}

func TestAnEntryIsNotLackingForAClientThatGotInElsewhere(t *testing.T) {
	withServer(t, func(s *testServer) {
		p, began := newSubmission(testScheme, 1), time.Now()
		s.post(1, p)
		time.AfterFunc(time.Second, func() { s.admit(p) })
		s.older.r.Locked(func() { s.older.Judge(s.T.Context(), 1, []submission.Header{*p.Header}, func(int) {}) })
		if time.Since(began) > 2*time.Second {
			t.Errorf("it was lacking for %v", time.Since(began))
		}
	}, func(s *testServer) { s.busyUntil[1] = time.Now().Add(10 * time.Second) })
}

func TestNothingIsPulledThatMissedTheClose(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.post(1, newSubmission(testScheme, 1))
		s.closeOlder()
		if time.Sleep(5 * time.Second); len(s.asked(s.older, false)) != 1 {
			t.Errorf("it asked %d times", len(s.asked(s.older, false)))
		}
	}, func(s *testServer) { s.cut = func(int, testSubmission) ([]byte, error) { return nil, errBroken } })
}

func TestRequestsToOneEntryAreBounded(t *testing.T) {
	withServer(t, func(s *testServer) {
		parts := submissions(wire.MaxFragments + streams)
		last := s.post(1, parts[:wire.MaxFragments+1]...)
		for _, p := range parts[wire.MaxFragments+1:] {
			time.Sleep(2 * tick)
			last = s.post(1, p)
		}
		if time.Sleep(time.Second); len(s.asked(s.older, false)) != streams {
			t.Errorf("%d requests are open", len(s.asked(s.older, false)))
		}
		if time.Sleep(10 * time.Second); !s.passes(last) {
			t.Error("the last claim never had its turn")
		}
	}, func(s *testServer) { s.busyUntil[1] = time.Now().Add(10 * time.Second) })
}

// A member can give each entry another claim.
func TestOneFragmentIsKeptOfEachClient(t *testing.T) {
	for name, busy := range map[string]time.Duration{"one after the other": 0, "pulled at once": time.Second} {
		withServer(t, func(s *testServer) {
			first := newSubmission(testScheme, 1)
			second := first.rival()
			s.post(1, first)
			b := s.post(2, second)
			if time.Sleep(3 * time.Second); s.fragment(first) == nil || s.passes(b) {
				t.Errorf("%s: the first fragment did not stay", name)
			}
			s.admit(second)
			if time.Sleep(5 * time.Second); s.fragment(second) == nil || len(s.asked(s.older, true)) > 0 {
				t.Errorf("%s: the admitted fragment was not pulled", name)
			}
		}, func(s *testServer) { s.busyUntil[1], s.busyUntil[2] = time.Now().Add(busy), time.Now().Add(2*busy) })
	}
}

func TestALateFragmentDoesNotReplaceTheAdmittedOne(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		s.post(1, p.rival())
		s.admit(p)
		if time.Sleep(2 * time.Second); s.fragment(p) == nil {
			t.Error("it is gone")
		}
	}, func(s *testServer) { s.busyUntil[1] = time.Now().Add(time.Second) })
}

func TestAFragmentThatWasNotAskedForIsALie(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.post(1, newSubmission(testScheme, 1))
		time.Sleep(time.Second)
		s.WantLies("1 request")
	}, func(s *testServer) { s.cut = func(int, testSubmission) ([]byte, error) { return twice, nil } })
}

// Its shares of the clients' keys and claims must go when it does.
func TestAPublishedRoundIsLetGo(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.post(1, newSubmission(testScheme, 1))
		s.publishOlder()
		time.Sleep(time.Minute)
		older := weak.Make(s.older)
		s.older = nil
		runtime.GC()
		if older.Value() != nil {
			t.Error("it is still in memory")
		}
	}, func(s *testServer) { s.busyUntil[1] = time.Now().Add(never) })
}
