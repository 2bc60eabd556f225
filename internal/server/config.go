package server

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Config is all that [Run] needs.
type Config struct {
	homedir.Contents
	Logger *slog.Logger

	https *https.Site // set by Run, if the settings ask for it

	// The rest is the server's boundary with the world, where a drill stands to
	// record or bend what crosses it. Load sets each to change nothing.
	Now        func() time.Time
	WrapPeer   func(peer int, conn wire.Conn) wire.Conn
	WrapOrder  func(peer int, conn net.Conn) net.Conn
	WrapClient func(key ed25519.PublicKey, conn wire.Conn) wire.Conn
	WrapWeb    func(http.Handler) http.Handler
	WrapSubmit func(submit func(statement []byte)) func(statement []byte)
}

// Load reads a home folder.
func Load(dir string) (Config, error) {
	contents, err := homedir.Load(dir)
	return Config{
		Contents:   contents,
		Logger:     slog.Default(),
		Now:        time.Now,
		WrapPeer:   func(_ int, conn wire.Conn) wire.Conn { return conn },
		WrapClient: func(_ ed25519.PublicKey, conn wire.Conn) wire.Conn { return conn },
		WrapWeb:    func(h http.Handler) http.Handler { return h },
		WrapOrder:  func(_ int, conn net.Conn) net.Conn { return conn },
		WrapSubmit: func(submit func([]byte)) func([]byte) { return submit },
	}, err
}

// peerAddress returns the address at which to reach server n.
func (s *server) peerAddress(n int) string {
	address := s.directory.Federation().Server(n).PeerAddress
	for _, route := range s.Settings.Routes {
		if route.Server == n {
			address = cmp.Or(route.Peer, address)
		}
	}
	return address
}

// ownerFile, in the data folder, says whose it is.
const ownerFile = "owner"

// claimData locks the data folder, and makes sure that it is this server's.
func claimData(dir string, fed *federation.Federation, self int) (unlock func(), err error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("cannot create the data folder (%w): check the disk and its permissions", err)
	}
	unlock, err = durable.Lock(dir)
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("another server is already using %s: stop it first", dir)
	} else if err != nil {
		return nil, fmt.Errorf("cannot lock the data folder (%w): check the disk and its permissions", err)
	}
	path := filepath.Join(dir, ownerFile)
	want := fmt.Appendf(nil, "lanternwall/v1 data of server %d in federation %x\n", self, fed.ID())
	have, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if have, err = want, durable.WriteFile(path, want); err != nil {
			unlock()
			return nil, fmt.Errorf("cannot write to the data folder (%w): make room on its disk", err)
		}
	}
	if err == nil && !bytes.Equal(have, want) {
		err = errors.New("it is damaged, or belongs to another server or federation")
	}
	if err != nil {
		unlock()
		return nil, damaged(dir, err)
	}
	return unlock, nil
}

func damaged(dir string, err error) error {
	return fmt.Errorf("cannot use %s (%w): move it aside, and the server will rebuild it from its peers", dir, err)
}
