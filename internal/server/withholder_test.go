package server

import (
	"io"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestAWithholderSubmitsOnlyWhatTheLedgerWillTake(t *testing.T) {
	l, queue := ledger.New(federationtest.New(federationtest.Options{}).Federation), withholdingQueue{self: 1}
	l.Apply(time.Now(), []ledger.Signed{{From: 1, Statement: ledger.Withholding{Round: 9, Post: 1, Serial: 2, Reason: "why"}}})
	if due := queue.due(l, withhold.List{{Round: 9, Post: 1}: {Reason: "older", Serial: 1}}); len(due) > 0 {
		t.Errorf("it spends its quota on %v, which the ledger refuses", due)
	}
	list := withhold.List{}
	for _, c := range []struct{ listed, due int }{{1, 1}, {1, 0}, {1000, ledger.WithholdingsPerRound - 1}, {1000, 0}} {
		for post := len(list) + 1; post <= c.listed; post++ {
			list.Set(archive.Place{Round: 1, Post: post}, "why")
		}
		if due := queue.due(l, list); len(due) != c.due {
			t.Errorf("of %d it submits %d, and not %d", c.listed, len(due), c.due)
		}
	}
}

func TestAWithholderLetsNoRoundOutBeforeItsLogIsCurrent(t *testing.T) {
	s, fed := idleServer(t)
	must.Get(0, s.archive.Append(recordtest.New(fed).Publish("a text")))
	s.served.withholder.keeper = withhold.NewKeeper(t.TempDir() + "/" + withhold.File)
	must.Get(0, s.served.withholder.keeper.Apply(s.archive))
	view := func(n uint64) error { return s.served.View(n, func(*io.SectionReader) error { return nil }) }
	if _, err := s.served.Bytes(0); err != archive.ErrUnconfirmed || view(0) != archive.ErrUnconfirmed || view(1) != archive.ErrNotFound {
		t.Errorf("a peer gets %v, a reader %v, and one who asks for the next round %v", err, view(0), view(1))
	}
	s.served.withholder.keeper.Learn(nil)
	if _, err := s.served.Bytes(0); err != nil || view(0) != nil {
		t.Errorf("once it knows, a peer gets %v, and a reader %v", err, view(0))
	}
}
