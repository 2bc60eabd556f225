package round_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// useFactored gives the test's servers no bodies, and contributions.
func useFactored(t *testing.T) {
	usual := fed
	t.Cleanup(func() { fed = usual })
	fed = federationtest.New(federationtest.Options{Seed: "stand", Tables: federation.Factored})
}

func connect(client uint32, says ...wire.Message) (*round.Client, *roundtest.Conn) {
	conn := &roundtest.Conn{Says: says}
	return &round.Client{Key: roundtest.ClientKey(client).Public().(ed25519.PublicKey), Conn: conn}, conn
}

// upload sends an upload on a new connection of a client, with a body if the table has those.
func (s *testServer) upload(client uint32, m *wire.Upload) *roundtest.Conn {
	c, conn := connect(client, m, &wire.Body{Bytes: []byte{'a'}})
	if fed.Tables == federation.Whole {
		s.HandleOffer(c, &wire.Offer{Round: m.Round}, false)
	} else {
		s.HandleUploads(false, round.Upload{From: c, Message: m})
	}
	return conn
}

func (s *testServer) uploadOf(p testSubmission) *wire.Upload { return wire.NewUpload(s.seal(p)) }

// lastReply returns Send if there was none.
func lastReply(conn *roundtest.Conn) (reply wire.Reply) {
	for _, m := range conn.Heard() {
		if m, ok := m.(*wire.UploadReply); ok {
			reply = m.Reply
		}
	}
	return reply
}

// rostered returns the items in the server's rosters that have a number.
func (s *testServer) rostered(client uint32) (items []batch.Item) {
	for _, e := range submitted[ledger.Roster](s) {
		items = append(items, slices.DeleteFunc(slices.Clone(e.Items), func(i batch.Item) bool { return i.Client != client })...)
	}
	return items
}

func TestAnEntryPacksOnlyValidUploads(t *testing.T) {
	useFactored(t)
	bare := func(admit func(*testServer, ...testSubmission) testBatch, change byte) func(*testServer, *wire.Upload) {
		return func(s *testServer, m *wire.Upload) {
			p := newSubmission(1, 'a')
			admit(s, p)
			*m = *s.uploadOf(p.next())
			m.Dealing[0] += change
		}
	}
	for name, test := range map[string]struct {
		want   wire.Reply
		change func(*testServer, *wire.Upload)
	}{
		"a dealing":      {wire.Send, func(*testServer, *wire.Upload) {}},
		"unsigned":       {wire.Refused, func(_ *testServer, m *wire.Upload) { m.Deal.Signed[submission.SignedSize-2]++ }},
		"a replay":       {wire.Refused, func(_ *testServer, m *wire.Upload) { m.Round++ }},
		"a long claim":   {wire.Refused, func(_ *testServer, m *wire.Upload) { m.Claim = []byte("ab") }},
		"a past round":   {wire.Closed, func(_ *testServer, m *wire.Upload) { m.Round-- }},
		"a future round": {wire.Early, func(_ *testServer, m *wire.Upload) { m.Round += 2 }},
		"closed":         {wire.Closed, func(s *testServer, _ *wire.Upload) { s.close() }},
		"suspended":      {wire.Refused, func(s *testServer, _ *wire.Upload) { s.suspendAll() }},
		"another's key": {wire.Refused, func(s *testServer, m *wire.Upload) {
			p := newSubmission(1, 'a')
			p.Deal(roundtest.ClientKey(2), p.Dealing.Life)
			*m = *s.uploadOf(p)
		}},
		"bare":                        {wire.Send, bare((*testServer).admit, 0)},
		"bare, under another dealing": {wire.Undealt, bare((*testServer).admit, 1)},
		"bare, with no roots here":    {wire.Undealt, bare((*testServer).admitUnseen, 0)},
	} {
		withServer(t, name, func(s *testServer) {
			m := s.uploadOf(newSubmission(1, 'a'))
			test.change(s, m)
			got := lastReply(s.upload(1, m))
			if s.quiesce(); got != test.want || (len(s.rostered(1)) == 1) != (got == wire.Send) {
				s.T.Errorf("the reply is %d, want %d; it has packed %v", got, test.want, s.rostered(1))
			}
		})
	}
	withServer(t, "stalled, or an offer", func(s *testServer) {
		c, conn := connect(1)
		if s.HandleUploads(true, round.Upload{From: c, Message: s.uploadOf(newSubmission(1, 'a'))}); lastReply(conn) != wire.Stalled {
			s.T.Errorf("a stalled server replies %v", conn.Heard())
		}
		if err := s.HandleOffer(c, &wire.Offer{Round: number}, false); err != nil || lastReply(conn) != wire.Refused {
			s.T.Errorf("an offer got %d: %v", lastReply(conn), err)
		}
	})
}

func TestAnOfferIsFollowedByItsUploadAndBody(t *testing.T) {
	for name, test := range map[string]struct {
		hangsUp bool
		change  func(says []wire.Message) []wire.Message
	}{
		"":              {false, func(m []wire.Message) []wire.Message { return m }},
		"nothing":       {true, func(m []wire.Message) []wire.Message { return nil }},
		"no body":       {true, func(m []wire.Message) []wire.Message { return m[:1] }},
		"two uploads":   {true, func(m []wire.Message) []wire.Message { m[1] = m[0]; return m }},
		"another round": {true, func(m []wire.Message) []wire.Message { m[0].(*wire.Upload).Round++; return m }},
		"a long body":   {false, func(m []wire.Message) []wire.Message { m[1] = &wire.Body{Bytes: []byte("ab")}; return m }},
		"a bad body":    {false, func(m []wire.Message) []wire.Message { m[1] = &wire.Body{Bytes: []byte{0}}; return m }},
	} {
		withServer(t, name, func(s *testServer) {
			c, _ := connect(1, test.change([]wire.Message{s.uploadOf(newSubmission(1, 'a')), &wire.Body{Bytes: []byte("a")}})...)
			err := s.HandleOffer(c, &wire.Offer{Round: number}, false)
			if s.quiesce(); (err != nil) != test.hangsUp || (len(s.rostered(1)) == 1) != (name == "") {
				s.T.Errorf("it has packed %v: %v", s.rostered(1), err)
			}
		})
	}
}

func TestAnEntryTakesOneUploadOfEachClient(t *testing.T) {
	withServer(t, "offers", func(s *testServer) {
		s.upload(1, s.uploadOf(newSubmission(1, 'a')))
		s.admit(newSubmission(2, 'a'))
		for client, want := range map[uint32]wire.Reply{1: wire.Refused, 2: wire.Admitted} {
			if got := lastReply(s.upload(client, s.uploadOf(newSubmission(client, 'b')))); got != want {
				s.T.Errorf("client %d got %d", client, got)
			}
		}
	})
	useFactored(t)
	withServer(t, "at once", func(s *testServer) {
		m := s.uploadOf(newSubmission(1, 'a'))
		for range 200 {
			go s.upload(1, m)
		}
		s.admit(newSubmission(2, 'a'))
		s.upload(2, s.uploadOf(newSubmission(2, 'b')))
		if s.quiesce(); len(s.rostered(1)) != 1 || len(s.rostered(2)) != 0 {
			s.T.Errorf("it has packed %d uploads of one client, and %d of one that is admitted", len(s.rostered(1)), len(s.rostered(2)))
		}
	})
}

// flood queues uploads until the entry would turn them away.
func (s *testServer) flood() {
	sub := s.seal(newSubmission(2, 'a'))
	clear(sub.Packets[:]) // to save memory
	for n := 0; s.round.Queue(sub) && n < 20_000; n++ {
		if n%100 == 0 {
			time.Sleep(round.Tick / 10)
		}
	}
}

func TestAnEntrysUnloggedRostersFitWhatAPeerTakes(t *testing.T) {
	withServer(t, "a trickle", func(s *testServer) {
		for range 20 {
			s.round.Queue(s.seal(newSubmission(2, 'a')))
			s.quiesce()
		}
		before, first := len(submitted[ledger.Roster](s)), len(s.request(&wire.WantUnlogged{Round: number}))
		s.round.Queue(s.seal(newSubmission(2, 'a')))
		second := len(s.request(&wire.WantUnlogged{Round: number}))
		s.round.Queue(s.seal(newSubmission(2, 'a')))
		if third := len(s.request(&wire.WantUnlogged{Round: number})); before != 8 || first != 9 || second != 10 || third != 10 || len(s.rostered(2)) != 21 {
			s.T.Errorf("it made %d rosters, then %d for a peer, then %d, and then %d", before, first, second, third)
		}
		began := time.Now()
		for range 300 {
			s.request(&wire.WantUnlogged{Round: number})
		}
		if time.Since(began) < time.Second {
			s.T.Error("it sends them again without a limit")
		}
		s.log(submitted[ledger.Roster](s)[0], 1) // which makes the others void
		if len(s.rostered(2)) != 22 {
			s.T.Error("it does not pack again")
		}
	})
	withServer(t, "a flood", func(s *testServer) {
		s.flood()
		cost := 0
		for _, m := range s.request(&wire.WantUnlogged{Round: number}) {
			cost += max(len(m.(*wire.Data).Bytes), 8<<10)
		}
		if got := lastReply(s.upload(1, s.uploadOf(newSubmission(1, 'a')))); got != wire.Stalled || cost > 512<<10 || cost < 480<<10 {
			s.T.Errorf("with %d bytes unlogged, the reply is %d", cost, got)
		}
	})
}

func TestAContributionIsMadeAnewUntilOneIsAdmitted(t *testing.T) {
	useFactored(t)
	withServer(t, "", func(s *testServer) {
		made := func() []ledger.Roster {
			return slices.DeleteFunc(submitted[ledger.Roster](s), func(e ledger.Roster) bool { return e.Round != number })
		}
		if time.Sleep(fed.Period / 2); len(made()) != 1 {
			s.T.Fatalf("with no block, it has made %d", len(made()))
		}
		if s.log(nil); len(made()) != 2 || made()[0].Items[0].Dealing == made()[1].Items[0].Dealing {
			s.T.Fatalf("it has made %v", made())
		}
		s.log(made()[1], 1)
		s.log(submitted[ledger.Answers](s)[0], five...)
		time.Sleep(fed.Period / 4)
		if s.log(nil); len(made()) != 2 {
			s.T.Error("it has made another")
		}
	})
}

// receipts returns the bitmaps of the Receipts that a client has been sent, and all of them as one.
func receipts(conn *roundtest.Conn) (from []uint8, all wire.Receipt) {
	for _, m := range conn.Heard() {
		if m, ok := m.(*wire.Receipt); ok {
			from = append(from, m.From)
			for i, mac := range m.MACs {
				if m.Has(i + 1) {
					all.Add(i+1, mac)
				}
			}
		}
	}
	return from, all
}

func (s *testServer) receipt(clients int, peers ...int) {
	for _, peer := range peers {
		m := &wire.Receipts{}
		for i := range clients {
			m.MACs = append(m.MACs, submission.MAC{byte(peer), byte(i)})
		}
		s.Feeds[peer] <- m
	}
	synctest.Wait()
}

// Two of the first five may be false, and the entry cannot tell. The claim was admitted by way of another entry.
func TestTrapAnEntryPassesOnEveryReceipt(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		conn := s.upload(1, s.uploadOf(p))
		s.admit(newSubmission(2, 'a'), p)
		s.receipt(2, 2, 3, 4)
		s.feed(2, nil)
		s.receipt(2, 2)
		s.receipt(1, 5)
		s.feed(3, &wire.Receipts{Bucket: 1})
		early := s.upload(2, s.uploadOf(p))
		s.quiesce()
		s.WantLies("5 receipt")
		if len(conn.Heard())+len(early.Heard()) != 2 {
			s.T.Fatal("it has sent four receipts")
		}
		s.receipt(2, 6)
		s.quiesce()
		s.receipt(2, 7)
		from, all := receipts(conn)
		right, stands := s.seal(p).Expected.Check(1, all.MACs[0])
		if !slices.Equal(from, []uint8{0b101111, 1 << 6}) || all.MACs[6] != (submission.MAC{7, 1}) || !right || !stands {
			s.T.Errorf("it has sent %b: %v", from, all)
		}
		late := s.upload(1, s.uploadOf(p))
		s.quiesce()
		if _, again := receipts(late); again != all {
			s.T.Errorf("a new connection got %v", again)
		}
	})
	useFactored(t)
	withServer(t, "seven at once, to the newest connection", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.upload(1, s.uploadOf(p))
		c, conn := connect(1)
		s.HandleUploads(false, round.Upload{From: c, Message: s.uploadOf(p)})
		s.admit(p, newSubmission(2, 'a'))
		s.receipt(2, 2, 3, 4, 5, 6, 7)
		first := len(conn.Heard())
		s.HandleUploads(false, round.Upload{From: c, Message: s.uploadOf(p)})
		if s.quiesce(); first != 1 || len(conn.Heard()) != 1 {
			s.T.Errorf("it has sent %v", conn.Heard())
		}
	})
}

func TestNoReceiptBeforeTheBatchIsOnDisk(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		conn := s.upload(1, s.uploadOf(p))
		s.DiskFull.Store(true)
		s.admit(p)
		s.receipt(1, 2, 3, 4, 5)
		if s.quiesce(); len(conn.Heard()) > 1 || s.prepared != nil {
			s.T.Fatal("it has used the claim while it cannot write")
		}
		s.OtherWriteFails.Store(true)
		s.DiskFull.Store(false)
		if s.quiesce(); len(conn.Heard()) > 1 {
			s.T.Fatal("it has given a receipt while another file cannot be written")
		}
		s.OtherWriteFails.Store(false)
		if s.quiesce(); len(conn.Heard()) != 2 || len(s.Records["batches"]) != 1 {
			s.T.Errorf("with room again, it sent %v, and wrote %d records", conn.Heard(), len(s.Records["batches"]))
		}
	})
	withServer(t, "the table lacks something", func(s *testServer) {
		p := newSubmission(1, 0)
		conn := s.upload(1, s.uploadOf(p))
		s.admit(p)
		s.receipt(1, 2, 3, 4, 5)
		if s.quiesce(); len(conn.Heard()) > 1 {
			s.T.Error("it has given a receipt")
		}
	})
}
