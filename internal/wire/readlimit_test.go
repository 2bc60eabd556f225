package wire

import (
	"context"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestReadsEndAtTheLimit(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	go far.Write(make([]byte, 100))
	dial := LimitReads(func(context.Context, string, string) (net.Conn, error) { return near, nil }, 10)
	conn, buffer := must.Get(dial(t.Context(), "", "")), make([]byte, 100)
	if n, err := conn.Read(buffer); n != 10 || err != nil {
		t.Errorf("the first read took %d bytes: %v", n, err)
	}
	if _, err := conn.Read(buffer); err != errReadLimit {
		t.Errorf("the second: %v", err)
	}
}
