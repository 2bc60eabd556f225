package web

import (
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAPanicIsLoggedOnceAndWithoutTheReadersAddress(t *testing.T) {
	file := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	defer file.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(file) // where slog's default writes

	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		Serve(t.Context(), l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/aborted" {
				panic(http.ErrAbortHandler)
			}
			panic(r.RemoteAddr + r.URL.Path)
		}))
	})
	for _, path := range []string{"/aborted", "/secret", "/secret"} {
		if response, err := http.Get("http://" + l.Addr().String() + path); err == nil {
			t.Errorf("%s has status %d, and says %q", path, response.StatusCode, must.Get(io.ReadAll(response.Body)))
		}
	}
	logged := string(must.Get(os.ReadFile(file.Name())))
	if strings.Count(logged, "type=string") != 1 || !strings.Contains(logged, t.Name()) ||
		strings.Contains(logged, "127.0.0.1") || strings.Contains(logged, "secret") {
		t.Errorf("the log has %q", logged)
	}
}
