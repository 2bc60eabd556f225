package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/record"
)

// This file mends old rounds. A read that meets damage notes the round, which is then wanted. A
// verified copy goes into the round's separate file. That file stands in for both the round's bytes
// and its index entry, so nothing has to be written to a sector that is bad.

var errCorrupt = errors.New("damaged on disk; a server or mirror fetches it again once a reader has asked for it")

var errGone = fmt.Errorf("the disk cannot read the archive (%w)", syscall.EIO)

// Damaged reports whether a read has met a damaged round that is not mended yet.
func (a *Archive) Damaged() bool {
	met, mended := a.Repairs()
	return met > mended
}

// Repairs counts the damaged rounds that reads have met since Open, and how many of those are mended.
func (a *Archive) Repairs() (met, mended int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.mended + len(a.damaged), a.mended
}

// noteRead makes round n wanted if a read found it damaged, until a read succeeds.
func (a *Archive) noteRead(n uint64, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if errors.Is(err, errCorrupt) && n < a.next {
		a.damaged[n] = true
	} else if err == nil && a.damaged[n] && !a.outdated[n] {
		delete(a.damaged, n)
		a.mended++
	}
}

// asDamage turns the error of a read of round n into errCorrupt, if it means that the bytes are lost.
func asDamage(n uint64, err error) error {
	if durable.Lost(err) {
		return fmt.Errorf("round %d is %w (%w)", n, errCorrupt, err)
	}
	return err
}

// entry returns the index entry of a round that the archive has. If that is damaged, the leaf and
// the hashes come from the round's separate file.
func (a *Archive) entry(n uint64) (*indexEntry, error) {
	e, err := a.readIndex(n)
	if !errors.Is(err, errCorrupt) {
		return e, err
	}
	if e, known := a.standIns.Load(n); known {
		return e.(*indexEntry), nil
	}
	r, err := a.readRound(n)
	if err != nil {
		return nil, err
	}
	e = a.indexEntryFor(r, 0, 0)
	a.standIns.Store(n, e)
	return e, nil
}

// mend stores another's copy of a damaged round. The caller holds appendMu.
//
// Bytes that are unreadable may come back, with the last copy of a text. So only a copy that has
// every text which is not withheld here replaces them.
func (a *Archive) mend(other *record.Round, unreadable bool) error {
	fed, n := a.Federation(), other.Number
	if _, err := other.VerifyForLog(fed); err != nil {
		return err
	}
	e, indexErr := a.readIndex(n)
	next, nextErr := a.readRound(n + 1)
	if indexErr == nil && !slices.Equal(e.Leaf, other.Leaf(fed)) || nextErr == nil && !next.Follows(fed, other) {
		return fmt.Errorf("round %d is co-signed, yet is not the one in the archive: the log has forked", n)
	}
	r, b, err := a.toKeep(a.withOwnTexts(other))
	if err != nil {
		return err
	}
	if unreadable && gapsIn(r).needsFetch {
		return nil
	}
	a.rewriteMu.Lock()
	err = a.writeSeparate(n, b)
	a.rewriteMu.Unlock()
	if err != nil {
		return err
	}
	a.replaced(r, b) // first, so that a round which lacks a text never ceases to be wanted
	a.noteRead(n, nil)
	return a.eraseIfWithheld(r)
}

// setOutdated keeps a round from readers, and wanted, until it has been written again under the list.
func (a *Archive) setOutdated(n uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.damaged[n], a.outdated[n] = true, true
	a.revision.Add(1)
}

// withholdDamaged applies the list to a damaged round. An original copy that is sound mends it. Bytes that
// are wrong are overwritten, but for their remains. Bytes that are unreadable stay, since they may have the last copy of another text.
func (a *Archive) withholdDamaged(n uint64, unreadable bool) error {
	a.setOutdated(n)
	own, ownUnreadable, err := a.locate(n)
	if own.round != nil {
		return a.mend(own.round, false)
	} else if unreadable {
		return err
	}
	isKept := a.keepRemains(n)
	if !ownUnreadable {
		err = a.eraseOriginal(n)
	}
	if err != nil || isKept {
		return err
	}
	return shred(separatePath(a.dir, n))
}

// locate returns the part of "rounds" that erasing round n overwrites, and the round if that part has a
// sound copy. Taking texts and erasing both go by it, so nothing is erased that was not searched.
// The part has no other sound round. If a read fails, only the round's own index entry can vouch for that.
func (a *Archive) locate(n uint64) (own original, unreadable bool, err error) {
	e, indexErr := a.readIndex(n) // once, since a failing disk may answer differently the next time
	if indexErr == nil {
		own.offset, own.end = a.start(n, e), e.end()
	} else if own.offset, own.end, err = a.extent(n); err != nil {
		return original{}, true, err
	}
	rounds := &watchedReader{ReaderAt: io.NewSectionReader(a.rounds, 0, own.end)}
	for o := a.nextOriginal(rounds, 0, own.offset); o.end > 0; o = a.nextOriginal(rounds, 0, o.end) {
		switch {
		case o.ofLaterEra: // an imitation, since every round in the archive is of an era that is known
		case o.round.Number < n:
			own.offset = o.end
		case o.round.Number == n:
			own.round = o.round
		default:
			own.end = min(own.end, o.offset)
		}
	}
	if indexErr != nil {
		err = rounds.err
	}
	return own, rounds.err != nil, err
}

// start returns where round n's part of "rounds" begins, given its entry. That includes any bytes after the
// round before it, where an archive from the last release may have a torn copy of round n.
func (a *Archive) start(n uint64, e *indexEntry) int64 {
	if before, err := a.readIndex(n - 1); err == nil { // which fails for round 0
		return min(e.Offset, before.end())
	}
	return e.Offset
}

// extent returns where in "rounds" the original copy of round n lies. Without the round's index entry,
// it searches what no sound entry claims, and leaves out the sound rounds on either side. It fails if that
// cannot be read, or if so many entries are unreadable that the disk seems to have gone away.
func (a *Archive) extent(n uint64) (from, to int64, err error) {
	unreadable := 0
	// nearest returns the first sound entry from n on, by steps of 1 or -1, and its round. It is nil at either end.
	nearest := func(step int64) (*indexEntry, int64, error) {
		i := int64(n)
		for ; 0 <= i && uint64(i) < max(a.next, a.unreadTo); i += step {
			e, err := a.readIndex(uint64(i))
			if durable.Lost(err) {
				unreadable++
			}
			if unreadable > maxUnreadable {
				return nil, i, errGone
			} else if !errors.Is(err, errCorrupt) {
				return e, i, err
			}
		}
		return nil, i, nil
	}
	before, first, err := nearest(-1)
	if err != nil {
		return 0, 0, err
	} else if first == int64(n) && before != nil {
		return a.start(n, before), before.end(), nil
	} else if before != nil {
		from = before.end()
	}
	after, last, err := nearest(1)
	if to = a.roundsEnd; after != nil {
		to = after.Offset
	}
	rounds := &watchedReader{ReaderAt: io.NewSectionReader(a.rounds, 0, to), err: err}
	for i := first + 1; i < last && rounds.err == nil; i++ {
		b, offset, end := findOriginal(rounds, uint64(i), from)
		if i < int64(n) {
			from = end
		} else if b != nil && i == int64(n) {
			return offset, end, nil
		} else if b != nil {
			return from, offset, nil
		}
	}
	return from, to, rounds.err
}

// A watchedReader remembers a failure.
type watchedReader struct {
	io.ReaderAt
	err error
}

func (w *watchedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.ReaderAt.ReadAt(p, offset)
	if err != nil && err != io.EOF {
		w.err = errGone
	}
	return n, err
}
