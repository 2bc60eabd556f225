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
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// The contents of a server's home folder. Only the first three need a backup, and the
// list of withheld posts: a server rebuilds its data from its peers.
const (
	KeyFile        = "server.key"
	SettingsFile   = "server.toml"
	FederationFile = "federation.toml"
	DataDir        = "data"
	HTTPSDir       = "https" // outside the data, because an authority will not issue a certificate again and again
)

// Config is all that [Run] needs.
type Config struct {
	Home       string
	Federation *federation.Federation
	Key        *federation.ServerKey
	Settings   Settings
	Logger     *slog.Logger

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

// Settings are an operator's own choices, kept in server.toml.
type Settings struct {
	// UplinkMbit, if set, is the most megabits a second of fragments to send to
	// peers. Kept a little under what the link carries, it stops a full round
	// from costing the log its packets.
	UplinkMbit int `toml:"uplink_mbit,omitempty"`
	// SlowLog makes fewer blocks. It is for seven servers that share a small machine:
	// with no delay between them, the log would otherwise take most of two cores.
	SlowLog bool `toml:"slow_log,omitempty"`

	// Contact is where readers can report an unlawful post. Every page shows it.
	Contact string `toml:"contact,omitempty"`
	// Index lets search engines index the bulletin.
	Index bool `toml:"index,omitempty"`

	Listen Listen          `toml:"listen"`
	HTTPS  *https.Settings `toml:"https,omitempty"` // if set, the web port speaks HTTPS
	Routes []Route         `toml:"route,omitempty"`
}

// Listen holds the host:port addresses on which a server listens.
type Listen struct {
	Clients string `toml:"clients"`
	Peers   string `toml:"peers"`
	Web     string `toml:"web"`
	Private string `toml:"private"` // health, metrics and status; not for the public

	Order string `toml:"order,omitempty"` // ignored: older files name a port for the log, which now shares the peers'
}

// A Route reaches a peer at another address than that on its card, for
// instance over a private link. An empty address leaves the card's. A route
// stays as it is when that peer moves.
type Route struct {
	Server int    `toml:"server"`
	Peer   string `toml:"peer,omitempty"`
	Order  string `toml:"order,omitempty"` // ignored, as in Listen
}

const settingsVersion = 1

type settingsFile struct {
	Version int `toml:"version"`
	Settings
}

// WriteHome creates a home folder with server.key and server.toml in it.
func WriteHome(dir string, key *federation.ServerKey, settings Settings) error {
	text, err := toml.Marshal(settingsFile{settingsVersion, settings})
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(dir, SettingsFile), text); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, KeyFile), key.Marshal())
}

// ParseSettings reads the contents of server.toml.
func ParseSettings(text []byte) (Settings, error) {
	var file settingsFile
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return Settings{}, fmt.Errorf("there is no setting called %s", strings.Join(unknown.Errors[0].Key(), "."))
	} else if err != nil {
		return Settings{}, err
	}
	if file.Version != settingsVersion {
		return Settings{}, fmt.Errorf("its version is %d, and this program reads version %d", file.Version, settingsVersion)
	}
	if file.UplinkMbit < 0 {
		return Settings{}, errors.New("uplink_mbit is negative")
	}
	if file.HTTPS != nil {
		if err := file.HTTPS.Validate(); err != nil {
			return Settings{}, err
		}
	}
	l := file.Listen
	for _, address := range []string{l.Clients, l.Peers, l.Web, l.Private} {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return Settings{}, fmt.Errorf("clients, peers, web and private under [listen] must each be host:port, not %q", address)
		}
	}
	for _, route := range file.Routes {
		if route.Server < 1 || route.Server > federation.Size {
			return Settings{}, fmt.Errorf("a route names server %d, but servers are numbered 1 to %d", route.Server, federation.Size)
		}
	}
	return file.Settings, nil
}

// Load reads a home folder.
func Load(dir string) (Config, error) {
	c := Config{
		Home:       dir,
		Logger:     slog.Default(),
		Now:        time.Now,
		WrapPeer:   func(_ int, conn wire.Conn) wire.Conn { return conn },
		WrapClient: func(_ ed25519.PublicKey, conn wire.Conn) wire.Conn { return conn },
		WrapWeb:    func(h http.Handler) http.Handler { return h },
		WrapOrder:  func(_ int, conn net.Conn) net.Conn { return conn },
		WrapSubmit: func(submit func([]byte)) func([]byte) { return submit },
	}
	var err error
	if c.Key, err = ReadFile(filepath.Join(dir, KeyFile), federation.ParseServerKey, "run `lanternwall init`, or restore it from your backup"); err != nil {
		return c, err
	}
	if c.Settings, err = ReadFile(filepath.Join(dir, SettingsFile), ParseSettings, "correct it, or restore it from your backup"); err != nil {
		return c, err
	}
	if c.Federation, err = ReadFile(filepath.Join(dir, FederationFile), federation.Parse, "found the federation with `lanternwall ceremony`, or run `lanternwall federation accept` on the file that all seven operators agreed on"); err != nil {
		return c, err
	}
	if !c.mayRun() {
		return c, fmt.Errorf("%s has no card for this server's key: copy the right federation's file there, or run `lanternwall federation apply` to wait for a seat", filepath.Join(dir, FederationFile))
	}
	return c, nil
}

// ReadFile parses one of an operator's files. If it cannot, the error ends with advice.
func ReadFile[T any](path string, parse func([]byte) (T, error), advice string) (value T, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return value, fmt.Errorf("%s is missing: %s", path, advice)
	}
	if err == nil {
		value, err = parse(data)
	}
	if err != nil {
		return value, fmt.Errorf("cannot use %s (%w): %s", path, err, advice)
	}
	return value, nil
}

// SaveFederation writes a federation's file, which is public. Where the file that
// it replaces has newer addresses, or a later era, it keeps those.
func SaveFederation(path string, f *federation.Federation) error {
	newest := federation.NewDirectory(f)
	if old, err := federation.Load(path); err == nil && old.ID() == f.ID() {
		newest = federation.NewDirectory(old)
		if err := newest.Merge(f); err != nil {
			return err
		}
	}
	if err := durable.WritePublicFile(path, newest.Federation().Marshal()); err != nil {
		return fmt.Errorf("cannot write %s (%w): check the disk and its permissions", path, err)
	}
	return nil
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
