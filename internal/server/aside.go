package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// This file compares histories for a server that has entered an era without having seen the last one end, as
// when its operator copies in the federation's file. See "Two histories" in docs/protocol/recovery.md.

// compareWithLogsSetAside fails with [order.ErrForked] if an era's first ledger does not follow one that this server has set aside.
func (s *seatedServer) compareWithLogsSetAside(first *ledger.Ledger) error {
	dirs, err := order.SetAsideIn(s.data.Path(""))
	if err != nil {
		return s.data.Unusable(err)
	}
	for _, dir := range dirs {
		earlier, err := s.ledgerIn(dir)
		if _, unread := errors.AsType[*fs.PathError](err); unread {
			return fmt.Errorf("cannot compare the log in %s with the others' history (%w): mend the cause, or move that folder away", dir, err)
		} else if earlier == nil {
			continue
		}
		continues := true
		if earlier.View(func(l *ledger.Ledger) { continues = first.Continues(l) }); !continues {
			return fmt.Errorf("%w: five servers have begun era %d from a ledger that does not follow the one in %s", order.ErrForked, s.fed.Era(), dir)
		}
	}
	return nil
}

// ledgerIn replays the log of an earlier era. It returns nil for any other folder, and for an older program's log.
// So it does for a log that has no snapshot yet, if its era's first ledger is lost.
func (s *seatedServer) ledgerIn(dir string) (*replica.Replica, error) {
	era, err := datadir.EraOfLogIn(dir, s.fed)
	if err != nil || era < 0 || era == s.fed.Era() {
		return nil, err
	}
	fed := s.fed.Eras()[era]
	first, err := s.firstLedgerAside(fed, filepath.Dir(dir))
	app := &replayed{Replica: replica.New(fed), begun: first != nil}
	if app.begun {
		app.StartFrom(first)
	}
	log := order.Config{Dir: dir, ID: fed.EraID(), Self: s.self, Key: s.Key.Order, Logger: s.logger}
	for i, card := range fed.Servers {
		log.Keys[i] = card.Order
	}
	if err = errors.Join(err, order.Replay(log, app)); err != nil || !app.begun {
		return nil, err
	}
	return app.Replica, nil
}

// firstLedgerAside returns an earlier era's first ledger, or nil if the data folder no longer has it.
func (s *seatedServer) firstLedgerAside(era *federation.Federation, data string) (*ledger.Ledger, error) {
	if era.Era() == 0 {
		first := ledger.New(era)
		return first, s.Found(first)
	}
	snapshot, state, err := durable.Read(datadir.SnapshotAside(data, era.Era()))
	if state == durable.Unknown {
		return nil, err
	}
	return (&eraSnapshots{fed: era}).firstLedger(snapshot), nil
}

// A replayed replica takes blocks only once it has the ledger that they follow.
type replayed struct {
	*replica.Replica
	begun bool
}

func (r *replayed) Restore(snapshot []byte) error {
	r.begun = true
	return r.Replica.Restore(snapshot)
}

func (r *replayed) Apply(block order.Block) {
	if r.begun {
		r.Replica.Apply(block)
	}
}
