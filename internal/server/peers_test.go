package server

import (
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A discardConn accepts every message at once.
type discardConn struct{ wire.Conn }

func (discardConn) Send(wire.Message) error { return nil }

// callsInTenSeconds returns how often f can be called in that time, up to a limit.
func callsInTenSeconds(limit int, f func()) (calls int) {
	for began := time.Now(); time.Since(began) < 10*time.Second && calls < limit; calls++ {
		f()
	}
	return calls
}

func TestAPeersDownloadsArePaced(t *testing.T) {
	s, fed := idleServer(t)
	texts := make([]string, 6000) // 1 MB
	for i := range texts {
		texts[i] = fmt.Sprintf("%0160d", i)
	}
	if err := s.archive.Append(recordtest.New(fed).Publish(texts...)); err != nil {
		t.Fatal(err)
	}
	os.WriteFile(s.data.EraSnapshotPath(0), make([]byte, 1<<20), 0o600)
	for _, request := range []wire.Message{&wire.WantTexts{}, &wire.WantEraSnapshot{}} {
		synctest.Test(t, func(t *testing.T) {
			h := s.peerHandler(nil)
			if n := callsInTenSeconds(200, func() { h.handle(t.Context(), 2, request, discardConn{}) }); n > 120 {
				t.Errorf("%T: a peer was sent %d MB in 10 s", request, n)
			}
			began := time.Now()
			throttledConn{discardConn{}, t.Context(), h.limits[1].replyBytes}.Send(&wire.Data{Bytes: make([]byte, 1000)})
			h.handle(t.Context(), 3, request, discardConn{})
			if time.Since(began) > 0 {
				t.Errorf("%T: a report, or another peer, was kept waiting", request)
			}
		})
	}
}

// The server has only just started, and has learned of the members since the peer's first forward.
func TestAPeerMayForwardForThreeRoundsAtOnceAndNoMore(t *testing.T) {
	const members = 200
	s, fed := idleServer(t)
	var enrolments []federation.Enrolment
	for i := range uint32(members) {
		enrolments = append(enrolments, fed.Invite(1+i).Enrol(federation.NewNewsroomKey()))
	}
	enrolled := ledger.New(fed.Federation)
	enrolled.Apply(time.Now(), []ledger.Signed{{From: 1, Statement: ledger.Enrol{Enrolments: enrolments}}})
	synctest.Test(t, func(t *testing.T) {
		h := s.peerHandler(nil)
		ctx, cancel := context.WithTimeout(t.Context(), 2*fed.Period)
		defer cancel()
		timeToForward := func(from, forwards int) time.Duration {
			began := time.Now()
			for range forwards {
				h.handle(ctx, from, new(wire.Forward), discardConn{})
			}
			return time.Since(began)
		}
		timeToForward(2, spareForwards)
		s.replica.StartFrom(enrolled)
		if took := timeToForward(2, 3*members); took > 0 {
			t.Errorf("what an honest entry can send at once took %v", took)
		}
		if took := timeToForward(2, 3*members+spareForwards); took.Round(time.Second) != fed.Period {
			t.Errorf("as much again took %v", took)
		}
		if timeToForward(3, 3*members) > 0 {
			t.Error("another peer was kept waiting")
		}
	})
}
