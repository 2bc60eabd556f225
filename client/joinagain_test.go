package client_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestJoinTriesAgainOnlyBriefly(t *testing.T) {
	invitation := federationtest.New(federationtest.Options{}).Invite(1).String()
	for name, c := range map[string]struct {
		proxy        string
		silent, want time.Duration
	}{
		"refused":  {want: 3 * time.Second},
		"silent":   {silent: 45 * time.Second, want: 45 * time.Second},
		"no proxy": {proxy: "socks5://127.0.0.1:9050"},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			dial := func(context.Context, string, string) (net.Conn, error) {
				time.Sleep(c.silent)
				return nil, net.ErrClosed
			}
			err := client.Join(t.Context(), client.Config{Folder: new(client.Memory), Proxy: c.proxy, Dial: dial}, invitation)
			if took := time.Since(began); err == nil || took != c.want {
				t.Errorf("%s: after %v: %v", name, took, err)
			}
			time.Sleep(time.Minute) // for dials that are still silent
		})
	}
}
