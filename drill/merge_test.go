package drill

import (
	"reflect"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
)

// A fault whose end was dropped would seem to last, and the post after it to be saved in an outage.
func TestAHistoryKeepsItsFaultsUntilTheLastClientEvent(t *testing.T) {
	got := moveEndLast([]history.Event{
		{Event: history.End, T: 1}, {Event: history.Fault, T: 2}, {Event: history.Saved, T: 3}, {Event: history.Fault, T: 4},
	})
	want := []history.Event{{Event: history.Fault, T: 2}, {Event: history.Saved, T: 3}, {Event: history.End, T: 3}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
