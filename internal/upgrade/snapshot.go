package upgrade

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/federation"
)

// EraSnapshot returns an era snapshot in today's form, which is 77fa7de7's too. A succession may name the hash of cd2b45a's
// bytes, so those stay on disk and go to peers, and are converted whenever they are read.
//
// The snapshot must have the hash that fed's last succession names, and so be well formed.
func EraSnapshot(fed *federation.Federation, snapshot []byte) []byte {
	const (
		withoutAdmissions, withAdmissions = 1, 2 // the old versions
		hasUpgradeRound                   = 0x40
		today                             = 3
	)
	c := converter{old: snapshot}
	first := c.number(c.drop(1))
	version := first &^ hasUpgradeRound
	if version != withoutAdmissions && version != withAdmissions {
		return snapshot
	}
	c.add(today)
	c.keep(32 + 8) // the ID and the time
	if first&hasUpgradeRound != 0 {
		c.drop(8)
	}
	for range federation.Size {
		c.drop(4 + 3*8 + 2*4 + 3) // no sealing key, nothing published, no votes, nothing spent
		if moved := c.number(c.keep(1)); moved == 1 {
			c.keepBytes()
			c.keep(8)
		}
		c.add(0, 0, 0, 0) // no withholdings: each server submits those of its own list
	}
	for range c.keepCount() { // newsrooms
		c.keepBytes()
		c.keepBytes()
		c.keep(4 + 1 + 8)
		c.keep(8 * c.keepCount()) // cancelled invitations
	}
	for range c.keepCount() { // members
		if c.keep(32 + 2 + 4 + 1); version == withAdmissions {
			c.keep(8 + 4)
		} else {
			c.add(make([]byte, 8+4)...)
		}
	}
	c.keep((4 + 8) * c.keepCount()) // removals
	for range c.keepCount() {       // leases
		const ended = 5
		if c.keep(4); c.number(c.keep(1)) == ended {
			c.keep(8)
		}
	}
	c.keep(16 + 8) // the ticket, and the time since the last sweep
	// The rule for the terms remembers something only of whole tables.
	tableSize := func(factored, whole int) {
		if fed.Tables == federation.Whole {
			c.keep(whole)
			return
		}
		c.drop(factored)
		c.add(make([]byte, whole)...)
	}
	tableSize(2, 4)   // the demand
	c.keep(8)         // the first round
	c.drop(1 + 4 + 8) // no rounds, and no wait for sealing keys
	tableSize(2, 2)   // the last table's capacity
	return c.converted
}

// A converter walks through old bytes. If they run out, its result is cut short, and the ledger refuses it.
type converter struct {
	old       cryptobyte.String
	converted []byte
}

func (c *converter) drop(size int) (field []byte) {
	c.old.ReadBytes(&field, size)
	return field
}

func (c *converter) keep(size int) []byte {
	field := c.drop(size)
	c.add(field...)
	return field
}

func (c *converter) add(b ...byte) { c.converted = append(c.converted, b...) }

func (c *converter) keepCount() int { return c.number(c.keep(4)) }

func (c *converter) keepBytes() { c.keep(c.keepCount()) }

func (*converter) number(field []byte) (n int) {
	for _, b := range field {
		n = n<<8 | int(b)
	}
	return n
}
