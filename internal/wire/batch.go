package wire

import (
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file is how servers get each other's batches, roots and receipts. See "Batches" in docs/protocol/submissions.md.

// MaxWanted is the most hashes in a WantBatches, which fits [MaxControlMessage].
const MaxWanted = 120

func serializeHashes(c *coder.Coder, hashes *[][32]byte, limit int) {
	coder.List(c, hashes, limit, 32, func(hash *[32]byte) { c.Fixed(hash[:]) })
}

// WantBatches asks for batches of a round. The replies are a Batch for each that the server has, in order.
type WantBatches struct {
	Round  uint64
	Hashes [][32]byte
}

func (*WantBatches) kind() kind { return 32 }
func (m *WantBatches) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	serializeHashes(c, &m.Hashes, MaxWanted)
}

// Batch is the body of a batch. Package batch checks it.
type Batch struct {
	Hash    [32]byte // which of those asked for
	Body    []byte
	Packets []byte // the receiver's own, if the sender is the entry and still has them
}

func (*Batch) kind() kind { return 53 }
func (m *Batch) serialize(c *coder.Coder) {
	c.Fixed(m.Hash[:])
	serializeBytes(c, &m.Body)
	serializeBytes(c, &m.Packets)
}

// WantUnlogged asks for the server's own rosters of a round that its ledger does not have yet. The
// replies are a Data for each, with the signed statement.
type WantUnlogged struct{ Round uint64 }

func (*WantUnlogged) kind() kind                 { return 54 }
func (m *WantUnlogged) serialize(c *coder.Coder) { c.Uint64(&m.Round) }

// Receipts has a server's receipt for each claim of a bucket, in order. Only their clients can check them.
type Receipts struct {
	Bucket uint32
	MACs   []submission.MAC
}

func (*Receipts) kind() kind { return 34 }
func (m *Receipts) serialize(c *coder.Coder) {
	c.Uint32(&m.Bucket)
	coder.List(c, &m.MACs, submission.MaxBucketSize, len(submission.MAC{}), func(mac *submission.MAC) { c.Fixed(mac[:]) })
}

const (
	// MaxRepaired is the most hashes in a WantRoots.
	MaxRepaired = 4096
	// MaxPeerRequest is the length of the longest WantRoots. No request of a peer is longer.
	MaxPeerRequest = 1 + 8 + 4 + MaxRepaired*32
	// RootsPerReply is for how many of its hashes there is one Roots.
	RootsPerReply = 128
	// MaxRoots is the length of the longest Roots.
	MaxRoots = 1 + 4 + RootsPerReply*dealtRootsSize

	dealtRootsSize = 2 + submission.ContextSize + submission.RootsSize
)

// WantRoots asks for the roots of some dealings at a round, to repair them. The replies are a Roots for
// each [RootsPerReply] of them, unless the round is published.
type WantRoots struct {
	Round    uint64
	Dealings [][32]byte
}

func (*WantRoots) kind() kind { return 37 }
func (m *WantRoots) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	serializeHashes(c, &m.Dealings, MaxRepaired)
}

// Roots has what the server has of some dealings that were asked for, in order. It lacks the others.
type Roots struct{ Dealings []DealtRoots }

// DealtRoots are one server's help in repairing a dealing.
type DealtRoots struct {
	Place uint16 // in the request
	submission.Shared
}

func (*Roots) kind() kind { return 38 }
func (m *Roots) serialize(c *coder.Coder) {
	coder.List(c, &m.Dealings, RootsPerReply, dealtRootsSize, func(d *DealtRoots) {
		coder.Number(c, &d.Place, 2)
		d.Dealing.Serialize(c)
		(*submission.ServerRoots)(&d.Roots).Serialize(c)
	})
}
