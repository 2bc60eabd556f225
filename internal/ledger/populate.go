package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"

	"github.com/lanternwall/lanternwall/federation"
)

// Populate enrols members, each a serial number and a key, without their signatures. It is for a drill that
// needs millions, and all seven servers must do it alike. No statement leads here. After an
// error the ledger is of no use.
func (l *Ledger) Populate(newsroom ed25519.PublicKey, members iter.Seq2[uint32, [32]byte]) error {
	if l.now.UnixMilli() != 0 {
		return errors.New("members can be put only in a founding ledger, before its first block")
	}
	first := l.clients.size
	for serial, key := range members {
		e := federation.Enrolment{Newsroom: newsroom, Serial: serial, Client: key[:]}
		if err := l.CanEnrol(e); err != nil {
			return fmt.Errorf("invitation %d: %w", serial, err)
		}
		l.addUnindexed(l.clientOf(e))
	}
	if !l.indexFrom(first) {
		return errors.New("two members have one key, or one invitation")
	}
	return nil
}
