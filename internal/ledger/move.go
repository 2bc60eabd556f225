package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Move announces a server's new addresses. They carry a signature of their own,
// so that any server can pass them on to clients.
type Move struct{ To federation.Addresses }

// Every client downloads every move, so moves are limited by a token bucket. A server may make
// moveBurst moves at once, to allow for typing mistakes, and then one every pacesPerMove paces.
const (
	moveBurst    = 3
	pacesPerMove = 1000
)

func (l *Ledger) roundsPerMove() uint64 {
	return uint64(max(pacesPerMove*l.fed.Pace()/l.fed.Period, 1))
}

// moveState is a server's last committed change of address. The federation file is ignored:
// every replica of the ledger must agree, and the servers' copies of that file may differ.
type moveState struct {
	addresses         federation.Addresses // zero until the server first moves
	bucketFullAtRound uint64               // when the server's token bucket will be full again
}

func (Move) kind() uint8 { return 11 }

func (e Move) serialize(c *coder.Coder) Statement { serializeAddresses(c, &e.To); return e }

func serializeAddresses(c *coder.Coder, a *federation.Addresses) {
	b := a.Bytes()
	c.Bytes(&b, federation.MaxAddresses)
	if c.Reading() {
		var err error
		*a, err = federation.ParseAddresses(b)
		c.Require(err == nil)
	}
}

func (state *moveState) serialize(c *coder.Coder) {
	moved := state.addresses.Version != 0
	c.Bool(&moved)
	if moved {
		serializeAddresses(c, &state.addresses)
		c.Uint64(&state.bucketFullAtRound)
	}
}

func (e Move) check(l *Ledger, from int) error {
	switch state := &l.servers[from-1].moves; {
	case e.To.Version <= max(state.addresses.Version, federation.FirstVersion):
		return errNoEffect
	case state.bucketFullAtRound > l.NextToClose()+(moveBurst-1)*l.roundsPerMove():
		return errRateLimited
	}
	return l.fed.Server(from).VerifyAddresses(e.To)
}

func (e Move) apply(l *Ledger, from int) {
	state := &l.servers[from-1].moves
	state.addresses, state.bucketFullAtRound = e.To, max(state.bucketFullAtRound, l.NextToClose())+l.roundsPerMove()
}

// NextToClose returns the first round that has not closed, whether or not it has terms yet.
func (l *Ledger) NextToClose() uint64 { return l.firstRound + uint64(l.numClosed) }

// FirstRound returns the first round that the ledger has not dropped, even before its era has opened.
func (l *Ledger) FirstRound() uint64 { return l.firstRound }

// NumFinal returns how many rounds are final, and so may have been co-signed by now.
func (l *Ledger) NumFinal() uint64 { return l.firstRound + uint64(l.numFinal()) }

// Moves returns the newest addresses that each server has announced. They are
// zero for a server that has never moved.
func (l *Ledger) Moves() (moves [federation.Size]federation.Addresses) {
	for i := range l.servers {
		moves[i] = l.servers[i].moves.addresses
	}
	return moves
}
