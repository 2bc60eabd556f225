package whole

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An upload's body is the client's encrypted table. The entry keeps it in memory, and cuts from it the
// fragment that each server asks for. See "Submitting" in docs/whole-tables.md.

// maxBodyBytes is the most that an entry keeps for a round: more than a fifth of a full round's bodies.
const maxBodyBytes = 3 << 30

// A body is one client's ciphertext, which is never changed.
type body struct {
	claim      [32]byte // the hash
	ciphertext field.Vector
}

// Offer declines a body that would only add to congestion: it could not be pulled before the deadline, or
// it is a second copy. When the links are full, receipts are late for everyone, and if everyone then
// uploaded again nobody would be admitted at all.
func (w *wholeTable) Offer(client uint32, again bool) wire.Reply {
	delay := w.backlog()
	switch {
	case w.tooEarly():
		return wire.Early
	case w.invited[client] >= wire.MaxUploads:
		return wire.Refused
	case w.yields(),
		again && delay >= w.patience(), // a shorter delay is not why the client lacks its receipt
		delay > 0 && w.r.Clock().Add(delay).After(w.r.Terms.Deadline):
		return wire.Stalled
	}
	w.invited[client]++
	return wire.Send
}

// Take stores the body of a claim that is about to be packed. At the limit the oldest body goes. Refusing
// the newest would let members block the entry, with claims that nobody pulls.
func (w *wholeTable) Take(header *submission.Header, encoded []byte) (err error) {
	var b body
	w.r.Unlocked(func() {
		b.claim = header.Hash()
		b.ciphertext, err = field.Parse(encoded, w.scheme.Shape.Len())
	})
	if err != nil {
		return err
	}
	w.bodies[header.Client], w.uploaders = b, append(w.uploaders, header.Client)
	for len(w.bodies) > w.maxBodies {
		delete(w.bodies, w.uploaders[0])
		w.uploaders = w.uploaders[1:]
	}
	return nil
}

// cut returns a server's fragment of a claim, or nil if the entry does not have that body.
func (w *wholeTable) cut(id wire.ClaimID, server int) (fragment []byte) {
	if b, kept := w.bodies[id.Client]; kept && b.claim == id.Hash {
		w.r.Unlocked(func() {
			fragment = wire.NewBuffer(w.fragmentSize())
			share.Fragment(field.Elements(fragment), b.ciphertext, server)
		})
	}
	return fragment
}

// dropBodies lets go of the bodies of clients for whom all seven servers have given receipts.
func (w *wholeTable) dropBodies() {
	for client := range w.bodies {
		if b := w.admitted[client].bucket; b != nil && b.ReceiptedBy == federation.Size {
			delete(w.bodies, client)
		}
	}
}
