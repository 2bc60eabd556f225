package page

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// suspendedClient returns the folder of a client whose port takes connections, and never answers.
func suspendedClient(t *testing.T) string {
	dir, listener := t.TempDir(), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	must.Get(0, os.WriteFile(filepath.Join(dir, addressFile), []byte("http://"+listener.Addr().String()+"/secret/\n"), 0o600))
	return dir
}

func TestACommandSaysThatASuspendedClientDoesNotAnswer(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	if err := Cancel(t.Context(), suspendedClient(t), nil); err != errSilentClient {
		t.Error(err)
	}
}

func TestAPostCanBeCancelledWhileItsClientIsSuspended(t *testing.T) {
	cancel := make(chan struct{})
	close(cancel)
	if err := Post(t.Context(), Request{Dir: suspendedClient(t), Text: "news", Cancel: cancel}); err != ErrCancelled {
		t.Error(err)
	}
}
