package withhold

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/archive"
)

func TestAListThatWasEditedByHand(t *testing.T) {
	const entry = "[[withheld]]\r\nround = 4\r\npost = 2\r\n"
	if list, err := parse([]byte("\ufeff" + entry + "reason = 'décision'\r\n")); err != nil || list[archive.Place{Round: 4, Post: 2}].Reason != "décision" {
		t.Errorf("with a byte-order mark: %v, %v", list, err)
	}
	for text, want := range map[string]string{
		entry + "reason = court order": "line 4, `reason = court order`",
		entry + "raeson = 'order'":     "line 4: there is no setting called withheld.raeson",
		entry:                          "post 2 of round 4",
		"\ufeff" + opening + "\n" + entry + "reason = 'order'": "cut short",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
