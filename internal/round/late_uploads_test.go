package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// voteAfter is like awaitVote, for a server that has long been well. It calls each before every block, with the time since the deadline.
func (s *testServer) voteAfter(swamped bool, each func(late time.Duration)) (vote ledger.Statement, late time.Duration) {
	s.log(nil)
	s.Backdate(3 * fed.Period)
	return s.awaitVote(func(left time.Duration) bool {
		if swamped {
			s.NoteLateHandshake()
		}
		each(-left)
		return false
	})
}

func (b testBatch) signedRoster() []byte {
	return ledger.Sign(fed.Federation, fed.Key(b.Entry), b.roster())
}

// offerWhenAskedAgain has each batch's entry send its roster, but not at the first request for unlogged ones.
func (s *testServer) offerWhenAskedAgain(batches ...testBatch) {
	asked := map[int]int{}
	s.Do(func() {
		s.replies = func(from int, request wire.Message) (replies []wire.Message) {
			if m, ok := request.(*wire.WantUnlogged); ok && m.Round == number {
				asked[from]++
				for _, b := range batches {
					if b.Entry == from && asked[from] > 1 {
						replies = append(replies, &wire.Data{Bytes: b.signedRoster()})
					}
				}
			}
			return replies
		}
	})
}

// logSubmitted logs the rosters that the server has submitted, as those of some entries.
func (s *testServer) logSubmitted(entries ...int) {
	for _, roster := range submitted[ledger.Roster](s) {
		s.Apply(roster, entries...)
	}
}

// A batch keeps the server in the close for a second. An upload is read meanwhile, and the log takes three seconds over its roster.
func TestASwampedServerWaitsForAnUploadThatWasReadLate(t *testing.T) {
	for name, entry := range map[string]int{"here": 1, "at a peer": 3} {
		withServer(t, name, func(s *testServer) {
			slow := s.pack(2, newSubmission(2, 'b'))
			s.log(slow.roster(), 2)
			s.vouch(true, true, 2, 3, 4, 5, 6, 7)
			read := false
			got, late := s.voteAfter(true, func(late time.Duration) {
				if late > time.Second/2 && !read {
					read = true
					if b := s.pack(entry, newSubmission(1, 'a')); entry == 1 {
						s.upload(1, wire.NewUpload(b.subs[0]))
					} else {
						s.offer(b.reply(), entry)
						s.offerUnlogged(entry, b.signedRoster())
					}
					s.Apply(slow.passAll(), five...)
				}
				if late > 3*time.Second {
					s.logSubmitted(entry)
				}
			})
			if got != closeVote || s.named != 0 || !s.Ledger.PassedPending(number, 1) || late > 5*time.Second {
				s.T.Errorf("it voted %#v, %v after the deadline; its pass is logged: %v", got, late, s.Ledger.PassedPending(number, 1))
			}
		})
	}
}

// Strangers swamp the server. Servers 6 and 7 lie, and the others vouch to the end.
func TestTrapLiarsGainLittleFromTheRepeatedClose(t *testing.T) {
	period, liars := fed.Period, []int{6, 7}
	const lastVote = 3 * time.Second // after the wait for second Vouches, which has to end with four blocks
	for name, c := range map[string]struct {
		due, late, sent, censored, silent bool
		within                            time.Duration
	}{
		"they do nothing":              {within: time.Second},
		"a batch that was due":         {due: true, within: period/4 + time.Second},
		"a late batch never comes":     {late: true, within: period/8 + 2*time.Second},
		"a late item stays pending":    {late: true, sent: true, within: 3 * time.Second},
		"and they give no last word":   {late: true, sent: true, silent: true, within: period*2/3 + lastVote},
		"all that they can do":         {due: true, late: true, silent: true, within: period/4 + period/8 + 2*time.Second},
		"the log takes no late roster": {late: true, censored: true, within: period*2/3 + lastVote},
	} {
		withServer(t, name, func(s *testServer) {
			s.vouch(true, true, 2, 3, 4, 5)
			var batches []testBatch
			for _, liar := range liars {
				s.Feeds[liar] <- &wire.Vouch{Able: true}
				if !c.silent {
					s.Feeds[liar] <- &wire.Vouch{ToTheEnd: true, Able: true}
				}
				if c.due {
					s.log(s.pack(liar, newSubmission(2, 'b')).roster(), liar)
				}
				if c.late {
					batches = append(batches, s.pack(liar, newSubmission(1, 'a')))
				}
				if c.sent {
					s.offer(batches[len(batches)-1].reply(), liar)
				}
			}
			s.offerWhenAskedAgain(batches...)
			got, late := s.voteAfter(true, func(time.Duration) {
				for _, b := range batches {
					if !c.censored && slices.ContainsFunc(submitted[ledger.Roster](s), func(e ledger.Roster) bool {
						return e.Hash(fed.ID(), b.Entry) == b.Hash
					}) {
						s.Apply(b.roster(), b.Entry)
					}
				}
			})
			if got != closeVote || s.named&0b11111 != 0 || late > c.within || c.sent != s.Ledger.PassedPending(number, 1) {
				s.T.Errorf("it voted %#v, %v after the deadline, and named %b", got, late, s.named)
			}
			if asked := len(submitted[ledger.Roster](s)) > 0; asked != c.late {
				s.T.Errorf("it has submitted a late roster: %v", asked)
			}
		})
	}
}

// The slowest close: a member's item stays pending, and a liar gives no second Vouch.
func TestTheRepeatDoesNotAddToTheSlowestClose(t *testing.T) {
	took := map[bool]time.Duration{}
	for _, swamped := range []bool{false, true} {
		withServer(t, "", func(s *testServer) {
			s.post(s.pack(2, newSubmission(1, 'a')))
			s.vouch(true, true, five...)
			s.feed(7, &wire.Vouch{Able: true})
			s.offerWhenAskedAgain(s.pack(7, newSubmission(2, 'b'))) // which the log never takes
			_, took[swamped] = s.voteAfter(swamped, func(time.Duration) {})
			if repeated := len(submitted[ledger.Roster](s)) > 0; repeated != swamped {
				s.T.Errorf("swamped: %v, but it has asked again: %v", swamped, repeated)
			}
		})
	}
	if took[true] != took[false] {
		t.Errorf("it voted %v after the deadline, and %v when swamped", took[false], took[true])
	}
}
