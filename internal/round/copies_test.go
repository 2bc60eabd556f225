package round_test

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// following returns client 1's submission to the next round, from the folder that made p.
func following(p testSubmission) testSubmission {
	next := newSubmissionFor(fed.ID(), number+1, 1, 'n')
	copy(next.Header.Salt[:len(submission.Name{})], new(p.Header.Hash())[:])
	next.Redraw()
	next.Header.Sign(roundtest.ClientKey(1))
	return next
}

// announces forwards a submission, and reports whether the server then tells the log that it holds it.
func (s *testServer) announces(p testSubmission) (announced bool) {
	s.HandleForward(2, s.forward(p))
	s.quiesce()
	s.Do(func() {
		announced = slices.ContainsFunc(s.Submitted, func(e ledger.Statement) bool {
			holdings, _ := e.(ledger.Holdings)
			return slices.Contains(holdings.Submissions, p.submissionID())
		})
	})
	return announced
}

func TestTrapTwoCopiesOfAFolderAreNotHeldInTurn(t *testing.T) {
	own, other := newSubmission(1, 'a'), newSubmission(1, 'b')
	next, unnamed := following(own), newSubmissionFor(fed.ID(), number+1, 1, 'n')
	for name, test := range map[string]struct {
		before func(*testServer)
		then   testSubmission
		held   bool
	}{
		"its own was lost":          {func(*testServer) {}, next, true},
		"its own is held":           {func(s *testServer) { s.announces(own) }, next, true},
		"its own is admitted":       {func(s *testServer) { s.admit(own) }, next, true},
		"its own comes late":        {func(s *testServer) { s.announces(next) }, own, true},
		"the other's is held":       {func(s *testServer) { s.announces(other) }, next, false},
		"the other's is admitted":   {func(s *testServer) { s.admit(other) }, next, false},
		"the other's is closed in":  {func(s *testServer) { s.admit(other); s.close() }, next, false},
		"the other's comes late":    {func(s *testServer) { s.announces(next) }, other, false},
		"the other's is closed out": {func(s *testServer) { s.announces(other); s.close() }, next, true},
		"it names no header":        {func(s *testServer) { s.announces(other); s.admit(other) }, unnamed, true},
	} {
		withServer(t, name, func(s *testServer) {
			if test.before(s); s.announces(test.then) != test.held {
				s.T.Errorf("held is %v", !test.held)
			}
		})
	}
	withServer(t, "five others have admitted it", func(s *testServer) {
		s.announces(next)
		s.admit(other)
		if s.announces(other); s.holding(other) == nil {
			s.T.Error("it does not take its part")
		}
	})
}

func TestAShutdownDoesNotAuditARoundWithACopy(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		copy(p.Header.Salt[:], "mine")
		p.Redraw()
		p.Header.Sign(roundtest.ClientKey(1))
		s.HandleForward(2, s.forward(p))
		s.admit(p)
		s.close()
		go s.round.Locked(func() {
			s.round.AdmitBefore(newSubmission(1, 'b').submissionID())
			s.round.SubmitAudit(nil)
		})
		for stopped, then := range []func(){func() {}, s.round.Stop} {
			then()
			if s.quiesce(); s.hasSubmitted(ledger.Audited{Round: number, Hash: sha256.Sum256(nil)}) {
				s.T.Fatalf("it has said Audited, after %d stops", stopped)
			}
		}
	})
}

// The ledger has dropped the round before, so only the file can show what was admitted to it.
func TestNoAuditedWithoutReadableAdmissions(t *testing.T) {
	admission := func(name string) []byte { return append([]byte{0, 0, 0, 1}, name...) }
	versioned := func(header string, admissions []byte) []byte {
		b := append([]byte(header), admissions...)
		return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	}
	own, copied := versioned("LWBF\x01", admission("mine")), versioned("LWBF\x01", admission("copy"))
	type test struct {
		file             []byte
		err              error
		audited, damaged bool
	}
	tests := map[string]test{
		"no file":               {nil, nil, true, false},
		"its own":               {own, nil, true, false},
		"its own, unversioned":  {admission("mine"), nil, true, false},
		"a copy's":              {copied, nil, false, false},
		"a copy's, unversioned": {admission("copy"), nil, false, false},
		"unreadable":            {nil, syscall.EIO, false, true},
		"zeros":                 {make([]byte, len(copied)), nil, false, true},
		"a later version":       {versioned("LWBF\x02", admission("mine")), nil, false, true},
	}
	for i := range copied {
		flipped := slices.Clone(copied)
		flipped[i] ^= 1
		tests["a flipped bit "+string(rune('a'+i))] = test{flipped, nil, false, true}
		tests["cut short "+string(rune('a'+i))] = test{copied[:i], nil, false, true}
	}
	for name, test := range tests {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			copy(p.Header.Salt[:], "mine")
			p.Redraw()
			p.Header.Sign(roundtest.ClientKey(1))
			s.HandleForward(2, s.forward(p))
			s.admit(p)
			s.close()
			s.Do(func() { s.Files["before"], s.ReadErr = test.file, test.err })
			go s.round.Locked(func() { s.round.SubmitAudit(nil) })
			audited := func() bool {
				time.Sleep(fed.Period / 2)
				s.quiesce()
				return s.hasSubmitted(ledger.Audited{Round: number, Hash: sha256.Sum256(nil)})
			}
			if audited() != test.audited || s.SawCorruption != test.damaged {
				s.T.Fatalf("audited: %v, and damage reported: %v", audited(), s.SawCorruption)
			}
			if s.Do(func() { s.Files["before"], s.ReadErr = own, nil }); test.damaged && !audited() {
				s.T.Error("it does not read the file again")
			}
		})
	}
}
