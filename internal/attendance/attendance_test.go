package attendance

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

var (
	fed   = federationtest.New(federationtest.Options{})
	round = Round{fed.Federation, tlog.Hash{1}}
)

func member(i int) Admission {
	key := sha256.Sum256(fmt.Append(nil, "member ", i))
	return Admission{key[:], sha256.Sum256(key[:])}
}

func members(n int) (all []Admission) {
	for i := range n {
		all = append(all, member(i))
	}
	return all
}

func signedBy(l *List, servers ...int) (signatures [Signers]Signature) {
	for i, server := range servers {
		signatures[i] = Signature{server, [ed25519.SignatureSize]byte(l.Sign(fed.Key(server)))}
	}
	return signatures
}

func TestEveryMemberLearnsWhetherItWasAdmitted(t *testing.T) {
	for _, n := range []int{0, 1, 2, 7, 33} {
		l := NewList(round, members(n))
		signatures := signedBy(l, 7, 1, 4)
		for i := range n + 20 {
			m := member(i)
			claim, admitted, err := round.Check(l.Prove(m.Key, signatures), m.Key)
			if err != nil || admitted != (i < n) || (claim == m.Claim) != admitted {
				t.Errorf("member %d, of %d admitted: %v, %v", i, n, admitted, err)
			}
		}
	}
}

// A client that believed a false "none" would send a published post again.
func TestNoOtherSpanDeniesAnAdmittedMember(t *testing.T) {
	l := NewList(round, members(9))
	signatures := signedBy(l, 1, 2, 3)
	for i := range 200 {
		proof := l.Prove(member(i).Key, signatures)
		for _, m := range members(9) {
			if claim, _, err := round.Check(proof, m.Key); err == nil && claim != m.Claim {
				t.Fatalf("the proof for member %d misleads another", i)
			}
		}
	}
}

func TestFalseProofsAreRefused(t *testing.T) {
	l, m := NewList(round, members(5)), member(4)
	good := l.Prove(m.Key, signedBy(l, 1, 2, 3))
	change := func(f func(*proof)) []byte {
		var p proof
		coder.Parse(good, p.serialize)
		f(&p)
		return coder.Append(nil, p.serialize)
	}
	without, forked := NewList(round, members(4)), NewList(Round{fed.Federation, tlog.Hash{2}}, nil)
	twoLiars := signedBy(without, 1, 2)
	twoLiars[2] = signedBy(l, 3)[0]
	bad := map[string][]byte{
		"empty":          nil,
		"too long":       append(slices.Clone(good), 0),
		"two signers":    without.Prove(m.Key, signedBy(without, 1, 2, 1)),
		"two liars":      without.Prove(m.Key, twoLiars),
		"another record": forked.Prove(m.Key, signedBy(forked, 1, 2, 3)),
		"server 0":       change(func(p *proof) { p.signatures[0].Server = 0 }),
		"server 8":       change(func(p *proof) { p.signatures[0].Server = 8 }),
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 4
		bad[fmt.Sprint("byte ", i)] = flipped
	}
	for name, proof := range bad {
		if _, _, err := round.Check(proof, m.Key); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if !l.Verify(2, l.Sign(fed.Key(2))) || l.Verify(2, without.Sign(fed.Key(2))) {
		t.Error("a server cannot tell a peer's list from its own")
	}
}

func TestTheLongestProofFits(t *testing.T) {
	p := proof{path: make([]tlog.Hash, maxDepth)}
	if got := len(coder.Append(nil, p.serialize)); got != MaxProof {
		t.Errorf("it has %d bytes, not %d", got, MaxProof)
	}
}

func BenchmarkNewList(b *testing.B) {
	for _, n := range []int{50_000, 500_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			admitted := members(n)
			var l *List
			for b.Loop() {
				l = NewList(round, admitted)
			}
			b.ReportMetric(float64(len(l.Prove(member(0).Key, signedBy(l, 1, 2, 3)))), "B/proof")
		})
	}
}
