package server

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// guardOf returns a guard whose archive has the given rounds, and what it has stopped for.
func guardOf(t *testing.T, fed *federationtest.Federation, rounds ...*record.Round) (*historyGuard, *error) {
	g := &historyGuard{fed: fed.Federation, replica: replica.New(fed.Federation)}
	g.archive = must.Get(archive.Open(t.TempDir(), g.fed))
	t.Cleanup(func() { g.archive.Close() })
	for _, r := range rounds {
		must.Get(0, g.archive.Append(r))
	}
	var cause error
	g.stop = func(err error) { cause = err }
	return g, &cause
}

func TestOnlyAHeadThatFiveSignedHasAnEffect(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	head := func(r *record.Round) *wire.Head { return new(wire.Head(r.Brief(fed.Federation).Head(fed.Federation))) }
	ours, theirs := recordtest.New(fed), recordtest.New(fed)
	rounds := []*record.Round{ours.Publish("one"), ours.Publish(), ours.Publish()}
	ofFour := head(theirs.Sign(theirs.Record("another"), 1, 2, 3, 4))
	other := head(theirs.Publish("another"))
	altered := *other
	altered.Root[0] ^= 1
	otherLater := head(theirs.Publish())

	g, stopped := guardOf(t, fed)
	for _, m := range []*wire.Head{{}, ofFour, &altered} {
		if g.hear(m); g.behind() {
			t.Errorf("%x holds the server back", m.Root)
		}
	}
	if *g.newest() != (wire.Head{}) {
		t.Error("an empty archive has a head")
	}
	if g.hear(other); !g.behind() || *stopped != nil {
		t.Error("a co-signed round does not hold the server back")
	}
	must.Get(0, g.archive.Append(rounds[0]))
	if g.behind(); !errors.Is(*stopped, order.ErrForked) {
		t.Error("a head that came early was not compared")
	}

	g, stopped = guardOf(t, fed, rounds...)
	for _, m := range []*wire.Head{{}, ofFour, &altered, head(rounds[0]), head(rounds[2]), head(ours.Sign(ours.Record()))} {
		if g.hear(m) != nil || *stopped != nil {
			t.Fatalf("%x stops the server", m.Root)
		}
	}
	if g.hearClient(other); *stopped != nil {
		t.Error("a client made the server read an old round")
	}
	if g.hear(otherLater) == nil || !errors.Is(*stopped, order.ErrForked) {
		t.Error("a second bulletin does not stop the server")
	}

	g, stopped = guardOf(t, fed, rounds...)
	for range 20 { // so that the first round is only on the disk
		must.Get(0, g.archive.Append(ours.Publish()))
	}
	g.archive.Close()
	if g.hear(head(rounds[0])); *stopped != nil {
		t.Error("a round that cannot be read counts as another history")
	}
	if g.hear(other) == nil || g.answer(other, new(sentConn)) == nil {
		t.Error("a round that cannot be read counts as the same history")
	}

	// Servers 1 to 5 have signed. Two of those that are left may lie.
	twoGone := fed.Replaced(1, 3).Replaced(2, 4)
	g, stopped = guardOf(t, twoGone.Replaced(3, 5), rounds...)
	g.hearMisfit(theirs.Rounds[0], archive.ErrForked)
	if g.hear(other); *stopped != nil {
		t.Error("retired keys and two liars can stop the server")
	}
	g, stopped = guardOf(t, twoGone, rounds...)
	conn := new(sentConn)
	if g.answer(other, conn); !errors.Is(*stopped, order.ErrForked) || *conn.sent[0].(*wire.Head) != *head(rounds[0]) {
		t.Error("a change of era hides a second bulletin, from the server or from its peer")
	}
}

func TestARoundThatDoesNotExtendTheArchiveStopsTheServer(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	theirs := recordtest.New(fed)
	theirs.Publish("another")
	g, stopped := guardOf(t, fed, recordtest.New(fed).Publish("one"))
	a := roundArchive{Archive: g.archive, data: must.Get(datadir.Open(t.TempDir(), g.fed, 1, slog.New(slog.DiscardHandler))), history: g}
	defer a.data.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := a.Publish(ctx, theirs.Publish()); err == nil || !errors.Is(*stopped, order.ErrForked) || a.data.Err() != nil {
		t.Errorf("it returned %v, stopped for %v, and blames the disk for %v", err, *stopped, a.data.Err())
	}
}

func TestTheLogTakesNothingFromAPeerWithAnotherBulletin(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	ours := recordtest.New(fed).Publish("one")
	for _, theirs := range []*record.Round{ours, recordtest.New(fed).Publish("another"), nil} {
		g, _ := guardOf(t, fed, ours)
		g.links = linksToFakePeer(t, fed, func(_ context.Context, _ int, m wire.Message, conn wire.Conn) error {
			if _, isHead := m.(*wire.Head); !isHead {
				conn.Send(&wire.Data{})
			} else if theirs != nil {
				conn.Send(new(wire.Head(theirs.Brief(g.fed).Head(g.fed))))
			}
			return conn.Send(&wire.Done{})
		})
		if _, err := g.callLog(t.Context(), 2, nil); (err == nil) != (theirs == ours) {
			t.Errorf("the same bulletin: %v; error: %v", theirs == ours, err)
		}
	}
}
