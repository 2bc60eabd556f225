package ledger

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwall/lanternwall/federation"
)

// This file checks the signatures of enrolments and of requests to rejoin. It uses the rules of ZIP 215, under
// which a batch and a single check agree on every input. So it changes nothing which of the two a server has
// made. Those rules accept all that crypto/ed25519 does, so no client can get an honest server barred.

const (
	// requestsPerBatch is large enough for most of a batch's gain, and spreads one statement over four cores.
	requestsPerBatch = MaxEnrolments / 4
	// rememberedRequests is more than the log's pool holds when every server is honest.
	rememberedRequests = 1 << 15
)

// A signedRequest is an enrolment or a request to rejoin.
type signedRequest interface {
	Bytes() []byte
	Signatures(federation [32]byte) []federation.Signature
}

// A verifier remembers the latest requests that it has found genuine. It is safe for concurrent use.
type verifier struct {
	federation [32]byte

	mu           sync.Mutex
	newer, older map[[32]byte]bool
}

func (v *verifier) remembers(r signedRequest) bool {
	hash := sha256.Sum256(r.Bytes())
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.newer[hash] || v.older[hash]
}

func (v *verifier) remember(r signedRequest) {
	hash := sha256.Sum256(r.Bytes())
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.newer)%rememberedRequests == 0 {
		v.newer, v.older = map[[32]byte]bool{}, v.newer
	}
	v.newer[hash] = true
}

// genuine reports whether every request is signed rightly. It remembers each that is.
func (v *verifier) genuine(requests ...signedRequest) bool {
	var batch ed25519.BatchVerifier
	batch.ForceNoPublicKeyExpansion()
	var unknown []signedRequest
	var counts []int
	for _, r := range requests {
		if !v.remembers(r) {
			signatures := r.Signatures(v.federation)
			for _, s := range signatures {
				batch.AddWithOptions([]byte(s.Key), s.Message, s.Bytes, &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215})
			}
			unknown, counts = append(unknown, r), append(counts, len(signatures))
		}
	}
	_, valid := batch.Verify(nil)
	rest := valid
	for i, r := range unknown {
		if !slices.Contains(rest[:counts[i]], false) {
			v.remember(r)
		}
		rest = rest[counts[i]:]
	}
	return !slices.Contains(valid, false)
}

// VerifyAhead returns work that spares [Ledger.Apply] the signatures in these statements. The work needs no
// access to the ledger, uses all cores, and reports whether it found no forgery. It ends for each server soon
// after that server's first forgery, as Apply does.
func (l *Ledger) VerifyAhead(statements ...Signed) (work func() (genuine bool)) {
	v, requests := l.verifier, l.wantedRequests(statements)
	return func() bool {
		var forgers atomic.Uint32
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for i := range requests {
			for some := range slices.Chunk(requests[i], requestsPerBatch) {
				workers.Go(func() error {
					if !serverSet(forgers.Load()).has(i+1) && !v.genuine(some...) {
						forgers.Or(uint32(setOf(i + 1)))
					}
					return nil
				})
			}
		}
		workers.Wait()
		return forgers.Load() == 0
	}
}

// wantedRequests returns, for each server, the requests that Apply would verify if none were forged. Of those
// with one key or invitation that is only the first. So a forgery among them bars its server.
func (l *Ledger) wantedRequests(statements []Signed) (requests [federation.Size][]signedRequest) {
	keys, invitations := map[[32]byte]bool{}, map[invitation]bool{}
	for _, s := range statements {
		if l.servers[s.From-1].spent.relayedForgery {
			continue
		}
		own := &requests[s.From-1]
		switch statement := s.Statement.(type) {
		case Enrol:
			for _, e := range statement.Enrolments {
				if c := l.clientOf(e); l.CanEnrol(e) == nil && !keys[c.key] && !invitations[c.invitation] {
					*own, keys[c.key], invitations[c.invitation] = append(*own, e), true, true
				}
			}
		case Rejoin:
			for _, r := range statement.Requests {
				if l.CanRejoin(r) == nil && !keys[r.Client] {
					*own, keys[r.Client] = append(*own, r), true
				}
			}
		}
	}
	return requests
}
