package order

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestGossipRestsUntilItIsStirred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ctx: t.Context(), pacer: newPacer()}
		l := newLink(n, 1, nil)
		var passes atomic.Int32
		go func() {
			for n.pacer.await(n.ctx) {
				n.pacer.beat.Broadcast()
			}
		}()
		go func() {
			for l.IsRunning() {
				passes.Add(1)
			}
		}()
		expect := func(when string, want int32) {
			t.Helper()
			synctest.Wait()
			if got := passes.Swap(0); got != want {
				t.Errorf("%s: %d passes, want %d", when, got, want)
			}
		}
		time.Sleep(10 * restInterval)
		expect("at rest", 10)
		n.pacer.stir()
		expect("at a stir", 1)
		time.Sleep(restInterval)
		expect("after it", 1)
		for range 50 {
			n.pacer.stir()
			time.Sleep(gossipInterval / 10)
		}
		expect("under constant stirring", 6)
		l.Send(p2p.Envelope{Message: &cmtcons.Vote{}})
		time.Sleep(gossipInterval)
		expect("after sending", 2)
	})
}

// The engine's gossip has no pause of its own, so a loop that did not ask would spin.
func TestEngineAsksBeforeEachPassOfGossip(t *testing.T) {
	dir := goList(t, "-f", "{{.Dir}}", engineModule+"/consensus")[0]
	loops := 0
	for function := range strings.SplitSeq(string(must.Get(os.ReadFile(dir+"/reactor.go"))), "\nfunc ") {
		pauses, asks := strings.Contains(function, "SleepDuration)"), strings.Contains(function, "peer.IsRunning()")
		if pauses != asks {
			t.Errorf("pauses %v, asks %v: %.60s", pauses, asks, function)
		} else if asks {
			loops++
		}
	}
	if loops != 3 {
		t.Errorf("the engine has %d loops of gossip", loops)
	}
}
