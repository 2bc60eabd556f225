package clientport

import "testing"

func TestFewClientsCannotTakeManySlots(t *testing.T) {
	const hostile = 2000
	var table slotTable
	var all, ended []*session
	for i := range hostile * maxPerClient {
		c := new(session)
		c.slot = table.acquire(uint32(i/maxPerClient), func() { ended = append(ended, c) })
		all = append(all, c)
		for _, old := range ended {
			if old == c {
				t.Fatal("a client's newest connection was ended")
			}
			table.release(old.slot)
			old.slot = nil
		}
		ended = nil
	}
	if got := table.count(); got < hostile || got > hostile+maxSpare {
		t.Errorf("%d clients have %d slots", hostile, got)
	}
	for _, c := range all {
		table.release(c.slot)
	}
	if table.used != 0 || len(table.clients) != 0 {
		t.Errorf("all have left, yet %d slots and %d clients are counted", table.used, len(table.clients))
	}
}
