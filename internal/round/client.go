package round

import (
	"crypto/ed25519"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Conn is what an upload needs of a connection. Its methods are called without the lock.
// Send must not wait for the client.
type Conn interface {
	wire.Sender
	Receive(limit int) (wire.Message, error)
	SetReadDeadline(time.Time) error
}

// A Client is one connection from a client.
type Client struct {
	Key  ed25519.PublicKey
	Conn Conn
}

// An Upload is a claim as it reaches its entry.
type Upload struct {
	From    *Client
	Message *wire.Upload
	body    []byte
}

// HandleUploads takes uploads that have no body, or else replies why not. It takes the lock once for all the
// bare ones, and does no slow work on those. Stalled says that the server takes no uploads at present.
func (mgr *Manager) HandleUploads(stalled bool, uploads ...Upload) {
	replies := make([]wire.Reply, len(uploads))
	mgr.h.Locked(func() {
		for i, u := range uploads {
			replies[i] = mgr.askEntry(u.Message.Round, stalled, func(e *entry) wire.Reply { return e.take(u.From, u.Message, u.body) })
		}
	})
	for i, reply := range replies {
		if reply != wire.Send && reply != wire.Admitted {
			uploads[i].From.Conn.Send(&wire.UploadReply{Round: uploads[i].Message.Round, Reply: reply})
		}
	}
}

// askEntry has a round's entry decide a reply, if the round is running.
func (mgr *Manager) askEntry(number uint64, stalled bool, decide func(*entry) wire.Reply) wire.Reply {
	switch r := mgr.round(number); {
	case stalled:
		return wire.Stalled
	case r != nil:
		return decide(r.entry)
	case number < mgr.h.firstUnpublished():
		return wire.Closed
	}
	return wire.Early
}
