package whole

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// An element of q is a zero to a sketch, and then corrupts sums with nobody to convict.
// The wire carries any bytes, so each way in must refuse it. For the files, see
// FuzzRoundFiles.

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
	p.Sign(roundtest.ClientKey(1))
	if upload.Check(p.Header, server, field.Elements(fragment)) != nil {
		t.Fatal("something else is wrong with the fragment")
	}
	return p, fragment
}

// claimingQ returns a submission with an element of q in its header.
func claimingQ() testSubmission {
	p := newSubmission(testScheme, 1)
	p.Declaration.Claim[0] = field.Q
	p.Sign(roundtest.ClientKey(1))
	return p
}

func TestTrapElementOfQInABody(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		for _, body := range [][]byte{withQ(p.Body), p.Body[field.ElementSize:], nil} {
			if s.Upload(&submission.Submission{Header: p.Header, Body: body}) == nil || s.Pushes > 0 {
				t.Error("a malformed body was forwarded")
			}
		}
		if s.Upload(&submission.Submission{Header: p.Header, Body: p.Body}) != nil || s.Pushes != 6 {
			t.Error("a valid body was not")
		}
	})
}

func TestTrapElementOfQInAForward(t *testing.T) {
	p, fragment := namingQ(t, self)
	for name, m := range map[string]*wire.Forward{"fragment": {Header: p.Header.Bytes(), Attachment: fragment}, "header": claimingQ().forward()} {
		withServer(t, func(s *testServer) {
			s.HandleForward(1, m)
			if s.Rejected != 1 {
				t.Errorf("it passed in the %s", name)
			}
		})
	}
}

func TestTrapElementOfQInARepairFragment(t *testing.T) {
	p, fragment := namingQ(t, 1)
	m := p.repairReply(1, self)
	m.Attachment = fragment
	if offered(t, p, m) {
		t.Error("it passed")
	}
}

func TestTrapElementOfQInARepairHeader(t *testing.T) {
	p := claimingQ()
	withServer(t, func(s *testServer) {
		s.older.Locked(func() {
			s.older.Repair(s.T.Context(), []receipt.SubmissionID{p.submissionID()}, s.older.SeedsGoal(), func() bool { return true })
		})
		if s.holding(p) != nil {
			t.Error("it passed")
		}
	}, servingRepairs(func(from int) *wire.Held {
		m := p.repairReply(from, self)
		m.Attachment = nil
		return m
	}))
}

// Server 1's sum would be right, were q allowed.
func TestTrapElementOfQInAFetchedSum(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for peers, want := range map[int][]byte{5: nil, 6: p.fragment(self)} {
		withServer(t, func(s *testServer) {
			own := underLock(s.older, func() field.Vector { return s.older.fetchBucketSum(&round.Bucket{SignedBy: 5}) })
			if !bytes.Equal(own.Bytes(), want) {
				t.Errorf("the sum from %d peers is wrong", peers)
			}
			if want != nil {
				s.WantLies("1 repair")
			}
		}, func(s *testServer) {
			s.replies = func(from int, request wire.Message) []wire.Message {
				if _, ok := request.(*wire.WantBucket); !ok || from > peers {
					return nil
				} else if from == 1 {
					return []wire.Message{&wire.Held{Attachment: withQ(p.fragment(1))}}
				}
				time.Sleep(tick)
				return []wire.Message{&wire.Held{Attachment: p.fragment(from)}}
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
