package client_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestJoinSaysThatTheProxyRefusedIt(t *testing.T) {
	invitation := federationtest.New(federationtest.Options{}).Invite(1).String()
	for name, reply := range map[string]string{"a wrong password": "\x05\x02\x01\x01", "no method": "\x05\xff", "no SOCKS5": "HTTP/1.1 400"} {
		cfg := client.Config{Folder: new(client.Memory), Proxy: "socks5://me:secret@proxy:1", Dial: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go io.Copy(io.Discard, theirs)
			go io.WriteString(theirs, reply)
			return ours, nil
		}}
		if err := client.Join(t.Context(), cfg, invitation); err == nil || !strings.Contains(err.Error(), "the proxy refused") {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
