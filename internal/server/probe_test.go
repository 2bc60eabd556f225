package server

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestAPortCountsAsShutOnlyWhileItsServerIsUp(t *testing.T) {
	fed := federationtest.New(federationtest.Options{}).Federation
	synctest.Test(t, func(t *testing.T) {
		var up, open atomic.Bool
		p := &portProbe{directory: federation.NewDirectory(fed), dial: func(context.Context, string, string) (net.Conn, error) {
			if near, _ := net.Pipe(); open.Load() {
				return near, nil
			}
			return nil, net.ErrClosed
		}}
		go p.watch(t.Context(), 2, up.Load)
		for _, c := range []struct{ up, open, shut bool }{{false, false, false}, {true, false, true}, {true, true, false}} {
			up.Store(c.up)
			open.Store(c.open)
			if time.Sleep(3 * fed.Period); p.isShut(2) != c.shut {
				t.Errorf("%+v", c)
			}
		}
	})
}
