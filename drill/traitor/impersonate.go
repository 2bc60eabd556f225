package traitor

import (
	"sync"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An impersonation is a malformed table in the name of an honest client. Its
// hashes, fingerprints and packets are all right, so nothing but its signature
// keeps the five honest servers from admitting it, and excluding that client.
type impersonation struct {
	mu      sync.Mutex
	forgery *submission.Submission // of the newest round
}

// impersonate returns the peer's part of a forgery, if the header is the first
// that the server inside has forwarded in its round.
func (c *peerConn) impersonate(h *submission.Header) []wire.Message {
	i := &c.t.impersonation
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.forgery == nil || i.forgery.Header.Round < h.Round {
		i.forgery = c.t.forgeSubmission(h)
	}
	f := i.forgery
	if f == nil || f.Header.Round != h.Round || f.Header.Client != h.Client {
		return nil
	}
	fragment := make(field.Vector, share.FragmentLen(len(field.Words(f.Body))))
	share.Fragment(fragment, field.Words(f.Body), c.peer)
	return just(&wire.Forward{Header: f.Header.Bytes(), Packet: f.Packets[c.peer-1], Piece: fragment.Bytes()})
}

// forgeSubmission returns nil if the server inside has not published the round's terms.
func (t *traitor) forgeSubmission(h *submission.Header) *submission.Submission {
	before := t.published(h.Round - 2)
	if before == nil {
		return nil
	}
	d := upload.Scheme{Federation: h.Federation, Round: h.Round, Shape: table.ShapeFor(before.Next.Capacity)}.Draw(h.Client)
	d.Ciphertext = make(field.Vector, d.Scheme.Shape.Words()) // without its pad, so it decrypts to noise
	d.Commit()
	d.Sign(t.config.Key.Identity)
	return d.Seal(before.Next.SealingKeys)
}
