package ledger

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/receipt"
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
	if err := parse(body(Close{2})); err != nil {
		t.Fatal(err)
	}
	for name, body := range map[string][]byte{
		"another version":        with(body(Close{2}), 0, version+1),
		"kind zero":              with(body(Close{2}), 2, 0),
		"an unknown kind":        with(body(Close{2}), 2, byte(len(statementKinds))),
		"a move to nowhere":      body(Move{federation.Addresses{Version: 2}}),
		"a vote that it stalled": body(VerdictVote{2, record.Verdict{Outcome: record.Stalled}}),
		"a byte more":            append(body(Close{2}), 0),
		"a bitmap ending in 00":  with(body(VerdictVote{2, record.Verdict{Outcome: record.Published, Convicted: []uint32{1}}}), -1, 0),
	} {
		if parse(body) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, err := Parse(fed.Federation, body(Close{2})); err == nil {
		t.Error("a statement without a signature is accepted")
	}
}

// The log would otherwise carry a liar's repeats, which are urgent, without end.
func TestEachVoteIsTakenOnce(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.submit(Close{2}, 1)
	w.refuses(errNoEffect, Close{2}, 1)
	w.submit(Close{2}, five...)
	w.submit(Close{3}, five...)
	w.submit(GiveUp{2}, 1)
	w.refuses(errNoEffect, GiveUp{2}, 1)
	w.submit(VerdictVote{3, published}, five...) // agreed, and waiting for round 2
	w.refuses(errNoEffect, VerdictVote{3, published}, 6)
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
	w.leases = make([]lease, MaxClients)
	if err := w.CanEnrol(w.fed.Invite(1).Enrol(secretKey(1))); err != ErrFull {
		t.Errorf("with every place taken: %v", err)
	}
	w.leases, w.clients = nil, make([]client, MaxEnrolled) // never touched, so it takes no memory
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
		"a client of no newsroom":   {whole, func(l *Ledger) { l.clients[0].newsroom = 1 }},
		"a key twice":               {whole, func(l *Ledger) { l.clients[0].key = l.clients[1].key }},
		"an invitation twice":       {whole, func(l *Ledger) { l.clients[0].serial = l.clients[1].serial }},
		"a number of no member":     {whole, func(l *Ledger) { l.leases[0].member = 2 }},
		"a member with two numbers": {whole, func(l *Ledger) { l.leases[0].member = 1 }},
		"a lease that ended twice":  {whole, func(l *Ledger) { l.leases[0].idleSweeps = sweepsPerAbsence + 2 }},
		"a removal of no member":    {whole, func(l *Ledger) { l.removals = []carriedRemoval{{member: 2}} }},
		"a round number too high":   {whole, func(l *Ledger) { l.firstRound = 1 << 63 }},
		"a single round":            {whole, func(l *Ledger) { l.rounds, l.numDecided, l.numClosed = l.rounds[3:], 0, 0 }},
		"decided, yet not closed":   {whole, func(l *Ledger) { l.numClosed = 1 }},
		"more closed than are":      {whole, func(l *Ledger) { l.numClosed = 5 }},
		"decided with no verdict":   {whole, func(l *Ledger) { l.rounds[0].verdict = nil }},
		"an empty bucket":           {whole, func(l *Ledger) { l.rounds[2].buckets = [][]receipt.SubmissionID{nil} }},
		"too much demand":           {whole, func(l *Ledger) { l.sizer.demand = MaxClients + 1 }},
		"final, yet not decided":    {whole, func(l *Ledger) { l.numDecided = 1 }},
		"a hash of server 8":        {factored, func(l *Ledger) { l.rounds[0].commitments = commitments{{{Server: 8}}} }},
		"another federation's log":  {whole, func(l *Ledger) { other := *l.fed; other.MinCrowd++; l.fed = &other }},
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
	w.submit(Holdings{3, members(1, 2, 'a')}, 1)
	good := w.Snapshot()
	must.Get(Restore(w.fed.Federation, good))
	first, second := []byte{0, 0, 0, 1, 'a', 1}, []byte{0, 0, 0, 2, 'a', 2}
	for name, snapshot := range map[string][]byte{
		"another version":    append([]byte{eraSnapshotVersion - 1}, good[1:]...),
		"a hash of server 0": bytes.Replace(good, []byte("\x01tag"), []byte("\x00tag"), 1),
		"a holding twice":    bytes.Replace(good, second, first, 1),
	} {
		if _, err := Restore(w.fed.Federation, snapshot); err == nil {
			t.Errorf("%s: restored", name)
		}
	}
}

func TestSerialsHaveOneForm(t *testing.T) {
	for _, serials := range []Serials{{{0, 1}}, {{1, 2}, {3, 4}}, {{2, 1}}, {{1, federation.MaxQuota + 1}}} {
		if coder.Parse(coder.Append(nil, serials.serialize), new(Serials).serialize) {
			t.Errorf("%v parses", serials)
		}
	}
}
