package connlimit

import (
	"net"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestTheKernelQueuesLittleForWhoeverDoesNotRead(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	LimitUnsent(l)
	reader := must.Get(net.Dial("tcp", l.Addr().String()))
	defer reader.Close()
	conn := must.Get(l.Accept())
	defer conn.Close()
	conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	if n, _ := conn.Write(make([]byte, 8<<20)); n > 1<<20 { // the reader's own buffer takes some
		t.Errorf("the kernel took %d KiB", n>>10)
	}
}
