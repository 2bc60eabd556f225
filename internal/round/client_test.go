package round

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A scriptedConn is a connection that says these things, and then hangs up.
type scriptedConn struct {
	wire.Conn
	says []wire.Message
}

func (c *scriptedConn) SetReadDeadline(time.Time) error { return nil }

func (c *scriptedConn) Receive(int) (m wire.Message, err error) {
	if len(c.says) == 0 {
		return nil, io.EOF
	}
	m, c.says = c.says[0], c.says[1:]
	return m, nil
}

func TestAnUploadIsABodyAndSevenPackets(t *testing.T) {
	packets := slices.Repeat([][]byte{make([]byte, submission.PacketSize)}, 7)
	for name, change := range map[string]func(upload []wire.Message){
		"":                  func([]wire.Message) {},
		"no body":           func(m []wire.Message) { m[0] = m[1] },
		"a body as packets": func(m []wire.Message) { m[1] = m[0] },
		"six packets":       func(m []wire.Message) { m[1] = &wire.Packets{Sealed: packets[:6]} },
		"an empty packet":   func(m []wire.Message) { m[1] = &wire.Packets{Sealed: append(packets[:6:6], nil)} },
	} {
		upload := []wire.Message{&wire.Body{Bytes: []byte{1}}, &wire.Packets{Sealed: packets}}
		change(upload)
		c := &Client{Conn: &scriptedConn{says: upload}}
		if _, err := c.readUpload(new(submission.Header), 1, time.Time{}); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
