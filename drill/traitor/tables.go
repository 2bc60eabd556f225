package traitor

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Tables are the part of a traitor that depends on the kind of table.
type tables interface {
	// steps returns how many steps have shares, and the one that shows the texts.
	steps() (all, texts int)
	// convicts reports whether what is opened at a step can convict a client.
	convicts(step uint8) bool
	// tilt moves a share onto a wrong polynomial that still passes through the points
	// of as many honest servers as it can, taken from the start of a list. Both colluders
	// use the same one. In odd rounds only the end of the share is wrong.
	tilt(round uint64, m *wire.Share, through []int) []byte

	// forge returns a malformed submission in the name of a header's client, signed by this server.
	forge(h *submission.Header, terms record.Terms) *submission.Draft
	// piece returns a server's piece of a body.
	piece(body []byte, server int) []byte
	// falsify changes what a part says of its client's table. If thorough, it changes
	// the header to match, under the old signature.
	falsify(part *wire.Forward, server int, thorough bool)

	// overhear shows it each true share that the server inside gives or gets.
	overhear(round uint64, from int, m *wire.Share)
	// bend and bendEntry have the first go at a message under one kind of treachery,
	// and at an entry. They report whether they have dealt with it.
	bend(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool)
	bendStatement(e ledger.Statement) bool
}

var kindsOfTable = map[federation.Tables]func(*traitor) tables{federation.Factored: betrayFactored, federation.Whole: betrayWhole}

// terms returns a round's terms, once the server inside has published them.
func (t *traitor) terms(round uint64) (record.Terms, bool) {
	if before := t.published(round - 2); before != nil {
		return before.Next, true
	}
	return record.Terms{}, false
}
