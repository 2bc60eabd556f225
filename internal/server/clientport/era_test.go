package clientport

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestAMembersFirstStatusWaitsForANewEra(t *testing.T) {
	const patience = 8 * time.Second
	for _, stallLasts := range []time.Duration{3 * time.Second, time.Hour} {
		eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
			p.enrol(1)
			p.noteHeldUp = func(...round.HeldUp) { t.Error("the wait counts as being held up") }
			notifier, began := p.config.Notifier, time.Now()
			notifier.SetStalled(true)
			defer notifier.Settle(patience)()
			defer time.AfterFunc(stallLasts, func() { notifier.SetStalled(false) }).Stop()
			conn := must.Get(f.dial(roundtest.ClientKey(1)))
			settle()
			if !slices.ContainsFunc(p.Fronts(), func(f FrontState) bool { return f.Used == 1 }) {
				t.Error("the member has no seat meanwhile")
			}
			status, _ := next(conn).(*wire.Status)
			due := began.Add(min(stallLasts, patience))
			if status == nil || status.Stalled != (stallLasts > patience) || int64(status.Now) != due.UnixMilli() {
				t.Errorf("the first Status is %+v, after %v", status, time.Since(began))
			}
			if m := next(conn); m != nil {
				t.Errorf("then came %+v", m)
			}
		})
	}
}

func TestClientsHearOfTheNextEraBeforeTheyAreHungUpOn(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		p.enrol(1)
		conn := f.connect(1)
		go p.Farewell(t.Context(), 1)
		if era, _ := next(conn).(*wire.Era); era == nil || era.Number != 1 || !hangsUp(conn) {
			t.Errorf("it was sent %+v, or not hung up on", era)
		}
	})
}
