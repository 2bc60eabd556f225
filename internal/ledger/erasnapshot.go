package ledger

import (
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// An era snapshot is all that one era leaves to the next. It has no round, vote or sealing key, so
// the rules for those can change between eras, and every seed is dealt afresh. Its hash is in the
// federation's file for good. So a change to its layout needs a new version, and a conversion in
// package upgrade. See "Ending an era" in docs/protocol/federation.md.
const eraSnapshotVersion = 3

// MaxEraSnapshot is more than the size of any era snapshot.
const MaxEraSnapshot = 64<<20 + 52*MaxEnrolled + 13*MaxClients

// NextEraSnapshot returns the snapshot from which the next era starts. l must be frozen.
func (l *Ledger) NextEraSnapshot() []byte {
	return coder.Append(make([]byte, 0, 64<<10+l.Size()), l.serializeNextEra)
}

func (l *Ledger) serializeNextEra(c *coder.Coder) {
	next := *l
	next.firstRound = l.succession.First
	if seat := l.succession.Seat; seat != 0 {
		next.servers[seat-1] = serverState{}
	}
	next.serializeEra(c)
}

// NewEra returns the ledger before the first block of any era but the founding era. The caller
// must know that the snapshot is the one that the succession names.
func NewEra(fed *federation.Federation, snapshot []byte) (*Ledger, error) {
	l := newEmpty(fed)
	if !coder.Parse(snapshot, l.serializeEra) || !l.reindex() {
		return nil, errors.New("the era's snapshot is of another federation or version")
	}
	return l, nil
}

func (l *Ledger) serializeEra(c *coder.Coder) {
	l.serializeEraStart(c)
	l.registry.serialize(c)
	l.serializeEraEnd(c)
}

func (l *Ledger) serializeEraStart(c *coder.Coder) {
	v, id := uint8(eraSnapshotVersion), l.fed.ID()
	coder.Number(c, &v, 1)
	c.Fixed(id[:])
	c.Require(v == eraSnapshotVersion && id == l.fed.ID())
	c.Time(&l.now)
	for i := range l.servers {
		l.servers[i].moves.serialize(c)
		l.servers[i].serializeWithholdings(c)
	}
}

func (l *Ledger) serializeEraEnd(c *coder.Coder) {
	l.sizer.serialize(c)
	c.Uint64(&l.firstRound)
	c.Fixed(l.unused[:])
}
