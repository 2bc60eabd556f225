package client_test

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

// The post has five receipts, and its round is published without it.
func TestTheSenderOfAJammedPostIsToldSo(t *testing.T) {
	t.Parallel()
	whole.simulate(t, period, 1, func(w *testFederation) {
		w.addOtherPosts(3)
		w.do(func() {
			w.edit = func(r *record.Record) {
				if r.Number == 2 {
					r.Unrecovered, r.Posts = 1, r.Posts[1:]
				}
			}
		})
		w.run()
		w.post("mine")
		w.until(5, 0.09)
		w.wantEvents(" accepted queued sent2 saved2 retry2 sent4 saved4 published4")
		w.do(func() {
			if retry := w.events[4]; !strings.Contains(retry.Why, "jammed") {
				t.Errorf("the sender is told: %s", retry.Why)
			}
		})
	})
}
