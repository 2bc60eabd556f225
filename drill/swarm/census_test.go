package swarm

import (
	"reflect"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
)

func TestAClientIsExcusedOnlyOnceAndOnlyWithoutReceipts(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	window, always, leaves, arrives := stay{at(30), at(60)}, stay{from: at(1)}, stay{at(1), at(59)}, stay{from: at(31)}
	for _, test := range []struct {
		ran  []stay
		did  deeds
		want history.Uploads
	}{
		{[]stay{always}, sent | receipted, history.Uploads{}},
		{[]stay{leaves}, sent | receipted, history.Uploads{}},
		{[]stay{leaves}, sent, history.Uploads{Away: 1}},
		{[]stay{leaves}, droppedOut, history.Uploads{Dropped: 1, Silent: 1}},
		{[]stay{arrives}, 0, history.Uploads{Away: 1, Silent: 1}},
		{nil, 0, history.Uploads{Away: 1, Silent: 1}},
		{[]stay{{at(1), at(2)}, {at(30), at(61)}}, sent | inTime, history.Uploads{Missed: []int{7}}},
		{[]stay{always}, sent, history.Uploads{Missed: []int{7}, Unsent: []int{7}}},
		{[]stay{always}, 0, history.Uploads{Missed: []int{7}, Unsent: []int{7}, Silent: 1}},
	} {
		m := &member{index: 7, stays: test.ran}
		m.uplink.note(0, test.did)
		var got history.Uploads
		if m.countIn(&got, window); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%+v: got %+v", test, got)
		}
	}
}
