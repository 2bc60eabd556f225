package wire

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file is how a client takes part in a round. See "Submissions" in docs/protocol/submissions.md.

// MaxUpload is the length of the longest Upload.
const MaxUpload = 128 + submission.MaxClaim + submission.SignedSize + federation.Size*submission.PacketSize

// Upload is a client's claim for a round. If the server takes it, the only replies are Receipts.
// Otherwise the reply is an UploadReply.
type Upload struct {
	Round   uint64
	Deal    *Deal           // nil if the claim is bare
	Dealing submission.Name // if it is bare: the start of its dealing's hash
	Salt    [submission.SaltSize]byte
	Claim   []byte
	MACs    submission.MACs
}

// A Deal is a new dealing, with a packet for each server.
type Deal struct {
	Signed  submission.Signed
	Packets [federation.Size][submission.PacketSize]byte
}

func (*Upload) kind() kind { return 9 }
func (m *Upload) serialize(c *coder.Coder) {
	c.Uvarint(&m.Round)
	deals := m.Deal != nil
	c.Bool(&deals)
	c.VarBytes(&m.Claim, submission.MaxClaim)
	if c.Reading() && !c.Failed() && deals {
		m.Deal = new(Deal)
	}
	c.Fixed(m.Salt[:])
	for i := range m.MACs {
		c.Fixed(m.MACs[i][:])
	}
	if m.Deal == nil {
		c.Fixed(m.Dealing[:])
		return
	}
	c.Fixed(m.Deal.Signed[:])
	for i := range m.Deal.Packets {
		c.Fixed(m.Deal.Packets[i][:])
	}
}

// NewUpload returns what a client sends of a submission, beside any Body.
func NewUpload(sub *submission.Submission) *Upload {
	h := sub.Header
	m := &Upload{Round: h.Round, Salt: h.Salt, Claim: h.Claim, MACs: sub.MACs}
	if sub.Dealing == nil {
		m.Dealing = submission.NameOf(h.Dealing)
		return m
	}
	m.Deal = &Deal{Signed: *sub.Dealing.Signed()}
	for i, packet := range sub.Packets {
		copy(m.Deal.Packets[i][:], packet)
	}
	return m
}

// Submission is the inverse of [NewUpload], with what the entry fills in: the client's number, and
// the life of a new dealing or else the full hash of the standing one. It checks nothing, and the
// result shares the message's memory.
func (m *Upload) Submission(federationID [32]byte, client uint32, life int, standing [32]byte) *submission.Submission {
	sub := &submission.Submission{MACs: m.MACs, Header: &submission.Header{
		Federation: federationID, Round: m.Round, Client: client, Dealing: standing, Salt: m.Salt, Claim: m.Claim,
	}}
	if m.Deal != nil {
		sub.Dealing = new(m.Deal.Signed.Dealing(federationID, m.Round, client, life))
		sub.Header.Dealing = sub.Dealing.Hash()
		for i := range sub.Packets {
			sub.Packets[i] = m.Deal.Packets[i][:]
		}
	}
	return sub
}

// MaxUploads is to how many servers a client sends a body in one round, so that at
// least one is honest.
const MaxUploads = federation.Faulty + 1

// Offer asks whether a server wants a submission that has a body. The reply is an UploadReply.
type Offer struct {
	Round uint64
	Again bool // another server has had the body, and may yet pass it on
}

func (*Offer) kind() kind { return 6 }
func (m *Offer) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	c.Bool(&m.Again)
}

// Body is the part of a submission that does not fit in its header: a whole table, encrypted.
type Body struct{ Bytes []byte }

func (*Body) kind() kind                 { return 8 }
func (m *Body) serialize(c *coder.Coder) { serializeBuffer(c, &m.Bytes) }

// Reply is a server's decision on an Upload or an Offer.
type Reply uint8

const (
	Send     Reply = iota // only to an Offer: send the Upload and the Body now
	Admitted              // only to an Offer: already in the round, and Receipts follow
	Stalled               // this server cannot take submissions now
	Closed                // the round has closed
	Early                 // this server does not know the round yet
	Refused               // a bad upload, a client not in good standing, or too many uploads
	Undealt               // the bare claim's dealing does not stand at this server
)

// UploadReply is the reply to an Offer, and to an Upload that is not taken.
type UploadReply struct {
	Round uint64
	Reply Reply
}

func (*UploadReply) kind() kind { return 7 }
func (m *UploadReply) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	coder.Enum(c, &m.Reply, Undealt)
}

// Receipt carries some servers' receipts for the client's admitted claim. The entry cannot check them.
type Receipt struct {
	Round uint64
	From  uint8           // bit server−1 is set for each receipt that is there
	MACs  submission.MACs // by server; the others are zero, and take no room
}

// Has reports whether the message has a server's receipt.
func (m *Receipt) Has(server int) bool { return m.From>>(server-1)&1 == 1 }

// Add puts in a server's receipt.
func (m *Receipt) Add(server int, receipt submission.MAC) {
	m.From |= 1 << (server - 1)
	m.MACs[server-1] = receipt
}

func (*Receipt) kind() kind { return 10 }
func (m *Receipt) serialize(c *coder.Coder) {
	c.Uvarint(&m.Round)
	coder.Enum(c, &m.From, 1<<federation.Size-1)
	for i := range m.MACs {
		if m.Has(i + 1) {
			c.Fixed(m.MACs[i][:])
		}
	}
}

// WantKeys asks for the sealing keys in a round's terms. The reply is Keys.
type WantKeys struct{ Round uint64 }

func (*WantKeys) kind() kind                 { return 13 }
func (m *WantKeys) serialize(c *coder.Coder) { c.Uint64(&m.Round) }

// MaxKeys is the length of the longest Keys.
const MaxKeys = 1 + 8 + federation.Size*(4+submission.SealingKeySize)

// Keys are a round's sealing keys, which the client checks against the hash in its brief. A server
// that does not know the round's terms sends none.
type Keys struct {
	Round       uint64
	SealingKeys [federation.Size][]byte // nil for a server that has none
}

func (*Keys) kind() kind { return 14 }
func (m *Keys) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	for i := range m.SealingKeys {
		c.Bytes(&m.SealingKeys[i], submission.SealingKeySize)
	}
}
