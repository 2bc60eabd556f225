package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/record"
)

// This file has the unsigned records that a server left when it stopped. One may have
// the last copy of a text, so it stays until the archive has taken its texts.

// HasRecords reports whether the data folder at path may still have such a record, after [EraseAllEras].
func HasRecords(path string) bool {
	_, state, _ := durable.Stat(filepath.Join(path, roundsDir))
	return state != durable.Absent
}

// eachRound calls do for each round that has a folder.
func eachRound(path string, do func(n uint64) error) error {
	folders, _, err := durable.List(filepath.Join(path, roundsDir))
	for _, entry := range folders {
		if n, parseErr := strconv.ParseUint(entry.Name(), 10, 64); parseErr == nil {
			err = errors.Join(err, do(n))
		}
	}
	return err
}

// isWanted reports whether an archive lacks a post's text, and does not withhold it.
func isWanted(p record.Post) bool { return p.Withheld != nil && p.Withheld.Reason == "" }

// EraseSpareRecord is [EraseTexts] for a record of an archived round, unless it has a text that the archive wants.
func EraseSpareRecord(path string, round uint64) error {
	own, state, _ := durable.ReadChecked(filepath.Join(path, roundDir(round), recordFile), record.ParseRecord)
	if state == durable.Present {
		archived, _, err := archive.Peek(filepath.Join(path, ArchiveDir), round)
		if err != nil {
			return err
		}
		for i, post := range own.Posts[:min(len(own.Posts), len(archived.Posts))] {
			if post.Withheld == nil && isWanted(archived.Posts[i]) {
				return fmt.Errorf("it may have the last copy of post %d: stop the server, and run this again", i+1)
			}
		}
	}
	return EraseTexts(path, round)
}

// eraseArchivedRecords erases the folder of each round of which the archive wants nothing, and then the folder of all rounds if it has none.
func eraseArchivedRecords(path string) error {
	kept := false
	err := eachRound(path, func(n uint64) error {
		if r, _, lacked := archive.Peek(filepath.Join(path, ArchiveDir), n); lacked != nil || slices.ContainsFunc(r.Posts, isWanted) {
			kept = true
			return nil
		}
		return eraseRound(path, n, false)
	})
	if kept || err != nil {
		return err
	}
	return durable.Remove(filepath.Join(path, roundsDir))
}

// TakeRecords gives the archive of the folder at path the texts of each record whose round it has, and erases
// that record. The archive must already obey its list of withheld posts.
func TakeRecords(path string, a *archive.Archive) error {
	return eachRound(path, func(n uint64) error {
		if n >= a.NextRound() {
			return nil
		}
		own, state, err := durable.ReadChecked(filepath.Join(path, roundDir(n), recordFile), record.ParseRecord)
		if state == durable.Present {
			err = a.Fill(&record.Round{Record: *own})
		}
		if err != nil && state != durable.Damaged {
			return err
		}
		return EraseTexts(path, n)
	})
}

// TakeRecords is the function of that name, before the server starts. A record that it could not take outlasts this run.
func (d *Dir) TakeRecords(a *archive.Archive) error {
	err := TakeRecords(d.path, a)
	if err != nil {
		d.untakenBelow = a.NextRound()
	}
	return err
}
