package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	announceInterval = time.Second
	announceTimeout  = 10 * time.Second
)

// addressUpdater announces this server's new addresses, and learns those of the other servers.
// See "Moving" in docs/protocol/federation.md.
type addressUpdater struct {
	fed       *federation.Federation // as it was when the server started
	self      int
	directory *federation.Directory // fed, with the newest addresses
	file      string                // the path of the federation's file
	replica   *replica.Replica
	log       *replica.Log
	links     *peer.Links
	logger    *slog.Logger
}

// ownAddresses returns this server's addresses, and whether the log lacks them.
func (m *addressUpdater) ownAddresses() (own federation.Addresses, unannounced bool) {
	own = m.directory.Federation().Server(m.self).Addresses
	return own, own.Version > max(federation.FirstVersion, m.replica.Moves()[m.self-1].Version)
}

// announceInLog keeps this server's newest addresses in the log.
func (m *addressUpdater) announceInLog(ctx context.Context) {
	var retryRound uint64 // the round in which to try again, should the ledger's quota refuse the move
	m.replica.Await(ctx, func() bool {
		var round uint64
		m.replica.View(func(l *ledger.Ledger) { round = l.NextToClose() })
		if own, unannounced := m.ownAddresses(); unannounced && round >= retryRound && m.log.CaughtUp() {
			m.logger.Info("announcing this server's new addresses",
				"clients", own.ClientAddress, "version", own.Version)
			m.log.SignAndSubmit(ledger.Move{To: own})
			retryRound = round + 1
		}
		return false
	})
}

// announceToPeer tells a peer where this server has moved to, for as long as the log cannot.
// The log may need this very link before it can decide anything. The reply says where the others
// have moved to. They cannot say so themselves, if they have only this server's old address.
func (m *addressUpdater) announceToPeer(ctx context.Context, to int) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, announceInterval) {
		own, unannounced := m.ownAddresses()
		if unannounced || own.Version > federation.FirstVersion && !m.log.Status().Peers[to-1].Connected {
			ctx, cancel := context.WithTimeout(ctx, announceTimeout)
			m.links.Call(ctx, to, wire.NewMoved(m.self, own), wire.MaxControlMessage, m.newReplyHandler())
			cancel()
		}
	}
}

// sendMoves replies to a peer's announcement, with the newest addresses of each other server that has moved.
func (m *addressUpdater) sendMoves(conn wire.Conn, to int) error {
	for i, s := range m.directory.Federation().Servers {
		if i+1 == to || s.Version == federation.FirstVersion {
			continue
		}
		if err := conn.Send(wire.NewMoved(i+1, s.Addresses)); err != nil {
			return err
		}
	}
	return nil
}

// newReplyHandler returns a handler for one reply of [addressUpdater.sendMoves]. The servers' numbers
// must rise, so a liar can have six signatures checked at most. Only the log tells a server of its own moves.
func (m *addressUpdater) newReplyHandler() func(wire.Message) error {
	last := 0
	return func(reply wire.Message) error {
		moved, ok := reply.(*wire.Moved)
		if !ok || int(moved.Server) <= last || int(moved.Server) == m.self {
			return errUnexpected
		}
		last = int(moved.Server)
		return m.learnFromPeer(last, moved)
	}
}

// learnFromPeer takes in the addresses of server n, which a peer has sent. They are kept only
// in memory, because such announcements have no quota. An error means that the peer lied.
func (m *addressUpdater) learnFromPeer(n int, moved *wire.Moved) error {
	addresses, err := federation.ParseAddresses(moved.Addresses)
	if err == nil && int(moved.Server) == n {
		if _, err := m.directory.Learn(n, addresses); err == nil {
			return nil
		}
	}
	return errors.New("the addresses are invalid, or another server's")
}

// followLog learns each move that is in the log. It keeps the federation's file up to date with
// the moves and the era, and keeps trying if it cannot write.
func (m *addressUpdater) followLog(ctx context.Context) {
	saved := federation.NewDirectory(m.fed)
	onDisk, err := federation.Load(m.file)
	stale, warned := err == nil && onDisk.Era() < m.fed.Era(), false
	var retryAt time.Time
	m.replica.Await(ctx, func() bool {
		for i, a := range m.replica.Moves() {
			if learnt, _ := saved.Learn(i+1, a); !learnt {
				continue
			}
			m.directory.Learn(i+1, a)
			m.logger.Info("a server has moved", "moved", i+1, "clients", a.ClientAddress, "peers", a.PeerAddress,
				"url", a.URL, "version", a.Version)
			if i+1 == m.self {
				m.logger.Warn("the log has newer addresses for this server than its own files had: " +
					"if they are wrong, run `lanternwall federation move`")
			}
			stale = true
		}
		if stale && !time.Now().Before(retryAt) {
			// The data folder has it all too, so a home folder that is read-only loses little.
			err := homedir.SaveFederation(m.file, saved.Federation())
			if stale = err != nil; stale && !warned {
				m.logger.Warn("cannot bring the federation file up to date; still trying", "err", err)
			}
			if warned = stale; stale {
				retryAt = time.Now().Add(announceInterval)
			}
		}
		return false
	})
}
