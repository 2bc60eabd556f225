package homedir

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/hostname"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
	"github.com/lanternwall/lanternwall/internal/sys/tomlfile"
)

// Settings are an operator's own choices, kept in server.toml.
type Settings struct {
	// UplinkMbit, if set, is the most megabits a second of fragments to send to
	// peers. Kept a little under what the link carries, it stops a full round
	// from costing the log its packets.
	//
	// On a thin network, the median wait for receipts was 2.8 s with pacing and 8.1 s without, in one
	// run each. It is off because only the operator knows the link, and a figure that is too low slows
	// every round. Set it where a link is known to be thin. See journal/full-links.md.
	UplinkMbit int `toml:"uplink_mbit,omitempty"`

	SlowLog bool `toml:"slow_log,omitempty"` // ignored: older files may have it

	// Contact is where readers can report an unlawful post. Every page shows it.
	Contact string `toml:"contact,omitempty"`
	// AllowIndexing lets search engines index the bulletin.
	//
	// Readers can then find posts by searching the web; that gain was not measured. It is off because
	// a search engine's copy would outlast the withholding of a post. Turn it on if the operator wants
	// that reach, and accepts that. The journal has no entry on the switch itself; withholding is in
	// journal/records.md.
	AllowIndexing bool `toml:"index,omitempty"`

	Listen Listen `toml:"listen"`
	// HTTPS has the server get its own certificate, so that it needs no proxy, which could log
	// readers' addresses. That gain was not measured. It is off because it needs a public name and
	// port 443, and agrees to an authority's terms. Set it on a public server that has no proxy. See
	// "HTTPS without a proxy" in journal/founding.md.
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
// instance over a private link. An empty address keeps the card's. A route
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

// ParseSettings reads the contents of server.toml.
func ParseSettings(text []byte) (Settings, error) {
	var file settingsFile
	if err := tomlfile.Decode(textfile.Decode(text), &file); err != nil {
		return Settings{}, err
	}
	if file.Version == 0 {
		return Settings{}, fmt.Errorf("it must begin with version = %d", settingsVersion)
	}
	if file.Version != settingsVersion {
		return Settings{}, fmt.Errorf("its version is %d, and this program reads version %d",
			file.Version, settingsVersion)
	}
	if file.UplinkMbit < 0 {
		return Settings{}, errors.New("uplink_mbit is negative")
	}
	if file.HTTPS != nil {
		if err := file.HTTPS.Validate(); err != nil {
			return Settings{}, err
		}
	}
	if err := file.Listen.Check(); err != nil {
		return Settings{}, err
	}
	for _, route := range file.Routes {
		if route.Server < 1 || route.Server > federation.Size {
			return Settings{}, fmt.Errorf("a route names server %d, but servers are numbered 1 to %d",
				route.Server, federation.Size)
		}
		if host, _, ok := splitAddress(route.Peer); route.Peer != "" && (!ok || host != "" && !hostname.CanBeDialled(host)) {
			return Settings{}, fmt.Errorf("peer in the route to server %d must be that server's %s, not %q",
				route.Server, addressForm, route.Peer)
		}
	}
	return file.Settings, nil
}

const addressForm = "host:port, with a port from 1 to 65535"

func splitAddress(address string) (host string, port int, ok bool) {
	host, service, err := net.SplitHostPort(address)
	if err == nil {
		port, err = net.LookupPort("tcp", service)
	}
	return host, port, err == nil && port != 0
}

// Check refuses addresses at which no machine could listen.
func (l Listen) Check() error {
	type socket struct {
		name, host string // the host is empty for every interface
		port       int
	}
	var taken []socket
	for _, setting := range [][2]string{{"clients", l.Clients}, {"peers", l.Peers}, {"web", l.Web}, {"private", l.Private}} {
		name, address := setting[0], setting[1]
		host, port, ok := splitAddress(address)
		if ip, _ := netip.ParseAddr(host); ip.IsUnspecified() {
			host = ""
		}
		if !ok || host != "" && !hostname.CanBeDialled(host) {
			return fmt.Errorf("%s under [listen] must be %s, not %q", name, addressForm, address)
		}
		for _, other := range taken {
			if other.port == port && (other.host == host || other.host == "" || host == "") {
				return fmt.Errorf("%s and %s under [listen] both have port %d", other.name, name, port)
			}
		}
		taken = append(taken, socket{name, host, port})
	}
	return nil
}
