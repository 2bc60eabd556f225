package whole

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestAnEntryCutsTheAskersFragmentOfTheVeryClaim(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		s.upload(p, p.Body)
		for range 2 { // as after a broken connection
			if !bytes.Equal(s.served(p.id(), false), p.fragment(1)) {
				t.Error("it did not send server 1's fragment")
			}
			clear(wire.NewBuffer(len(p.Body)))
		}
		if s.served(p.rival().id(), false) != nil || s.served(wire.ClaimID{Client: 2}, false) != nil {
			t.Error("it sent a fragment of a claim that it does not have")
		}
		if time.Sleep(time.Second); len(submitted[ledger.Answers](s)) > 0 {
			t.Error("it passed a claim that is in no roster of the ledger")
		}
		s.log(submitted[ledger.Roster](s)[0], self)
		if time.Sleep(time.Second); len(submitted[ledger.Answers](s)) != 1 || len(s.asked(s.older, false)) > 0 {
			t.Error("it did not pass its own client's claim by itself")
		}
	})
}

func TestAClientIsAskedForItsBodyThreeTimesAtMost(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		for range wire.MaxUploads {
			s.upload(p, nil)
		}
		if other := newSubmission(testScheme, 2); s.upload(p, p.Body) != wire.Refused || s.upload(other, other.Body) != wire.Send {
			t.Error("want the fourth offer refused, and another client's taken")
		}
	})
}

// Members can upload claims that nobody pulls.
func TestAFullEntryDropsItsOldestBody(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.older.r.Locked(func() { s.older.maxBodies = 2 })
		parts := submissions(4)
		for _, p := range parts {
			s.upload(p, p.Body)
		}
		for i, p := range parts {
			if kept := s.served(p.id(), false) != nil; kept != (i >= 2) {
				t.Errorf("body %d is kept: %v", i+1, kept)
			}
		}
	})
}

func TestABodyIsKeptUntilAllSevenHaveGivenReceipts(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		s.upload(p, p.Body)
		s.admit(p)
		s.receipt(five...)
		if time.Sleep(time.Second); s.served(p.id(), false) == nil {
			t.Error("it is gone before the last server has it")
		}
		s.receipt(6)
		if time.Sleep(time.Second); s.served(p.id(), false) != nil {
			t.Error("it is still kept")
		}
	})
}
