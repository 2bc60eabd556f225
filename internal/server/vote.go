package server

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/record"
)

// voteToClose votes when the deadline has come by this server's own clock.
func (r *round) voteToClose() {
	s := r.s
	// Clients learn a round's terms from the record of two rounds before. Waiting
	// for it also keeps the ledger from running ahead of the bulletin.
	if s.news.await(r.undecided, func() bool { return s.archive.Next()+1 >= r.number }) != nil {
		return
	}
	// The clock is read again and again, because it may be set while we wait.
	for left := time.Duration(1); left > 0; left = r.terms.Deadline.Sub(s.Now()) {
		if !sleep(r.undecided, min(left, tick)) {
			return
		}
	}
	// What came in time and is still on its way gets a little longer.
	for start := time.Now(); s.behind() && time.Since(start) < s.fed.Period/6; {
		if !sleep(r.undecided, tick) {
			return
		}
	}
	s.post(ledger.Close{Round: r.number})
}

// voteToGiveUp votes once the round has had a whole period, with the log
// running, in which a verdict could have been decided. It looks only when a
// block arrives, so that a stalled log does not collect such votes.
func (r *round) voteToGiveUp() {
	chain, period := r.s.chain, r.s.fed.Period
	due := chain.changed.await(r.undecided, func() bool {
		for _, view := range chain.rounds() {
			if view.Verdict == nil {
				return view.Number == r.number && !view.Closed.IsZero()
			}
		}
		return false
	})
	since := time.Now()
	if due == nil && chain.changed.await(r.undecided, func() bool { return min(time.Since(since), chain.steadyFor()) >= period }) == nil {
		r.s.logger.Warn("no verdict in time; voting to give the round up", "round", r.number)
		r.s.post(ledger.GiveUp{Round: r.number})
	}
}

// noteVote records a peer's committed vote, for checkVotes.
func (s *server) noteVote(from int, vote ledger.Vote) {
	if r := s.round(vote.Round); r != nil {
		r.change(func() { r.heard[from-1].vote = &vote.Verdict })
	}
}

// checkVotes names the servers that voted for another verdict than the one that
// five agreed on. Honest servers all reach the same.
func (r *round) checkVotes(decided record.Verdict) {
	r.mu.Lock()
	heard := r.heard
	r.mu.Unlock()
	for i, h := range heard {
		if h.vote != nil && decided.Outcome != record.GaveUp && !sameVerdict(*h.vote, decided) {
			r.s.caught(i+1, lieVerdict, r.number)
		}
	}
}

func sameVerdict(a, b record.Verdict) bool {
	return a.Outcome == b.Outcome && a.Participants == b.Participants && a.Count == b.Count &&
		a.Unrecovered == b.Unrecovered && a.Sum == b.Sum && slices.Equal(a.Convicted, b.Convicted)
}

// keyRounds is how many rounds a sealing key is the newest for.
const keyRounds = 10

// keyTurn counts a server's turns to replace its key. A new key costs its server
// a decapsulation for every client, so no two servers' turns come in one round.
func keyTurn(server int, round uint64) uint64 { return (round + uint64(server)) / keyRounds }

// rotateKeys keeps a usable, young sealing key in the log, and erases each old
// one as soon as no unpublished round names it.
func (s *server) rotateKeys(ctx context.Context) {
	// A key is posted at most once a round, which is when the ledger's quota renews.
	type attempt struct{ serial, round uint64 }
	var posted attempt
	s.chain.changed.await(ctx, func() bool {
		if !s.log.Status().Level {
			return false
		}
		var (
			newest        []byte
			serial, since uint64
			views         []ledger.Round
			named         [][]byte
		)
		s.chain.view(func(l *ledger.Ledger) {
			newest, serial, since = l.SealingKey(s.self)
			views = l.Rounds()
		})
		next := attempt{serial: serial + 1}
		for _, view := range views {
			if view.Number >= s.archive.Next() {
				named = append(named, view.Terms.SealingKeys[s.self-1])
			}
			next.round = view.Number
		}
		// The round before the newest is the oldest without a verdict.
		old := next.round > 0 && keyTurn(s.self, next.round-1) > keyTurn(s.self, since)
		if (old || s.keys.Secret(newest) == nil) && posted != next {
			s.persist(ctx, func() error {
				key, err := s.keys.Public(next.serial)
				if err == nil {
					s.post(ledger.SealingKey{Serial: next.serial, Key: key})
					posted = next
				}
				return err
			})
		}
		s.persist(ctx, func() error { return s.keys.Erase(serial, named) })
		return false
	})
}
