package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestNoEraBeginsUnlessTheLastListIsInForce(t *testing.T) {
	secrets, dir := federationtest.New(federationtest.Options{}), t.TempDir()
	a := must.Get(archive.Open(dir, secrets.Federation))
	must.Get(0, a.Append(recordtest.New(secrets).Publish("an unlawful text")))
	path, earlier := filepath.Join(dir, withhold.File), must.Get(archive.Open(t.TempDir(), secrets.Federation))
	defer earlier.Close()
	keeper := withhold.NewKeeper(path)
	must.Get(0, withhold.Save(path, withhold.List{{Round: 0, Post: 1}: {Reason: "why"}}))
	must.Get(0, keeper.Apply(earlier))
	a.Close() // so that nothing can be erased
	must.Get(0, os.WriteFile(path, nil, 0o600))
	if stop, err := startWithholding(t.Context(), a, keeper, slog.Default()); err == nil {
		stop()
		t.Error("the server would go on")
	}
}
