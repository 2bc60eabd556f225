package round_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A client sends two headers. This server holds one, and is still trying to write it when the other
// is admitted and repaired. A restart takes the client's last record, so that must be the admitted one.
func TestTheAdmittedHeaderIsWrittenLast(t *testing.T) {
	for wait := time.Duration(0); wait < round.Tick; wait += round.Tick / 5 {
		withServer(t, fmt.Sprint("room after ", wait), func(s *testServer) {
			loser, admitted := newSubmission(1, 'a'), newSubmission(1, 'b')
			s.repairs, s.latency = true, round.Tick/3
			s.serveSeedsOf(admitted)
			s.DiskFull.Store(true)
			s.HandleForward(2, s.forward(loser))
			s.quiesce()
			s.admit(admitted)
			time.Sleep(wait)
			s.DiskFull.Store(false)
			s.quiesce()
			s.wantLastRecord(admitted)
		})
	}
}

func TestARepairSavesItsSeedsAtOnce(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.serveSeedsOf(p)
		s.admit(p)
		s.repair(s.round.SeedsGoal(), p)
		s.wantLastRecord(p)
	})
}

// serveSeedsOf has the peers answer every request for a repair with that submission.
func (s *testServer) serveSeedsOf(p testSubmission) {
	s.Do(func() {
		s.replies = func(from int, request wire.Message) []wire.Message {
			if _, is := request.(*wire.WantHeld); !is {
				return nil
			}
			reply := p.repairReply(from)
			reply.Attachment = nil
			return []wire.Message{reply}
		}
	})
}

func (s *testServer) wantLastRecord(p testSubmission) {
	s.T.Helper()
	s.Do(func() {
		if records := s.Records["held"]; len(records) == 0 || !bytes.HasSuffix(records[len(records)-1], p.Header.Bytes()) {
			s.T.Errorf("the last of %d records is not the admitted header's", len(records))
		}
	})
}
