package submission

import (
	"crypto/sha256"
	"crypto/subtle"
)

// A MAC convinces one party, a client or a server, that the other has seen a claim
// (docs/protocol/submissions.md, "MACs" and "Receipts"). It convinces nobody else.
type MAC [8]byte

// MACs has a MAC for each server, or from each.
type MACs [Servers]MAC

// Equal compares in constant time.
func (m MAC) Equal(other MAC) bool { return subtle.ConstantTimeCompare(m[:], other[:]) == 1 }

// A MACKey is what a client shares with one server in one round. Any two other servers lack a root
// of it. It says nothing of the roots or the seeds.
type MACKey [32]byte

// MACKey returns a server's key for a header. The roots are those of the header's dealing and round.
func (r *ServerRoots) MACKey(h *Header, server int) MACKey {
	var buffer [96 + RootsSize]byte
	defer clear(buffer[:])
	return sha256.Sum256(r.Append(h.Bind(buffer[:0], labelMACKey, server)))
}

// Upload returns the MAC by which the client says that it made the claim with that hash.
func (k *MACKey) Upload(claim [32]byte) MAC { return k.mac(labelUpload, claim, 0) }

// Receipt returns the MAC by which the server says that the claim with that hash is admitted, and
// whether its dealing stands.
func (k *MACKey) Receipt(claim [32]byte, stands bool) MAC {
	var flag byte
	if stands {
		flag = 1
	}
	return k.mac(labelReceipt, claim, flag)
}

func (k *MACKey) mac(label string, claim [32]byte, flag byte) MAC {
	var buffer [96]byte
	defer clear(buffer[:])
	sum := sha256.Sum256(append(append(append(append(buffer[:0], label...), k[:]...), claim[:]...), flag))
	return MAC(sum[:])
}

// Expected has both receipts that each server may give for one claim, so that the client need keep
// no key. It opens nothing, but whoever has it can forge those receipts: it stays with the client.
type Expected [Servers]struct{ Fallen, Stands MAC }

// Check reports whether receipt is that server's, and if so whether it says that the dealing stands.
func (e *Expected) Check(server int, receipt MAC) (right, stands bool) {
	stands = receipt.Equal(e[server-1].Stands)
	return stands || receipt.Equal(e[server-1].Fallen), stands
}
