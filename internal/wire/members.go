package wire

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file is what expired members and newsrooms say on the client port. See "Members" in docs/protocol/ledger.md.

// Rejoin asks a server to put an expired member's rejoin request in the log. The reply is a
// Status once it is there, or a Refusal if there is no number to be had.
type Rejoin struct{ federation.RejoinRequest }

func (*Rejoin) kind() kind                 { return 22 }
func (m *Rejoin) serialize(c *coder.Coder) { m.Serialize(c) }

// Cancel asks a server to put a newsroom's cancellation in the log. The reply is
// Done once it is there, or a Refusal.
type Cancel struct{ federation.Cancellation }

func (*Cancel) kind() kind                 { return 23 }
func (m *Cancel) serialize(c *coder.Coder) { m.Serialize(c) }

// MaxInvitationStates is how many invitations one message can describe.
const MaxInvitationStates = 10_000

// WantInvitationStates asks what has become of some invitations of the newsroom whose key made
// the connection. The reply is InvitationStates, or a Refusal.
type WantInvitationStates struct{ First, Count int }

func (*WantInvitationStates) kind() kind { return 24 }
func (m *WantInvitationStates) serialize(c *coder.Coder) {
	coder.Number(c, &m.First, 4)
	coder.Number(c, &m.Count, 2)
	c.Require(m.Count <= MaxInvitationStates)
}

// InvitationStates is the reply to WantInvitationStates.
type InvitationStates struct {
	Quota     int
	Suspended bool
	States    []federation.InvitationState
}

func (*InvitationStates) kind() kind { return 25 }
func (m *InvitationStates) serialize(c *coder.Coder) {
	coder.Number(c, &m.Quota, 4)
	c.Bool(&m.Suspended)
	coder.List(c, &m.States, MaxInvitationStates, 1, func(state *federation.InvitationState) {
		coder.Enum(c, state, federation.InvitationRemoved)
	})
}
