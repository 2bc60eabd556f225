// Package submission is what a client sends in a round, whatever the kind of
// table (docs/protocol.md, "Submissions").
//
// A submission has one seed for each pair of servers, and all its other secrets
// come from the seeds. The seeds come from roots, which last for several rounds. Each
// server's roots are sealed to it. A signed Header commits to everything, so whoever
// carries a submission can lose the submission, but cannot change it.
//
// A client calls Sender.Build. A server calls Header.Verify and SealingSecret.Unseal.
package submission

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"github.com/lanternwall/lanternwall/record"
)

// An Encoder encodes a post, or the lack of one, for one round's table.
type Encoder interface {
	// Fill sets the draft's claim, and its body if the table has one. No branch and no memory
	// access may depend on the post, and no secret may outlive the call, except on the stack.
	Fill(d *Draft, post *record.Padded)
	// Sizes returns the lengths of the claim and of the body.
	Sizes() (claim, body int)
	// MaxNonce returns the largest nonce that the table has room for.
	MaxNonce() uint64
}

// A Submission is all that a client uploads in a round. It holds no secret.
type Submission struct {
	Header  *Header
	Body    []byte          // what does not fit in the header, if anything
	Packets [Servers][]byte // each of PacketSize bytes
}

// A Sender makes one client's submissions. It cannot open what it has sealed.
type Sender struct {
	Federation [32]byte
	Key        ed25519.PrivateKey
	Dealer     Dealer
	Previous   Name // for the next header; the caller keeps it up to date
}

// Build makes the submission of a post, or of none, and overwrites its seeds.
func (s *Sender) Build(
	round uint64, client uint32, encoder Encoder, sealingKeys [Servers][]byte, post *record.Padded,
) (*Submission, error) {
	if len(s.Key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("the client's key has %d bytes, not %d", len(s.Key), ed25519.PrivateKeySize)
	}
	// The first call grows the stack, which would otherwise be moved, secrets and all.
	clearStack()
	defer clearStack()
	return s.build(round, client, encoder, sealingKeys, post), nil
}

//go:noinline
func (s *Sender) build(
	round uint64, client uint32, encoder Encoder, sealingKeys [Servers][]byte, post *record.Padded,
) *Submission {
	d := s.Dealer.startDraft(s.Federation, round, client, s.Previous, sealingKeys)
	defer d.Erase()
	encoder.Fill(d, post)
	d.Header.Sign(s.Key)
	return s.Dealer.finish(d)
}

// EraseGODEBUG is the GODEBUG under which the runtime leaves no copy of what Build
// overwrites. The runtime then overwrites freed memory; it does not move a stack to shrink it,
// which abandons the old one; and it does not interrupt a goroutine by a signal,
// which saves the registers.
const EraseGODEBUG = "clobberfree=1,gcshrinkstackoff=1,asyncpreemptoff=1"

// clearStack overwrites the stack below its caller, deeper than build reaches.
//
//go:noinline
func clearStack() {
	var stack [112 << 10]byte
	erase(stack[:])
}

//go:noinline
func erase(b []byte) { clear(b) }

// A Draft is a submission on its way through the stages of Build. Each stage
// reads the fields as it finds them.
type Draft struct {
	Header *Header
	Roots  Roots // at the header's step
	Seeds  [Pairs]Seed
	Body   []byte
}

// NewDraft starts a draft with roots of its own, which [Draft.Seal] deals.
func NewDraft(federation [32]byte, round uint64, client uint32) *Draft {
	d := &Draft{Header: &Header{Federation: federation, Round: round, Client: client}}
	d.Roots.generate()
	d.Redraw()
	return d
}

// Redraw replaces the salt's fresh bytes, and so the seeds.
func (d *Draft) Redraw() {
	rand.Read(d.Header.Salt[len(Name{}):])
	d.DeriveSeeds()
}

// DeriveSeeds sets the seeds, and their hashes, from the roots and the header.
func (d *Draft) DeriveSeeds() {
	for pair := range Pair(Pairs) {
		d.Seeds[pair] = d.Header.seed(pair, &d.Roots[pair])
	}
	d.HashSeeds()
}

// HashSeeds puts the hashes of the seeds in the header.
func (d *Draft) HashSeeds() {
	for pair := range d.Seeds {
		d.Header.SeedHashes[pair] = d.Header.Derive(labelSeedHash, Pair(pair), &d.Seeds[pair])
	}
}

// Held returns what a server is to hold of the draft. The seeds are a copy.
func (d *Draft) Held(server int) Held {
	seeds := new(Seeds)
	for i, pair := range PairsOf(server) {
		seeds[i] = d.Seeds[pair]
	}
	return Held{d.Header, seeds}
}

// Packet returns a server's packet of the draft's roots, as the first of a chain that
// is then forgotten. The draft must be signed, and at step 0.
func (d *Draft) Packet(server int, sealingKey []byte) []byte {
	var c chain
	defer clear(c.secret[:])
	c.renew(d.Header.chainInfo(server), sealingKey)
	return append(c.seal(&d.Roots, server), c.secret.mac(d.Header.Hash())...)
}

// Seal returns the finished submission, with a [Draft.Packet] for each server.
func (d *Draft) Seal(sealingKeys [Servers][]byte) *Submission {
	sub := &Submission{Header: d.Header, Body: d.Body}
	for i, key := range sealingKeys {
		sub.Packets[i] = d.Packet(i+1, key)
	}
	return sub
}

// Erase overwrites the roots and seeds. The keys inside crypto/aes and crypto/hpke are out
// of reach: they last until their memory is reused, or, under [EraseGODEBUG],
// until the next collection.
func (d *Draft) Erase() {
	clear(d.Roots[:])
	clear(d.Seeds[:])
}
