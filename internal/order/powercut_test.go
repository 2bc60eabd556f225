package order

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// startOnPipes starts servers that have no sockets, and so can run in virtual time.
func (c *cluster) startOnPipes(dir string, servers ...int) {
	for _, s := range servers {
		app := &testApp{cluster: c, applied: map[[32]byte]bool{}}
		cfg := Config{Dir: filepath.Join(dir, fmt.Sprint(s)), Self: s, Key: testKey(s), Keys: testKeys(), Logger: slog.New(slog.DiscardHandler)}
		if _, err := os.Stat(cfg.Dir); err != nil {
			cfg.Permit = cfg.Dir + ".permit"
			must.Get(0, os.WriteFile(cfg.Permit, nil, 0o600))
		}
		cfg.Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) { return c.request(ctx, s, peer, raw) }
		cfg.Dial = func(_ context.Context, peer int) (net.Conn, error) {
			n := c.node(peer)
			if n == nil {
				return nil, net.ErrClosed
			}
			near, a := net.Pipe()
			b, far := net.Pipe()
			go c.pipe(a, b, c.unlinked.Load)
			go c.pipe(b, a, c.unlinked.Load)
			go func() { n.Serve(s, far); far.Close() }()
			return near, nil
		}
		log := must.Get(New(cfg, app))
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { must.Get(0, log.Run(ctx)) })
		c.nodes[s-1].Store(&node{log, app, func() { cancel(); running.Wait() }})
	}
}

// The servers fail one after another, while an attempt's prevotes arrive. So some have locked on its block, and
// others have only prevoted for it, and come back without it.
func TestTheLogGoesOnSoonAfterACutInMidAttempt(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("sixteen clusters take too long under the race detector")
	}
	const limit = 3 * time.Second
	six := all[:6]
	for _, height := range []int64{4, 5} { // after these, the servers that have locked are the last to propose
		for after := 326 * time.Millisecond; after <= 333*time.Millisecond; after += time.Millisecond {
			t.Run(fmt.Sprintf("%v after block %d", after, height), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, dir := &cluster{t: t, roundTrip: 10 * time.Millisecond}, t.TempDir()
					defer time.Sleep(time.Minute) // for the engines' goroutines
					defer c.stop(all...)
					c.startOnPipes(dir, all...)
					c.await("the block", func() bool { return c.node(1).Status().Height >= height })
					time.Sleep(after)
					for _, s := range all {
						c.stop(s)
						time.Sleep(2 * time.Millisecond)
					}
					c.startOnPipes(dir, six...)
					time.Sleep(time.Second)
					c.resume(1, 2, 3)
					began := time.Now()
					c.commit(six...)
					c.await("all to be current", func() bool {
						return !slices.ContainsFunc(six, func(s int) bool { return !c.node(s).Status().Current })
					})
					if took := time.Since(began); took > limit {
						t.Errorf("the log went on after %v", took)
					}
				})
			})
		}
	}
}
