// Package link carries frames between a front and its server. It is the same at both ends.
// See "A front's link" in docs/implementation/front-link.md.
package link

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"net"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Frame is a kind, an ID and a length, and then the payload.
type Frame struct {
	Kind    Kind
	ID      uint64 // of a session or a fetch. The front counts up, and uses none twice
	Payload []byte
}

const (
	headerSize = 1 + 8 + 2
	maxPayload = 32 << 10 // more than an upload with a dealing
)

// A Kind says what a frame means.
type Kind uint8

// From either end.
const (
	Beat    Kind = iota // a front's has its Figures, once it listens
	Message             // a message of package wire, from or to a session's client
	More                // a piece of a long message. The frame with the last piece has the message's own kind
)

// From the front.
const (
	Hello    Kind = 16 + iota // its TLS key, unless it is the inner front
	Opened                    // a Caller. This is the session's first request
	Closed                    // the session has ended
	Fetch                     // a Follow, a WantKeys or a WantTexts of the front's own
	Draining                  // it has stopped listening, and will end. The server says it back
	HeldUp                    // the session's member was kept waiting for its first Status. See [AppendTurn]
)

// From the server.
const (
	Welcome     Kind = 32 + iota // a Data with the federation's file
	Certificate                  // for the front's TLS key
	Published                    // the ID is the first round that is not published
	Moved                        // a message for every client
	Read                         // the request needs the client's next message, of at most so many bytes
	Done                         // the request has had all its replies
	Close                        // hang up on the client
	Fetched                      // the reply to a Fetch, or a Done if there is none
)

// A Caller is all that a server learns of a connection.
type Caller struct {
	Key     [ed25519.PublicKeySize]byte
	Binding wire.Binding
}

// Serialize reads or writes the caller.
func (m *Caller) Serialize(c *coder.Coder) {
	c.Fixed(m.Key[:])
	c.Fixed(m.Binding[:])
}

const (
	// MaxSeats is the most connections that one front holds.
	MaxSeats = 500_000
	// MaxFetches is how many fetches of one link a server works on. A front has half as many under way at most.
	MaxFetches = 128
)

// Figures are what a front reports of itself. The counts begin with the link.
type Figures struct {
	Seats, Used    uint32 // Used counts only members' connections
	TurnedAway     uint64 // connections, while members had every seat
	LateWakes      uint64 // timers that fired over a second late
	LateHandshakes uint64 // of callers with no other connection, that waited over a second
	LateSpares     uint64 // the same of other callers
	Received, Sent uint64 // bytes on the link
}

// Serialize reads or writes the figures.
func (m *Figures) Serialize(c *coder.Coder) {
	c.Uint32(&m.Seats)
	c.Uint32(&m.Used)
	for _, count := range []*uint64{&m.TurnedAway, &m.LateWakes, &m.LateHandshakes, &m.LateSpares, &m.Received, &m.Sent} {
		c.Uint64(count)
	}
}

// AppendTurn appends the payload of a HeldUp: how long the member's turn at the port took.
func AppendTurn(b []byte, took time.Duration) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(min(took.Microseconds(), math.MaxUint32)))
}

// Turn returns the time in a HeldUp. A front that does not time its turns is taken to run at its full rate.
func (f Frame) Turn() time.Duration {
	if len(f.Payload) != 4 {
		return time.Second / 2000
	}
	return time.Duration(binary.BigEndian.Uint32(f.Payload)) * time.Microsecond
}

// Message decodes a message that has come in one frame. It returns nil if the payload is anything else.
func (f Frame) Message() wire.Message {
	return (&Pieces{net.Buffers{f.Payload}, len(f.Payload)}).Message()
}

// Everyone is the ID of no session. A Message to it ends the era.
const Everyone = 0

// Pieces gathers a long message. The zero value is empty.
type Pieces struct {
	pieces net.Buffers
	Size   int
}

// Add keeps a copy of a frame's payload.
func (p *Pieces) Add(f Frame) {
	if len(f.Payload) > 0 {
		p.pieces, p.Size = append(p.pieces, bytes.Clone(f.Payload)), p.Size+len(f.Payload)
	}
}

// Message uses up the pieces. It returns nil unless they are exactly one message.
func (p *Pieces) Message() wire.Message {
	m, _ := wire.Read(&p.pieces, p.Size)
	if len(p.pieces) > 0 {
		return nil
	}
	return m
}
