package page

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The other copy may have published the post long ago.
func TestCancellingACopiedPostDoesNotPromiseThatItStaysOut(t *testing.T) { cancelInACopy(t, true) }

// The folder has been restored, and has reached no server yet. So nothing has told it that it is a copy.
func TestCancellingInARestoredFolderDoesNotPromiseThatThePostStaysOut(t *testing.T) {
	cancelInACopy(t, false)
}

func cancelInACopy(t *testing.T, isKnown bool) {
	cfg := client.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
	dir, _, stop := start(t, federationtest.New(federationtest.Options{Period: 2 * time.Second}), 1, cfg)
	stop()
	id := must.Get(folder.OpenIdentity(must.Get(os.ReadFile(filepath.Join(dir, folder.IdentityFile))), ""))
	var state folder.State
	check(t, state.Outbox.Add(1, "a post", client.Unguarded, time.Unix(1, 0)))
	if isKnown {
		state.Outbox.KeepAll(client.Copied)
	}
	check(t, os.WriteFile(filepath.Join(dir, folder.OutboxFile), id.SealState(&state), 0o600))
	resume(t, dir, cfg)

	var said string
	check(t, Cancel(t.Context(), dir, func(sentence string) { said += sentence + "\n" }))
	if strings.Contains(said, "never") || !strings.Contains(said, "another copy") {
		t.Errorf("the owner is told:\n%s", said)
	}
}
