package wire

import "github.com/lanternwall/lanternwall/internal/sys/coder"

func init() {
	register[WantAttendance]()
	register[Attendance]()
}

// WantAttendance asks whom a published round admitted. A client is sent an Attendance. A peer is
// sent Data with the server's signature, if there is one. See "Attendance" in docs/protocol/submissions.md.
type WantAttendance struct{ Round uint64 }

func (*WantAttendance) kind() kind                 { return 15 }
func (m *WantAttendance) serialize(c *coder.Coder) { c.Uint64(&m.Round) }

// Attendance has the proof for the key that made the connection. It is empty if the server has none.
type Attendance struct {
	Round uint64
	Proof []byte
}

func (*Attendance) kind() kind { return 16 }
func (m *Attendance) serialize(c *coder.Coder) {
	c.Uint64(&m.Round)
	serializeBytes(c, &m.Proof)
}
