package server

import (
	"context"
	"errors"
	"log/slog"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/clientport"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/record"
)

// roundLog implements round.Log.
type roundLog struct {
	*replica.Replica
	*replica.Log
	// checkDisk compares the disk with the ledger at its first call. The rounds submit
	// nothing that would disturb the comparison until CaughtUp has returned true.
	checkDisk func()
}

func (l roundLog) CaughtUp() bool {
	caughtUp := l.Log.CaughtUp()
	if caughtUp {
		l.checkDisk()
	}
	return caughtUp
}

// roundArchive implements round.Archive and [clientport.Archive].
type roundArchive struct {
	*archive.Archive
	read     func(uint64) ([]byte, error)
	data     *datadir.Dir
	notifier *clientport.Notifier
	history  *historyGuard
	logger   *slog.Logger
}

// Bytes returns a published round, encoded. It tells the operator if it cannot.
func (a roundArchive) Bytes(n uint64) ([]byte, error) {
	encoded, err := a.read(n)
	if err != nil && err != archive.ErrUnconfirmed {
		a.logger.Error("cannot read a published round; check the disk",
			"round", n, "error", err)
	}
	return encoded, err
}

func (a roundArchive) Publish(ctx context.Context, round *record.Round) error {
	var misfit error
	if err := a.data.Retry(ctx, func() error {
		err := a.Append(round)
		if errors.Is(err, archive.ErrForked) { // which is no fault of the disk's
			a.history.hearMisfit(round, err)
			misfit = err
			return nil
		}
		return err
	}); err != nil || misfit != nil {
		return errors.Join(err, misfit)
	}
	a.notifier.Published()
	return nil
}

// roundKeyring implements round.Keyring.
type roundKeyring struct {
	keys *keyring.Keyring
	data *datadir.Dir
}

func (k roundKeyring) Public(ctx context.Context, serial uint64) (key []byte, err error) {
	err = k.data.Retry(ctx, func() (err error) {
		key, err = k.keys.Public(serial)
		return err
	})
	return key, err
}

func (k roundKeyring) Erase(ctx context.Context, newest uint64, named [][]byte) error {
	return k.data.Retry(ctx, func() error { return k.keys.Erase(newest, named) })
}
