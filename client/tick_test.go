package client_test

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// ticks polls a view of the running client as its page does, after the first reply. It returns each reply that came so long.
func (w *testFederation) ticks(d time.Duration) (replies []view.State) {
	time.Sleep(123_457 * time.Microsecond) // so that no tick comes in the same instant as a message
	v := view.New(view.Options{})
	v.Attach(w.client)
	for end := time.Now().Add(d); time.Now().Before(end); {
		var s view.State
		_, reply := v.Answer(context.Background(), "GET", "tick?since=1", nil)
		must.Get(0, json.Unmarshal(reply, &s))
		s.Newcomer = 0 // is random
		replies = append(replies, s)
	}
	return replies
}

func TestTrapTicksAreTheSameWithAPostAndWithout(t *testing.T) {
	t.Parallel()
	var seen [2][]string
	for posts := range seen {
		testConfig{tables: factored.tables, autosaves: true}.simulate(t, period, 1, func(w *testFederation) {
			w.run()
			if posts > 0 {
				w.post("news")
				must.Get(w.client.PostWith("held", client.Guards{Crowd: client.TenThousand}))
			}
			for _, s := range w.ticks(3 * period) {
				if s.Posts != nil {
					t.Fatalf("a tick has the posts %+v", s.Posts)
				}
				s.Used, s.PerDay = 0, 0 // the sizes of handshakes and records vary
				seen[posts] = append(seen[posts], string(must.Get(json.Marshal(s))))
			}
			if posts > 0 {
				w.wantPublished("news", 2)
			}
		})
	}
	if !slices.Equal(seen[0], seen[1]) {
		t.Errorf("without a post the ticks are\n%s\nand with one\n%s", seen[0], seen[1])
	}
}

func TestAVisitorsTicksHaveThePostsOnlyWhileItHasHungUp(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, day, 1, func(w *testFederation) {
		w.do(func() { w.admitIn = 2 * time.Second })
		w.until(2, 0.5)
		w.run()
		stages := map[client.Visit]bool{}
		for _, s := range w.ticks(time.Minute) {
			if stages[s.Visit] = true; (s.Posts == nil) != (s.Visit == client.Entering) {
				t.Errorf("while %s, a tick has the posts %v", s.Visit, s.Posts)
			}
		}
		if len(stages) != 3 {
			t.Errorf("it saw only %v", stages)
		}
	})
}

func TestTicksHaveThePostsOnlyOnceNoServerIsConnected(t *testing.T) {
	t.Parallel()
	withPage.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.05)
		entry := w.client.Status().Entry
		w.set(serverBehaviour{dead: true}, allBut([]int{entry})...)
		w.set(serverBehaviour{withhold: true, sendsNoRecords: true}, entry)
		hasPosts := func(s view.State) bool { return s.Posts != nil }
		if slices.ContainsFunc(w.ticks(period), hasPosts) {
			t.Error("a silent entry could time a tick that has the posts")
		}
		w.set(serverBehaviour{dead: true}, entry)
		if !slices.ContainsFunc(w.ticks(period), hasPosts) {
			t.Error("with no server in reach, the page is told nothing")
		}
	})
}
