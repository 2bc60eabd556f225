package server

import (
	"context"
	"path/filepath"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file is how a server's new addresses reach everyone. See "Moving" in
// docs/protocol.md.

const (
	introduceEvery = time.Second
	introduceWait  = 10 * time.Second
)

func (c *replica) moves() (moves [federation.Size]federation.Addresses) {
	c.view(func(l *ledger.Ledger) { moves = l.Moves() })
	return moves
}

// unannounced returns this server's addresses, and whether the log lacks them.
func (s *server) unannounced() (federation.Addresses, bool) {
	own := s.directory.Federation().Server(s.self).Addresses
	return own, own.Version > max(federation.FirstVersion, s.replica.moves()[s.self-1].Version)
}

// announceMove keeps this server's newest addresses in the log.
func (s *server) announceMove(ctx context.Context) {
	var again uint64 // the round in which to try, should the ledger's quota have refused it
	s.replica.changed.Await(ctx, func() bool {
		var round uint64
		s.replica.view(func(l *ledger.Ledger) { round = l.NextToClose() })
		if own, due := s.unannounced(); due && round >= again && s.log.Status().CaughtUp {
			s.logger.Info("announcing this server's new addresses", "clients", own.ClientAddress, "version", own.Version)
			s.post(ledger.Move{To: own})
			again = round + 1
		}
		return false
	})
}

// introduce tells a peer where this server has moved to, for as long as the log
// cannot. The log may need this very link before it can decide anything.
func (s *server) introduce(ctx context.Context, to int) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, introduceEvery) {
		own, due := s.unannounced()
		if due || own.Version > federation.FirstVersion && !s.log.Status().Peers[to-1].Connected {
			ctx, cancel := context.WithTimeout(ctx, introduceWait)
			s.links.Call(ctx, to, wire.NewMoved(s.self, own), wire.Small, func(wire.Message) error { return errUnexpected })
			cancel()
		}
	}
}

// hearMove takes in a peer's introduction. It goes no further than memory, because
// it has no quota.
func (s *server) hearMove(from int, m *wire.Moved) error {
	a, err := federation.ParseAddresses(m.Addresses)
	if err == nil && int(m.Server) == from {
		if _, err := s.directory.Learn(from, a); err == nil {
			return nil
		}
	}
	return s.caught(from, round.LieRequest, s.archive.Next())
}

// followMoves learns each move that is in the log, and keeps it in the federation file.
func (s *server) followMoves(ctx context.Context) {
	saved := federation.NewDirectory(s.fed)
	s.replica.changed.Await(ctx, func() bool {
		for i, a := range s.replica.moves() {
			if learnt, _ := saved.Learn(i+1, a); !learnt {
				continue
			}
			s.directory.Learn(i+1, a)
			s.logger.Info("a server has moved", "moved", i+1, "clients", a.ClientAddress, "peers", a.PeerAddress,
				"url", a.URL, "version", a.Version)
			if i+1 == s.self {
				s.logger.Warn("the log has newer addresses for this server than its own files had: if they are wrong, run `lanternwall federation move`")
			}
			// The ledger has it too, so a home folder that is read-only loses little.
			if err := homedir.SaveFederation(filepath.Join(s.Home, homedir.FederationFile), saved.Federation()); err != nil {
				s.logger.Warn("cannot keep the new addresses in the federation file", "err", err)
			}
		}
		return false
	})
}

// sendMoves tells a client of each move in the log, once. The caller holds c.mu.
func (c *session) sendMoves() error {
	for i, a := range c.s.replica.moves() {
		if a.Version > c.moves[i] {
			c.moves[i] = a.Version
			if err := c.conn.Send(wire.NewMoved(i+1, a)); err != nil {
				return err
			}
		}
	}
	return nil
}
