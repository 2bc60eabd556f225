package order

import (
	"context"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// The engine is held inside the message that decides a block, while it is stopped and its queue is filled.
// A backlog or a liar's flood of NewRoundStep fills the same queue.
func TestAnEngineStopsWithItsQueueFull(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	n := c.node(1)
	held, release := make(chan *engine, 1), make(chan struct{})
	var once sync.Once
	n.app.beforeApply.Store(new(func() {
		if e := n.currentEngine(); e != nil {
			once.Do(func() { held <- e; <-release })
		}
	}))
	e := <-held
	e.fail(nil)
	<-e.state.Quit()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	queue := unexported(e.state, "statsMsgQueue")
	var sent atomic.Int32
	for range queue.Cap() + 1 { // the queue's reader may take one more as it ends
		go func() {
			reflect.Select([]reflect.SelectCase{
				{Dir: reflect.SelectSend, Chan: queue, Send: reflect.Zero(queue.Type().Elem())},
				{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())},
			})
			sent.Add(1)
		}()
	}
	c.await("as many messages as the queue holds", func() bool { return int(sent.Load()) >= queue.Cap() })
	close(release)
	for began := time.Now(); n.currentEngine() == nil; time.Sleep(time.Millisecond) {
		if time.Since(began) > testTimeout/3 {
			c.nodes[0].Store(nil) // which cannot be stopped
			t.Fatal("no new engine has started")
		}
	}
	c.commit(all...)
}
