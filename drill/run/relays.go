package run

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
)

// A RelayRoute takes some of a server's traffic through a relay on its machine.
type RelayRoute struct {
	From, To       string
	RTT            time.Duration
	BetweenServers bool // the relay carries traffic between servers
	Outbound       bool // the server dials through the relay
}

// RelayRoutes lists the relays that server n needs: none, unless it is to be cut
// off, its link is thin, or the round trip is to be simulated.
func (r *Run) RelayRoutes(n int) []RelayRoute { return r.reroute(n, new(homedir.Settings)) }

func (r *Run) relaysClients(n int) bool { return len(r.Workload.FaultsOf(n, "cut")) > 0 }

// ownPeerPort returns where server n itself listens for its peers. Its fronts go there, past any relay.
func (r *Run) ownPeerPort(n int) localnet.Port {
	const behindRelay localnet.Port = 22
	if len(r.Workload.FaultsOf(n, "cut", "cut-peers")) > 0 || r.Workload.Thin.Server == n {
		return behindRelay
	}
	return localnet.Peers
}

// reroute changes a server's settings to use its relays, and returns those relays. The round trip
// is added where a link is dialled, so once for each link.
func (r *Run) reroute(n int, settings *homedir.Settings) (relays []RelayRoute) {
	a, spare := r.Addresses, localnet.Spare-1
	nextSpare := func() string {
		spare++
		return a.Local(n, spare)
	}
	inbound := func(port localnet.Port) string {
		d := RelayRoute{From: a.Listen(n, port), To: nextSpare()}
		relays = append(relays, d)
		return d.To
	}
	rtt := r.Workload.RTT()
	if r.RealRTT {
		rtt = 0
	}
	outbound := func(peer int, port localnet.Port) string {
		d := RelayRoute{From: nextSpare(), To: a.Of(peer, port), RTT: rtt, BetweenServers: true, Outbound: true}
		relays = append(relays, d)
		return d.From
	}

	listen := &settings.Listen
	if r.relaysClients(n) {
		listen.Clients, listen.Web = inbound(localnet.Clients), inbound(localnet.Web)
	}
	allPeers := r.ownPeerPort(n) != localnet.Peers
	if allPeers {
		listen.Peers = a.Listen(n, r.ownPeerPort(n))
		relays = append(relays, RelayRoute{From: a.Listen(n, localnet.Peers), To: listen.Peers, BetweenServers: true})
	}
	for peer := 1; peer <= federation.Size; peer++ {
		if peer != n && (allPeers || rtt > 0) {
			route := homedir.Route{Server: peer, Peer: outbound(peer, localnet.Peers)}
			settings.Routes = append(settings.Routes, route)
		}
	}
	return relays
}
