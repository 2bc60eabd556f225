package round_test

import (
	"context"
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// What these tests send is right in everything but one thing, so that only one
// check stands in its way.

func (s *testServer) offer(p testSubmission) wire.Reply {
	reply, _ := s.CheckOffer(roundtest.ClientKey(1).Public().(ed25519.PublicKey), p.Header, false)
	return reply
}

func TestOffers(t *testing.T) {
	for name, test := range map[string]struct {
		want   wire.Reply
		change func(*testServer, *testSubmission)
	}{
		"valid":    {wire.Send, func(*testServer, *testSubmission) {}},
		"unsigned": {wire.Refused, func(_ *testServer, p *testSubmission) { p.Header.Signature[0] ^= 1 }},
		"in another's name": {wire.Refused, func(_ *testServer, p *testSubmission) {
			*p = newSubmission(2, 'a')
			p.Header.Sign(roundtest.ClientKey(1))
		}},
		"another federation": {wire.Refused, func(_ *testServer, p *testSubmission) { *p = newSubmissionFor([32]byte{}, number, 1, 'a') }},
		"a long claim":       {wire.Refused, func(_ *testServer, p *testSubmission) { *p = newSubmissionFor(fed.ID(), number, 1, 'a', 'b') }},
		"a past round":       {wire.Closed, func(_ *testServer, p *testSubmission) { *p = newSubmissionFor(fed.ID(), number-1, 1, 'a') }},
		"a future round":     {wire.Early, func(_ *testServer, p *testSubmission) { *p = newSubmissionFor(fed.ID(), number+2, 1, 'a') }},
		"closed":             {wire.Closed, func(s *testServer, _ *testSubmission) { s.close() }},
		"suspended":          {wire.Refused, func(s *testServer, _ *testSubmission) { s.suspendAll() }},
		"admitted":           {wire.Admitted, func(s *testServer, p *testSubmission) { s.admit(*p) }},
		"a second header":    {wire.Refused, func(s *testServer, _ *testSubmission) { s.admit(newSubmission(1, 'b')) }},
		"an upload too many": {wire.Refused, func(s *testServer, p *testSubmission) {
			for range wire.MaxUploads {
				s.offer(*p)
			}
		}},
	} {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			test.change(s, &p)
			if got := s.offer(p); got != test.want {
				s.T.Errorf("the reply is %d, want %d", got, test.want)
			}
		})
	}
}

// A closingConn is a client that hangs up when it is asked for more.
type closingConn struct{ inbox }

func (*closingConn) Receive(int) (wire.Message, error) { return nil, io.EOF }
func (*closingConn) SetReadDeadline(time.Time) error   { return nil }

func TestHalfAnOfferEndsTheConnection(t *testing.T) {
	for name, header := range map[string][]byte{"no header": nil, "no upload": newSubmission(1, 'a').Header.Bytes()} {
		withServer(t, name, func(s *testServer) {
			c := &round.Client{Key: roundtest.ClientKey(1).Public().(ed25519.PublicKey), Conn: new(closingConn)}
			if s.HandleOffer(c, &wire.Offer{Header: header}, false) == nil {
				s.T.Error("it was taken")
			}
		})
	}
}

// Without the first of these checks, one server could get any honest client excluded.
func TestFalseForwardsAreRejected(t *testing.T) {
	valid := func(s *testServer) *wire.Forward { return s.forward(newSubmission(1, 'a')) }
	for name, forge := range map[string]func(*testServer) *wire.Forward{
		"signed by the entry": func(s *testServer) *wire.Forward {
			p := newSubmission(1, 'a')
			p.Header.Sign(fed.Key(2).Identity)
			return s.forward(p)
		},
		"a contribution that the table does not take": func(s *testServer) *wire.Forward {
			p := newSubmission(receipt.Contributor(2), 'a')
			p.Header.Sign(fed.Key(2).Identity)
			return s.forward(p)
		},
		"another federation": func(s *testServer) *wire.Forward { return s.forward(newSubmissionFor([32]byte{}, number, 1, 'a')) },
		"not enrolled":       func(s *testServer) *wire.Forward { return s.forward(newSubmission(3, 'a')) },
		"a long claim":       func(s *testServer) *wire.Forward { return s.forward(newSubmissionFor(fed.ID(), number, 1, 'a', 'b')) },
		"no header":          func(s *testServer) *wire.Forward { m := valid(s); m.Header = nil; return m },
		"a long attachment":  func(s *testServer) *wire.Forward { m := valid(s); m.Attachment = append(m.Attachment, 0); return m },
		"a wrong attachment": func(s *testServer) *wire.Forward { m := valid(s); m.Attachment[0]++; return m },
		"a wrong packet":     func(s *testServer) *wire.Forward { m := valid(s); m.Packet[len(m.Packet)-1]++; return m },
		"a wrong attachment, with the sealing key lost": func(s *testServer) *wire.Forward {
			s.Do(func() { s.secret = nil })
			m := valid(s)
			m.Attachment[0]++
			return m
		},
	} {
		withServer(t, name, func(s *testServer) {
			s.HandleForward(2, forge(s))
			p := newSubmission(1, 'a') // and the client has not lost its one place
			s.HandleForward(2, s.forward(p))
			if s.Rejected != 1 || s.holding(p) == nil {
				s.T.Errorf("%d parts were rejected, and it holds %+v", s.Rejected, s.holding(p))
			}
		})
	}
}

func TestForwardsThatAreOfNoUseAreNotHeld(t *testing.T) {
	for name, test := range map[string]struct {
		held   bool
		before func(*testServer, testSubmission)
	}{
		"valid":                    {true, func(*testServer, testSubmission) {}},
		"suspended":                {false, func(s *testServer, _ testSubmission) { s.suspendAll() }},
		"admitted, then suspended": {true, func(s *testServer, p testSubmission) { s.admit(p); s.suspendAll() }},
		"a second header":          {false, func(s *testServer, _ testSubmission) { s.HandleForward(2, s.forward(newSubmission(1, 'b'))) }},
		"another is admitted":      {false, func(s *testServer, _ testSubmission) { s.admit(newSubmission(1, 'b')) }},
		"admitted over another": {true, func(s *testServer, p testSubmission) {
			s.HandleForward(2, s.forward(newSubmission(1, 'b')))
			s.admit(p)
		}},
		"after the verdict": {false, func(s *testServer, _ testSubmission) { s.decide(toPublish) }},
	} {
		withServer(t, name, func(s *testServer) {
			p := newSubmission(1, 'a')
			test.before(s, p)
			s.HandleForward(2, s.forward(p))
			h := s.holding(p)
			if (h != nil) != test.held || h != nil &&
				(*h.Seeds != *p.Held(1).Seeds || !slices.Equal(h.Attachment, p.attachment(1))) {
				s.T.Errorf("it holds %+v", h)
			}
		})
	}
	withServer(t, "a repeat is not even checked", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.HandleForward(2, s.forward(p))
		repeat := s.forward(p)
		repeat.Attachment[0]++
		s.HandleForward(2, repeat)
		if s.Rejected > 0 {
			s.T.Error("it was checked")
		}
	})
	withServer(t, "two headers at once", func(s *testServer) {
		first, second := newSubmission(1, 'a'), newSubmission(1, 'b')
		s.unsealing = func() { s.unsealing = nil; s.HandleForward(3, s.forward(first)) }
		s.HandleForward(2, s.forward(second))
		if s.holding(first) == nil {
			s.T.Error("the one that was checked last replaced the other")
		}
	})
}

// A liar's announcement counts only about itself, and only for clients that exist.
func TestAnEntrySkipsOnlyThePeersThatHoldASubmission(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(3, 'a')
		holds := ledger.Holdings{Round: number, Submissions: []receipt.SubmissionID{p.submissionID()}}
		s.log(holds, 2)
		s.enrol(3)
		s.log(holds, 3)
		if s.Upload(p.Seal(s.round.Terms.SealingKeys)) == nil {
			s.T.Error("an upload without a body was taken")
		}
		p.Body = p.Header.Claim
		s.Upload(p.Seal(s.round.Terms.SealingKeys))
		s.quiesce()
		slices.Sort(s.PushedTo)
		if !slices.Equal(s.PushedTo, []int{2, 4, 5, 6, 7}) {
			s.T.Errorf("it forwarded to %v", s.PushedTo)
		}
		s.close()
		s.PushedTo = nil
		p = newSubmission(1, 'a')
		p.Body = p.Header.Claim
		s.Upload(p.Seal(s.round.Terms.SealingKeys))
		s.quiesce()
		if len(s.PushedTo) > 0 {
			s.T.Errorf("after the close it forwarded to %v", s.PushedTo)
		}
	})
}

// Peers read an entry's forwards at one rate for all its clients, so none may have more than its part.
func TestAnEntryForwardsOneUploadForEachClient(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		for range wire.MaxUploads { // as on several connections at once
			p := newSubmission(1, 'a')
			p.Body = p.Header.Claim
			s.Upload(p.Seal(s.round.Terms.SealingKeys))
		}
		s.quiesce()
		if s.Pushes != 6 {
			s.T.Errorf("it queued %d forwards", s.Pushes)
		}
		if reply := s.offer(newSubmission(1, 'b')); reply != wire.Refused {
			s.T.Errorf("the reply to another offer is %d", reply)
		}
	})
}

func TestAReceiptNeedsFiveServersTrueSignatures(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		var early, late inbox
		s.SendReceipt(p.Header, &early)
		s.admit(p, newSubmission(2, 'a'))
		tree := receipt.NewTree(fed.Federation, number, 0, s.Ledger.Rounds()[number].Buckets[0])
		signed := func(by int) wire.Message { return &wire.BucketSignature{Signature: tree.Sign(fed.Key(by))} }
		s.feed(2, signed(2), nil, signed(2))
		s.feed(3, signed(3))
		s.feed(4, signed(4))
		s.feed(5, signed(6))
		s.feed(7, &wire.BucketSignature{Bucket: 1})
		s.WantLies("5 receipt")
		s.SendReceipt(p.Header, &late)
		s.quiesce()
		if len(early.messages)+len(late.messages) > 0 {
			s.T.Fatal("a receipt was sent with four signatures")
		}
		s.feed(6, signed(6))
		if len(late.messages) != 1 {
			s.T.Fatalf("%d receipts were sent", len(late.messages))
		}
		must.Get(must.Get(receipt.Parse(late.messages[0].(*wire.Receipt).Bytes)).Verify(fed.Federation, number, p.submissionID()))
	})
}

func TestAServerSignsNoBucketBeforeItsSeedsAreOnDisk(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		var client inbox
		s.DiskFull.Store(true)
		s.HandleForward(2, s.forward(p))
		s.SendReceipt(p.Header, &client)
		s.admit(p)
		tree := receipt.NewTree(fed.Federation, number, 0, s.Ledger.Rounds()[number].Buckets[0])
		for peer := 2; peer <= 5; peer++ {
			s.feed(peer, &wire.BucketSignature{Signature: tree.Sign(fed.Key(peer))})
		}
		if len(client.messages) > 0 {
			s.T.Fatal("it has signed while it cannot write")
		}
		s.OtherWriteFails.Store(true)
		s.DiskFull.Store(false)
		if s.quiesce(); len(client.messages) > 0 {
			s.T.Fatal("it has signed while another file cannot be written")
		}
		s.OtherWriteFails.Store(false)
		if s.quiesce(); len(client.messages) != 1 {
			s.T.Errorf("with room again, it sent %d receipts", len(client.messages))
		}
	})
}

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

// Seeds are served only for the header that the log has admitted.
func TestOnlyWhatIsAdmittedIsServedForRepair(t *testing.T) {
	for name, test := range map[string]struct {
		served int
		before func(*testServer, testSubmission, *wire.WantHeld)
	}{
		"admitted":     {1, func(s *testServer, p testSubmission, _ *wire.WantHeld) { s.HandleForward(2, s.forward(p)); s.admit(p) }},
		"not admitted": {0, func(s *testServer, p testSubmission, _ *wire.WantHeld) { s.HandleForward(2, s.forward(p)) }},
		"not held":     {0, func(s *testServer, p testSubmission, _ *wire.WantHeld) { s.admit(p) }},
		"another is admitted": {0, func(s *testServer, p testSubmission, _ *wire.WantHeld) {
			s.HandleForward(2, s.forward(p))
			s.admit(newSubmission(1, 'b'))
		}},
		"held without seeds": {0, func(s *testServer, p testSubmission, _ *wire.WantHeld) {
			s.Do(func() { s.secret = nil })
			s.HandleForward(2, s.forward(p))
			s.admit(p)
		}},
		"too many at once": {0, func(s *testServer, p testSubmission, m *wire.WantHeld) {
			s.HandleForward(2, s.forward(p))
			s.admit(p)
			m.Clients = slices.Repeat(m.Clients, 33)
		}},
	} {
		withServer(t, name, func(s *testServer) {
			request := &wire.WantHeld{Round: number, Attachments: true, Clients: []uint32{1}}
			test.before(s, newSubmission(1, 'a'), request)
			if replies := s.request(request); len(replies) != test.served {
				s.T.Errorf("it served %d parts", len(replies))
			}
		})
	}
}

func TestRequestsAboutNoRoundGetNothing(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		for _, request := range []wire.Message{&wire.WantHeld{Round: 9, Clients: []uint32{1}}, &wire.WantSum{Round: 9}, &wire.WantBucket{Round: 9}, &wire.Subscribe{Round: 9}, &wire.Follow{}} {
			if replies := s.request(request); len(replies) > 0 {
				s.T.Errorf("%T got %v", request, replies)
			}
		}
		s.WantLies("2 request")
	})
}

func TestRepairTakesOnlyTheAdmittedSubmission(t *testing.T) {
	for name, test := range map[string]struct {
		lie    bool
		change func(m *wire.Held, from int) []wire.Message
	}{
		"no header": {true, func(m *wire.Held, _ int) []wire.Message { m.Header = nil; return []wire.Message{m} }},
		"another header": {true, func(_ *wire.Held, from int) []wire.Message {
			return []wire.Message{newSubmission(1, 'b').repairReply(from)}
		}},
		"a wrong seed":       {true, func(m *wire.Held, _ int) []wire.Message { m.Seeds[0]++; return []wire.Message{m} }},
		"a wrong attachment": {true, func(m *wire.Held, _ int) []wire.Message { m.Attachment[0] += 3; return []wire.Message{m} }},
		"a long attachment": {true, func(m *wire.Held, _ int) []wire.Message {
			m.Attachment = append(m.Attachment, 0)
			return []wire.Message{m}
		}},
		"no attachment": {false, func(m *wire.Held, _ int) []wire.Message { m.Attachment = nil; return []wire.Message{m} }},
	} {
		for _, honest := range []int{2, 3} {
			withServer(t, name, func(s *testServer) {
				p := newSubmission(1, 'a')
				s.admit(p)
				s.Do(func() {
					s.replies = func(from int, _ wire.Message) []wire.Message {
						if from == 7 {
							return test.change(p.repairReply(from), from)
						} else if from <= 1+honest {
							return []wire.Message{p.repairReply(from)}
						}
						return nil
					}
				})
				s.repair(s.table.attachmentsGoal(), p)
				h := s.holding(p)
				if (h != nil) != (honest == 3) || h != nil &&
					(*h.Seeds != *p.Held(1).Seeds || !slices.Equal(h.Attachment, p.attachment(1))) {
					s.T.Errorf("with %d honest peers it holds %+v", honest, h)
				}
				if honest == 2 && test.lie {
					s.WantLies("7 repair")
				} else if !test.lie {
					s.WantLies()
				}
			})
		}
	}
	for _, claim := range [][]byte{{0}, {'a', 'b'}} {
		withServer(t, "an invalid claim", func(s *testServer) {
			p := newSubmissionFor(fed.ID(), number, 1, claim...)
			s.admit(p)
			s.Do(func() {
				s.replies = func(from int, _ wire.Message) []wire.Message {
					m := p.repairReply(from)
					m.Attachment = nil
					return []wire.Message{m}
				}
			})
			s.repair(s.round.SeedsGoal(), p)
			if s.Repaired > 0 {
				s.T.Errorf("the claim %q was taken", claim)
			}
		})
	}
	withServer(t, "a fourth peer", func(s *testServer) {
		p, lost := newSubmission(1, 'a'), newSubmission(2, 'a')
		s.admit(p, lost)
		s.latency = time.Second
		s.Do(func() {
			s.replies = func(from int, m wire.Message) []wire.Message {
				if m.(*wire.WantHeld).Clients[0] != 1 {
					return nil
				}
				return []wire.Message{p.repairReply(from)}
			}
		})
		s.repair(s.table.attachmentsGoal(), p, lost)
		s.WantLies()
		if s.Repaired != 1 {
			s.T.Errorf("%d were repaired", s.Repaired)
		}
	})
	withServer(t, "seeds from two", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.admit(p)
		s.Do(func() {
			s.replies = func(from int, _ wire.Message) []wire.Message {
				return []wire.Message{p.repairReply(from)}[:max(0, min(1, 4-from))]
			}
		})
		s.repair(s.round.SeedsGoal(), p)
		if s.Repaired > 0 {
			s.T.Error("it was counted as repaired")
		}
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
			return slices.ContainsFunc(s.Submitted, func(e ledger.Statement) bool {
				return e == ledger.Close{Round: round} || e == ledger.Stall{Round: round}
			})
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
		if slices.ContainsFunc(s.Submitted, func(e ledger.Statement) bool {
			return e == ledger.Close{Round: number} || e == ledger.Stall{Round: number}
		}) {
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
