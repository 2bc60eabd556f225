package traitor

import (
	"sync"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An impersonation is a malformed table in the name of an honest client. Its hashes and packets are
// all valid. So only its signature keeps the five honest servers from admitting the table, and then
// excluding that client.
type impersonation struct {
	mu      sync.Mutex
	forgery *submission.Submission // of the newest round
}

// impersonate returns the peer's part of a forgery, if the header is the first that the wrapped
// server has forwarded in its round.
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
	attachment := c.t.tables.attachment(f.Body, c.peer)
	return list(&wire.Forward{Header: f.Header.Bytes(), Packet: f.Packets[c.peer-1], Attachment: attachment})
}

// forgeSubmission returns nil if the wrapped server has not published the round's terms.
func (t *traitor) forgeSubmission(h *submission.Header) *submission.Submission {
	terms, ok := t.terms(h.Round)
	if !ok {
		return nil
	}
	return t.tables.forge(h, terms).Seal(terms.SealingKeys)
}
