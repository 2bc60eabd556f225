package server

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// roundsPerCall bounds the reply to one WantRounds.
	roundsPerCall = 64
	callTimeout   = 20 * time.Second
)

var errNotNext = errors.New("not the round that the archive needs next")

// publish appends a co-signed round to the archive, unless it is there already.
func (s *server) publish(ctx context.Context, round *record.Round) error {
	return s.persist(ctx, func() error {
		s.archival.Lock()
		defer s.archival.Unlock()
		if round.Number != s.archive.Next() {
			return nil
		}
		if err := s.archive.Append(round); err != nil {
			return err
		}
		if r := s.round(round.Number); r != nil {
			r.timing.mark("cosign")
			s.metrics.published(round, s.Now())
			s.logger.Info("round is out", "round", round.Number, "outcome", round.Outcome.String(), "participants", round.Participants,
				"posts", len(round.Posts), "unrecovered", round.Unrecovered, "convicted", len(round.Convicted), r.timing.attr())
		}
		s.news.Ring()
		return nil
	})
}

// adopt publishes a round that a peer sent.
func (s *server) adopt(ctx context.Context, from int, m *wire.Round) error {
	next := s.archive.Next()
	round, err := record.ParseRound(m.Bytes)
	if err == nil && round.Number != next {
		return errNotNext
	}
	if err == nil {
		_, err = round.VerifyForLog(s.fed) // all that the archive will check
	}
	if err != nil {
		return s.caught(from, lieRound, next)
	}
	return s.publish(ctx, round)
}

// catchUp fetches from one peer the published rounds that the archive lacks.
// One runs for each peer. All but the quickest soon find that they are sending
// what the archive already has, and rest.
func (s *server) catchUp(ctx context.Context, from int) {
	behind := func() bool { return s.archive.Next() < s.floor() }
	for s.chain.changed.Await(ctx, behind) == nil {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		next := s.archive.Next()
		err := call(asking, s, from, &wire.WantRounds{From: next}, record.MaxRound+wire.Small, func(m *wire.Round) error {
			return s.adopt(asking, from, m)
		})
		cancel()
		if err != nil || s.archive.Next() == next {
			wait.For(ctx, 5*tick)
		}
	}
}

// serveRounds sends up to count published rounds.
func (s *server) serveRounds(conn wire.Conn, from uint64, count int) error {
	for n := from; n < s.archive.Next() && n-from < uint64(count); n++ {
		encoded, err := s.readRound(n)
		if err != nil {
			return err
		}
		if err := conn.Send(&wire.Round{Bytes: encoded}); err != nil {
			return err
		}
	}
	return nil
}
