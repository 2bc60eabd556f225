package submission

import (
	"crypto/sha256"
	"slices"
)

// These are for the tests that use real forms, whose packages import this one.

// Secret returns a root of the next submission.
func (k *Dealer) Secret() [32]byte { return k.roots[0] }

// Used returns the chain's secret, the packet's key and the roots that served a submission, which s
// has just unsealed.
func (s *SealingSecret) Used(h *Header, packet []byte) (secrets []Seed) {
	secret := s.chains[h.Client].first
	roots, _ := secret.cipher().Open(nil, nil, packet[encapsulationSize+1:sealedRootsSize], nil)
	secrets = append(secrets, sha256.Sum256(append([]byte(labelPacket), secret[:]...)))
	for range h.Step {
		secret.advance(labelChainStep)
	}
	for b := range slices.Chunk(roots, len(secret)) {
		root := ratchet(b)
		for range h.Step {
			root.advance(labelRoot)
		}
		secrets = append(secrets, Seed(root))
	}
	return append(secrets, Seed(secret))
}
