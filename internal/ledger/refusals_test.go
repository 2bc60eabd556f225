package ledger

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// Each input here is right in everything but one thing.

// A hostile server signs whatever bytes it likes.
func TestSignedButMalformedStatements(t *testing.T) {
	fed := newTestLedger(t, federationtest.Options{}).fed
	body := func(e Statement) []byte {
		raw := Sign(fed.Federation, fed.Key(1), e)
		return raw[:len(raw)-ed25519.SignatureSize]
	}
	parse := func(body []byte) error {
		_, err := Parse(fed.Federation, slices.Concat(body, ed25519.Sign(fed.Key(1).Identity, signedBytes(fed.Federation, body))))
		return err
	}
	with := func(b []byte, at int, value byte) []byte { b[(at+len(b))%len(b)] = value; return b }
	if err := parse(body(Close{Round: 2})); err != nil {
		t.Fatal(err)
	}
	for name, body := range map[string][]byte{
		"another version":        with(body(Close{Round: 2}), 0, version+1),
		"kind zero":              with(body(Close{Round: 2}), 2, 0),
		"an unknown kind":        with(body(Close{Round: 2}), 2, byte(len(statementKinds))),
		"a move to nowhere":      body(Move{federation.Addresses{Version: 2}}),
		"a vote that it stalled": body(VerdictVote{2, record.Verdict{Outcome: record.Stalled}, nil}),
		"a byte more":            append(body(Close{Round: 2}), 0),
		"a client twice":         body(VerdictVote{2, record.Verdict{Outcome: record.Published, Convicted: []uint32{1, 1}}, nil}),
		"a number too high":      body(Convictions{2, []uint32{MaxClients + 1}}),
	} {
		if parse(body) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, err := Parse(fed.Federation, body(Close{Round: 2})); err == nil {
		t.Error("a statement without a signature is accepted")
	}
}

// The log would otherwise carry a liar's repeats, which are urgent, without end.
func TestEachVoteIsTakenOnce(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.submit(Close{Round: 2}, 1)
	w.refuses(errNoEffect, Close{Round: 2}, 1)
	w.submit(Close{Round: 2}, five...)
	w.submit(Close{Round: 3}, five...)
	w.submit(GiveUp{2}, 1)
	w.refuses(errNoEffect, GiveUp{2}, 1)
	w.submit(VerdictVote{3, published, nil}, five...) // agreed, and waiting for round 2
	w.refuses(errNoEffect, VerdictVote{3, published, nil}, 6)
}

func TestTheRegistryIsBounded(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	if _, ok := w.Client(1); ok {
		t.Error("there is a client before any has enrolled")
	}
	for i := range uint32(federation.MaxNewsrooms - 1) {
		w.setNewsroom(Newsroom{Newsroom: federation.Newsroom{Name: "More", Key: clientKey(i)}})
	}
	w.refuses(nil, NewsroomVote{Newsroom: clientKey(1 << 20), Name: "One too many", Version: 1, Expires: epoch.Add(time.Hour)}, 1)
	w.leases.size = MaxClients
	if err := w.CanEnrol(w.fed.Invite(1).Enrol(secretKey(1))); err != ErrFull {
		t.Errorf("with every place taken: %v", err)
	}
	w.leases.size, w.clients.size = 0, MaxEnrolled
	if err := w.CanEnrol(w.fed.Invite(1).Enrol(secretKey(1))); err != ErrFull {
		t.Errorf("with every invitation used: %v", err)
	}
}

// A snapshot comes from other servers, and one that could not arise could crash this one.
func TestImpossibleSnapshots(t *testing.T) {
	for name, test := range map[string]struct {
		options federationtest.Options
		corrupt func(*Ledger)
	}{
		"a nameless newsroom":       {whole, func(l *Ledger) { l.newsrooms[0].Name = "" }},
		"a newsroom twice":          {whole, func(l *Ledger) { l.newsrooms = append(l.newsrooms, l.newsrooms[0]) }},
		"a client of no newsroom":   {whole, func(l *Ledger) { l.clients.edit(0).newsroom = 1 }},
		"a key twice":               {whole, func(l *Ledger) { l.clients.edit(0).key = l.clients.edit(1).key }},
		"an invitation twice":       {whole, func(l *Ledger) { l.clients.edit(0).serial = l.clients.edit(1).serial }},
		"a number of no member":     {whole, func(l *Ledger) { l.leases.edit(0).member = 2 }},
		"a member with two numbers": {whole, func(l *Ledger) { l.leases.edit(0).member = 1 }},
		"a lease that ended twice": {whole, func(l *Ledger) {
			l.leases.edit(0).idleSweeps, l.freeNumbers = sweepsPerAbsence+2, []freeNumber{{number: 1}}
		}},
		"a removal of no member":   {whole, func(l *Ledger) { l.removals = []carriedRemoval{{member: 2}} }},
		"a round number too high":  {whole, func(l *Ledger) { l.firstRound = 1 << 63 }},
		"a single round":           {whole, func(l *Ledger) { l.rounds, l.numDecided, l.numClosed = l.rounds[3:], 0, 0 }},
		"decided, yet not closed":  {whole, func(l *Ledger) { l.numClosed = 1 }},
		"more closed than are":     {whole, func(l *Ledger) { l.numClosed = 5 }},
		"decided with no verdict":  {whole, func(l *Ledger) { l.rounds[0].verdict = nil }},
		"an empty bucket":          {whole, func(l *Ledger) { l.rounds[2].buckets = [][]submission.Ref{nil} }},
		"too much demand":          {whole, func(l *Ledger) { l.sizer.demand = MaxClients + 1 }},
		"final, yet not decided":   {whole, func(l *Ledger) { l.numDecided = 1 }},
		"a hash of server 8":       {factored, func(l *Ledger) { l.rounds[0].commitments = commitments{{{Server: 8}}} }},
		"another federation's log": {whole, func(l *Ledger) { other := *l.fed; other.MinCrowd++; l.fed = &other }},
	} {
		w := openedLedger(t, test.options, 2)
		w.restore()
		test.corrupt(w.Ledger)
		if _, err := Restore(w.fed.Federation, w.Snapshot()); err == nil {
			t.Errorf("%s: restored", name)
		}
	}

	w := openedLedger(t, factored, 2)
	w.rounds[2].closedAt, w.numClosed = epoch, 3
	w.rounds[2].commitments = commitments{{{1, [32]byte{'t', 'a', 'g'}}}}
	w.rounds[2].buckets = [][]submission.Ref{{{Batch: [32]byte{'o', 'n', 'e'}}, {Batch: [32]byte{'t', 'w', 'o'}}}}
	good := w.Snapshot()
	must.Get(Restore(w.fed.Federation, good))
	for name, snapshot := range map[string][]byte{
		"another version":    append([]byte{eraSnapshotVersion - 1}, good[1:]...),
		"a hash of server 0": bytes.Replace(good, []byte("\x01tag"), []byte("\x00tag"), 1),
		"a needless hash":    bytes.Replace(good, []byte("two"), []byte("one"), 1),
	} {
		if _, err := Restore(w.fed.Federation, snapshot); err == nil {
			t.Errorf("%s: restored", name)
		}
	}
}

func TestImpossibleAdmissionsInSnapshots(t *testing.T) {
	closed := func(l *Ledger) *round { return l.undecidedRound(3) }
	open := func(l *Ledger) *round { return l.unclosedRound(4) }
	ledger := func() *testLedger {
		w := dealtLedger(t, factored, 1)
		w.pass(1, roster(3, bare(1, 1, 3)), five...)
		w.pass(1, roster(4, bare(1, 1, 4)), five...)
		w.submit(Close{Round: 3}, five...)
		w.reload()
		return w
	}
	for name, corrupt := range map[string]func(*Ledger){
		"a place beyond any batch":  func(l *Ledger) { closed(l).buckets[0][0].Place = batch.MaxItems },
		"a batch of server 0":       func(l *Ledger) { closed(l).batches[0].Entry = 0 },
		"a batch of server 8":       func(l *Ledger) { closed(l).batches[0].Entry = 8 },
		"too large a batch":         func(l *Ledger) { closed(l).batches[0].Items = batch.MaxItems + 1 },
		"more dealings than items":  func(l *Ledger) { closed(l).batches[0].Dealings = 2 },
		"a roster of another round": func(l *Ledger) { open(l).tallies[0].Roster.Round++ },
		"a roster twice":            func(l *Ledger) { open(l).addTally(open(l).batches[0]) },
		"a pass of server 8":        func(l *Ledger) { open(l).tallies[0].passes[0] = admittedItem + 1 },
	} {
		w := ledger()
		corrupt(w.Ledger)
		if _, err := Restore(w.fed.Federation, w.Snapshot()); err == nil {
			t.Errorf("%s: restored", name)
		}
	}
	// These begin with how far their round lies before round 6.
	for name, c := range map[string]struct{ good, bad string }{
		"an admission that no rule reads": {"\x03\x03\x01\x01\x00", "\x04\x03\x01\x01\x00"},
		"an admission to round 0":         {"\x03\x03\x01\x01\x00", "\x06\x00\x00\x00\x00"},
		"a dealing that was displaced":    {"\x03\x03\x01\x01" + zeros(6), "\x03\x03\x01\x01" + zeros(5) + "\x05" + zeros(32)},
	} {
		w := ledger()
		if _, err := Restore(w.fed.Federation, bytes.Replace(w.Snapshot(), []byte(c.good), []byte(c.bad), 1)); err == nil {
			t.Errorf("%s: restored", name)
		}
	}
}

func zeros(n int) string { return string(make([]byte, n)) }

func TestSerialsHaveOneForm(t *testing.T) {
	for _, serials := range []Serials{{{0, 1}}, {{1, 2}, {3, 4}}, {{2, 1}}, {{1, federation.MaxQuota + 1}}} {
		if coder.Parse(coder.Append(nil, serials.serialize), new(Serials).serialize) {
			t.Errorf("%v parses", serials)
		}
	}
}
