package clientport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A countingConn counts the messages that are sent to it.
type countingConn struct {
	wire.Conn
	sent atomic.Int64
}

func (s *countingConn) Send(wire.Message) error { s.sent.Add(1); return nil }

// The delays are random, but the chance that half of 400 fall in one tenth of
// their range is below 2^-250.
func TestNewsOfAStallIsSpreadOut(t *testing.T) {
	const crowd = 400
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{Period: 30 * time.Second}).Federation
		published := must.Get(archive.Open(t.TempDir(), fed))
		defer published.Close()
		p := New(Config{Federation: fed, Replica: replica.New(fed), Archive: published, Notifier: new(Notifier), Now: time.Now})
		clients := new(countingConn)
		for range crowd {
			go p.writeLoop(t.Context(), &session{conn: clients})
		}
		// toldIn returns how many more clients have had a status after d.
		toldIn := func(d time.Duration) int64 {
			time.Sleep(d)
			synctest.Wait()
			return clients.sent.Swap(0)
		}
		stall := p.config.Notifier.SetStalled
		toldIn(0) // the first status

		stall(true)
		told := int64(0)
		for tenth := range 10 {
			n := toldIn(fed.Period / 4 / 10)
			told += n
			if n >= crowd/2 {
				t.Errorf("%d of %d clients were told in tenth %d of a quarter period", n, crowd, tenth+1)
			}
		}
		if told != crowd {
			t.Errorf("after a quarter of a period, %d of %d clients know of the stall", told, crowd)
		}
		stall(false)
		if n := toldIn(0); n != crowd {
			t.Errorf("%d of %d clients were told at once that it was over", n, crowd)
		}

		stall(true)
		told = toldIn(fed.Period / 4 / 10)
		stall(false)
		if n := toldIn(fed.Period); n != told {
			t.Errorf("%d clients had heard of a short stall, and %d were told something after it", told, n)
		}
	})
}
