package upgrade

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// Change returns the change that ends the old program's last era. That program refuses one that changes
// nothing, and a minimum crowd that is larger by one hides nobody less.
func Change(fed *federation.Federation) federation.Change {
	c := federation.Change{Period: fed.Period, MinCrowd: fed.MinCrowd + 1}
	if fed.MinCrowd == federation.MaxMinCrowd {
		c.MinCrowd -= 2
	}
	return c
}

// Vote returns a server's signed ChangeVote for [Change], as the old program reads it.
func Vote(fed *federation.Federation, server int, key *federation.ServerKey, expires time.Time) []byte {
	const version, changeVote, noSeat = 1, 20, 0
	change, era := Change(fed), fed.EraID()
	body := binary.BigEndian.AppendUint32([]byte{version, uint8(server), changeVote}, uint32(change.Period.Milliseconds()))
	body = binary.BigEndian.AppendUint32(body, uint32(change.MinCrowd))
	body = binary.BigEndian.AppendUint64(append(body, noSeat), uint64(expires.UnixMilli()))
	hash := sha256.Sum256(slices.Concat([]byte("lanternwall/v1 ledger entry body"), era[:], body))
	return append(body, ed25519.Sign(key.Identity, slices.Concat([]byte("lanternwall/v1 ledger entry signature"), era[:], hash[:]))...)
}
