package https

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A browser sends a request's body in records of 16 KiB.
func TestABodyMayComeInTheLargestRecords(t *testing.T) {
	example := httptest.NewTLSServer(nil) // for its certificate
	defer example.Close()
	s := new(Site)
	s.certificate.Store(&example.TLS.Certificates[0])
	l := s.Listener(must.Get(net.Listen("tcp", "127.0.0.1:0")))
	defer l.Close()
	const size = 64 << 10
	go func() {
		config := &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}
		if browser, err := tls.Dial("tcp", l.Addr().String(), config); err == nil {
			defer browser.Close()
			browser.Write(make([]byte, size))
		}
	}()
	c := must.Get(l.Accept())
	defer c.Close()
	if n, err := io.CopyN(io.Discard, c, size); err != nil {
		t.Errorf("after %d bytes: %v", n, err)
	}
}
