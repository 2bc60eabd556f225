package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

// reindex takes back the sound rounds that follow the index's end. They would be overwritten
// otherwise, and they may hold the last copy of a text. For that reason it fails if it cannot read them.
func (a *Archive) reindex() error {
	size, err := a.rounds.Seek(0, io.SeekEnd)
	if err := cmp.Or(err, a.rounds.Sync()); err != nil { // an entry must not reach the disk before its round
		return err
	}
	rounds := &watchedReader{ReaderAt: io.NewSectionReader(a.rounds, 0, size)}
	for {
		b, offset, end := findOriginal(rounds, a.next, a.roundsEnd)
		separate, err := os.ReadFile(separatePath(a.dir, a.next))
		if rounds.err != nil || durable.Lost(err) {
			return fmt.Errorf("its index ends before round %d, which the disk cannot read: start again once it can", a.next)
		} else if err == nil {
			b, _ = spool.Salt(a.next).Cut(separate)
		}
		r, err := record.ParseRound(b)
		if err == nil {
			_, err = r.VerifyForLog(a.Federation())
		}
		if err != nil || r.Number != a.next || r.Number > 0 && !r.Follows(a.Federation(), a.newest) {
			return nil
		}
		entry := a.indexEntryFor(r, offset, int(end-offset))
		if _, err := a.index.WriteAt(entry.bytes(), int64(r.Number)*indexEntrySize); err != nil {
			return err
		}
		a.next, a.newest, a.roundsEnd = a.next+1, r, end
		a.reindexed++
	}
}

// findOriginal returns round n's original copy and its place, if that comes next after from. Before it
// may be zeros, where rounds have been erased. If there is no such copy, the place is from, and empty.
func findOriginal(rounds io.ReaderAt, n uint64, from int64) (b []byte, offset, end int64) {
	at, block := from, make([]byte, durable.BlockSize)
	for {
		read, err := rounds.ReadAt(block, at)
		zeros := read - len(bytes.TrimLeft(block[:read], "\x00"))
		if at += int64(zeros); zeros < read || err != nil {
			break
		}
	}
	// A record begins with its length, of which up to three bytes are zero.
	for offset := max(at-3, from); offset <= at; offset++ {
		if encoded, intact := spool.Salt(n).Section(rounds, offset); intact {
			b, _ = io.ReadAll(encoded) // a part of a round does not parse
			return b, offset, offset + spool.HeaderSize + encoded.Size()
		}
	}
	return nil, from, from
}
