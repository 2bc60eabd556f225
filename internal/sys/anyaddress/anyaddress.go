// Package anyaddress dials a name that has several addresses, of which some may be dead.
//
// Package net tries them in the resolver's order, and waits minutes for one that is silent. So a crowd
// behind one resolver would all go to the same front, and none would get past a machine that is off.
package anyaddress

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"time"
)

// headStart is how long an address has before the next is tried too (RFC 8305).
const headStart = 250 * time.Millisecond

// Dial tries the addresses of a host in random order, and returns the first connection that is made.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return dialer{net.DefaultResolver.LookupHost, new(net.Dialer).DialContext}.dial(ctx, network, address)
}

type dialer struct {
	lookUp  func(ctx context.Context, host string) ([]string, error)
	dialOne func(ctx context.Context, network, address string) (net.Conn, error)
}

func (d dialer) dial(ctx context.Context, network, address string) (_ net.Conn, failure error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := d.lookUp(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	try := func(host string) {
		conn, err := d.dialOne(ctx, network, net.JoinHostPort(host, port))
		select {
		case results <- result{conn, err}:
		case <-returned:
			if err == nil {
				conn.Close()
			}
		}
	}
	for untried, pending := rand.Perm(len(hosts)), 0; len(untried)+pending > 0; {
		var next <-chan time.Time
		if len(untried) > 0 {
			go try(hosts[untried[0]])
			untried, pending, next = untried[1:], pending+1, time.After(headStart)
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			failure, pending = cmp.Or(failure, r.err), pending-1
		}
	}
	return nil, failure
}
