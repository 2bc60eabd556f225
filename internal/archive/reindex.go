package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

// reindex takes back the sound rounds that follow the index's end. They would be overwritten
// otherwise, and they may hold the last copy of a text. For that reason it fails if it cannot read
// them, or lacks their era. A damaged round between them gets no index entry, and is mended like any other.
func (a *Archive) reindex() error {
	size, err := a.rounds.Seek(0, io.SeekEnd)
	if err := cmp.Or(err, durable.Sync(a.rounds)); err != nil { // an entry must not reach the disk before its round
		return err
	}
	rounds := &watchedReader{ReaderAt: io.NewSectionReader(a.rounds, 0, size)}
	ahead := a.nextOriginal(rounds, a.next, a.roundsEnd)
	for n := a.next; ; n++ {
		separate, state, err := durable.Read(separatePath(a.dir, n))
		if rounds.err != nil || state == durable.Unknown {
			return fmt.Errorf("its index ends before round %d, and what follows cannot be read: %w", a.next, cmp.Or(rounds.err, err))
		}
		if ahead.ofLaterEra {
			return fmt.Errorf("round %d is of a later era: copy a newer federation.toml from another server", ahead.round.Number)
		}
		b, _ := spool.Salt(n).Cut(separate)
		r, own := a.cosigned(n, b), original{offset: a.roundsEnd, end: a.roundsEnd}
		if ahead.round != nil && ahead.round.Number == n {
			r, own = cmp.Or(r, ahead.round), ahead
			ahead = a.nextOriginal(rounds, n+1, own.end)
		} else if ahead.round != nil && (r == nil || ahead.afterDamage) { // the damage may be this round's original
			a.damaged[n] = true // until findGaps has read its separate file
			continue
		}
		if r == nil || n > 0 && n == a.next && !r.Follows(a.Federation(), a.newest) {
			return nil
		}
		entry := a.indexEntryFor(r, own.offset, int(own.end-own.offset))
		if _, err := a.index.WriteAt(entry.bytes(), int64(n)*indexEntrySize); err != nil {
			return err
		}
		a.reindexed += n + 1 - a.next
		a.next, a.newest, a.roundsEnd = n+1, r, own.end
	}
}

// cosigned returns the round that b encodes, if that is the federation's round n.
func (a *Archive) cosigned(n uint64, b []byte) *record.Round {
	r, err := record.ParseRound(b)
	if err == nil {
		_, err = r.VerifyForLog(a.Federation())
	}
	if err != nil || r.Number != n {
		return nil
	}
	return r
}

// An original is a round's copy in "rounds".
type original struct {
	round       *record.Round // nil if there is none
	offset, end int64
	afterDamage bool // the search passed over more than zeros
	ofLaterEra  bool // the round cannot be verified, since the federation's file is too old. It may be an imitation, so its length does not count
}

const (
	searchBlock  = 64 << 10
	searchPrefix = spool.HeaderSize + 1 + 8 // a record's header, and its round's version and number
)

// nextOriginal searches byte by byte for the first sound copy of round n or a later one. A post may imitate
// the start of a record. That costs a checksum of at most [record.MaxRound] bytes, but it cannot pass for a round.
func (a *Archive) nextOriginal(rounds io.ReaderAt, n uint64, from int64) original {
	block, afterDamage := make([]byte, searchBlock+searchPrefix-1), false
	for ; ; from += searchBlock {
		read, err := rounds.ReadAt(block, from)
		for i := range read - searchPrefix + 1 {
			prefix, offset := block[i:i+searchPrefix], from+int64(i)
			length, number := binary.BigEndian.Uint32(prefix), binary.BigEndian.Uint64(prefix[spool.HeaderSize+1:])
			if 0 < length && length <= record.MaxRound && number >= n && number < 1<<32 {
				b := readRecord(rounds, number, offset)
				if r := a.cosigned(number, b); r != nil {
					return original{r, offset, offset + spool.HeaderSize + int64(length), afterDamage, false}
				} else if r, err := record.ParseRound(b); err == nil && a.mayHaveLaterEra() && r.OfLaterEra(a.Federation()) {
					return original{round: r, offset: offset, end: offset + 1, ofLaterEra: true}
				}
			}
			afterDamage = afterDamage || prefix[0] != 0
		}
		if err != nil {
			return original{}
		}
	}
}

// readRecord returns the record of round n at an offset, or nil if it is not intact.
func readRecord(rounds io.ReaderAt, n uint64, offset int64) (b []byte) {
	if encoded, intact := spool.Salt(n).Section(rounds, offset); intact {
		b, _ = io.ReadAll(encoded) // a part of a round does not parse
	}
	return b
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
		if b = readRecord(rounds, n, offset); b != nil {
			return b, offset, offset + spool.HeaderSize + int64(len(b))
		}
	}
	return nil, from, from
}
