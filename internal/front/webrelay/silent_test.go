package webrelay

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// It holds one of the few places that the server has for that front.
func TestAFrontsConnectionThatSaysNothingIsClosed(t *testing.T) {
	for name, serve := range map[string]func(*Hub, context.Context, net.Conn){"calls": (*Hub).ServeCalls, "back": (*Hub).ServeBack} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			near, far := net.Pipe()
			defer far.Close()
			if serve(NewHub(nil, nil), ctx, near); ctx.Err() != nil {
				t.Errorf("%s: the server has waited for an hour", name)
			}
		})
	}
}
