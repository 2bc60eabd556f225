package round_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/attendance"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// What these tests send is right in everything but one thing, so that only one
// check stands in its way.

func TestAFeedThatBreaksTheRulesIsLeft(t *testing.T) {
	for name, messages := range map[string][]wire.Message{
		"":                 {&wire.Share{Bytes: []byte("right")}},
		"a step twice":     {&wire.Share{}, &wire.Share{}},
		"no such step":     {&wire.Share{Step: 1}},
		"too long a share": {&wire.Share{Bytes: []byte("longer")}},
		"no such fact":     {&wire.Witness{Fact: uint32(ledger.CheckFact(0, 5))}},
		"a fact twice":     {&wire.Witness{}, &wire.Witness{}},
		"a request":        {&wire.WantSum{}},
	} {
		withServer(t, name, func(s *testServer) {
			s.feed(2, messages...)
			if (len(s.HungUp) > 0) != (name != "") {
				s.T.Errorf("it hung up on %v", s.HungUp)
			}
		})
	}
}

func TestASubscriberIsSentOnlyWhatHasBeenSaid(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.admit(newSubmission(1, 'a'))
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		var feed inbox
		s.HandleRequest(ctx, 2, &wire.Subscribe{Round: number}, &feed)
		if len(feed.messages) != 1 {
			s.T.Errorf("it sent %v", feed.messages)
		}
	})
}

// An old round is read afresh for each request, and only WantRounds is limited to a few at once.
func TestASubscriberIsNotSentARoundThatTheLedgerHasDropped(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		if replies := s.request(&wire.Subscribe{Round: 1}); len(replies) != 1 {
			s.T.Errorf("%d replies about a round that not all have", len(replies))
		}
		s.log(ledger.Published{Round: 1}, five...)
		if replies := s.request(&wire.Subscribe{Round: 1}); len(replies) != 0 {
			s.T.Errorf("%d replies about a round that is dropped", len(replies))
		}
	})
}

func TestAFalseShareIsNamedWheneverItComes(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		right, wrong := &wire.Share{Bytes: []byte("right")}, &wire.Share{Bytes: []byte("wrong")}
		s.feed(2, wrong)
		s.feed(3, right)
		s.round.Locked(func() {
			s.round.OpenShares(s.T.Context(), 0, right.Bytes, func(round.Shares) round.ShareVerifier {
				return func(_ int, share []byte) bool { return string(share) == "right" }
			})
		})
		s.feed(4, wrong)
		s.feed(5, right)
		s.WantLies("2 share", "4 share")
	})
}

func TestRequestsAboutNoRoundGetNothing(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		for _, request := range []wire.Message{&wire.WantBatches{Round: 9}, &wire.WantUnlogged{Round: 9}, &wire.WantSum{Round: 9}, &wire.WantBucket{Round: 9}, &wire.Subscribe{Round: 9}, &wire.Follow{}} {
			if replies := s.request(request); len(replies) > 0 {
				s.T.Errorf("%T got %v", request, replies)
			}
		}
		s.WantLies("2 request")
	})
}

// Four peers get all the time that they need. The last two may be liars.
func TestTwoPeersCannotDrawOutAHedgedRequest(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		const honest = 4 * round.ProgressTimeout
		began, looks := time.Now(), 0
		s.round.Locked(func() {
			s.round.Hedge(s.T.Context(), round.HedgedRequest{
				Peers: s.round.Others, Initial: 6, Grace: round.ProgressTimeout,
				Done: func() bool { looks++; return looks > 10_000 },
				Request: func(ctx context.Context, from int, progress func()) bool {
					for from > 2 && (from > 5 || time.Since(began) < honest) && s.round.Sleep(ctx, time.Second) {
						progress()
					}
					return false
				},
			})
		})
		if took := time.Since(began); took != 2*honest || looks > 10_000 {
			s.T.Errorf("it took %v, and looked %d times", took, looks)
		}
	})
}

// The sum of a round that aborts, or may yet, is nobody's business.
func TestTheSumIsServedOnlyAfterAVerdictToPublish(t *testing.T) {
	for name, test := range map[string]struct {
		audited bool
		verdict record.Verdict
		served  int
	}{
		"to publish":  {true, toPublish, 1},
		"no verdict":  {true, record.Verdict{}, 0},
		"to abort":    {true, record.Verdict{Outcome: record.TooFew}, 0},
		"not audited": {false, toPublish, 0},
	} {
		withServer(t, name, func(s *testServer) {
			if test.audited {
				s.audit <- toPublish
			}
			s.close()
			if test.verdict.Outcome != 0 {
				s.decide(test.verdict)
			} else {
				s.witness(ledger.FactClose, five...)
			}
			if replies := s.request(&wire.WantSum{Round: number}); len(replies) != test.served {
				s.T.Errorf("it sent %v", replies)
			}
			if s.texts != (test.served == 1) {
				s.T.Errorf("the texts were opened: %v", s.texts)
			}
		})
	}
}

func TestOnlyTheVerdictsSumIsOpened(t *testing.T) {
	withServer(t, "from the audit", func(s *testServer) {
		s.audit <- toPublish
		s.decide(record.Verdict{Outcome: record.Published})
		if s.texts {
			s.T.Error("the texts were opened")
		}
	})
	withServer(t, "from the disk or a peer", func(s *testServer) {
		offered := []byte("another sum")
		s.Do(func() {
			s.Files["sum"] = offered
			s.replies = func(from int, _ wire.Message) []wire.Message {
				if from != 3 {
					return nil
				}
				return []wire.Message{&wire.Data{Bytes: offered}}
			}
		})
		s.decide(toPublish)
		s.WantLies("3 sum")
		if s.texts || !s.SawCorruption {
			s.T.Fatalf("the texts were opened: %v; damage was reported: %v", s.texts, s.SawCorruption)
		}
		s.Do(func() { offered = trueSum })
		s.quiesce()
		if !s.texts {
			s.T.Error("the true sum was not opened")
		}
	})
}

// aborted decides the round, and returns its record, which is all that is left to sign.
func (s *testServer) aborted() record.Record {
	s.decide(record.Verdict{Outcome: record.TooFew})
	return s.withTerms(s.Ledger.Rounds()[number].Record())
}

func TestARoundNeedsFiveServersTrueCosignatures(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.log(ledger.VerdictVote{Round: number, Verdict: toPublish}, 7)
		result := s.aborted()
		body, _, _ := s.archive.Draft(&result)
		signed := func(by int) wire.Message {
			return &wire.Cosignature{Lines: must.Get(record.Cosign(fed.Federation, fed.Key(by), body, time.Now()))}
		}
		s.feed(2, signed(2), nil, signed(2))
		s.feed(3, signed(3))
		s.feed(4, signed(4))
		s.feed(5, signed(6))
		if s.archive.NextRound() != number {
			s.T.Fatal("it was published with four signatures")
		}
		s.feed(6, signed(6))
		if s.archive.NextRound() != number+1 {
			s.T.Error("it was not published with five")
		}
		s.WantLies("5 cosignature", "7 verdict")
	})
}

func TestAttendanceNeedsThreeServersTrueSignatures(t *testing.T) {
	for name, signers := range map[string]map[int][]int{"": {2: {2}, 3: {3}}, "one twice": {2: {2, 2}}, "another's": {2: {2}, 3: {4}}} {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			c, conn := connect(1)
			s.admit(p)
			result := s.open()
			s.confirm(result)
			published := s.bulletin.Sign(s.withTerms(result))
			list := attendance.NewList(attendance.Round{Federation: fed.Federation, Leaf: published.Brief(fed.Federation).LeafHash(fed.Federation)},
				[]attendance.Admission{{Key: c.Key, Claim: p.Header.Hash()}})
			s.Do(func() {
				s.replies = func(from int, _ wire.Message) (replies []wire.Message) {
					for _, signer := range signers[from] {
						replies = append(replies, &wire.Data{Bytes: list.Sign(fed.Key(signer))})
					}
					return replies
				}
			})
			request := &wire.WantAttendance{Round: number}
			if s.request(request) != nil {
				s.T.Error("it has signed before it has published")
			}
			s.feed(5, &wire.Round{Bytes: published.Bytes()})
			s.HandleWantAttendance(s.T.Context(), c, request)
			if proof := conn.Heard()[0].(*wire.Attendance).Proof; (proof != nil) != (name == "") {
				s.T.Errorf("its proof has %d bytes", len(proof))
			}
		})
	}
}

func TestOnlyTheNextRoundIsAdoptedAndOnlyIfCosigned(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		result := s.aborted()
		s.feed(2, &wire.Round{Bytes: []byte("junk")})
		s.feed(3, &wire.Round{Bytes: s.bulletin.Sign(result, 1, 2, 3, 4).Bytes()})
		s.feed(4, &wire.Round{Bytes: s.bulletin.Sign(s.bulletin.Rounds[0].Record, 1).Bytes()}) // not worth checking
		s.WantLies("2 round", "3 round")
		if !slices.Equal(s.HungUp, []int{2, 3, 4}) || s.archive.NextRound() != number {
			s.T.Fatalf("it hung up on %v, and the next round is %d", s.HungUp, s.archive.NextRound())
		}
		s.feed(5, &wire.Round{Bytes: s.bulletin.Sign(result).Bytes()})
		if s.archive.NextRound() != number+1 {
			s.T.Error("the true round was not adopted")
		}
	})
}

// Clients learn a round's terms from the record of two rounds before.
func TestNoVoteToCloseBeforeTheTermsAreOut(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.aborted() // and never published
		for range 5 * fed.Period / time.Second {
			time.Sleep(time.Second)
			s.log(nil)
		}
		voted := func(round uint64) bool {
			return slices.ContainsFunc(submitted[ledger.Close](s), func(e ledger.Close) bool { return e.Round == round })
		}
		if !voted(number+1) || voted(number+2) {
			s.T.Errorf("it has submitted %+v", s.Submitted)
		}
		// Nor may the next round be signed before this one: the host would be told of a failure.
		s.log(ledger.Close{Round: number + 1}, five...)
		s.log(ledger.VerdictVote{Round: number + 1, Verdict: record.Verdict{Outcome: record.TooFew}}, five...)
	})
}

// A server cannot know that clients could get in until it has seen a block since.
func TestNoVoteToCloseWhileTheLogIsSilent(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		time.Sleep(3 * fed.Period)
		s.quiesce()
		if submitted[ledger.Close](s) != nil {
			s.T.Errorf("it has submitted %+v", s.Submitted)
		}
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		s.round.Locked(func() { s.round.AwaitLog(ctx) })
		if ctx.Err() == nil {
			s.T.Error("it did not wait for the log")
		}
	})
}
