package server

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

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
			throttledConn{discardConn{}, t.Context(), h.limits[1].replyBytes.get(0)}.Send(&wire.Data{Bytes: make([]byte, 1000)})
			h.handle(t.Context(), 3, request, discardConn{})
			if time.Since(began) > 0 {
				t.Errorf("%T: a report, or another peer, was kept waiting", request)
			}
		})
	}
}

func TestAPeersFetchesArePacedApartFromItsOtherRequests(t *testing.T) {
	s, _ := idleServer(t)
	for _, request := range []wire.Message{&wire.WantBatches{}, &wire.WantRoots{}, &wire.WantFragments{}} {
		synctest.Test(t, func(t *testing.T) {
			h := s.peerHandler(nil)
			if n := callsInTenSeconds(10_000, func() { h.handle(t.Context(), 2, request, discardConn{}) }); n < 6900 || n > 7100 {
				t.Errorf("%T: %d were read in 10 s", request, n)
			}
			began := time.Now()
			for range 100 {
				h.handle(t.Context(), 2, &wire.WantGaps{}, discardConn{})
				h.handle(t.Context(), 3, request, discardConn{})
			}
			if time.Since(began) > 0 {
				t.Errorf("%T: another request, or another peer, was kept waiting", request)
			}
		})
	}
}
