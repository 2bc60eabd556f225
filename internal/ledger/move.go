package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Move announces a server's new addresses. They carry a signature of their own,
// so that any server can pass them on to clients.
type Move struct{ To federation.Addresses }

// Every client downloads every move, so a server may make few: movesAtOnce, to
// allow for a typing slip, and then one in every roundsPerMove.
const (
	movesAtOnce   = 3
	roundsPerMove = 1000
)

// whereabouts is what the log has said of a server's addresses. Those in the
// federation file play no part, because the servers' copies of it may differ.
type whereabouts struct {
	addresses federation.Addresses // zero until it first moves
	paidUpAt  uint64               // the round by which it has earned all its moves
}

func (Move) kind() uint8 { return 11 }

func (e Move) walk(c *coder.Coder) Statement { walkAddresses(c, &e.To); return e }

func walkAddresses(c *coder.Coder, a *federation.Addresses) {
	b := a.Bytes()
	if c.Bytes(&b, federation.MaxAddresses); c.Reading() {
		var err error
		*a, err = federation.ParseAddresses(b)
		c.Require(err == nil)
	}
}

func (w *whereabouts) walk(c *coder.Coder) {
	moved := w.addresses.Version != 0
	if c.Bool(&moved); moved {
		walkAddresses(c, &w.addresses)
		c.Uint64(&w.paidUpAt)
	}
}

func (e Move) check(l *Ledger, from int) error {
	switch w := &l.servers[from-1].whereabouts; {
	case e.To.Version <= max(w.addresses.Version, federation.FirstVersion):
		return errNoEffect
	case w.paidUpAt > l.NextToClose()+(movesAtOnce-1)*roundsPerMove:
		return errQuota
	}
	return l.fed.Server(from).VerifyAddresses(e.To)
}

func (e Move) apply(l *Ledger, from int) {
	w := &l.servers[from-1].whereabouts
	w.addresses, w.paidUpAt = e.To, max(w.paidUpAt, l.NextToClose())+roundsPerMove
}

// NextToClose returns the number of the oldest open round, or 0 before the opening.
func (l *Ledger) NextToClose() uint64 { return l.first + uint64(l.closed) }

// Moves returns the newest addresses that each server has announced. They are
// zero for a server that has never moved.
func (l *Ledger) Moves() (moves [federation.Size]federation.Addresses) {
	for i := range l.servers {
		moves[i] = l.servers[i].whereabouts.addresses
	}
	return moves
}
