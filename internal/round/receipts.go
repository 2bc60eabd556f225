package round

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// receiptPatience is how long five receipts wait for the last two, so that a client mostly gets one message.
const receiptPatience = 2 * Tick

// receipts passes the servers' receipts on to the clients that wait at this server. It cannot check them.
// See "Buckets and receipts" in docs/protocol/round.md.
type receipts struct {
	r         *Round
	positions []uint32 // by number: one more than bucket·MaxBucketSize + index, or zero if it is not admitted
	waiting   map[uint32]*waiter
	unsent    []delivery
}

type delivery struct {
	to      Conn
	receipt *wire.Receipt
}

// A waiter is the newest connection on which a client has uploaded.
type waiter struct {
	*Client
	sent uint8 // as in [wire.Receipt.From]
}

func (s *receipts) admit(client uint32, b *Bucket, index int) {
	if _, contributor := submission.ContributorOf(client); !contributor {
		s.positions = append(s.positions, make([]uint32, max(int(client)+1-len(s.positions), 0))...)
		s.positions[client] = uint32(1 + b.Index*submission.MaxBucketSize + index)
	}
}

func (s *receipts) isAdmitted(client uint32) bool {
	return int(client) < len(s.positions) && s.positions[client] != 0
}

// sendTo has a client's receipts sent on a connection, now or when they come.
func (s *receipts) sendTo(client uint32, c *Client) {
	if w := s.waiting[client]; w == nil || w.Client != c {
		s.waiting[client] = &waiter{Client: c}
	}
	if s.isAdmitted(client) {
		at := int(s.positions[client] - 1)
		s.send(s.r.buckets[at/submission.MaxBucketSize], at%submission.MaxBucketSize)
	}
}

// handle takes in a peer's receipts.
func (s *receipts) handle(from int, m *wire.Receipts) {
	r := s.r
	// The peer may have seen the bucket's block a moment before this server.
	if r.Await(r.Alive, func() bool { return uint64(m.Bucket) < uint64(len(r.buckets)) }) != nil {
		return
	}
	if len(m.MACs) != len(r.buckets[m.Bucket].Refs) {
		r.ReportLie(from, LieReceipt, r.Number)
		return
	}
	s.add(r.buckets[m.Bucket], from, m.MACs)
}

// add takes in a server's first receipts for a bucket.
func (s *receipts) add(b *Bucket, server int, macs []submission.MAC) {
	if b.receipts[server-1] != nil {
		return
	}
	b.receipts[server-1] = macs
	switch b.ReceiptedBy++; {
	case b.released || b.ReceiptedBy == federation.Size:
		s.release(b)
	case b.ReceiptedBy == federation.Quorum:
		s.r.Spawn(func() { s.r.Sleep(s.r.Alive, receiptPatience); s.release(b) })
	}
}

func (s *receipts) release(b *Bucket) {
	b.released = true
	for i := range b.Refs {
		s.send(b, i)
	}
}

// send sends the client at an index of a bucket the receipts that it has not had, if it waits here.
func (s *receipts) send(b *Bucket, index int) {
	w := s.waiting[b.Refs[index].Client]
	if w == nil || !b.released {
		return
	}
	m := &wire.Receipt{Round: s.r.Number}
	for i, macs := range b.receipts {
		if macs != nil && w.sent>>i&1 == 0 {
			m.Add(i+1, macs[index])
		}
	}
	if w.sent |= m.From; m.From != 0 {
		if s.unsent = append(s.unsent, delivery{w.Conn, m}); len(s.unsent) == 1 {
			s.r.Go(s.deliver)
		}
	}
}

// deliver sends what has gathered, so that a bucket takes one task.
func (s *receipts) deliver() {
	unsent := s.unsent
	s.unsent = nil
	s.r.Unlocked(func() {
		for _, d := range unsent {
			d.to.Send(d.receipt)
		}
	})
}
