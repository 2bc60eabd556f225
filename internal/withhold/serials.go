package withhold

import (
	"fmt"
	"maps"
	"path/filepath"

	"github.com/lanternwall/lanternwall/internal/archive"
)

// A notice has no serial. This file keeps those beside the notices, so that a restored list cannot lift a later withholding.

const serialsFile = "notices.toml"

func serialsPath(a *archive.Archive) string { return filepath.Join(a.Dir(), serialsFile) }

// saveSerials saves the withholdings that are in force, unless that has been done.
func (k *Keeper) saveSerials() error {
	serials := k.own.merged(k.logged)
	maps.DeleteFunc(serials, func(_ archive.Place, e Entry) bool { return e.Reason == "" })
	for place, e := range serials { // a list that was lost has forgotten its serials
		serials[place] = Entry{e.Reason, max(e.Serial, k.serials[place].Serial)}
	}
	if k.unadopted && (!k.adopted || k.applied == nil) || !k.unadopted && maps.Equal(serials, k.serials) {
		return nil
	}
	err := Save(serialsPath(k.archive), serials)
	if err == nil {
		k.serials, k.unadopted = serials, false
	}
	return err
}

// withoutOldLiftings returns the list with the archive's notice in place of each lifting that may be older than that.
func withoutOldLiftings(l List, a *archive.Archive) (List, error) {
	lifted := a.Notices()
	maps.DeleteFunc(lifted, func(place archive.Place, _ string) bool { e, listed := l[place]; return !listed || e.Reason != "" })
	if len(lifted) == 0 {
		return l, nil
	}
	l = maps.Clone(l)
	serials, err := Load(serialsPath(a))
	for place, reason := range lifted {
		if err != nil || serials[place].Serial > l[place].Serial {
			l[place] = Entry{reason, max(serials[place].Serial, l[place].Serial+1)}
		}
	}
	if err != nil {
		return l, fmt.Errorf("%w; then repeat `lanternwall withhold --undo`", err)
	}
	return l, nil
}
