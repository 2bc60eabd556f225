package datadir

import (
	"crypto/sha256"
	"errors"
	"path/filepath"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// leaveLog erases the log in the data folder at path, if one of fed's later eras is known to follow it.
// The folder then has that era's snapshot. Any other log may be the last copy of the true history, and is set aside.
func leaveLog(path string, fed *federation.Federation) error {
	era, err := eraOfLog(path, fed)
	if errors.Is(err, order.ErrNoLog) {
		return order.Erase(filepath.Join(path, LogDir))
	}
	return leaveLogOf(path, fed, era)
}

// leaveLogOf is [leaveLog] for a log of that era, which is -1 if it is not known.
func leaveLogOf(path string, fed *federation.Federation, era int) error {
	follows := func(later *federation.Federation) bool {
		snapshot, _, _ := durable.Read(filepath.Join(path, eraSnapshotFile(later.Era()))) // without it, the log is kept
		return sha256.Sum256(snapshot) == later.LastSuccession().SnapshotHash
	}
	if era >= 0 && slices.ContainsFunc(fed.Eras()[era+1:], follows) {
		return order.Erase(filepath.Join(path, LogDir))
	}
	return order.SetAside(filepath.Join(path, LogDir))
}

// eraOfLog is [EraOfLogIn] for the log of the data folder at path.
func eraOfLog(path string, fed *federation.Federation) (int, error) {
	return EraOfLogIn(filepath.Join(path, LogDir), fed)
}

// EraOfLogIn is [order.Identify], for fed's eras.
func EraOfLogIn(dir string, fed *federation.Federation) (int, error) {
	var ids [][32]byte
	for _, era := range fed.Eras() {
		ids = append(ids, era.EraID())
	}
	return order.Identify(dir, ids)
}
