// Package submission is what a client sends in a round, and the checks that a
// server makes on its part of it (docs/protocol.md, "Submissions").
//
// A client draws one seed for each pair of servers, and all its other secrets
// come from those: the key that encrypts its table, and the masks of its claim
// about what the table holds. A signed Header commits to everything, so whoever
// carries a submission can lose it, but cannot change it.
//
// A client calls Scheme.Build. A server calls Header.Verify, Scheme.Unseal and
// Header.CheckFragment, and later Scheme.KeyShare and Held.ClaimShare.
package submission

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
)

// A Scheme is what all submissions to one round have in common.
type Scheme struct {
	Federation [32]byte
	Round      uint64
	Shape      table.Shape
}

// FragmentLen returns the number of words in a fragment.
func (s Scheme) FragmentLen() int { return share.FragmentLen(s.Shape.Words()) }

// Pads returns the public parameters of the round's pads.
func (s Scheme) Pads() *pad.Params { return pad.For(s.Federation, s.Shape.Words()) }

// A Submission is all that a client uploads in a round. It holds no secret.
type Submission struct {
	Header     *Header
	Ciphertext field.Vector
	Packets    [share.Servers][]byte // each of PacketSize bytes
}

// Build makes a client's submission of e, which is zero for an empty table.
// No branch and no memory access depends on e. Seeds and key are overwritten
// before it returns, and the table never exists without its pad. The client
// passes the same sealer every round; it cannot open what it has sealed.
func (s Scheme) Build(client uint32, key ed25519.PrivateKey, sealer *Sealer, sealingKeys [share.Servers][]byte, e table.Entry) (*Submission, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("the client's key has %d bytes, not %d", len(key), ed25519.PrivateKeySize)
	}
	// The first call grows the stack, which would otherwise be moved, secrets and all.
	clearStack()
	defer clearStack()
	return s.build(client, key, sealer, sealingKeys, e), nil
}

//go:noinline
func (s Scheme) build(client uint32, key ed25519.PrivateKey, sealer *Sealer, sealingKeys [share.Servers][]byte, e table.Entry) *Submission {
	d := s.Draw(client)
	defer d.Erase()
	d.Sealer = sealer
	d.Claim(e)
	d.Encrypt(e)
	d.Commit()
	d.Sign(key)
	return d.Seal(sealingKeys)
}

// Erasing is the GODEBUG under which the runtime leaves no copy of what Build
// overwrites. It overwrites freed memory; it does not move a stack to shrink it,
// which abandons the old one; and it does not interrupt a goroutine by a signal,
// which saves the registers.
const Erasing = "clobberfree=1,gcshrinkstackoff=1,asyncpreemptoff=1"

// clearStack overwrites the stack below its caller, deeper than build reaches.
//
//go:noinline
func clearStack() {
	var stack [112 << 10]byte
	erase(stack[:])
}

//go:noinline
func erase(b []byte) { clear(b) }

// A Draft is a submission on its way through the stages of Build, which are its
// methods. Each stage reads the fields as it finds them.
type Draft struct {
	Scheme     Scheme
	Header     *Header
	Seeds      [share.Pairs]Seed
	Ciphertext field.Vector
	Sealer     *Sealer
}

// Draw starts a draft with fresh seeds, and a sealer of its own.
func (s Scheme) Draw(client uint32) *Draft {
	d := &Draft{Scheme: s, Header: &Header{Federation: s.Federation, Round: s.Round, Client: client}, Sealer: new(Sealer)}
	for {
		for pair := range d.Seeds {
			rand.Read(d.Seeds[pair][:])
		}
		// A zero ρ would get this client convicted. The chance is under 2^-61.
		words := d.words()
		usable := !slices.Contains(words[:table.Lanes], 0)
		clear(words)
		if usable {
			return d
		}
	}
}

// Encrypt sets the ciphertext to the pad of the seeds' key plus the table of e.
func (d *Draft) Encrypt(e table.Entry) {
	words := d.Scheme.Shape.Words()
	sum, key := pad.NewSum(words), pad.NewKey(words)
	for pair := range d.Seeds {
		sum.Add(d.Header.derive(labelKey, share.Pair(pair), &d.Seeds[pair]))
	}
	clear(key.E) // it is zero, but a fresh page that is read first faults twice
	sum.AddTo(key, 1)
	d.Ciphertext = d.Scheme.Pads().PadInPlace(key)
	d.Scheme.Shape.Add(d.Ciphertext, e)
	clear(key.S)
}

// Commit puts the hashes of the seeds and of the fragments in the header.
func (d *Draft) Commit() {
	h := d.Header
	for pair := range d.Seeds {
		h.SeedHashes[pair] = h.derive(labelSeedHash, share.Pair(pair), &d.Seeds[pair])
	}
	fragment := make(field.Vector, d.Scheme.FragmentLen())
	for server := 1; server <= share.Servers; server++ {
		share.Fragment(fragment, d.Ciphertext, server)
		h.FragmentHashes[server-1] = h.HashFragment(server, fragment)
	}
}

// Sign finishes the header: first the fingerprints, whose points depend on all
// the fields before them, and then the signature.
func (d *Draft) Sign(key ed25519.PrivateKey) {
	h := d.Header
	for i, point := range h.points() {
		for t, third := range share.Thirds(d.Ciphertext) {
			h.Fingerprints[i][t] = field.Evaluate(third, point)
		}
	}
	copy(h.Signature[:], ed25519.Sign(key, h.signed()))
}

// Held returns what a server is to hold of the draft. The seeds are a copy.
func (d *Draft) Held(server int) Held {
	seeds := new(Seeds)
	for i, pair := range share.Held(server) {
		seeds[i] = d.Seeds[pair]
	}
	return Held{d.Header, seeds}
}

// Seal makes each server's packet, and returns the finished submission.
func (d *Draft) Seal(sealingKeys [share.Servers][]byte) *Submission {
	sub := &Submission{Header: d.Header, Ciphertext: d.Ciphertext}
	for i, key := range sealingKeys {
		held := d.Held(i + 1)
		sub.Packets[i] = d.Sealer[i].seal(held, i+1, key)
		clear(held.Seeds[:])
	}
	return sub
}

// Erase overwrites the seeds. The keys inside crypto/aes and crypto/hpke are out
// of reach: they last until their memory is reused, or, under [Erasing],
// until the next collection.
func (d *Draft) Erase() { clear(d.Seeds[:]) }
