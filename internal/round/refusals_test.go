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

func (s *stand) offer(p part) wire.Reply {
	reply, _ := s.CheckOffer(roundtest.ClientKey(1).Public().(ed25519.PublicKey), p.Header, false)
	return reply
}

func TestOffers(t *testing.T) {
	for name, test := range map[string]struct {
		want   wire.Reply
		change func(*stand, *part)
	}{
		"sound":              {wire.Send, func(*stand, *part) {}},
		"unsigned":           {wire.Refused, func(_ *stand, p *part) { p.Header.Signature[0] ^= 1 }},
		"in another's name":  {wire.Refused, func(_ *stand, p *part) { *p = draw(2, 'a'); p.Header.Sign(roundtest.ClientKey(1)) }},
		"another federation": {wire.Refused, func(_ *stand, p *part) { *p = drawFor([32]byte{}, number, 1, 'a') }},
		"a long claim":       {wire.Refused, func(_ *stand, p *part) { *p = drawFor(fed.ID(), number, 1, 'a', 'b') }},
		"a past round":       {wire.Closed, func(_ *stand, p *part) { *p = drawFor(fed.ID(), number-1, 1, 'a') }},
		"a future round":     {wire.Early, func(_ *stand, p *part) { *p = drawFor(fed.ID(), number+2, 1, 'a') }},
		"closed":             {wire.Closed, func(s *stand, _ *part) { s.close() }},
		"suspended":          {wire.Refused, func(s *stand, _ *part) { s.suspendAll() }},
		"admitted":           {wire.Admitted, func(s *stand, p *part) { s.admit(*p) }},
		"a second header":    {wire.Refused, func(s *stand, _ *part) { s.admit(draw(1, 'b')) }},
		"an upload too many": {wire.Refused, func(s *stand, p *part) {
			for range wire.MaxUploads {
				s.offer(*p)
			}
		}},
	} {
		onStand(t, name, func(s *stand) {
			p := draw(1, 'a')
			test.change(s, &p)
			if got := s.offer(p); got != test.want {
				s.T.Errorf("the reply is %d, want %d", got, test.want)
			}
		})
	}
}

// A quitter is a client that hangs up when it is asked for more.
type quitter struct{ inbox }

func (*quitter) Receive(int) (wire.Message, error) { return nil, io.EOF }
func (*quitter) SetReadDeadline(time.Time) error   { return nil }

func TestHalfAnOfferEndsTheConnection(t *testing.T) {
	for name, header := range map[string][]byte{"no header": nil, "no upload": draw(1, 'a').Header.Bytes()} {
		onStand(t, name, func(s *stand) {
			c := &round.Client{Key: roundtest.ClientKey(1).Public().(ed25519.PublicKey), Conn: new(quitter)}
			if s.HandleOffer(c, &wire.Offer{Header: header}, false) == nil {
				s.T.Error("it was taken")
			}
		})
	}
}

// Without the first of these checks, one server could get any honest client excluded.
func TestFalseForwardsAreRejected(t *testing.T) {
	sound := func(s *stand) *wire.Forward { return s.forward(draw(1, 'a')) }
	for name, forge := range map[string]func(*stand) *wire.Forward{
		"signed by the entry": func(s *stand) *wire.Forward {
			p := draw(1, 'a')
			p.Header.Sign(fed.Key(2).Identity)
			return s.forward(p)
		},
		"a contribution that the table does not take": func(s *stand) *wire.Forward {
			p := draw(receipt.Contributor(2), 'a')
			p.Header.Sign(fed.Key(2).Identity)
			return s.forward(p)
		},
		"another federation": func(s *stand) *wire.Forward { return s.forward(drawFor([32]byte{}, number, 1, 'a')) },
		"not enrolled":       func(s *stand) *wire.Forward { return s.forward(draw(3, 'a')) },
		"a long claim":       func(s *stand) *wire.Forward { return s.forward(drawFor(fed.ID(), number, 1, 'a', 'b')) },
		"no header":          func(s *stand) *wire.Forward { m := sound(s); m.Header = nil; return m },
		"a long piece":       func(s *stand) *wire.Forward { m := sound(s); m.Attachment = append(m.Attachment, 0); return m },
		"a wrong piece":      func(s *stand) *wire.Forward { m := sound(s); m.Attachment[0]++; return m },
		"a wrong packet":     func(s *stand) *wire.Forward { m := sound(s); m.Packet[len(m.Packet)-1]++; return m },
		"a wrong piece, with the sealing key lost": func(s *stand) *wire.Forward {
			s.Do(func() { s.secret = nil })
			m := sound(s)
			m.Attachment[0]++
			return m
		},
	} {
		onStand(t, name, func(s *stand) {
			s.HandleForward(2, forge(s))
			p := draw(1, 'a') // and the client has not lost its one place
			if s.HandleForward(2, s.forward(p)); s.Rejected != 1 || s.holding(p) == nil {
				s.T.Errorf("%d parts were rejected, and it holds %+v", s.Rejected, s.holding(p))
			}
		})
	}
}

func TestForwardsThatAreOfNoUseAreNotHeld(t *testing.T) {
	for name, test := range map[string]struct {
		held   bool
		before func(*stand, part)
	}{
		"sound":                    {true, func(*stand, part) {}},
		"suspended":                {false, func(s *stand, _ part) { s.suspendAll() }},
		"admitted, then suspended": {true, func(s *stand, p part) { s.admit(p); s.suspendAll() }},
		"a second header":          {false, func(s *stand, _ part) { s.HandleForward(2, s.forward(draw(1, 'b'))) }},
		"another is admitted":      {false, func(s *stand, _ part) { s.admit(draw(1, 'b')) }},
		"admitted over another":    {true, func(s *stand, p part) { s.HandleForward(2, s.forward(draw(1, 'b'))); s.admit(p) }},
		"after the verdict":        {false, func(s *stand, _ part) { s.decide(toPublish) }},
	} {
		onStand(t, name, func(s *stand) {
			p := draw(1, 'a')
			test.before(s, p)
			s.HandleForward(2, s.forward(p))
			h := s.holding(p)
			if (h != nil) != test.held || h != nil && (*h.Seeds != *p.Held(1).Seeds || !slices.Equal(h.Attachment, p.piece(1))) {
				s.T.Errorf("it holds %+v", h)
			}
		})
	}
	onStand(t, "a repeat is not even checked", func(s *stand) {
		p := draw(1, 'a')
		s.HandleForward(2, s.forward(p))
		repeat := s.forward(p)
		repeat.Attachment[0]++
		if s.HandleForward(2, repeat); s.Rejected > 0 {
			s.T.Error("it was checked")
		}
	})
	onStand(t, "two headers at once", func(s *stand) {
		first, second := draw(1, 'a'), draw(1, 'b')
		s.unsealing = func() { s.unsealing = nil; s.HandleForward(3, s.forward(first)) }
		if s.HandleForward(2, s.forward(second)); s.holding(first) == nil {
			s.T.Error("the one that was checked last replaced the other")
		}
	})
}

// A liar's word counts only about itself, and only for clients that exist.
func TestAnEntrySkipsOnlyThePeersThatHoldASubmission(t *testing.T) {
	onStand(t, "", func(s *stand) {
		p := draw(3, 'a')
		holds := ledger.Holdings{Round: number, Members: []receipt.Member{p.member()}}
		s.log(holds, 2)
		s.enrol(3)
		s.log(holds, 3)
		if s.Upload(p.Seal(s.round.Terms.SealingKeys)) == nil {
			s.T.Error("an upload without a body was taken")
		}
		p.Body = p.Header.Claim
		s.Upload(p.Seal(s.round.Terms.SealingKeys))
		s.settle()
		if slices.Sort(s.PushedTo); !slices.Equal(s.PushedTo, []int{2, 4, 5, 6, 7}) {
			s.T.Errorf("it forwarded to %v", s.PushedTo)
		}
		s.close()
		s.PushedTo = nil
		s.Upload(p.Seal(s.round.Terms.SealingKeys))
		if s.settle(); len(s.PushedTo) > 0 {
			s.T.Errorf("after the close it forwarded to %v", s.PushedTo)
		}
	})
}

func TestAReceiptNeedsFiveServersTrueSignatures(t *testing.T) {
	onStand(t, "", func(s *stand) {
		p := draw(1, 'a')
		var early, late inbox
		s.SendReceipt(p.Header, &early)
		s.admit(p, draw(2, 'a'))
		tree := receipt.NewTree(fed.Federation, number, 0, s.Ledger.Rounds()[number].Buckets[0])
		signed := func(by int) wire.Message { return &wire.BucketSignature{Signature: tree.Sign(fed.Key(by))} }
		s.hear(2, signed(2), nil, signed(2))
		s.hear(3, signed(3))
		s.hear(4, signed(4))
		s.hear(5, signed(6))
		s.hear(7, &wire.BucketSignature{Bucket: 1})
		s.WantLies("5 receipt")
		s.SendReceipt(p.Header, &late)
		if s.settle(); len(early.messages)+len(late.messages) > 0 {
			s.T.Fatal("a receipt was sent with four signatures")
		}
		if s.hear(6, signed(6)); len(late.messages) != 1 {
			s.T.Fatalf("%d receipts were sent", len(late.messages))
		}
		must.Get(must.Get(receipt.Parse(late.messages[0].(*wire.Receipt).Bytes)).Verify(fed.Federation, number, p.member()))
	})
}

func TestAFeedThatBreaksTheRulesIsLeft(t *testing.T) {
	for name, messages := range map[string][]wire.Message{
		"":                 {&wire.Share{Bytes: []byte("right")}},
		"a step twice":     {&wire.Share{}, &wire.Share{}},
		"no such step":     {&wire.Share{Step: 1}},
		"too long a share": {&wire.Share{Bytes: []byte("longer")}},
		"a request":        {&wire.WantSum{}},
	} {
		onStand(t, name, func(s *stand) {
			if s.hear(2, messages...); (len(s.HungUp) > 0) != (name != "") {
				s.T.Errorf("it hung up on %v", s.HungUp)
			}
		})
	}
}

func TestASubscriberIsSentOnlyWhatHasBeenSaid(t *testing.T) {
	onStand(t, "", func(s *stand) {
		s.admit(draw(1, 'a'))
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		var feed inbox
		if s.HandleRequest(ctx, 2, &wire.Subscribe{Round: number}, &feed); len(feed.messages) != 1 {
			s.T.Errorf("it sent %v", feed.messages)
		}
	})
}

// An old round is read afresh for each request, and only WantRounds is limited to a few at once.
func TestASubscriberIsNotSentARoundThatTheLedgerHasDropped(t *testing.T) {
	onStand(t, "", func(s *stand) {
		if replies := s.ask(&wire.Subscribe{Round: 1}); len(replies) != 1 {
			s.T.Errorf("%d replies about a round that not all have", len(replies))
		}
		s.log(ledger.Published{Round: 1}, five...)
		if replies := s.ask(&wire.Subscribe{Round: 1}); len(replies) != 0 {
			s.T.Errorf("%d replies about a round that is dropped", len(replies))
		}
	})
}

func TestAFalseShareIsNamedWheneverItComes(t *testing.T) {
	onStand(t, "", func(s *stand) {
		right, wrong := &wire.Share{Bytes: []byte("right")}, &wire.Share{Bytes: []byte("wrong")}
		s.hear(2, wrong)
		s.hear(3, right)
		s.round.Locked(func() {
			s.round.OpenShares(s.T.Context(), 0, right.Bytes, func(round.Shares) round.ShareVerifier {
				return func(_ int, share []byte) bool { return string(share) == "right" }
			})
		})
		s.hear(4, wrong)
		s.hear(5, right)
		s.WantLies("2 share", "4 share")
	})
}

// Seeds are lent only for the header that the log has admitted.
func TestOnlyWhatIsAdmittedIsLent(t *testing.T) {
	for name, test := range map[string]struct {
		lent   int
		before func(*stand, part, *wire.WantHeld)
	}{
		"admitted":            {1, func(s *stand, p part, _ *wire.WantHeld) { s.HandleForward(2, s.forward(p)); s.admit(p) }},
		"not admitted":        {0, func(s *stand, p part, _ *wire.WantHeld) { s.HandleForward(2, s.forward(p)) }},
		"not held":            {0, func(s *stand, p part, _ *wire.WantHeld) { s.admit(p) }},
		"another is admitted": {0, func(s *stand, p part, _ *wire.WantHeld) { s.HandleForward(2, s.forward(p)); s.admit(draw(1, 'b')) }},
		"held without seeds": {0, func(s *stand, p part, _ *wire.WantHeld) {
			s.Do(func() { s.secret = nil })
			s.HandleForward(2, s.forward(p))
			s.admit(p)
		}},
		"too many at once": {0, func(s *stand, p part, m *wire.WantHeld) {
			s.HandleForward(2, s.forward(p))
			s.admit(p)
			m.Clients = slices.Repeat(m.Clients, 33)
		}},
	} {
		onStand(t, name, func(s *stand) {
			request := &wire.WantHeld{Round: number, Attachments: true, Clients: []uint32{1}}
			test.before(s, draw(1, 'a'), request)
			if replies := s.ask(request); len(replies) != test.lent {
				s.T.Errorf("it lent %d parts", len(replies))
			}
		})
	}
}

func TestRequestsAboutNoRoundGetNothing(t *testing.T) {
	onStand(t, "", func(s *stand) {
		for _, request := range []wire.Message{&wire.WantHeld{Round: 9, Clients: []uint32{1}}, &wire.WantSum{Round: 9}, &wire.WantBucket{Round: 9}, &wire.Subscribe{Round: 9}, &wire.Follow{}} {
			if replies := s.ask(request); len(replies) > 0 {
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
		"no header":      {true, func(m *wire.Held, _ int) []wire.Message { m.Header = nil; return []wire.Message{m} }},
		"another header": {true, func(_ *wire.Held, from int) []wire.Message { return []wire.Message{draw(1, 'b').lent(from)} }},
		"a wrong seed":   {true, func(m *wire.Held, _ int) []wire.Message { m.Seeds[0]++; return []wire.Message{m} }},
		"a wrong piece":  {true, func(m *wire.Held, _ int) []wire.Message { m.Attachment[0] += 3; return []wire.Message{m} }},
		"a long piece": {true, func(m *wire.Held, _ int) []wire.Message {
			m.Attachment = append(m.Attachment, 0)
			return []wire.Message{m}
		}},
		"no piece": {false, func(m *wire.Held, _ int) []wire.Message { m.Attachment = nil; return []wire.Message{m} }},
	} {
		for _, honest := range []int{2, 3} {
			onStand(t, name, func(s *stand) {
				p := draw(1, 'a')
				s.admit(p)
				s.Do(func() {
					s.answer = func(from int, _ wire.Message) []wire.Message {
						if from == 7 {
							return test.change(p.lent(from), from)
						} else if from <= 1+honest {
							return []wire.Message{p.lent(from)}
						}
						return nil
					}
				})
				s.repair(s.table.attachmentsGoal(), p)
				h := s.holding(p)
				if (h != nil) != (honest == 3) || h != nil && (*h.Seeds != *p.Held(1).Seeds || !slices.Equal(h.Attachment, p.piece(1))) {
					s.T.Errorf("with %d honest lenders it holds %+v", honest, h)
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
		onStand(t, "an unsound claim", func(s *stand) {
			p := drawFor(fed.ID(), number, 1, claim...)
			s.admit(p)
			s.Do(func() {
				s.answer = func(from int, _ wire.Message) []wire.Message {
					m := p.lent(from)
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
	onStand(t, "a fourth lender", func(s *stand) {
		p, lost := draw(1, 'a'), draw(2, 'a')
		s.admit(p, lost)
		s.latency = time.Second
		s.Do(func() {
			s.answer = func(from int, m wire.Message) []wire.Message {
				if m.(*wire.WantHeld).Clients[0] != 1 {
					return nil
				}
				return []wire.Message{p.lent(from)}
			}
		})
		s.repair(s.table.attachmentsGoal(), p, lost)
		if s.WantLies(); s.Repaired != 1 {
			s.T.Errorf("%d were repaired", s.Repaired)
		}
	})
	onStand(t, "seeds from two", func(s *stand) {
		p := draw(1, 'a')
		s.admit(p)
		s.Do(func() {
			s.answer = func(from int, _ wire.Message) []wire.Message {
				return []wire.Message{p.lent(from)}[:max(0, min(1, 4-from))]
			}
		})
		s.repair(s.round.SeedsGoal(), p)
		if s.Repaired > 0 {
			s.T.Error("it was counted as repaired")
		}
	})
}

// Four peers get all the time that they need. The last two may be liars.
func TestTwoPeersCannotDrawOutACanvass(t *testing.T) {
	onStand(t, "", func(s *stand) {
		const honest = 4 * round.ProgressTimeout
		began, looks := time.Now(), 0
		s.round.Locked(func() {
			s.round.Hedge(s.T.Context(), round.HedgedRequest{
				Peers: s.round.Others, First: 6, Linger: round.ProgressTimeout,
				Done: func() bool { looks++; return looks > 10_000 },
				Ask: func(ctx context.Context, from int, progress func()) bool {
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
		onStand(t, name, func(s *stand) {
			if test.audited {
				s.audit <- toPublish
			}
			if s.close(); test.verdict.Outcome != 0 {
				s.decide(test.verdict)
			}
			if replies := s.ask(&wire.WantSum{Round: number}); len(replies) != test.served {
				s.T.Errorf("it sent %v", replies)
			}
			if s.texts != (test.served == 1) {
				s.T.Errorf("the texts were opened: %v", s.texts)
			}
		})
	}
}

func TestOnlyTheVerdictsSumIsOpened(t *testing.T) {
	onStand(t, "from the audit", func(s *stand) {
		s.audit <- toPublish
		if s.decide(record.Verdict{Outcome: record.Published}); s.texts {
			s.T.Error("the texts were opened")
		}
	})
	onStand(t, "from the disk or a peer", func(s *stand) {
		offered := []byte("another sum")
		s.Do(func() {
			s.Files["sum"] = offered
			s.answer = func(from int, _ wire.Message) []wire.Message {
				if from != 3 {
					return nil
				}
				return []wire.Message{&wire.Data{Bytes: offered}}
			}
		})
		s.decide(toPublish)
		if s.WantLies("3 sum"); s.texts || !s.SawCorruption {
			s.T.Fatalf("the texts were opened: %v; damage was reported: %v", s.texts, s.SawCorruption)
		}
		s.Do(func() { offered = trueSum })
		if s.settle(); !s.texts {
			s.T.Error("the true sum was not opened")
		}
	})
}

// aborted decides the round, and returns its record, which is all that is left to sign.
func (s *stand) aborted() record.Record {
	s.decide(record.Verdict{Outcome: record.TooFew})
	return s.Ledger.Rounds()[number].Record()
}

func TestARoundNeedsFiveServersTrueCosignatures(t *testing.T) {
	onStand(t, "", func(s *stand) {
		s.log(ledger.VerdictVote{Round: number, Verdict: toPublish}, 7)
		result := s.aborted()
		body, _, _ := s.archive.Draft(&result)
		signed := func(by int) wire.Message {
			return &wire.Cosignature{Lines: must.Get(record.Cosign(fed.Federation, fed.Key(by), body, time.Now()))}
		}
		s.hear(2, signed(2), nil, signed(2))
		s.hear(3, signed(3))
		s.hear(4, signed(4))
		if s.hear(5, signed(6)); s.archive.Next() != number {
			s.T.Fatal("it was published with four signatures")
		}
		if s.hear(6, signed(6)); s.archive.Next() != number+1 {
			s.T.Error("it was not published with five")
		}
		s.WantLies("5 cosignature", "7 verdict")
	})
}

func TestOnlyTheNextRoundIsAdoptedAndOnlyIfCosigned(t *testing.T) {
	onStand(t, "", func(s *stand) {
		result := s.aborted()
		s.hear(2, &wire.Round{Bytes: []byte("junk")})
		s.hear(3, &wire.Round{Bytes: s.bulletin.Sign(result, 1, 2, 3, 4).Bytes()})
		s.hear(4, &wire.Round{Bytes: s.bulletin.Sign(s.bulletin.Rounds[0].Record, 1).Bytes()}) // not worth checking
		if s.WantLies("2 round", "3 round"); !slices.Equal(s.HungUp, []int{2, 3, 4}) || s.archive.Next() != number {
			s.T.Fatalf("it hung up on %v, and the next round is %d", s.HungUp, s.archive.Next())
		}
		if s.hear(5, &wire.Round{Bytes: s.bulletin.Sign(result).Bytes()}); s.archive.Next() != number+1 {
			s.T.Error("the true round was not adopted")
		}
	})
}

// Clients learn a round's terms from the record of two rounds before.
func TestNoVoteToCloseBeforeTheTermsAreOut(t *testing.T) {
	onStand(t, "", func(s *stand) {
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
			s.T.Errorf("it has posted %+v", s.Submitted)
		}
		// Nor may the next round be signed before this one: the stand would be told of a failure.
		s.log(ledger.Close{Round: number + 1}, five...)
		s.log(ledger.VerdictVote{Round: number + 1, Verdict: record.Verdict{Outcome: record.TooFew}}, five...)
	})
}

// A server cannot know that clients could get in until it has seen a block since.
func TestNoVoteToCloseWhileTheLogIsSilent(t *testing.T) {
	onStand(t, "", func(s *stand) {
		time.Sleep(3 * fed.Period)
		if s.settle(); slices.ContainsFunc(s.Submitted, func(e ledger.Statement) bool {
			return e == ledger.Close{Round: number} || e == ledger.Stall{Round: number}
		}) {
			s.T.Errorf("it has posted %+v", s.Submitted)
		}
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Second)
		defer cancel()
		if s.round.Locked(func() { s.round.AwaitLog(ctx) }); ctx.Err() == nil {
			s.T.Error("it did not wait for the log")
		}
	})
}
