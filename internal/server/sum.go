package server

import (
	"context"
	"os"
	"path/filepath"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A verdict names the round's opened ciphertext sum by its hash. Texts are opened
// from that sum alone, so a server needs it even if it took no part in the audit.

func (r *round) sumPath() string { return filepath.Join(r.dir, "sum") }

// keepSum saves the ciphertext sum and tags. With them and the seeds, a server
// can finish a decided round however often it is restarted.
func (r *round) keepSum(sum *tally.Sum) error {
	r.change(func() { r.sum = sum })
	return r.s.persist(r.ctx, func() error {
		if err := durable.MkdirAll(r.dir); err != nil {
			return err
		}
		return durable.WriteFile(r.sumPath(), sum.Bytes())
	})
}

// decidedSum returns the sum that the verdict names: from the audit, from disk,
// or from a peer.
func (r *round) decidedSum(hash [32]byte) (*tally.Sum, error) {
	if r.sum != nil && r.sum.Hash() == hash { // only this goroutine sets r.sum
		return r.sum, nil
	}
	saved, _ := os.ReadFile(r.sumPath()) // unreadable is as good as absent
	if sum := r.parseSum(saved, hash); sum != nil {
		r.change(func() { r.sum = sum })
		return sum, nil
	}
	if saved != nil { // it was written whole or not at all
		r.warnOfDamage("the saved sum is not the one that the verdict names")
	}
	return r.fetchSum(hash)
}

// parseSum returns nil unless b is the sum with that hash.
func (r *round) parseSum(b []byte, hash [32]byte) *tally.Sum {
	if sum, err := tally.ParseSum(r.scheme, b); err == nil && sum.Hash() == hash {
		return sum
	}
	return nil
}

// fetchSum asks every peer again and again, and keeps the first right answer.
func (r *round) fetchSum(hash [32]byte) (*tally.Sum, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	found := make(chan *tally.Sum)
	ask := func(from int) {
		limit := wire.Small + 2*field.WordSize*r.scheme.Shape.Words()
		call(ctx, r.s, from, &wire.WantSum{Round: r.number}, limit, func(m *wire.Data) error {
			sum := r.parseSum(m.Bytes, hash)
			if sum == nil {
				return r.s.caught(from, lieSum, r.number)
			}
			select {
			case found <- sum:
			case <-ctx.Done():
			}
			return nil
		})
	}
	for _, from := range r.s.links.Others() {
		go func() {
			for again := true; again; again = wait.For(ctx, 2*tick) {
				ask(from)
			}
		}()
	}
	select {
	case sum := <-found:
		return sum, r.keepSum(sum)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serveSum gives a peer the sum that a decided verdict names.
func (r *round) serveSum(conn wire.Conn) error {
	r.mu.Lock()
	sum, verdict := r.sum, r.view.Verdict
	r.mu.Unlock()
	if sum == nil || verdict == nil || verdict.Outcome != record.Published {
		return nil
	}
	return conn.Send(&wire.Data{Bytes: sum.Bytes()})
}
