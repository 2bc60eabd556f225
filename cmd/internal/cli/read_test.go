package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestReadSendsYouAwayFromAFailingServer(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	path := filepath.Join(t.TempDir(), "federation.toml")
	os.WriteFile(path, fed.Marshal(), 0o600)
	newest := recordtest.New(fed).Publish("a post").Bytes()
	for _, damaged := range []string{"latest.bin", "0.bin"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, damaged) {
				w.WriteHeader(http.StatusInternalServerError)
			}
			w.Write(newest)
		}))
		defer server.Close()
		root := Root("")
		root.SetArgs([]string{"read", "--federation", path, "--server", server.URL})
		want := "cannot read the bulletin there (" + server.URL + ": answered with HTTP status 500): name another server, or leave out --server to ask all seven"
		if err := root.Execute(); err == nil || err.Error() != want {
			t.Errorf("with %s damaged: %v", damaged, err)
		}
	}
}
