//go:build !js

package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// After a 101, net/http hands over the connection itself, which no context ends.
func TestAFetchEndsInTimeAfterASwitchOfProtocols(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, liar := net.Pipe()
		defer liar.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		done := make(chan []byte, 1)
		go func() {
			done <- fetch(ctx, func(context.Context, string, string) (net.Conn, error) { return conn, nil }, "http://liar.example")
		}()
		http.ReadRequest(bufio.NewReader(liar))
		io.WriteString(liar, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n")
		select {
		case <-done:
		case <-time.After(time.Hour):
			t.Error("the fetch still waits")
		}
	})
}
