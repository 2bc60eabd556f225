package server_test

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A forgedBatch is one that the test has packed in a server's name.
type forgedBatch struct {
	*batch.Batch
	subs []*submission.Submission
}

// packAs plays a lying entry, which packs submissions without checking them.
func (g *testCluster) packAs(entry int, subs ...*submission.Submission) {
	h := subs[0].Header
	b := g.batchFormat(h.Round, len(h.Claim)).Pack(entry, subs)
	roster := ledger.Roster{Roster: *b.Roster()}
	g.update(func() {
		g.forged = append(g.forged, forgedBatch{b, subs})
		g.statements = append(g.statements, ledger.Signed{From: entry, Statement: roster})
		g.submitters[entry](ledger.Sign(g.fed, g.Secrets.Key(entry), roster))
	})
}

func (g *testCluster) batchFormat(round uint64, claim int) batch.Format {
	return batch.Format{Federation: g.fed.ID(), Round: round, Life: submission.Life(g.fed.Period), Claim: claim}
}

// serveForged sends what a peer's request asks of an entry's forged batches. The real server then sends the rest.
func (g *testCluster) serveForged(entry, peer int, request wire.Message, conn wire.Sender) {
	g.mu.Lock()
	forged := slices.DeleteFunc(slices.Clone(g.forged), func(b forgedBatch) bool { return b.Entry != entry })
	g.mu.Unlock()
	for _, b := range forged {
		switch m := request.(type) {
		case *wire.WantBatches:
			if slices.Contains(m.Hashes, b.Hash) {
				conn.Send(&wire.Batch{Hash: b.Hash, Body: b.Body, Packets: batch.PacketsFor(b.subs, peer)})
			}
		case *wire.WantFragments:
			for _, sub := range b.subs {
				if !m.Repair && slices.Contains(m.Claims, wire.ClaimID{Client: sub.Header.Client, Hash: sub.Header.Hash()}) {
					fragment := make(field.Vector, share.FragmentLen(len(field.Elements(sub.Body))))
					share.Fragment(fragment, field.Elements(sub.Body), peer)
					conn.Send(&wire.Fragment{Client: sub.Header.Client, Bytes: fragment.Bytes()})
				}
			}
		}
	}
}
