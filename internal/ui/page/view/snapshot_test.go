package view

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// offline runs a client that reaches no server. It calls before ahead of each event's delivery.
func offline(t *testing.T, before func()) (v *View, stop func()) {
	fed, v := federationtest.New(federationtest.Options{Period: 30 * time.Second}), New(Options{})
	cfg := client.Config{
		Folder: new(client.Memory), Autosave: true, OnEvent: func(e client.Event) { before(); v.Apply(e) },
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no network") },
	}
	must.Get(0, client.Create(cfg, fed.Federation, fed.Invite(1)))
	v.Attach(must.Get(client.Open(cfg)))
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- v.client.Run(ctx) }()
	synctest.Wait() // for its first save
	return v, func() { cancel(); must.Get(0, <-stopped) }
}

func TestWhatIsSaidOfAPostWaitsForNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deliver := make(chan struct{})
		v, stop := offline(t, func() { <-deliver })
		expect := func(unsaved bool, hold Hold, steps ...client.Kind) {
			t.Helper()
			_, s := ask[State](t, v, "GET state", "")
			if p := s.Posts[0]; len(s.Posts) != 1 || p.Unsaved != unsaved || p.Hold != hold || !slices.Equal(p.Steps, steps) {
				t.Errorf("the page is told %+v", s.Posts)
			}
		}
		ask[Reply](t, v, "POST posts", "x")
		expect(true, "", client.Accepted)
		time.Sleep(10 * time.Second)
		expect(false, SmallCrowd, client.Accepted, client.Queued)
		ask[Reply](t, v, "POST cancel", "")
		expect(true, Cancelling, client.Accepted, client.Queued)
		time.Sleep(2 * time.Minute)
		expect(false, "", client.Accepted, client.Queued, client.Cancelled)
		close(deliver)
		stop()
		expect(false, "", client.Accepted, client.Queued, client.Cancelled)
	})
}

func TestAStoppedClientRefusesACancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, stop := offline(t, func() {})
		ask[Reply](t, v, "POST posts", "x")
		stop()
		if _, reply := ask[Reply](t, v, "POST cancel", ""); reply.Error != client.ErrStopped.Error() {
			t.Errorf("the reply is %+v", reply)
		}
	})
}
