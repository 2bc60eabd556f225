//go:build unix

package live_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A client that starts again is sent the last two rounds that it used, whatever has become of them.
func TestAReadingClientFindsATextThatSixRealServersWithhold(t *testing.T) {
	slowtest.Mark(t)
	n := startServers(t, federation.DefaultTables)
	s := join(t, client.Config{}, n.Invite(1))
	const text = "an unlawful text"
	id, place := must.Get(folder.OpenIdentity(must.Get(s.ReadFile(folder.IdentityFile)), "")), archive.Place{Post: 1}
	for resume := uint64(1); resume > place.Round; { // again, if it was not stopped in time
		s.texts = nil
		s.run(client.Config{})
		place.Round = s.publish(text)
		s.stop()
		resume = must.Get(id.OpenState(must.Get(s.ReadFile(folder.OutboxFile)))).Outbox.Resume()
	}
	for server := 1; server <= 6; server++ {
		eventually(t, "the post withheld", func() bool { _, err := operator.Withhold(t.Context(), n.Home(server), place, "why"); return err == nil })
	}

	n.Server(7).Stop() // so that it is not the entry
	var mu sync.Mutex
	var seen []string
	saw := func(what string) func() bool {
		return func() bool { mu.Lock(); defer mu.Unlock(); return slices.Contains(seen, what) }
	}
	c := must.Get(client.Open(client.Config{Folder: s, OnEvent: func(e client.Event) {
		mu.Lock()
		defer mu.Unlock()
		if e.Record != nil && e.Round == place.Round {
			seen = append(seen, string(e.Kind)+" "+e.Record.Posts[0].Text)
		}
		if e.Kind == client.Retry {
			t.Error("the post is to be sent again")
		}
	}}))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	defer running.Wait()
	defer cancel()
	eventually(t, "the notice", saw("verified "))
	if err := n.Server(7).Start(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the text", saw("filled "+text))
}
