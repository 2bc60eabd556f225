package record

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
)

// A Head is the least proof that the bulletin has reached a round: the root of its tree, co-signed.
// Two verified heads of one round with different roots prove that there are two bulletins.
type Head struct {
	Round        uint64
	Root         [tlog.HashSize]byte
	Cosignatures [numServers][cosignatureSize]byte // indexed by server-1, and zero where absent
}

// Head returns the head of the brief's round.
func (b *Brief) Head(fed *federation.Federation) Head {
	h := Head{Round: b.Record.Number, Root: rootHash(b.LeafHash(fed), b.proof)}
	for i, signature := range b.cosignatures {
		copy(h.Cosignatures[i][:], signature)
	}
	return h
}

// Verify checks that five or more servers co-signed h.
func (h *Head) Verify(fed *federation.Federation) error {
	body, signers := checkpointBody(fed, h.Round, h.Root, nil), 0
	for i, signature := range h.Cosignatures {
		if signature == [cosignatureSize]byte{} {
			continue
		}
		if err := verifyWitness(fed.At(h.Round), i+1, body, signature[:]); err != nil {
			return err
		}
		signers++
	}
	if signers < federation.Quorum {
		return fmt.Errorf("round %d has %d co-signers, and needs %d", h.Round, signers, federation.Quorum)
	}
	return nil
}
