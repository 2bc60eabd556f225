package simulation

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Two copies of a folder upload at server 6, for rounds 4 and 5. It gives the first header to servers 1 and 2, and
// the second to 3 and 4, before round 4 closes. Servers 6 and 7 hold both, and name server 5 as absent.
func TestTwoLiarsGetNoHeadersOfTwoCopiesAdmitted(t *testing.T) {
	slowtest.Mark(t)
	for name, oneIsDown := range map[string]bool{"all are up": false, "server 5 is down": true} {
		t.Run(name, func(t *testing.T) {
			if oneIsDown {
				knownbug.Mark(t, "copies-beside-absent")
			}
			playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
				if oneIsDown {
					w.servers[4].gone = true
					w.servers[4].crash(0)
				}
				w.servers[5].fault, w.servers[6].fault, w.honestRate = lies, lies, 1
				member := w.clients[0]
				first, second := w.handMade(member, 4, member.lastHeader), w.handMade(member, 5, member.lastHeader)
				w.drops = func(_, to int, m wire.Message) bool {
					forward, ok := m.(*wire.Forward)
					if !ok {
						return false
					}
					hash := must.Get(submission.ParseHeader(forward.Header)).Hash()
					return hash == first.member.Header && to > 2 && to < 6 || hash == second.member.Header && to <= 2
				}
				w.runUntil(w.rounds[4].Terms.Deadline.Add(-3 * time.Second))
				for _, u := range []*upload{first, second} {
					conn := member.dial(w.servers[5])
					conn.Send(&wire.Offer{Header: u.Header.Bytes()})
					conn.Send(&wire.Packets{Sealed: u.Packets[:]})
					w.runUntil(w.now.Add(time.Second))
					for _, liar := range w.servers[5:] {
						liar.run.submitUnchecked(ledger.Holdings{Round: u.Header.Round, Submissions: []receipt.SubmissionID{u.member}})
						liar.run.submitUnchecked(ledger.Absent{Round: u.Header.Round, Servers: 0b10000})
					}
				}
				w.awaitRound(5)
				w.require(admits(w.rounds[5], second.member), "the script has not got the second header admitted")
				w.require(!admits(w.rounds[4], first.member), "promise 4: the headers of both copies are admitted")
			})
		})
	}
}
