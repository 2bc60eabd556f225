package anyaddress

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errRefused = errors.New("refused")

type fakeConn struct {
	net.Conn
	address string
	open    *atomic.Int32
}

func (c fakeConn) Close() error { c.open.Add(-1); return nil }

// nameWith has addresses that behave as they are called.
func nameWith(open *atomic.Int32, hosts ...string) dialer {
	return dialer{
		func(context.Context, string) ([]string, error) { return hosts, nil },
		func(ctx context.Context, _, address string) (net.Conn, error) {
			switch strings.TrimSuffix(address, ":1") {
			case "silent":
				<-ctx.Done()
				return nil, ctx.Err()
			case "shut":
				return nil, errRefused
			case "slow":
				time.Sleep(time.Second)
			}
			open.Add(1)
			return fakeConn{nil, address, open}, nil
		},
	}
}

func TestDeadAddressesCostLittleAndLiveOnesShareTheCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chosen := map[string]int{}
		for range 1000 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			began := time.Now()
			conn, err := nameWith(new(atomic.Int32), "silent", "shut", "silent", "a", "b").dial(ctx, "tcp", "name:1")
			if cancel(); err != nil || time.Since(began) > 2*headStart {
				t.Fatal(err, time.Since(began))
			}
			chosen[conn.(fakeConn).address]++
		}
		if min(chosen["a:1"], chosen["b:1"]) < 350 {
			t.Error(chosen)
		}
	})
}

func TestOnlyOneConnectionIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open atomic.Int32
		_, err := nameWith(&open, "slow", "slow", "shut", "slow").dial(t.Context(), "tcp", "name:1")
		if time.Sleep(time.Minute); err != nil || open.Load() != 1 {
			t.Errorf("%d are open: %v", open.Load(), err)
		}
	})
}

func TestADialFailsWhenEveryAddressHas(t *testing.T) {
	if _, err := nameWith(nil, "shut", "shut").dial(t.Context(), "tcp", "name:1"); err != errRefused {
		t.Error(err)
	}
}
