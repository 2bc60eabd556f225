package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// The quick peers may be two that pass nothing, and the slow ones then make the quorum. This one takes
// a whole period to fetch an entry's share of 50,000 dealings, of which the entry itself passes none.
func TestASlowPeerLosesNothingOfAFullRound(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("its signatures take 40 s under the race detector")
	}
	const share = 50_000 / federation.Size
	withServer(t, "", func(s *testServer) {
		var enrolments []federation.Enrolment
		for client := uint32(3); client <= share; client++ {
			enrolments = append(enrolments, fed.Invite(client).Enrol(roundtest.ClientKey(client)))
		}
		for some := range slices.Chunk(enrolments, ledger.MaxEnrolments) {
			s.log(ledger.Enrol{Enrolments: some}, 2)
		}
		packets := [federation.Size][]byte{1: make([]byte, submission.PacketSize)}
		for client := uint32(1); client <= share; client++ {
			p := newSubmission(client, 'a')
			if !s.round.Queue(&submission.Submission{Header: p.Header, Dealing: p.Dealing, Packets: packets}) {
				s.T.Fatalf("client %d was turned away", client)
			}
		}
		s.quiesce()
		for i := 0; i < len(submitted[ledger.Roster](s)); i++ {
			s.log(submitted[ledger.Roster](s)[i], 1)
		}
		format := batch.Format{Federation: fed.ID(), Round: number, Life: submission.Life(fed.Period), Claim: 1}
		rosters, claims, packetBytes := submitted[ledger.Roster](s), 0, 0
		for _, roster := range rosters {
			s.sleep(fed.Period / time.Duration(len(rosters)))
			hash := roster.Hash(fed.ID(), 1)
			for _, reply := range s.request(&wire.WantBatches{Round: number, Hashes: [][32]byte{hash}}) {
				claims += must.Get(format.Open(1, hash, reply.(*wire.Batch).Body)).Len()
				packetBytes += len(reply.(*wire.Batch).Packets)
			}
		}
		if claims != share || packetBytes != share*submission.PacketSize {
			s.T.Errorf("it got %d of %d claims, and %d packets", claims, share, packetBytes/submission.PacketSize)
		}
	})
}

// Each request may cost a handshake, if the peer hangs up.
func TestAPeerThatSendsNoBatchIsSeldomAskedAgain(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.log(s.pack(2, newSubmission(1, 'a')).roster(), 2)
		s.sleep(10 * round.HedgeDelay)
		s.Do(func() {
			if s.asked[2] < 2 || s.asked[2] > 12 {
				s.T.Errorf("it was asked %d times", s.asked[2])
			}
		})
	})
}
