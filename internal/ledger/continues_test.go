package ledger

import (
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestALedgerThatHasLostSomethingIsOfAnotherHistory(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 3)
	w.finish(2, published)
	*w.latest.edit(0), w.clients.edit(1).ban = submission.Admission{Round: 2, Header: [4]byte{1}}, federation.Excluded
	w.newsrooms[0].Version, w.newsrooms[0].Cancelled = 2, Serials{{10, 20}}
	for name, c := range map[string]struct {
		change    func(*Ledger)
		continues bool
	}{
		"nothing has happened":   {func(*Ledger) {}, true},
		"a member has joined":    {func(l *Ledger) { l.addClient(client{}) }, true},
		"a member was removed":   {func(l *Ledger) { l.clients.edit(1).ban, l.clients.edit(2).ban = federation.Removed, federation.Removed }, true},
		"a later admission":      {func(l *Ledger) { *l.latest.edit(0) = submission.Admission{Round: 3} }, true},
		"more was cancelled":     {func(l *Ledger) { l.newsrooms[0].Cancelled = Serials{{1, 2}, {9, 30}} }, true},
		"a round is open again":  {func(l *Ledger) { l.numClosed-- }, false},
		"a member is gone":       {func(l *Ledger) { l.clients.pop() }, false},
		"another key":            {func(l *Ledger) { l.clients.edit(2).key[0]++ }, false},
		"another invitation":     {func(l *Ledger) { l.clients.edit(2).serial++ }, false},
		"a ban is lifted":        {func(l *Ledger) { l.clients.edit(1).ban = 0 }, false},
		"an admission is undone": {func(l *Ledger) { l.latest.edit(0).Round-- }, false},
		"another header":         {func(l *Ledger) { l.latest.edit(0).Header[0]++ }, false},
		"another newsroom":       {func(l *Ledger) { l.newsrooms[0].Key = clientKey(1) }, false},
		"a newsroom is gone":     {func(l *Ledger) { l.newsrooms = l.newsrooms[:0] }, false},
		"a motion is undone":     {func(l *Ledger) { l.newsrooms[0].Version-- }, false},
		"an invitation is back":  {func(l *Ledger) { l.newsrooms[0].Cancelled = Serials{{10, 14}, {16, 20}} }, false},
	} {
		later := must.Get(Restore(w.Ledger.fed, w.Snapshot()))
		if c.change(later); later.Continues(w.Ledger) != c.continues {
			t.Errorf("%s: it continues: %v", name, !c.continues)
		}
	}
}

func TestALedgerEndsOnlyWithItsOwnSuccession(t *testing.T) {
	ours := federation.Succession{First: 4, SnapshotHash: [32]byte{1}}
	running, frozen := &Ledger{firstRound: 4}, &Ledger{firstRound: 4}
	frozen.succession = &ours
	if !running.MayEndWith(ours) || !frozen.MayEndWith(ours) {
		t.Error("a ledger refuses a succession that fits it")
	}
	if running.MayEndWith(federation.Succession{First: 3}) {
		t.Error("the next era may begin with a round that this one has closed")
	}
	if frozen.MayEndWith(federation.Succession{First: 4}) {
		t.Error("the next era may begin from another ledger than the frozen one")
	}
}
