package page

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestAClientRemovesNoOtherClientsAddress(t *testing.T) {
	dir, _, stop := start(t, federationtest.New(federationtest.Options{}), 1, client.Config{
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	path := filepath.Join(dir, addressFile)
	check(t, os.WriteFile(path, []byte("its successor's"), 0o600))
	stop()
	_, err := os.Stat(path)
	check(t, err)
}
