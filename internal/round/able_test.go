package round_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// usePeriod lasts until the end of the test.
func usePeriod(t *testing.T, period time.Duration) {
	usual := fed
	fed = federationtest.New(federationtest.Options{Seed: "stand", Tables: federation.Factored, Period: period})
	t.Cleanup(func() { fed = usual })
}

// lastAble lets 20 s of blocks go by, and returns what the server said in the last three.
func (s *testServer) lastAble(eachSecond func(int)) (said string) {
	for second := range 20 {
		if eachSecond(second); second == 17 {
			s.Do(func() { s.Submitted = nil })
		}
		s.BlockApplied(s.Apply(nil))
		s.sleep(time.Second)
	}
	said = "nothing"
	for _, able := range submitted[ledger.Able](s) {
		said = map[bool]string{true: "serving", false: "judging"}[able.Serving]
	}
	return said
}

func TestWhatAServerSaysOfItselfInALongRound(t *testing.T) {
	usePeriod(t, 24*time.Hour)
	unsent := func(delay time.Duration, entries ...int) func(*testServer, int) {
		return func(s *testServer, second int) {
			for i := 0; second == 0 && i < len(entries); i++ {
				s.Do(func() { s.slow[entries[i]] = delay })
				s.log(s.pack(entries[i], newSubmission(1, 'a')).roster(), entries[i])
			}
		}
	}
	heldUp := func(each int, turn time.Duration) func(*testServer, int) {
		return func(s *testServer, second int) {
			for i := range each {
				s.NoteHeldUp(round.HeldUp{Member: uint32(second*each + i), Turn: turn})
			}
		}
	}
	for name, c := range map[string]struct {
		eachSecond func(*testServer, int)
		want       string
	}{
		"all is well":               {func(*testServer, int) {}, "serving"},
		"it declines for a second":  {func(s *testServer, second int) { s.SetDeclining(second == 15) }, "serving"},
		"it declines half the time": {func(s *testServer, second int) { s.SetDeclining(second/4%2 == 1) }, "judging"},
		"its fronts are down":       {func(s *testServer, _ int) { s.SetFrontsDown(true) }, "judging"},
		"its clients are returning": {func(s *testServer, _ int) { s.NoteLateHandshake() }, "judging"},
		"members fill its port":     {heldUp(200, 5*time.Millisecond), "judging"},
		"members use some of it":    {heldUp(200, time.Millisecond), "serving"},
		"it cannot write":           {func(s *testServer, _ int) { s.OtherWriteFails.Store(true) }, "nothing"},
		"it has no key":             {func(s *testServer, _ int) { s.Do(func() { s.secret = nil }) }, "nothing"},
		"two entries are slow":      {unsent(40*time.Second, 2, 3), "serving"},
		"three entries are slow":    {unsent(40*time.Second, 2, 3, 4), "nothing"},
		"three have lost a batch":   {unsent(0, 2, 3, 4), "serving"},
		"it has lost its own too":   {unsent(40*time.Second, 1, 2, 3), "serving"},
	} {
		withServer(t, name, func(s *testServer) {
			if said := s.lastAble(func(second int) { c.eachSecond(s, second) }); said != c.want {
				s.T.Errorf("it says %s, want %s", said, c.want)
			}
		})
	}
	withServerAfter(t, "it lacks the last record", func(s *testServer) {
		s.archive.Append(s.bulletin.Add(s.withTerms(s.Ledger.Rounds()[0].Record())))
	}, func(s *testServer) {
		if said := s.lastAble(func(int) {}); said != "judging" {
			s.T.Errorf("it says %s", said)
		}
	})
}

func TestOnlyAPeersOwnNewKeyForALongRoundIsPassedOn(t *testing.T) {
	try := func(name string, round uint64, signer int, lies ...string) {
		withServer(t, name, func(s *testServer) {
			m := &wire.NewKey{Round: round, Serial: 2}
			m.Sign(fed.Federation, fed.Key(signer).Identity)
			s.feed(2, m)
			if s.WantLies(lies...); (s.NewKeys()[1] == m) != (lies == nil) {
				s.T.Errorf("it passes on %v", s.NewKeys())
			}
		})
	}
	try("in a short round", number, 2, "2 request")
	usePeriod(t, 24*time.Hour)
	try("its own", number, 2)
	try("another's", number, 3, "2 request")
	try("for a far round", number+100, 2, "2 request")
}

// loseKey restarts the server with only the secret of the key that [fixedKeyring] makes.
func (s *testServer) loseKey() {
	s.config.Secret = func(public []byte) *submission.SealingSecret {
		return map[bool]*submission.SealingSecret{true: s.secret}[bytes.HasPrefix(public, []byte("key"))]
	}
	s.restart()
	ctx, stop := context.WithCancel(s.T.Context())
	defer stop()
	go s.RotateKeys(ctx, fixedKeyring{})
	s.quiesce()
}

func (s *testServer) logNewKey() { s.log(ledger.SealingKey{Serial: 2, Key: []byte("key")}, 1) }

func TestARebuiltServerSignsANewKeyOnlyInALongRound(t *testing.T) {
	withServer(t, "short", func(s *testServer) {
		s.loseKey()
		if s.logNewKey(); s.NewKeys()[0] != nil || s.Repairing() || !s.LacksKey() {
			s.T.Error("it has signed a key")
		}
	})
	usePeriod(t, 24*time.Hour)
	withServer(t, "long", func(s *testServer) {
		before := s.NewKeys()[0]
		if s.loseKey(); before != nil || s.NewKeys()[0] != nil {
			s.T.Fatal("it has signed a key that is of no use")
		}
		if !s.Repairing() {
			s.T.Error("it could say that it is serving, between getting its key and signing it")
		}
		if s.logNewKey(); s.NewKeys()[0] == nil || s.LacksKey() || !s.Repairing() {
			s.T.Fatal("it has no new key, or does not count as faulty while its old passes do")
		}
		if s.sleep(ledger.LapseAfter); s.Repairing() {
			s.T.Error("it is still repairing")
		}
		if s.loseKey(); s.NewKeys()[0] == nil || s.Repairing() {
			s.T.Error("a mere restart has lost the key, or counts as a rebuild")
		}
		for range 2 {
			r := s.bulletin.Record()
			r.Outcome = record.Stalled
			s.archive.Append(s.bulletin.Add(r))
		}
		if s.NewKeys()[0] != nil {
			s.T.Error("clients are still sent the key of published rounds")
		}
	})
}

func TestAServerRestoredAfterARebuildKnowsThatItLacksItsKey(t *testing.T) {
	usePeriod(t, 24*time.Hour)
	withServer(t, "long", func(s *testServer) {
		backup := s.config.Secret
		s.loseKey()
		s.logNewKey() // and its peers give that key to clients
		s.config.Secret = func(public []byte) *submission.SealingSecret {
			switch string(public) {
			case "key":
				return nil
			case "key 3":
				return s.secret
			}
			return backup(public)
		}
		s.restart()
		if s.log(ledger.SealingKey{Serial: 3, Key: []byte("key 3")}, 1); s.NewKeys()[0] == nil && !s.LacksKey() {
			s.T.Error("it neither replaces the key that clients seal to, nor says that it lacks one")
		}
		s.config.KeyGapAfter = func(public []byte) bool { return string(public) != "key 3" }
		if s.restart(); s.NewKeys()[0] == nil || s.NewKeys()[0].Serial != 3 {
			s.T.Error("after one more restart it has forgotten that clients need its newest key")
		}
	})
}

func TestTroubleAtTheDeadlineOnlyDelaysALongRound(t *testing.T) {
	usePeriod(t, 2*time.Minute)
	always := func(time.Duration) bool { return false }
	withServer(t, "peers come back late", func(s *testServer) {
		time.AfterFunc(time.Until(s.round.Terms.Deadline)+40*time.Second, func() { s.vouch(true, true, 2, 3, 4, 5) })
		if vote, _ := s.awaitVote(always); vote != closeVote {
			s.T.Errorf("it voted %v", vote)
		}
	})
	for name, c := range map[string]struct {
		left   time.Duration // when the server is rebuilt
		silent func(time.Duration) bool
	}{"rebuilt at the end": {5 * time.Second, always}, "a silence": {0, silence(20*time.Second, -20*time.Second)}} {
		withServer(t, name, func(s *testServer) {
			if c.left > 0 {
				s.sleep(time.Until(s.round.Terms.Deadline) - c.left)
				s.loseKey()
				s.logNewKey()
			}
			if vote, late := s.vote(c.silent); vote != closeVote || late < 20*time.Second {
				s.T.Errorf("it voted %v, %v after the deadline", vote, late)
			}
		})
	}
	withServer(t, "a full disk", func(s *testServer) {
		vote, late := s.vote(func(left time.Duration) bool {
			s.OtherWriteFails.Store(left.Abs() < 20*time.Second)
			return false
		})
		if vote != closeVote || late < 20*time.Second {
			s.T.Errorf("it voted %v, %v after the deadline", vote, late)
		}
	})
	withServer(t, "keyless from the middle on", func(s *testServer) {
		time.AfterFunc(time.Minute, func() { s.Do(func() { s.secret = nil }) })
		if vote, _ := s.vote(always); vote == closeVote {
			s.T.Error("it vouched")
		}
	})
}

// A pass outlives the disk that it spoke of, and a liar can keep it from the log. If the next server were
// rebuilt meanwhile, one late pass would admit an item that nobody can open.
func TestTrapARebuiltServerIsRepairingWhileAnOldPassCanCount(t *testing.T) {
	usePeriod(t, 24*time.Hour)
	part := newSubmission(1, 'a')
	for name, end := range map[string]func(*testServer, testBatch){
		"the item lapses": func(s *testServer, _ testBatch) {
			for range ledger.LapseAfter/ledger.AbleInterval + 1 {
				s.log(s.Ledger.Able(true), 1, 2, 3, 4, 5, 6, 7)
				s.sleep(ledger.AbleInterval)
			}
		},
		"it is admitted": func(s *testServer, b testBatch) {
			if s.log(b.passAll(), 5); !s.Repairing() {
				s.T.Error("it is not repairing, though it lacks the item's roots")
			}
			s.offer(b.reply(), 3)
			s.offerRoots(part)
			s.sleep(time.Minute)
		},
	} {
		withServer(t, name, func(s *testServer) {
			b := s.pack(2, part)
			s.log(b.roster(), 2)
			s.log(b.passAll(), 1, 2, 3, 4) // and this server has nothing of it
			s.loseKey()
			s.logNewKey()
			s.sleep(2 * ledger.LapseAfter) // none of which is served
			if said := s.lastAble(func(int) {}); said == "nothing" || !s.Repairing() {
				s.T.Fatalf("it says %s, and is repairing: %v", said, s.Repairing()) // without its word, no time may be served
			}
			if end(s, b); s.Repairing() {
				s.T.Error("it is still repairing")
			}
		})
	}
}
