package server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// followLedger keeps one round running for each round in the ledger that is not
// yet published, and erases those that are.
func (s *server) followLedger(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var floor, reported uint64
	for ctx.Err() == nil {
		block, news := s.chain.changed.Next(), s.news.Next()
		views, next := s.chain.rounds(), s.archive.Next()
		if f := s.floor(); f > floor {
			floor = f
			tasks.Go(func() { s.eraseBelow(ctx, f) })
		}
		// Acting on an old ledger would be safe, since it is a prefix of the true
		// one, but it would be work on rounds long over.
		level := s.log.Status().Level
		if level {
			s.damage.checked.Do(s.checkAgainstLedger)
		}
		for _, view := range views {
			r := s.round(view.Number)
			if r == nil && level && view.Number >= floor {
				r = s.startRound(ctx, view)
				tasks.Go(func() { <-r.stopped })
			}
			if r != nil {
				r.update(view)
			}
		}
		// The round may have been dropped already; peers still want to know that
		// we keep up. It must be decided, as all but the ledger's last two are.
		decided := len(views) > 0 && next <= views[len(views)-2].Number
		if level && decided && reported < next {
			s.post(ledger.Published{Round: next - 1})
			reported = next
		}
		select {
		case <-block:
		case <-news:
		case <-ctx.Done():
		}
	}
}

// floor returns the first round not known to be published: by this server, or
// by the five whose word made the ledger drop it.
func (s *server) floor() uint64 {
	floor := s.archive.Next()
	if views := s.chain.rounds(); len(views) > 0 {
		floor = max(floor, views[0].Number)
	}
	return floor
}

// round returns the running round with that number, or nil.
func (s *server) round(n uint64) *round {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.rounds[n]; r != nil && r.ctx.Err() == nil {
		return r
	}
	return nil
}

func (s *server) roundsDir() string { return filepath.Join(s.data, "rounds") }

// eraseBelow stops the rounds before floor and destroys their secrets, also
// those left on disk by an earlier run.
func (s *server) eraseBelow(ctx context.Context, floor uint64) {
	var over []*round
	s.mu.Lock()
	for n, r := range s.rounds {
		if n < floor {
			r.stop()
			over = append(over, r)
		}
	}
	s.mu.Unlock()
	for _, r := range over {
		<-r.stopped // or it might write again
		s.mu.Lock()
		delete(s.rounds, r.number)
		s.mu.Unlock()
	}
	s.persist(ctx, func() error {
		folders, err := os.ReadDir(s.roundsDir())
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, folder := range folders {
			if n, bad := strconv.ParseUint(folder.Name(), 10, 64); bad == nil && n < floor {
				err = errors.Join(err, durable.Remove(filepath.Join(s.roundsDir(), folder.Name())))
			}
		}
		return err
	})
}
