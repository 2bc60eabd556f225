//go:build unix

package live_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Three members go away. One is removed meanwhile. One comes back to two liars, and one with
// a post in its queue and two servers down. Then a newcomer gets one of their old numbers.
func TestMembersComeAndGo(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: starts seven servers")
	}
	t.Parallel()
	n := localnettest.Start(t, federation.Federation{Period: 2 * time.Second, Capacity: 10, Absence: 16 * time.Second})
	status := func(server int) (away int, round uint64) {
		s, err := operator.PrivatePort(n.Addresses.Local(server, localnet.Private)).Status(t.Context())
		if err != nil {
			return 0, 0
		}
		return s.Expired, s.NextRound
	}
	for _, server := range everyone {
		eventually(t, "the first rounds", func() bool { _, round := status(server); return round > 0 })
	}
	stayer := join(t, client.Config{}, n.Invite(1))
	stayer.run(client.Config{})
	traveller, outcast := join(t, client.Config{}, n.Invite(2)), join(t, client.Config{}, n.Invite(3))
	misled := join(t, client.Config{}, n.Invite(5))
	traveller.run(client.Config{})
	traveller.publish("before leaving")
	old := traveller.Status().Number
	must.Get(traveller.Post("left in the queue"))
	traveller.stop()
	eventually(t, "three members expire", func() bool { away, _ := status(1); return away >= 3 })
	_, expired := status(1)

	if err := client.Join(t.Context(), client.Config{Folder: new(client.Memory)}, n.Invite(2).String()); err != client.ErrUsed {
		t.Errorf("an expired member's invitation: %v", err)
	}
	var voting sync.WaitGroup // all at once
	for _, server := range everyone {
		voting.Go(func() { operator.VoteToRemove(t.Context(), n.Home(server), n.Federation.Newsrooms[0].Name, 3) })
	}
	voting.Wait()
	for _, server := range everyone {
		eventually(t, "the removal", func() bool {
			_, err := operator.VoteToRemove(t.Context(), n.Home(server), n.Federation.Newsrooms[0].Name, 3)
			return err == nil
		})
	}
	outcast.run(client.Config{})
	eventually(t, "the outcast told", func() bool { return outcast.Status().Problem == client.ErrRemoved })
	outcast.stop()
	response := must.Get(http.Get(n.Federation.Server(4).URL + "/api/v1/removals"))
	defer response.Body.Close()
	if list := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(list, `"invitation":3`) {
		t.Errorf("the public is told %s", list)
	}

	// The first two servers that it hears from say that it still has its old number.
	var liars sync.Map
	var heard atomic.Int32
	stale := must.Get(client.Open(client.Config{Folder: misled})).Status().Number
	misled.bend = func(server int, m wire.Message) {
		if s, ok := m.(*wire.Status); ok {
			if _, known := liars.Load(server); !known {
				liars.Store(server, heard.Add(1) <= federation.Faulty)
			}
			if lies, _ := liars.Load(server); lies == true {
				s.Standing, s.Client = federation.Enrolled, stale
			}
		}
	}
	misled.run(client.Config{})
	misled.publish("past the liars")

	n.Server(6).Kill()
	n.Server(7).Kill()
	traveller.run(client.Config{})
	traveller.publish("back again")
	if traveller.Status().Number == old {
		t.Error("its number was never taken back")
	}
	eventually(t, "the stayer reading both", func() bool {
		stayer.mu.Lock()
		defer stayer.mu.Unlock()
		return strings.Join(stayer.texts, "; ") == "before leaving; past the liars; left in the queue; back again"
	})

	eventually(t, "the old numbers free", func() bool { _, round := status(1); return round > expired+36 })
	newcomer := join(t, client.Config{}, n.Invite(4))
	newcomer.run(client.Config{})
	newcomer.publish("under an old number")
	if newcomer.Status().Number > 4 {
		t.Errorf("the newcomer has the number %d", newcomer.Status().Number)
	}
}
