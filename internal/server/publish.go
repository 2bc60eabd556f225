package server

import (
	"context"

	"github.com/lanternwall/lanternwall/record"
)

// shelf is the [round.Archive].
type shelf struct{ *server }

func (s shelf) Next() uint64 { return s.archive.Next() }

func (s shelf) Draft(r *record.Record) ([]byte, record.Proof, error) { return s.archive.Draft(r) }

func (s shelf) Bytes(n uint64) ([]byte, error) { return s.readRound(n) }

func (s shelf) Publish(ctx context.Context, round *record.Round) error {
	if err := s.persist(ctx, func() error { return s.archive.Append(round) }); err != nil {
		return err
	}
	s.news.Broadcast()
	return nil
}
