package round

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A script is a connection that says these things, and then hangs up.
type script struct {
	wire.Conn
	says []wire.Message
}

func (c *script) SetReadDeadline(time.Time) error { return nil }

func (c *script) Receive(int) (m wire.Message, err error) {
	if len(c.says) == 0 {
		return nil, io.EOF
	}
	m, c.says = c.says[0], c.says[1:]
	return m, nil
}

func TestAnUploadIsABodyAndSevenPackets(t *testing.T) {
	packet := wire.Message(&wire.Packet{Sealed: make([]byte, submission.PacketSize)})
	for name, change := range map[string]func(upload []wire.Message){
		"":                   func([]wire.Message) {},
		"no body":            func(m []wire.Message) { m[0] = packet },
		"a body as a packet": func(m []wire.Message) { m[7] = m[0] },
		"an empty packet":    func(m []wire.Message) { m[7] = &wire.Packet{} },
	} {
		upload := append([]wire.Message{&wire.Body{Bytes: []byte{1}}}, slices.Repeat([]wire.Message{packet}, 7)...)
		change(upload)
		c := &Client{Conn: &script{says: upload}}
		if _, err := c.readUpload(new(submission.Header), 1, time.Time{}); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
