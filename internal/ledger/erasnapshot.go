package ledger

import (
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// An era snapshot is all that one era leaves to the next. It has no round, vote or sealing key, so
// the rules for those can change between eras, and every seed is dealt afresh. Its hash is in the
// federation's file for good. So a change to its layout needs a new version, and a conversion in
// package upgrade. See "Ending an era" in docs/protocol.md.
const eraSnapshotVersion = 3

// NextEraSnapshot returns the snapshot from which the next era starts. l must be frozen.
func (l *Ledger) NextEraSnapshot() []byte {
	next := *l
	next.firstRound = l.succession.First
	if seat := l.succession.Seat; seat != 0 {
		next.servers[seat-1] = serverState{}
	}
	return coder.Append(nil, next.serializeEra)
}

// NewEra returns the ledger before the first block of any era but the founding era. The caller
// must know that the snapshot is the one that the succession names.
func NewEra(fed *federation.Federation, snapshot []byte) (*Ledger, error) {
	l := &Ledger{fed: fed, sliceSize: SliceSize}
	if !coder.Parse(snapshot, l.serializeEra) || !l.reindex() {
		return nil, errors.New("the era's snapshot is of another federation or version")
	}
	return l, nil
}

func (l *Ledger) serializeEra(c *coder.Coder) {
	v, id := uint8(eraSnapshotVersion), l.fed.ID()
	coder.Number(c, &v, 1)
	c.Fixed(id[:])
	c.Require(v == eraSnapshotVersion && id == l.fed.ID())
	c.Time(&l.now)
	for i := range l.servers {
		l.servers[i].moves.serialize(c)
		l.servers[i].serializeWithholdings(c)
	}
	l.registry.serialize(c)
	l.sizer.serialize(c)
	c.Uint64(&l.firstRound)
	coder.Number(c, &l.lastCapacity, 2)
}
