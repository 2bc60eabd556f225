package datadir

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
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

// leaveSnapshots erases the snapshots of the eras before era. Beside a log that is set aside it keeps them,
// under another name, since an era's first blocks cannot be replayed without its snapshot.
func leaveSnapshots(path string, era int) error {
	logs, err := order.SetAsideIn(path)
	if err != nil {
		return err
	}
	for earlier := range era {
		snapshot := filepath.Join(path, eraSnapshotFile(earlier))
		if len(logs) == 0 {
			err = errors.Join(err, durable.Remove(snapshot))
		} else if !homedir.Missing(snapshot) {
			err = errors.Join(err, os.Rename(snapshot, SnapshotAside(path, earlier)), durable.SyncDir(path))
		}
	}
	return err
}

// SnapshotAside returns where the data folder at path keeps an era's snapshot, beside the logs that it has set aside.
func SnapshotAside(path string, era int) string {
	return filepath.Join(path, "aside-"+eraSnapshotFile(era))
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
