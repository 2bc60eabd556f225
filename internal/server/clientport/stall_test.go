package clientport

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// A link that has made 200 writes gathers its frames for 20 ms. On several cores its writer may keep pace with the
// statuses, and get that far. On one it finds them all queued.
func TestNewsOfAStallIsSpreadOut(t *testing.T) {
	t.Run("on any number of cores", func(t *testing.T) { testNewsOfAStall(t, 20*time.Millisecond) })
	t.Run("on one core", func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		testNewsOfAStall(t, 0)
	})
}

func testNewsOfAStall(t *testing.T, inTransit time.Duration) {
	const crowd = 400
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		fed := p.fed
		p.enrol(crowd)
		var statuses, overAt, madeAtOnce atomic.Int64
		for i := range uint32(crowd) {
			conn := f.connect(i + 1)
			go func() {
				for m, err := conn.Receive(1000); err == nil; m, err = conn.Receive(1000) {
					status := m.(*wire.Status)
					if !status.Stalled && int64(status.Now) == overAt.Load() {
						madeAtOnce.Add(1)
					}
					if time.Since(time.UnixMilli(int64(status.Now))) < 100*time.Millisecond { // it was read afresh
						statuses.Add(1)
					}
				}
			}()
		}
		// toldIn returns how many more clients have had a status after d.
		toldIn := func(d time.Duration) int64 {
			time.Sleep(d)
			synctest.Wait()
			return statuses.Swap(0)
		}
		stall := p.config.Notifier.SetStalled
		toldIn(time.Minute) // for the link to be quiet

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
		overAt.Store(time.Now().UnixMilli())
		stall(false)
		if n := toldIn(inTransit); n != crowd || madeAtOnce.Load() != crowd {
			t.Errorf("%d of %d clients were told that it was over, and %d were sent that at once", n, crowd, madeAtOnce.Load())
		}

		stall(true)
		told = toldIn(fed.Period / 4 / 10)
		stall(false)
		if n := toldIn(fed.Period); n != told {
			t.Errorf("%d clients had heard of a short stall, and %d were told something after it", told, n)
		}
	})
}
