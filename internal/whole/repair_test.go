package whole

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

// A hostile client can put any hash in its header for the fragment that this server missed.
func TestARebuiltFragmentIsServedOnlyIfItsHeaderNamesIt(t *testing.T) {
	for _, named := range []bool{true, false} {
		p := newSubmission(testScheme, 1)
		if !named {
			p.Declaration.FragmentHashes[self-1][0]++
			p.Finish()
		}
		withServer(t, func(s *testServer) {
			s.admit(p)
			time.Sleep(time.Second)
			served := s.served(p.id(), true)
			if !bytes.Equal(s.fragment(p), p.fragment(self)) || bytes.Equal(served, p.fragment(self)) != named {
				t.Errorf("named %v: it has %d bytes, and served %d", named, len(s.fragment(p)), len(served))
			}
		}, withholding)
	}
}

func TestLongBeforeTheDeadlineOnlyAnAdmittedFragmentIsLent(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		if s.post(1, p); s.fragment(p) == nil || s.served(p.id(), true) != nil {
			t.Error("it was lent before its admission")
		}
		if s.admit(p); !bytes.Equal(s.served(p.id(), true), p.fragment(self)) || s.served(p.rival().id(), true) != nil {
			t.Error("want the admitted fragment lent, and for no other claim")
		}
	})
}

func TestAnyThreeHelpersSuffice(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for set := range uint(1 << (self - 1)) {
		withServer(t, func(s *testServer) {
			s.admit(p)
			time.Sleep(time.Second)
			if got, enough := s.fragment(p), bits.OnesCount(set) >= 3; (got != nil) != enough || enough && !bytes.Equal(got, p.fragment(self)) {
				t.Errorf("helped by %06b, it has the wrong fragment, or none", set)
			}
			s.WantLies()
		}, withholding, func(s *testServer) {
			s.lend = func(from int, p testSubmission) []byte {
				if set>>(from-1)&1 == 0 {
					return nil
				}
				return p.fragment(from)
			}
		})
	}
	// The other six servers' fragments follow too.
	for set := range uint(1 << share.Servers) {
		three := map[int]field.Vector{}
		for from := 1; from <= share.Servers; from++ {
			if set>>(from-1)&1 == 1 {
				three[from] = field.Elements(p.fragment(from))
			}
		}
		for to := 1; to <= share.Servers && len(three) == 3; to++ {
			if upload.Check(p.Header, to, field.Elements(p.fragment(to))) != nil || !bytes.Equal(share.Rebuild(three, to).Bytes(), p.fragment(to)) {
				t.Errorf("server %d, helped by %07b, has the wrong fragment", to, set)
			}
		}
	}
}

// repairedWith reports whether a repair ends well if server 1 lends this, and only 2 and 3
// help. If not, server 1 must have been named.
func repairedWith(t *testing.T, p testSubmission, fragment []byte) (taken bool) {
	withServer(t, func(s *testServer) {
		s.admit(p)
		time.Sleep(time.Second)
		if taken = s.fragment(p) != nil; taken || fragment == nil {
			s.WantLies()
		} else {
			s.WantLies("1 repair")
		}
	}, withholding, func(s *testServer) {
		s.lend = func(from int, p testSubmission) []byte {
			return map[int][]byte{1: fragment, 2: p.fragment(2), 3: p.fragment(3)}[from]
		}
	})
	return taken
}

// Whatever passes the check is what the client made.
func FuzzRepairReply(f *testing.F) {
	p := newSubmission(testScheme, 1)
	for _, fragment := range [][]byte{p.fragment(1), {}, corrupt(p.fragment(1)), p.fragment(1)[field.ElementSize:], p.fragment(3)} {
		f.Add(fragment)
	}
	f.Fuzz(func(t *testing.T, fragment []byte) {
		if repairedWith(t, p, fragment) != bytes.Equal(fragment, p.fragment(1)) {
			t.Error("a false fragment passed, or the true one did not")
		}
	})
}

func TestPeersThatDidNotHelpAreAskedLast(t *testing.T) {
	withServer(t, func(s *testServer) {
		var before int
		for _, p := range submissions(8) {
			before = len(s.asked(s.older, true))
			s.admit(p)
			time.Sleep(time.Second)
		}
		if last := s.asked(s.older, true)[before:]; len(last) != fragmentsToRebuild {
			t.Errorf("the last repair took %d requests", len(last))
		}
	}, withholding, func(s *testServer) {
		s.lend = func(from int, p testSubmission) []byte { return map[int][]byte{0: p.fragment(from)}[from%2] }
	})
}

// As after a restart. The search then needs single fragments all the same.
func TestABucketThatFiveHaveIsFetchedAsASum(t *testing.T) {
	parts := submissions(3)
	withServer(t, func(s *testServer) {
		s.admit(parts...)
		s.receipt(five...)
		time.Sleep(10 * time.Second)
		saved := locked(s, func() []byte { return slices.Concat(s.Records[sumsFile]...) })
		if !bytes.Equal(saved, append(sumOf(self, parts...), 0, 0, 0, 0)) || len(s.asked(s.older, true)) > 0 || len(s.asked(s.older, false)) > 1 {
			s.T.Fatal("want the sum saved, and no more fragments asked for")
		}
		store, span := tallyStore{s.older}, tally.Span{From: 1, To: 3}
		if store.Await(s.T.Context(), []tally.Span{span}, true) != nil || !bytes.Equal(store.FragmentSum(span).Bytes(), sumOf(self, parts[1:]...)) {
			t.Error("the sum of a part of the bucket is wrong")
		}
	}, func(s *testServer) {
		s.cut, s.sums = func(int, testSubmission) ([]byte, error) { return nil, errBroken }, map[int][][]byte{}
		for _, peer := range five {
			s.sums[peer] = [][]byte{sumOf(peer, parts...)}
		}
	})
}

func (s *testServer) fetchSum(receipts int) []byte {
	return underLock(s.older, func() []byte { return s.older.fetchBucketSum(&round.Bucket{ReceiptedBy: receipts}).Bytes() })
}

func TestAFetchedSumIsWhatFiveFirstSaid(t *testing.T) {
	of := newSubmission(testScheme, 1).fragment
	withServer(t, func(s *testServer) {
		if len(s.fetchSum(4)) > 0 {
			t.Error("a sum was fetched before five had given receipts")
		}
		if !bytes.Equal(s.fetchSum(5), of(self)) {
			t.Error("the sum is wrong")
		}
		s.WantLies("1 repair")
		s.older.r.Locked(func() { s.older.lastSumFailure = s.older.r.Now() })
		if len(s.fetchSum(5)) > 0 {
			t.Error("it fetched again right after a failure")
		}
	}, func(s *testServer) {
		s.sums = map[int][][]byte{1: {of(2)}, 2: {of(2), of(1)}, 3: {of(3)}, 4: {of(4)}, 5: {of(5)}, 6: {of(6)}}
	})
}

// Whatever a restart takes from the file has only elements below q, and encodes to the same bytes.
func FuzzSavedSums(f *testing.F) {
	sum := append(newSubmission(testScheme, 1).fragment(self), 0, 0, 0, 0)
	f.Add(sum)
	f.Add(withQ(sum))
	f.Fuzz(func(t *testing.T, record []byte) {
		withServer(t, func(s *testServer) {
			for bucket, sum := range s.older.savedSums {
				if slices.Max(sum) >= field.Q || !bytes.Equal(binary.BigEndian.AppendUint32(slices.Clone(sum.Bytes()), uint32(bucket)), record) {
					t.Error("a bucket's sum has two encodings")
				}
			}
			if bytes.Equal(record, sum) && len(s.older.savedSums) == 0 {
				t.Error("a valid record was not read")
			}
		}, func(s *testServer) { s.Records[sumsFile] = [][]byte{record} })
	})
}
