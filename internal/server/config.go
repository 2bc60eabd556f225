package server

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/shareport"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

// Config is all that [Run] needs.
type Config struct {
	homedir.Contents
	Logger     *slog.Logger
	warm       bool             // this process has seen the present era begin
	eraUnsaved bool             // the federation's file could not take that era
	tookPart   *atomic.Bool     // this process has been free to sign in some era
	withheld   *withhold.Keeper // outlasts eras
	// Restart replaces the process with a new one, and returns only if it cannot. A server calls it
	// when it has retired. Load sets it to fail, since the process may do more than run this server.
	Restart func() error

	// The rest are hooks at the server's boundary, with which a test or a drill records
	// or alters what crosses it. Load sets each hook to change nothing.
	Now        func() time.Time
	Listen     func(network, address string) (net.Listener, error)
	Dial       wire.DialFunc // to other servers; nil is TCP
	WrapPeer   func(peer int, conn wire.Conn) wire.Conn
	WrapOrder  func(peer int, conn net.Conn) net.Conn
	WrapClient func(key ed25519.PublicKey, conn wire.Conn) wire.Conn
	WrapWeb    func(http.Handler) http.Handler
	WrapKind   func(round.Kind) round.Kind
	WrapSubmit func(submit func(statement []byte)) func(statement []byte)
	// Found is given the founding era's empty ledger, at every start. It must do the same on all seven servers.
	Found func(*ledger.Ledger) error
}

// Load returns the configuration of the server whose home folder is dir.
func Load(dir string) (Config, error) {
	contents, err := homedir.Load(dir)
	return Config{
		Contents:   contents,
		Logger:     slog.Default(),
		Restart:    func() error { return errors.ErrUnsupported },
		Now:        time.Now,
		Listen:     shareport.Listen,
		WrapPeer:   func(_ int, conn wire.Conn) wire.Conn { return conn },
		WrapClient: func(_ ed25519.PublicKey, conn wire.Conn) wire.Conn { return conn },
		WrapWeb:    func(h http.Handler) http.Handler { return h },
		WrapOrder:  func(_ int, conn net.Conn) net.Conn { return conn },
		WrapKind:   func(kind round.Kind) round.Kind { return kind },
		WrapSubmit: func(submit func([]byte)) func([]byte) { return submit },
		Found:      func(*ledger.Ledger) error { return nil },
	}, err
}
