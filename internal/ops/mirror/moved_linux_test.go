package mirror_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAMirrorWhoseFilesAreGoneStopsAndSaysSo(t *testing.T) {
	fed, source := federationtest.New(federationtest.Options{}).Federation, httptest.NewServer(http.NotFoundHandler())
	defer source.Close()
	for _, name := range []string{"archive", "lock"} {
		dir := t.TempDir()
		m, l := must.Get(mirror.Open(dir, fed)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer m.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must.Get(0, os.RemoveAll(filepath.Join(dir, name)))
		if err := m.Run(ctx, bulletin.NewReader(fed, source.URL), l, slog.New(slog.DiscardHandler)); !errors.Is(err, durable.ErrGone) {
			t.Fatalf("without %s it ended with %v", name, err)
		}
	}
}
