package datadir

import (
	"errors"
	"path/filepath"
	"strconv"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/record"
)

// This file has the unsigned records in a folder that no seated server is using. One that the
// archive lacks may have the last copy of a text, so it stays until a mirror has put its round there.

// HasRecords reports whether the data folder at path may still have such a record, after [EraseAllEras].
func HasRecords(path string) bool {
	_, state, _ := durable.Stat(filepath.Join(path, roundsDir))
	return state != durable.Absent
}

// eraseArchivedRecords erases the folder of each round that the archive has, and the folder of all rounds if it then has none.
func eraseArchivedRecords(path string) error {
	folders, _, err := durable.List(filepath.Join(path, roundsDir))
	kept := false
	for _, entry := range folders {
		n, parseErr := strconv.ParseUint(entry.Name(), 10, 64)
		if parseErr != nil {
			continue
		}
		if _, _, lacked := archive.Peek(filepath.Join(path, ArchiveDir), n); lacked != nil {
			kept = true
		} else {
			err = errors.Join(err, eraseRound(path, n, false))
		}
	}
	if kept || err != nil {
		return err
	}
	return durable.Remove(filepath.Join(path, roundsDir))
}

// AppendWithRecord appends a round to the archive of the folder at path, with any texts that only the
// folder's record of it has. It then erases that record. It fails if it may need a record that it cannot read.
func AppendWithRecord(path string, a *archive.Archive, r *record.Round) error {
	saved, state, err := durable.Read(filepath.Join(path, roundDir(r.Number), recordFile))
	if err != nil && !r.Complete() {
		return err
	}
	filled := *r
	if own, damage := record.ParseRecord(saved); damage == nil {
		filled.Fill(a.Federation(), own.Posts)
	}
	if err := a.Append(&filled); err != nil || state != durable.Present {
		return err
	}
	return EraseTexts(path, r.Number)
}
