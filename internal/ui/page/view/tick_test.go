package view

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// follow polls as the page does, for three ticks. It returns when each reply came, and the last one.
func follow(t *testing.T, v *View, meanwhile func()) (replies []time.Duration, last State) {
	began := time.Now()
	go meanwhile()
	for _, last = ask[State](t, v, "GET state", ""); time.Since(began) < 3*tick; replies = append(replies, time.Since(began)) {
		_, last = ask[State](t, v, fmt.Sprint("GET state?since=", last.Version), "")
	}
	return replies, last
}

// An entry chooses when each of these events comes.
func TestNoEventWakesThePage(t *testing.T) {
	for _, steps := range [][]client.Kind{nil, {client.Sent, client.Saved, client.Changed, client.Verified, client.Published}} {
		synctest.Test(t, func(t *testing.T) {
			v := idle(false)
			id := must.Get(v.client.Post("x"))
			v.Apply(client.Event{Kind: client.Accepted, Post: id})
			replies, last := follow(t, v, func() {
				for _, kind := range steps {
					time.Sleep(tick * 37 / 100)
					v.Apply(client.Event{Kind: kind, Post: id, Record: new(record.Record)})
				}
			})
			if want := []time.Duration{tick, 2 * tick, 3 * tick}; !slices.Equal(replies, want) {
				t.Errorf("with %v the page is woken at %v", steps, replies)
			}
			if got := last.Posts[0].Steps; steps != nil && got[len(got)-1] != client.Published {
				t.Errorf("the page is told only of %v", got)
			}
		})
	}
}

func TestTheOwnerIsAnsweredAtOnceAndTheTickStays(t *testing.T) {
	for _, request := range []string{"POST posts", "POST cancel", "POST again", "POST look"} {
		synctest.Test(t, func(t *testing.T) {
			v := idle(false)
			replies, _ := follow(t, v, func() {
				time.Sleep(tick / 4)
				ask[Reply](t, v, request, "x")
			})
			if want := []time.Duration{tick / 4, tick, 2 * tick, 3 * tick}; !slices.Equal(replies, want) {
				t.Errorf("with %s the page is woken at %v", request, replies)
			}
		})
	}
}

func TestAWakeBringsThePosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := idle(false)
		for _, woke := range []bool{false, true} {
			if woke {
				v.graceEnds = time.Now() // so the client's time to cancel is not the one last seen
			}
			v.Apply(client.Event{Kind: client.Changed})
			if _, s := ask[State](t, v, "GET tick?since=1", ""); (s.Posts != nil) != woke {
				t.Errorf("woke: %v, and the posts are %v", woke, s.Posts)
			}
		}
	})
}
