package federation

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file has what members and newsrooms sign after an invitation has been made.
// See "Members" in docs/protocol/ledger.md.

// DefaultAbsence is how long a member may be away, unless the federation says otherwise.
const DefaultAbsence = 90 * 24 * time.Hour

// MaxAbsence returns how long a member may be away before its number is taken back.
func (f *Federation) MaxAbsence() time.Duration { return cmp.Or(f.Absence, DefaultAbsence) }

// Standing is what the ledger says of a client's key. Only an Enrolled client is admitted to a round.
// The values are sent on the wire.
type Standing uint8

const (
	Unknown Standing = iota // not enrolled, as far as this server has heard
	Enrolled
	Suspended // with its newsroom, until five servers vote otherwise
	Excluded  // convicted, for good
	Removed   // by five votes, for good
	Expired   // absent too long: it has no number until it rejoins
)

// A Ticket is a value that the ledger replaces whenever it expires members, and that
// nobody can predict. So a signature on a ticket cannot be saved for a later absence.
type Ticket [16]byte

// A RejoinRequest asks the ledger for a new number for a member that has expired.
type RejoinRequest struct {
	Client    [ed25519.PublicKeySize]byte
	Ticket    Ticket
	Signature [ed25519.SignatureSize]byte
}

// NewRejoinRequest signs a rejoin request with the member's key.
func NewRejoinRequest(f *Federation, client ed25519.PrivateKey, ticket Ticket) RejoinRequest {
	r := RejoinRequest{Client: [32]byte(publicKey(client)), Ticket: ticket}
	copy(r.Signature[:], ed25519.Sign(client, r.signedMessage(f.ID())))
	return r
}

func (r RejoinRequest) signedMessage(id [32]byte) []byte {
	return slices.Concat([]byte("lanternwall/v1 return"), id[:], r.Ticket[:])
}

// Verify reports whether the member signed it.
func (r RejoinRequest) Verify(f *Federation) bool {
	return !slices.ContainsFunc(r.Signatures(f.ID()), Signature.forged)
}

// Signatures returns what [RejoinRequest.Verify] checks, in the federation with that ID.
func (r RejoinRequest) Signatures(id [32]byte) []Signature {
	return []Signature{{r.Client[:], r.signedMessage(id), r.Signature[:]}}
}

// Bytes encodes the request.
func (r RejoinRequest) Bytes() []byte { return coder.Append(nil, r.Serialize) }

// Serialize writes the request, or reads it.
func (r *RejoinRequest) Serialize(c *coder.Coder) {
	c.Fixed(r.Client[:])
	c.Fixed(r.Ticket[:])
	c.Fixed(r.Signature[:])
}

// A Cancellation withdraws those of a newsroom's invitations, from First to Last, that are unused.
type Cancellation struct {
	Newsroom    [ed25519.PublicKeySize]byte
	First, Last int
	Signature   [ed25519.SignatureSize]byte
}

// NewCancellation signs a cancellation with the newsroom's key.
func NewCancellation(f *Federation, newsroom ed25519.PrivateKey, first, last int) Cancellation {
	c := Cancellation{Newsroom: [32]byte(publicKey(newsroom)), First: first, Last: last}
	copy(c.Signature[:], ed25519.Sign(newsroom, c.signedMessage(f)))
	return c
}

func (c Cancellation) signedMessage(f *Federation) []byte {
	id := f.ID()
	b := slices.Concat([]byte("lanternwall/v1 cancellation"), id[:])
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(c.First)), uint32(c.Last))
}

// Verify reports whether the newsroom signed it.
func (c Cancellation) Verify(f *Federation) bool {
	return ed25519.Verify(c.Newsroom[:], c.signedMessage(f), c.Signature[:])
}

// Serialize writes the cancellation, or reads it.
func (c *Cancellation) Serialize(w *coder.Coder) {
	w.Fixed(c.Newsroom[:])
	coder.Number(w, &c.First, 4)
	coder.Number(w, &c.Last, 4)
	w.Fixed(c.Signature[:])
	w.Require(1 <= c.First && c.First <= c.Last && c.Last <= MaxQuota)
}

// An InvitationState is what has become of an invitation. It only ever moves down this list.
// It does not show whether a member is taking part.
type InvitationState uint8

const (
	InvitationUnused    InvitationState = iota
	InvitationCancelled                 // before it was used
	InvitationUsed
	InvitationRemoved // by five operators' votes, after it was used
)

func (s InvitationState) String() string {
	return [...]string{"unused", "cancelled", "used", "removed"}[s]
}
