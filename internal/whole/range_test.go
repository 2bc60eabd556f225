package whole

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// An element of q is a zero to a sketch, and then corrupts sums with nobody to convict.
// The wire carries any bytes, so each way in must refuse it. For the file, see
// FuzzSavedSums.

// withQ returns a copy of b whose first element is q.
func withQ(b []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(field.Q)), b[field.ElementSize:]...)
}

// namingQ returns a submission whose header names a fragment with q in place of a
// zero, and that fragment. It passes the hash and the sketches.
func namingQ(t *testing.T, server int) (testSubmission, []byte) {
	p := newSubmission(testScheme, 1)
	fragment := withQ(p.fragment(server))
	p.Declaration.FragmentHashes[server-1] = upload.HashFragment(p.Header, server, field.Elements(fragment))
	p.Finish()
	if upload.Check(p.Header, server, field.Elements(fragment)) != nil {
		t.Fatal("something else is wrong with the fragment")
	}
	return p, fragment
}

// claimingQ returns a submission with an element of q in its header.
func claimingQ() testSubmission {
	p := newSubmission(testScheme, 1)
	p.Declaration.Claim[0] = field.Q
	p.Finish()
	return p
}

func TestTrapElementOfQInABody(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for name, body := range map[string][]byte{"": p.Body, "with q": withQ(p.Body), "short": p.Body[field.ElementSize:], "none": nil} {
		withServer(t, func(s *testServer) {
			taken := s.upload(p, body) == wire.Send
			time.Sleep(time.Second)
			packed := slices.ContainsFunc(submitted[ledger.Roster](s), func(e ledger.Roster) bool {
				return slices.ContainsFunc(e.Items, func(item batch.Item) bool { return !isContributor(item.Client) })
			})
			if taken != (name == "") || packed != taken {
				t.Errorf("%q: it was taken: %v; packed: %v", name, taken, packed)
			}
		})
	}
}

// A header that no honest server passes is never admitted.
func TestTrapElementOfQInAPull(t *testing.T) {
	if p, fragment := namingQ(t, self); passedWith(t, p, fragment) {
		t.Error("it passed in the fragment")
	}
	if p := claimingQ(); passedWith(t, p, p.fragment(self)) {
		t.Error("it passed in the header")
	}
}

func TestTrapElementOfQInARepairFragment(t *testing.T) {
	if p, fragment := namingQ(t, 1); repairedWith(t, p, fragment) {
		t.Error("it passed")
	}
}

// Server 1's sum would be right, were q allowed.
func TestTrapElementOfQInAFetchedSum(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for peers, want := range map[int][]byte{5: nil, 6: p.fragment(self)} {
		withServer(t, func(s *testServer) {
			if !bytes.Equal(s.fetchSum(5), want) {
				t.Errorf("the sum from %d peers is wrong", peers)
			}
			if want != nil {
				s.WantLies("1 repair")
			}
		}, func(s *testServer) {
			s.sums = map[int][][]byte{1: {withQ(p.fragment(1))}}
			for from := 2; from <= peers; from++ {
				s.sums[from] = [][]byte{p.fragment(from)}
			}
		})
	}
}

func TestTrapElementOfQInAShare(t *testing.T) {
	zero := make([]byte, field.ElementSize)
	shares := round.Shares{withQ(zero), zero, zero, zero, zero}
	if opened, _ := openVectors(shares, 1); opened != nil {
		t.Error("it counted as one of five")
	}
	shares[5] = zero
	if _, verifier := openVectors(shares, 1); verifier == nil || verifier(1, shares[0]) || !verifier(1, zero) {
		t.Error("it was verified right, or corrupted the others")
	}
}

func TestTrapElementOfQInASum(t *testing.T) {
	shape := testScheme.Shape
	valid := append([]byte{1}, make([]byte, field.ElementSize*(shape.Len()+shape.TagLen()))...)
	sum, err := tally.ParseSum(testScheme, valid)
	if err != nil {
		t.Fatal(err)
	}
	corrupted := slices.Concat(valid[:1], withQ(valid[1:]))
	if _, err := tally.ParseSum(testScheme, corrupted); err == nil {
		t.Error("it was read")
	}
	withServer(t, func(s *testServer) {
		v := record.Verdict{Sum: sum.Hash()}
		if underLock(s.older, func() bool { return s.older.Adopt(v, corrupted) || !s.older.Adopt(v, valid) }) {
			t.Error("it was adopted, or the valid sum was not")
		}
	})
}
