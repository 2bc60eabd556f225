// Package federationtest makes federations whose secret keys are all in one
// place, for tests, drills and demonstrations. No real federation is made so.
package federationtest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// Options describes a federation. Every field has a default. Factored tables ignore
// QuietCapacity and Ceiling.
type Options struct {
	Name                             string
	Period                           time.Duration     // 30 s
	Tables                           federation.Tables // as for a new federation
	Capacity, QuietCapacity, Ceiling int               // 1,000, and as in SetDefaults
	MinCrowd                         int               // 1
	Absence                          time.Duration     // 90 days
	Quota                            int               // of the newsroom; 1,000,000

	// Addresses that are left empty get ports on loopback, with no check that
	// they are free.
	Addresses [federation.Size]Addresses

	// Seed, if set, fixes the keys, for test vectors and simulations.
	Seed string
}

// Addresses are where one server is reached.
type Addresses struct{ Client, Peer, Order, URL string }

// A Federation comes with its secrets. It has one newsroom.
type Federation struct {
	*federation.Federation
	Keys        [federation.Size]*federation.ServerKey // server n's is at n-1
	NewsroomKey ed25519.PrivateKey
}

// New makes a federation. It panics if the options are invalid.
func New(o Options) *Federation {
	f, err := Make(o)
	if err != nil {
		panic(err)
	}
	return f
}

// Make is [New] for options that come from a person.
func Make(o Options) (*Federation, error) {
	f := &Federation{NewsroomKey: o.key("newsroom", 1), Federation: &federation.Federation{
		Name: cmp.Or(o.Name, "Test federation"), Period: cmp.Or(o.Period, 30*time.Second),
		Capacity: cmp.Or(o.Capacity, 1000),
		Tables:   cmp.Or(o.Tables, federation.DefaultTables), MinCrowd: cmp.Or(o.MinCrowd, 1), Absence: o.Absence,
	}}
	if f.Tables == federation.Whole {
		f.QuietCapacity, f.Ceiling = o.QuietCapacity, o.Ceiling
	}
	f.SetDefaults()
	f.Newsrooms = []federation.Newsroom{{
		Name: "Test newsroom", Key: f.NewsroomKey.Public().(ed25519.PublicKey), Quota: cmp.Or(o.Quota, 1_000_000),
	}}
	for i, a := range o.Addresses {
		n := i + 1
		f.Keys[i] = &federation.ServerKey{
			Identity: o.key("identity", n), Order: o.key("order", n),
			Log: o.key("log", n), Witness: o.key("witness", n),
		}
		s := f.Keys[i].Card()
		s.Name = fmt.Sprintf("Server %d", n)
		var err error
		if s.Addresses, err = f.Keys[i].Sign(federation.Addresses{
			Version:       federation.FirstVersion,
			ClientAddress: cmp.Or(a.Client, fmt.Sprintf("127.0.0.1:74%d1", n)),
			PeerAddress:   cmp.Or(a.Peer, fmt.Sprintf("127.0.0.1:74%d2", n)),
			OrderAddress:  cmp.Or(a.Order, fmt.Sprintf("127.0.0.1:74%d3", n)),
			URL:           cmp.Or(a.URL, fmt.Sprintf("http://127.0.0.1:74%d4", n)),
		}); err != nil {
			return nil, err
		}
		f.Servers[i] = s
	}
	return f, f.Validate()
}

func (o Options) key(use string, n int) ed25519.PrivateKey {
	if o.Seed == "" {
		return federation.NewNewsroomKey()
	}
	seed := sha256.Sum256(fmt.Appendf(nil, "%s %s %d", o.Seed, use, n))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Key returns the keys of server n, from 1 to 7.
func (f *Federation) Key(n int) *federation.ServerKey { return f.Keys[n-1] }

// Invite returns an invitation from the newsroom. Serials count from 1.
func (f *Federation) Invite(serial uint32) *federation.Invitation {
	return federation.Invite(f.Federation, f.NewsroomKey, serial)
}

// Moved returns a copy of f in which server n has signed new addresses, with the next
// version. Addresses that are left empty stay as they were.
func (f *Federation) Moved(n int, to Addresses) *Federation {
	old := f.Server(n)
	a, err := f.Key(n).Sign(federation.Addresses{
		Version:       old.Version + 1,
		ClientAddress: cmp.Or(to.Client, old.ClientAddress),
		PeerAddress:   cmp.Or(to.Peer, old.PeerAddress),
		OrderAddress:  cmp.Or(to.Order, old.OrderAddress),
		URL:           cmp.Or(to.URL, old.URL),
	})
	if err != nil {
		panic(err)
	}
	public := *f.Federation
	public.Servers[n-1].Addresses = a
	return &Federation{&public, f.Keys, f.NewsroomKey}
}

// Newcomer returns fresh keys, and a change that seats them at these addresses.
// Addresses that are left empty stay as the seat has them.
func (f *Federation) Newcomer(seat int, at Addresses) (*federation.ServerKey, federation.Change) {
	key, old := federation.NewServerKey(), f.Server(seat)
	card := key.Card()
	card.Name = fmt.Sprintf("Server %d of era %d", seat, f.Era()+1)
	var err error
	if card.Addresses, err = key.Sign(federation.Addresses{
		Version:       federation.FirstVersion,
		ClientAddress: cmp.Or(at.Client, old.ClientAddress),
		PeerAddress:   cmp.Or(at.Peer, old.PeerAddress),
		OrderAddress:  cmp.Or(at.Order, old.OrderAddress),
		URL:           cmp.Or(at.URL, old.URL),
	}); err != nil {
		panic(err)
	}
	return key, federation.Change{Seat: seat, Card: card, Period: f.Period, MinCrowd: f.MinCrowd}
}

// Succeeded returns f in its next era, signed by servers 1 to 5. The key is that of
// the change's card, if it has one.
func (f *Federation) Succeeded(s federation.Succession, key *federation.ServerKey) *Federation {
	for n := 1; n <= federation.Quorum; n++ {
		s.Signatures[n-1] = f.SignSuccession(f.Key(n), s)
	}
	public, err := f.NextEra(s)
	if err != nil {
		panic(err)
	}
	next := &Federation{public, f.Keys, f.NewsroomKey}
	if s.Seat != 0 {
		next.Keys[s.Seat-1] = key
	}
	return next
}

// Replaced returns f in a next era that begins at round first, with fresh keys in one seat.
func (f *Federation) Replaced(seat int, first uint64) *Federation {
	key, change := f.Newcomer(seat, Addresses{})
	return f.Succeeded(federation.Succession{Change: change, First: first}, key)
}
