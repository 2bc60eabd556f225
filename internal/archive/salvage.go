package archive

import (
	"bytes"
	"io"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

// This file saves texts from copies that fail their checksum. Nearly all of a round is what any peer
// can supply, so damage seldom touches a text of which this disk has the last copy.

// salvage returns r with the texts that it lacks, and that its separate file or a part of "rounds" still has.
func (a *Archive) salvage(r *record.Round, from, to int64) *record.Round {
	filled := *r
	if !filled.Complete() {
		separate, _, _ := durable.Read(separatePath(a.dir, r.Number)) // mend and Append each spare a file that is unreadable
		if _, intact := spool.Salt(r.Number).Cut(separate); !intact {
			filled.Salvage(a.Federation(), bytes.NewReader(separate))
		}
		filled.Salvage(a.Federation(), io.NewSectionReader(a.rounds, from, to-from))
	}
	return &filled
}

// keepRemains applies the list to a damaged round, and keeps the rest in its separate file for salvage to find. It
// does so only if the round still parses, since nothing else says which bytes are a withheld post's. The file's
// checksum is wrong on purpose: nothing has verified it.
func (a *Archive) keepRemains(n uint64) (kept bool) {
	old, _ := a.readFramed(n)
	r, err := record.ParseRound(old[min(spool.HeaderSize, len(old)):])
	if err != nil || r.Number != n {
		return false
	}
	a.applyWithheld(r)
	remains := spool.Salt(n).Frame(nil, r.Bytes())
	remains[spool.HeaderSize-1] ^= 0xff
	return bytes.Equal(remains, old) || a.replaceSeparate(n, remains) == nil // on a full disk, erasing comes first
}
