package whole

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// servingRepairs has the peers answer each repair with what serve returns, if anything.
func servingRepairs(serve func(from int) *wire.Held) func(*testServer) {
	return func(s *testServer) {
		s.replies = func(from int, request wire.Message) []wire.Message {
			if _, ok := request.(*wire.WantHeld); ok {
				if m := serve(from); m != nil {
					return []wire.Message{m}
				}
			}
			return nil
		}
	}
}

func corrupt(fragment []byte) {
	field.Elements(fragment)[1] = field.Add(field.Elements(fragment)[1], 1)
}

func TestServerWithoutItsKeyStillChecksFragments(t *testing.T) {
	withServer(t, func(s *testServer) {
		p := newSubmission(testScheme, 1)
		corrupted, empty := p.forward(), p.forward()
		corrupt(corrupted.Attachment)
		empty.Attachment = nil
		s.HandleForward(1, corrupted)
		s.HandleForward(1, empty)
		if s.Rejected != 2 || s.fragment(p) != nil {
			s.T.Fatal("a corrupted fragment was kept")
		}
		s.HandleForward(1, p.forward())
		if s.fragment(p) == nil {
			t.Error("a valid fragment was not kept")
		}
	})
}

func TestTheFirstFragmentOfOneSubmissionStays(t *testing.T) {
	first, second := []byte{1}, []byte{2}
	for name, test := range map[string]struct {
		old, added heldFragment
		replaced   bool
	}{
		"the fragment stays": {heldFragment{[32]byte{1}, first, false},
			heldFragment{[32]byte{1}, second, true}, false},
		"a rebuilt fragment stays suspect": {heldFragment{[32]byte{1}, first, true},
			heldFragment{[32]byte{1}, second, false}, false},
		"another header's fragment goes": {heldFragment{[32]byte{1}, first, true},
			heldFragment{[32]byte{2}, second, false}, true},
	} {
		s, m, want := &wholeTable{fragments: map[uint32]heldFragment{1: test.old}}, receipt.SubmissionID{Client: 1,
			Header: test.added.header}, test.old
		if test.replaced {
			want = test.added
		}
		if s.hasFragment(m) == test.replaced {
			t.Errorf("%s: a fragment counts for the wrong header", name)
		}
		s.keepFragment(m, test.added.bytes, test.added.rebuilt)
		if got := s.fragments[1]; got.header != want.header || !bytes.Equal(got.bytes, want.bytes) || got.rebuilt != want.rebuilt {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

// A hostile client can put any hash in its header for the fragment that this server missed.
func TestARebuiltFragmentIsServedOnlyIfItsHeaderNamesIt(t *testing.T) {
	for _, named := range []bool{true, false} {
		p := newSubmission(testScheme, 1)
		if !named {
			p.Declaration.FragmentHashes[self-1][0]++
			p.Sign(roundtest.ClientKey(1))
		}
		withServer(t, func(s *testServer) {
			s.admit(s.older, p.submissionID())
			time.Sleep(time.Second)
			var served []byte
			request := &wire.WantHeld{Round: s.older.Number, Attachments: true, Clients: []uint32{1}}
			s.HandleRequest(s.T.Context(), 1, request, roundtest.SendFunc(func(m wire.Message) { served = m.(*wire.Held).Attachment }))
			if !bytes.Equal(s.fragment(p), p.fragment(self)) || bytes.Equal(served, p.fragment(self)) != named {
				t.Errorf("named %v: it has %d bytes, and served %d", named, len(s.fragment(p)), len(served))
			}
		}, servingRepairs(func(from int) *wire.Held { return p.repairReply(from, self) }))
	}
}

func TestNoRepairIsServedWithoutItsSeeds(t *testing.T) {
	p := newSubmission(testScheme, 1)
	var helpFrom time.Time
	withServer(t, func(s *testServer) {
		serves := func() (served bool) {
			request := &wire.WantHeld{Round: s.older.Number, Attachments: true, Clients: []uint32{1}}
			s.HandleRequest(s.T.Context(), 1, request, roundtest.SendFunc(func(wire.Message) { served = true }))
			return served
		}
		s.HandleForward(1, p.forward())
		s.admit(s.older, p.submissionID())
		if s.fragment(p) == nil || serves() {
			t.Error("a holding without seeds was served")
		}
		time.Sleep(2 * time.Second)
		if !serves() {
			t.Error("it was not served once the seeds had been repaired")
		}
	}, func(*testServer) { helpFrom = time.Now().Add(time.Second) }, servingRepairs(func(from int) *wire.Held {
		if time.Now().Before(helpFrom) {
			return nil
		}
		return p.repairReply(from, self)
	}))
}

// A forward comes while its submission is under repair, and no peer helps.
func TestRepairSavesNothingWithoutItsSeeds(t *testing.T) {
	p := newSubmission(testScheme, 1)
	withServer(t, func(s *testServer) {
		s.admit(s.older, p.submissionID())
		time.Sleep(time.Second)
		if s.fragment(p) == nil {
			s.T.Fatal("the forward never came")
		}
		if n := s.records("held"); n > 0 {
			t.Errorf("%d holdings were saved", n)
		}
	}, func(s *testServer) {
		servingRepairs(func(int) *wire.Held { s.HandleForward(1, p.forward()); return nil })(s)
	})
}

// After a restart the seeds are on disk already, and attempts may fail many times a second.
func TestFailedRepairSavesNothingAgain(t *testing.T) {
	p := newSubmission(testScheme, 1)
	withServer(t, func(s *testServer) {
		s.admit(s.older, p.submissionID())
		if s.timeToRepair(s.older) > 0 || s.holding(p) == nil {
			s.T.Fatal("the seeds were not read, or the fragment was not asked for")
		}
		time.Sleep(time.Second)
		if s.records("held") != 1 {
			t.Errorf("%d holdings were saved", s.records("held")-1)
		}
	}, func(s *testServer) { s.Records["held"] = [][]byte{p.saved()} })
}

func TestAnyThreeHelpersSuffice(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for set := range uint(1 << (self - 1)) {
		withServer(t, func(s *testServer) {
			s.admit(s.older, p.submissionID())
			time.Sleep(time.Second)
			h, fragment, enough := s.holding(p), s.fragment(p), bits.OnesCount(set) >= 3
			if (fragment != nil) != enough || enough &&
				(*h.Seeds != *p.Draft.Draft.Held(self).Seeds || !bytes.Equal(fragment, p.fragment(self))) {
				t.Errorf("helped by %06b, it has the wrong part, or none", set)
			}
			s.WantLies()
		}, servingRepairs(func(from int) *wire.Held {
			if set>>(from-1)&1 == 0 {
				return nil
			}
			return p.repairReply(from, self)
		}))
	}
	// The other six servers' fragments follow too.
	r := &wholeTable{scheme: testScheme}
	for set := range uint(1 << share.Servers) {
		three := map[int]field.Vector{}
		for from := 1; from <= share.Servers; from++ {
			if set>>(from-1)&1 == 1 {
				three[from] = field.Elements(p.fragment(from))
			}
		}
		for to := 1; to <= share.Servers && len(three) == 3; to++ {
			if r.Check(p.Header, to, p.fragment(to)) != nil ||
				!bytes.Equal(share.Rebuild(three, to).Bytes(), p.fragment(to)) {
				t.Errorf("server %d, helped by %07b, has the wrong fragment", to, set)
			}
		}
	}
}

// offered reports whether a repair ends well if server 1 serves this, and only 2 and 3
// help. If not, server 1 must have been named.
func offered(t *testing.T, p testSubmission, m *wire.Held) (taken bool) {
	withServer(t, func(s *testServer) {
		s.admit(s.older, p.submissionID())
		time.Sleep(time.Second)
		if taken = s.fragment(p) != nil; taken || len(m.Attachment) == 0 && bytes.Equal(m.Seeds, p.repairReply(1, self).Seeds) {
			s.WantLies()
		} else {
			s.WantLies("1 repair")
		}
	}, servingRepairs(func(from int) *wire.Held {
		return map[int]*wire.Held{1: m, 2: p.repairReply(2, self), 3: p.repairReply(3, self)}[from]
	}))
	return taken
}

func TestFalseRepairRepliesAreRefused(t *testing.T) {
	p := newSubmission(testScheme, 1)
	for name, change := range map[string]func(*wire.Held){
		"a wrong seed":       func(m *wire.Held) { m.Seeds[len(m.Seeds)-1] ^= 1 },
		"too few seeds":      func(m *wire.Held) { m.Seeds = m.Seeds[1:] },
		"a seed too many":    func(m *wire.Held) { m.Seeds = append(m.Seeds, m.Seeds[:len(submission.Seed{})]...) },
		"a wrong fragment":   func(m *wire.Held) { corrupt(m.Attachment) },
		"a short fragment":   func(m *wire.Held) { m.Attachment = m.Attachment[field.ElementSize:] },
		"another's fragment": func(m *wire.Held) { m.Attachment = p.fragment(3) },
	} {
		m := p.repairReply(1, self)
		change(m)
		if offered(t, p, m) {
			t.Errorf("%s passed", name)
		}
	}
}

// A hostile client can sign a header that names fragments of any length.
func TestAFragmentMustFitTheRound(t *testing.T) {
	larger := testScheme
	larger.Shape = table.ShapeFor(100)
	p := newSubmission(larger, 1)
	for _, pieces := range []bool{true, false} {
		withServer(t, func(s *testServer) {
			s.older.Locked(func() {
				s.older.Repair(s.T.Context(), []receipt.SubmissionID{p.submissionID()}, s.older.SeedsGoal(), func() bool { return true })
			})
			if taken := s.holding(p) != nil; taken == pieces {
				t.Errorf("with fragments of another size of table %v, the seeds are taken: %v", pieces, taken)
			}
		}, servingRepairs(func(from int) *wire.Held {
			m := p.repairReply(from, self)
			if !pieces {
				m.Attachment = nil
			}
			return m
		}))
	}
}

// Whatever passes the check is what the client dealt.
func FuzzRepairReply(f *testing.F) {
	p := newSubmission(testScheme, 1)
	right := p.repairReply(1, self)
	f.Add(right.Seeds, right.Attachment)
	f.Add(right.Seeds, []byte{})
	f.Fuzz(func(t *testing.T, seeds, fragment []byte) {
		taken := offered(t, p, &wire.Held{Header: right.Header, Seeds: seeds, Attachment: fragment})
		if taken != (bytes.Equal(seeds, right.Seeds) && bytes.Equal(fragment, right.Attachment)) {
			t.Error("a false fragment passed, or the true one did not")
		}
	})
}

// FuzzRoundFiles puts its input in both of a round's files. Whatever a restart takes
// from them has only words below q, and encodes to the same bytes.
func FuzzRoundFiles(f *testing.F) {
	p := newSubmission(testScheme, 1)
	sum := append(p.fragment(self), 0, 0, 0, 0)
	f.Add(p.saved())
	f.Add(sum)
	f.Add(withQ(sum))
	f.Add(claimingQ().saved())
	f.Fuzz(func(t *testing.T, record []byte) {
		withServer(t, func(s *testServer) {
			var held []*round.Holding
			if header, err := submission.ParseHeader(record[min(submission.SeedsSize, len(record)):]); err == nil {
				s.older.Locked(func() {
					held, _ = s.older.Lookup([]receipt.SubmissionID{{Client: header.Client, Header: header.Hash()}})
				})
			}
			for _, h := range held {
				if _, err := upload.ParseDeclaration(h.Header.Claim); err != nil || !bytes.Equal(append(h.Seeds.Bytes(), h.Header.Bytes()...), record) {
					t.Error("a holding has two encodings")
				}
			}
			for bucket, sum := range s.older.savedSums {
				if slices.Max(sum) >= field.Q || !bytes.Equal(binary.BigEndian.AppendUint32(slices.Clone(sum.Bytes()), uint32(bucket)), record) {
					t.Error("a bucket's sum has two encodings")
				}
			}
			if bytes.Equal(record, p.saved()) && len(held) == 0 || bytes.Equal(record, sum) &&
				len(s.older.savedSums) == 0 {
				t.Error("a valid record was not read")
			}
		}, func(s *testServer) { s.Records["held"], s.Records[sumsFile] = [][]byte{record}, [][]byte{record} })
	})
}

func TestAHeaderOfAnotherRoundOrFederationIsNotHeld(t *testing.T) {
	earlier, later, foreign := testScheme, testScheme, testScheme
	earlier.Round--
	later.Round++
	foreign.Federation[0]++
	for name, scheme := range map[string]upload.Scheme{"an earlier round": earlier, "the next round": later, "another federation": foreign} {
		withServer(t, func(s *testServer) {
			p := newSubmission(scheme, 1)
			s.HandleForward(1, p.forward())
			if s.fragment(p) != nil {
				t.Errorf("it took a replay from %s", name)
			}
		})
	}
}

// Its shares of the clients' keys and claims must go when it does.
func TestAPublishedRoundIsLetGo(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.publishOlder()
		time.Sleep(time.Minute)
		older := weak.Make(s.older)
		s.older = nil
		runtime.GC()
		if older.Value() != nil {
			t.Error("it is still in memory")
		}
	})
}
