package client_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// speaksFirstVersion shakes hands as a server of the protocol's first version does.
func speaksFirstVersion(key ed25519.PrivateKey) func(net.Conn) {
	return func(c net.Conn) {
		anyKey := func(ed25519.PublicKey) bool { return true }
		hangs(tls.Server(c, must.Get(wire.PinnedTLS(key, anyKey, "lanternwall/1"))))
	}
}

func TestAClientSaysThatTheServersRunAnotherVersionAndKeepsTrying(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		other []int
		rest  serverBehaviour
		want  error
	}{
		"all":                     {everyone, serverBehaviour{}, client.ErrOtherVersion},
		"three, and a stall":      {[]int{2, 4, 6}, serverBehaviour{stalled: true}, client.ErrOtherVersion},
		"two liars":               {[]int{2, 4}, serverBehaviour{}, nil},
		"two liars, and a stall":  {[]int{2, 4}, serverBehaviour{stalled: true}, nil},
		"two liars, and no more":  {[]int{2, 4}, serverBehaviour{dead: true}, client.ErrUnreachable},
		"all but one that serves": {allBut(allBut(firstChoices(t, 1))[:1]), serverBehaviour{}, nil},
	} {
		simulateBoth(t, period, 1, func(w *testFederation) {
			w.set(c.rest, everyone...)
			w.set(serverBehaviour{otherVersion: true}, c.other...)
			w.run()
			for _, round := range []uint64{2, 3, 12} {
				w.until(round, 0.5)
				if problem := w.client.Status().Problem; problem != c.want {
					t.Errorf("%s, in round %d: the problem is %v", name, round, problem)
				}
			}
			w.set(serverBehaviour{}, everyone...)
			w.until(17, 0.05)
			if _, _, admitted := w.traffic(16); !admitted || w.client.Status().Problem != nil {
				t.Errorf("%s, after the upgrade: admitted %v, problem %v", name, admitted, w.client.Status().Problem)
			}
		})
	}
}

func TestJoinSaysThatTheServersRunAnotherVersion(t *testing.T) {
	for name, c := range map[string]struct {
		other, down []int
		joins, says bool
	}{
		"all":                     {other: everyone, says: true},
		"three, and four enrol":   {other: []int{1, 2, 3}, joins: true},
		"two liars, and no other": {other: []int{1, 2}, down: []int{3, 4, 5, 6, 7}},
	} {
		simulateJoining(t, func(j *joinNetwork) {
			for _, n := range c.other {
				j.at[j.port(n)] = speaksFirstVersion(j.now.Key(n).Identity)
			}
			for _, n := range c.down {
				j.at[j.port(n)] = func(net.Conn) {}
			}
			if _, err := j.join(); (err == nil) != c.joins || (err == client.ErrOtherVersion) != c.says {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
