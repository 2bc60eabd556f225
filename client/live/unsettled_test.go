//go:build unix

package live_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A post is saved, and its client stops before the record. Its newsroom is suspended meanwhile.
func TestASuspendedMemberLearnsWhatBecameOfItsSavedPost(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	n := localnettest.Start(t, federation.Federation{Period: 3 * time.Second, Capacity: 10})
	reader := bulletin.NewReader(n.Federation)
	must.Get(reader.Wait(t.Context(), 1))
	s := join(t, client.Config{}, n.Invite(1))

	saved := make(chan uint64, 1)
	c := must.Get(client.Open(client.Config{Folder: s, Guards: client.Unguarded, OnEvent: func(e client.Event) {
		if e.Kind == client.Saved {
			saved <- e.Round
		}
	}}))
	id := must.Get(c.Post("a secret"))
	ctx, stop := context.WithCancel(t.Context())
	var round uint64
	go func() { round = <-saved; stop() }()
	c.Run(ctx)
	if len(c.Waiting()) != 1 {
		t.Skip("the record came before the client had stopped")
	}
	record := must.Get(reader.Wait(t.Context(), round))

	suspend := func(server int) error {
		_, err := operator.VoteOnNewsroom(t.Context(), n.Home(server), n.Federation.Newsrooms[0].Name,
			func(v *ledger.NewsroomVote) { v.Suspended = true })
		return err
	}
	var voting sync.WaitGroup
	for _, server := range everyone {
		voting.Go(func() { suspend(server) })
	}
	voting.Wait()
	must.Get(reader.Wait(t.Context(), round+8))

	s.run(client.Config{Autosave: true})
	eventually(t, "the suspension", func() bool { return s.Status().Problem == client.ErrSuspended })
	cancelErr := s.Cancel(id)
	for next := round + 9; next <= round+28 && len(s.Waiting()) > 0; next++ {
		must.Get(reader.Wait(t.Context(), next))
	}
	if queue := s.Waiting(); len(queue) > 0 {
		t.Errorf("round %d is %v with %+v. After 20 more rounds the client has not been told, and keeps %+v. Cancel said: %v",
			round, record.Outcome, record.Posts, queue, cancelErr)
	}
}
