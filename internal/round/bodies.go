package round

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Only whole tables have bodies.

// Bodies is the part of a table that takes what does not fit in a claim, and moves it between servers.
type Bodies interface {
	// Offer says whether a client that the round still wants may upload now: Send, Early, Stalled or Refused.
	Offer(client uint32, again bool) wire.Reply
	// Take is given the body of an upload, at its entry, at most once for each client. It may wait.
	// The claim goes in a batch unless Take fails. Nobody has checked the claim's MACs yet.
	Take(header *submission.Header, body []byte) error
	// Judge is given the pending claims of one batch whose MACs are right. It calls pass with the index of each
	// that this server may pass, as soon as it may. The entry counts as lacking until Judge returns, which
	// is when it has judged all that the round still wants, or ctx has ended. Many calls run at once.
	Judge(ctx context.Context, entry int, headers []submission.Header, pass func(i int))
	// Bypass is like Judge, for claims of which the entry has sent nothing. It makes one request of each holder.
	Bypass(ctx context.Context, entry int, holders Holders, headers []submission.Header, pass func(i int))
}

// HandleOffer is [Manager.HandleUploads] for an upload with a body. It reads both, if the round wants them.
// After an error the connection must be closed.
func (mgr *Manager) HandleOffer(c *Client, m *wire.Offer, stalled bool) error {
	var size int
	var reply wire.Reply
	mgr.h.Locked(func() {
		reply = mgr.askEntry(m.Round, stalled, func(e *entry) wire.Reply {
			size = e.r.layout.Body
			return e.offer(c, m.Again)
		})
	})
	if err := c.Conn.Send(&wire.UploadReply{Round: m.Round, Reply: reply}); err != nil || reply != wire.Send {
		return err
	}
	c.Conn.SetReadDeadline(mgr.h.Now().Add(mgr.h.Federation.Period))
	defer c.Conn.SetReadDeadline(time.Time{})
	upload, err := expect[*wire.Upload](c.Conn, wire.MaxUpload)
	if err != nil {
		return err
	}
	if upload.Round != m.Round {
		return errUnexpected
	}
	body, err := expect[*wire.Body](c.Conn, wire.MaxControlMessage+size)
	if err != nil {
		return err
	}
	mgr.HandleUploads(false, Upload{c, upload, body.Bytes})
	return nil
}

// expect reads a message that must be of type M.
func expect[M wire.Message](conn Conn, limit int) (M, error) {
	m, err := conn.Receive(limit)
	wanted, ok := m.(M)
	if err == nil && !ok {
		err = errUnexpected
	}
	return wanted, err
}
