package server_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server"
)

// Server 1 has been replaced. Server 2 lacks the era's snapshot, and has nobody to ask.
func TestOnlyAServerWithoutASeatSaysThatTheBulletinIsGone(t *testing.T) {
	g := createCluster(t, federation.DefaultTables)
	next := g.Secrets.Replaced(1, 10).Federation
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.Federation = next
		return config
	}
	g.start(1, 2)
	for n, want := range map[int]int{1: http.StatusGone, 2: http.StatusServiceUnavailable} {
		for path, want := range map[string]int{"/api/v1/rounds/1": want, "/federation.toml": http.StatusOK} {
			g.waitUntil("it answers", func() bool {
				response, err := http.Get("http://" + g.Addresses.Local(n, localnet.Web) + path)
				if err != nil {
					return false
				}
				if response.Body.Close(); response.StatusCode != want {
					t.Errorf("server %d answers %s for %s", n, response.Status, path)
				}
				return true
			})
		}
	}
}
