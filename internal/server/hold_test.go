package server

import (
	"net"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var testFed = federationtest.New(federationtest.Options{Period: testPeriod})

// keyless returns a round of server 7, which has lost its sealing keys.
func keyless(t *testing.T) *round {
	s := &server{Config: Config{Key: testFed.Key(7)}, fed: testFed.Federation, self: 7, keys: must.Get(keyring.Open(t.TempDir()))}
	r := &round{s: s, ctx: t.Context(), dir: t.TempDir(), loaded: make(chan struct{}), held: map[uint32]*holding{}, admitted: map[uint32]place{}}
	r.scheme.Shape = table.ShapeFor(1)
	if err := r.loadHeld(); err != nil {
		t.Fatal(err)
	}
	close(r.loaded)
	return r
}

// part returns server 7's whole part of a new submission.
func (r *round) part(client uint32) holding {
	d := r.scheme.Draw(client)
	d.Ciphertext = make(field.Vector, r.scheme.Shape.Words())
	d.Commit()
	d.Sign(testFed.Key(1).Identity) // hold leaves the signature to its caller
	h := holding{Held: d.Held(7), hash: d.Header.Hash(), fragment: make(field.Vector, r.scheme.FragmentLen())}
	share.Fragment(h.fragment, d.Ciphertext, 7)
	return h
}

// linked gives the round's server links on which every peer is at address.
func (r *round) linked(address string, meter func(net.Conn) net.Conn) {
	config := peer.Config{Self: r.s.self, Key: testFed.Key(r.s.self).Identity, MaxRequest: 1 << 20, Renew: testPeriod, Meter: meter}
	config.Wrap = func(_ int, c wire.Conn) wire.Conn { return c }
	for i, card := range testFed.Servers {
		config.Keys[i] = card.Identity
	}
	config.Locate = func(int) string { return address }
	r.s.links = must.Get(peer.New(config))
}

func TestServerWithoutItsKeyStillChecksFragments(t *testing.T) {
	r := keyless(t)
	h := r.part(1)
	spoiled := slices.Clone(h.fragment)
	spoiled[0]++
	if r.hold(h.Header, h.hash, nil, spoiled) == nil || r.held[1] != nil {
		t.Fatal("a spoiled fragment was kept")
	}
	if err := r.hold(h.Header, h.hash, nil, h.fragment); err != nil || r.held[1] == nil {
		t.Fatalf("a sound fragment was not kept: %v", err)
	}
}

func TestNothingIsLentWithoutItsSeeds(t *testing.T) {
	r := keyless(t)
	h := r.part(1)
	r.admitted[1] = place{bucket: &bucket{members: []receipt.Member{h.member()}}}
	r.hold(h.Header, h.hash, nil, h.fragment)
	if r.lend(1, true) != nil {
		t.Error("a holding without seeds was lent")
	}
	if r.keep(h); r.lend(1, true) == nil {
		t.Error("it was not lent once the seeds had been repaired")
	}
}

// A forward comes while its submission is under repair, and no peer helps.
func TestRepairSavesNothingWithoutItsSeeds(t *testing.T) {
	r := keyless(t)
	h := r.part(1)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	r.linked(listener.Addr().String(), func(c net.Conn) net.Conn {
		r.hold(h.Header, h.hash, nil, h.fragment)
		c.Close()
		return c
	})
	if r.repair(t.Context(), []receipt.Member{h.member()}, true); r.held[1] == nil {
		t.Fatal("the forward never came")
	}
	clear(r.held)
	if err := r.loadHeld(); err != nil || len(r.held) > 0 {
		t.Errorf("%d holdings were saved, %v", len(r.held), err)
	}
}

func TestKeepJoinsPartsOfOneSubmissionOnly(t *testing.T) {
	seeds, fragment := new(submission.Seeds), field.Vector{1}
	part := func(hash byte, seeds *submission.Seeds, fragment field.Vector, rebuilt bool) holding {
		return holding{submission.Held{Header: &submission.Header{Client: 1}, Seeds: seeds}, [32]byte{hash}, fragment, rebuilt}
	}
	for name, test := range map[string]struct{ old, added, want holding }{
		"the seeds stay":                   {part(1, seeds, nil, true), part(1, nil, fragment, false), part(1, seeds, fragment, false)},
		"the fragment stays":               {part(1, nil, fragment, false), part(1, seeds, nil, true), part(1, seeds, fragment, false)},
		"a rebuilt fragment stays suspect": {part(1, seeds, fragment, true), part(1, seeds, nil, false), part(1, seeds, fragment, true)},
		"another header's seeds go":        {part(1, seeds, fragment, false), part(2, nil, fragment, false), part(2, nil, fragment, false)},
		"another header's fragment goes":   {part(1, seeds, fragment, false), part(2, seeds, nil, true), part(2, seeds, nil, true)},
	} {
		r := &round{held: map[uint32]*holding{1: &test.old}}
		r.keep(test.added)
		if got, want := r.held[1], test.want; got.hash != want.hash || got.Seeds != want.Seeds || !slices.Equal(got.fragment, want.fragment) || got.rebuilt != want.rebuilt {
			t.Errorf("%s: got %+v, want %+v", name, *got, want)
		}
	}
}

// After a restart the seeds are on disk already, and attempts may fail many times a second.
func TestFailedRepairSavesNothingAgain(t *testing.T) {
	r := keyless(t)
	h := r.part(1)
	h.Seeds, h.fragment = new(submission.Seeds), nil
	r.held[1] = &h
	r.linked("", func(c net.Conn) net.Conn { return c })
	r.repair(t.Context(), []receipt.Member{h.member()}, true)
	clear(r.held)
	if err := r.loadHeld(); err != nil || len(r.held) > 0 {
		t.Errorf("%d holdings were saved, %v", len(r.held), err)
	}
}
