package run

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// nameServers gives each server's client address what DNS would: the address of each of its processes.
func (r *Run) nameServers() {
	r.names = map[string][]string{}
	for n := 1; n <= federation.Size; n++ {
		name := r.Addresses.Of(n, localnet.Clients)
		r.names[name] = []string{name}
		for _, f := range r.Fronts(n) {
			r.names[name] = append(r.names[name], f.address)
		}
	}
}

// Dial connects a client. It tries the machines of a server and its fronts in a random order, until one answers.
func (r *Run) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	for left := slices.Clone(r.names[address]); ; {
		if len(left) > 0 {
			address = left[rand.N(len(left))]
			left = slices.DeleteFunc(left, func(other string) bool { return other == address })
		}
		if conn, err := dialerFor(address).DialContext(ctx, network, address); err == nil || len(left) == 0 {
			return conn, err
		}
	}
}
