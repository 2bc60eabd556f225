// Package submission is what a client sends in a round, whatever the kind of
// table (docs/protocol/submissions.md, "Submissions").
//
// A submission has one seed for each pair of servers, and all its other secrets come from the seeds.
// The seeds come from roots, which the client deals about once an hour: it seals each server's roots
// to that server, and signs a [Dealing] that commits to them all. A MAC for each server covers the
// [Header], so whoever carries a submission can lose it, but cannot change it.
//
// A client uses a [Sender]. A server calls [Dealing.Verify] and [SealingSecret.Unseal] for each
// dealing, and [ServerRoots.MACKey] and [ServerRoots.Seeds] for each claim.
package submission

import "github.com/lanternwall/lanternwall/record"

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

// A Submission is all that a client uploads in a round. Nothing in it opens the claim.
type Submission struct {
	Header *Header
	MACs   MACs
	Body   []byte // what does not fit in the header, if anything

	Dealing *Dealing        // nil if the claim is bare
	Packets [Servers][]byte // with a dealing, each of PacketSize bytes

	Expected *Expected // only at the client, which never sends it
}
