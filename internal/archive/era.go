package archive

import (
	"encoding/binary"
	"path/filepath"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// This file keeps the newest era that "rounds" can have a round of. The bytes of a damaged round cannot show
// that, because members write them.

// eraFile is one [spool] record: a version, and the era as a u32. Its name sorts after "rounds", so that
// a copy which is made in that order names no era that is too early.
const (
	eraFile    = "rounds.era"
	eraVersion = 1
)

// loadEra reads that file. An archive from an older program has none, until its next round.
func (a *Archive) loadEra() {
	framed, _, _ := durable.Read(filepath.Join(a.dir, eraFile)) // without it, any era is possible
	if b, _ := spool.Plain.Cut(framed); len(b) == 1+4 && b[0] == eraVersion {
		a.eras = int(binary.BigEndian.Uint32(b[1:])) + 1
	}
}

// saveEra must succeed before round n is written to "rounds".
func (a *Archive) saveEra(n uint64) error {
	era := a.Federation().At(n).Era()
	if era < a.eras {
		return nil
	}
	err := durable.WriteFile(filepath.Join(a.dir, eraFile), spool.Plain.Frame(nil, binary.BigEndian.AppendUint32([]byte{eraVersion}, uint32(era))))
	if err == nil {
		a.eras = era + 1
	}
	return err
}

// mayHaveLaterEra reports whether "rounds" may have a round of an era that the federation's file lacks.
func (a *Archive) mayHaveLaterEra() bool { return a.eras == 0 || a.eras-1 > a.Federation().Era() }
