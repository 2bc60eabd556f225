package round

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/attendance"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file tells clients without a receipt whether a published round admitted them.
// See "Attendance" in docs/protocol/submissions.md.

const (
	// attendedRounds is for how many published rounds a server keeps the attendance.
	attendedRounds = 4
	// attendancePatience is how long a request waits for a list, or for its signatures.
	attendancePatience = time.Second
)

// attendanceBook has the newest rounds' lists, by number.
type attendanceBook struct {
	lists   [attendedRounds]*signedList
	changed task.Signal
}

type signedList struct {
	*attendance.List
	round      uint64
	signatures []attendance.Signature // this server's first
}

// admissions are what a round has admitted. They outlast the Round, and never change.
type admissions struct {
	buckets [][]submission.Ref
	bodies  map[[32]byte]*batch.Batch
}

// admissions returns nil unless this server knows all the round's claims, and five ledgers agree on them: a
// list from a fork could make a client send a published post again.
func (r *Round) admissions() *admissions {
	if !r.Witnessed(ledger.FactClose) || r.lacksSeeds(len(r.buckets)) {
		return nil
	}
	a := &admissions{bodies: map[[32]byte]*batch.Batch{}}
	for _, b := range r.buckets {
		a.buckets = append(a.buckets, b.Refs)
	}
	for hash, b := range r.batches.byHash {
		a.bodies[hash] = b.body
	}
	return a
}

// members returns each admitted client's key and claim. It reports false if the ledger has jumped so far past
// the round that numbers may have new holders. It does not need the lock.
func (a *admissions) members(log Log, round uint64) (admitted []attendance.Admission, known bool) {
	admitted, known = make([]attendance.Admission, 0, len(a.buckets)*submission.MaxBucketSize), true
	for _, refs := range a.buckets {
		log.View(func(l *ledger.Ledger) {
			known = known && l.FirstRound() <= round+attendedRounds
			for _, ref := range refs {
				if member, isClient := l.Client(ref.Client); isClient {
					admitted = append(admitted, attendance.Admission{Key: member.Key, Claim: a.bodies[ref.Batch].ClaimHash(int(ref.Place))})
				}
			}
		})
	}
	return admitted, known
}

// signAttendance signs the list of a round that this server has published, and gathers its peers' signatures.
func (h *Host) signAttendance(published *record.Round, a *admissions) {
	var admitted []attendance.Admission
	known := false
	if h.Unlocked(func() { admitted, known = a.members(h.Log, published.Number) }); !known {
		return
	}
	list := &signedList{round: published.Number}
	add := func(server int, signature []byte) {
		list.signatures = append(list.signatures, attendance.Signature{Server: server, Bytes: [ed25519.SignatureSize]byte(signature)})
	}
	h.Unlocked(func() {
		leaf := published.Brief(h.Federation).LeafHash(h.Federation)
		list.List = attendance.NewList(attendance.Round{Federation: h.Federation, Leaf: leaf}, admitted)
		add(h.Self, list.Sign(h.Key))
	})
	h.attendance.lists[list.round%attendedRounds] = list
	h.attendance.changed.Broadcast()

	ctx, stop := h.Timeout(context.Background(), ProgressTimeout)
	defer stop()
	var requests task.Group
	var signed [federation.Size]bool
	for _, from := range h.Others {
		h.Start(&requests, func() {
			Call(ctx, h, from, &wire.WantAttendance{Round: list.round}, wire.MaxControlMessage, func(m *wire.Data) error {
				if signed[from-1] || !list.Verify(from, m.Bytes) {
					return errUnexpected
				}
				signed[from-1] = true
				add(from, m.Bytes)
				h.attendance.changed.Broadcast()
				return nil
			})
		})
	}
	h.Join(&requests)
}

// awaitList returns a round's list once it has so many signatures, or nil if that takes too long.
func (h *Host) awaitList(ctx context.Context, round uint64, signatures int) *signedList {
	ctx, cancel := h.Timeout(ctx, attendancePatience)
	defer cancel()
	var list *signedList
	if h.Until(ctx, &h.attendance.changed, func() bool {
		list = h.attendance.lists[round%attendedRounds]
		return list != nil && list.round == round && len(list.signatures) >= signatures
	}) != nil {
		return nil
	}
	return list
}

// serveAttendance sends a peer this server's signature.
func (h *Host) serveAttendance(ctx context.Context, round uint64, conn wire.Sender) error {
	if list := h.awaitList(ctx, round, 1); list != nil {
		return h.Send(conn, &wire.Data{Bytes: list.signatures[0].Bytes[:]})
	}
	return nil
}

// HandleWantAttendance sends a client the proof for its own key, or says that there is none.
func (mgr *Manager) HandleWantAttendance(ctx context.Context, c *Client, m *wire.WantAttendance) error {
	reply := &wire.Attendance{Round: m.Round}
	mgr.h.Locked(func() {
		if list := mgr.h.awaitList(ctx, m.Round, attendance.Signers); list != nil {
			reply.Proof = list.Prove(c.Key, [attendance.Signers]attendance.Signature(list.signatures))
		}
	})
	return c.Conn.Send(reply)
}
