package archive

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

// This file keeps the rounds that lack a text, or once did. Such a round changes its
// length, so it is kept in a separate file that is replaced whole. Once that file is synced,
// readers use it, and the round's original copy in "rounds" is overwritten.

const separateDir = "apart"

// A Place names a post. Post counts from 1.
type Place struct {
	Round uint64
	Post  int
}

// Withheld are the posts that the archive's operator withholds, each with the reason.
type Withheld map[Place]string

// A Gap is a post whose text the archive lacks.
type Gap struct {
	Round  uint64 `json:"round"`
	Post   int    `json:"post"`
	Reason string `json:"reason,omitempty"` // empty unless the operator withholds it
}

// Gaps returns every gap, newest round first, up to limit, and how many there are.
func (a *Archive) Gaps(limit int) (gaps []Gap, total int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(a.gaps))) {
		round := a.gaps[n]
		gaps = append(gaps, round.first[:min(len(round.first), limit-len(gaps))]...)
		total += round.total
	}
	return gaps, total
}

// Notices returns the posts for which the archive has its operator's notice, whatever the list says.
func (a *Archive) Notices() Withheld {
	a.mu.Lock()
	defer a.mu.Unlock()
	notices := Withheld{}
	for _, round := range a.gaps {
		for _, gap := range round.listed {
			notices[Place{gap.Round, gap.Post}] = gap.Reason
		}
	}
	return notices
}

// MaxGaps is the most that [Archive.Gaps] lists of one round.
const MaxGaps = 100

// roundGaps is what stays in memory of a round that lacks texts.
type roundGaps struct {
	first      []Gap // at most MaxGaps
	listed     []Gap // all that are withheld here
	total      int
	needsFetch bool // the round lacks a text that is not withheld here
	unlisted   int  // how many such texts
}

// Wanted returns the rounds that are damaged, or lack a text which is not withheld here, oldest first.
func (a *Archive) Wanted() (rounds []uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	rounds = slices.Collect(maps.Keys(a.damaged))
	for n, gaps := range a.gaps {
		if gaps.needsFetch && !a.damaged[n] {
			rounds = append(rounds, n)
		}
	}
	slices.Sort(rounds)
	return rounds
}

// A Lack says how much of a round is wanted. A source that could not help with one Lack may help with another.
type Lack struct {
	damaged bool
	texts   int
}

// Lack returns how much of round n is wanted.
func (a *Archive) Lack(n uint64) Lack {
	a.mu.Lock()
	defer a.mu.Unlock()
	return Lack{a.damaged[n], a.gaps[n].unlisted}
}

// gapsIn returns which texts r lacks.
func gapsIn(r *record.Round) (gaps roundGaps) {
	for i, post := range r.Posts {
		if notice := post.Withheld; notice != nil {
			gaps.total++
			if notice.Reason == "" {
				gaps.needsFetch, gaps.unlisted = true, gaps.unlisted+1
			} else {
				gaps.listed = append(gaps.listed, Gap{r.Number, i + 1, notice.Reason})
			}
			if len(gaps.first) < MaxGaps {
				gaps.first = append(gaps.first, Gap{r.Number, i + 1, notice.Reason})
			}
		}
	}
	return gaps
}

// recordGaps notes which texts r lacks. The caller holds mu.
func (a *Archive) recordGaps(r *record.Round) {
	gaps := gapsIn(r)
	a.gaps[r.Number] = gaps
	if gaps.total == 0 {
		delete(a.gaps, r.Number)
	}
}

// Revision counts the changes to stored rounds since Open. A copy of a round that
// was read at an earlier revision may be out of date.
func (a *Archive) Revision() uint64 { return a.revision.Load() }

// Rewritten returns when this copy of round n last lost or gained a text, or zero if it never did.
// [Archive.Revision] has counted that change by then.
func (a *Archive) Rewritten(n uint64) time.Time {
	info, state, _ := durable.Stat(separatePath(a.dir, n))
	switch state {
	case durable.Absent:
		return time.Time{}
	case durable.Unknown: // so that no reader keeps a text that may be withheld
		return time.Now().UTC()
	}
	a.appendMu.Lock()
	defer a.appendMu.Unlock()
	return info.ModTime().UTC()
}

// Withhold erases the texts of these posts, and keeps them out of every round that
// comes later. The list replaces the previous list, and is not stored. After an error the
// archive is intact, some texts may be left, and the call may be repeated.
func (a *Archive) Withhold(list Withheld) (err error) {
	a.appendMu.Lock()
	defer a.appendMu.Unlock()
	a.withheld = list
	if CheckUnshared(a.dir) == nil {
		a.setUnerased(nil)
	}
	a.mu.Lock()
	rounds := slices.Collect(maps.Keys(a.gaps))
	a.mu.Unlock()
	listed := map[uint64]bool{}
	for place := range list {
		rounds, listed[place.Round] = append(rounds, place.Round), true
	}
	slices.Sort(rounds)
	for _, n := range slices.Compact(rounds) {
		if n >= a.next { // a forgotten round may have left a file
			err = errors.Join(err, a.withholdLeftover(n))
			continue
		}
		// A damaged round is not served, and the list applies to the copy that replaces it.
		if failed := a.rewrite(n, nil); !errors.Is(failed, errCorrupt) {
			err = errors.Join(err, failed)
		} else if listed[n] {
			err = errors.Join(err, a.withholdDamaged(n, durable.Lost(failed)))
		}
	}
	return cmp.Or(err, a.Unerased())
}

// Withheld returns the list that was last given to Withhold.
func (a *Archive) Withheld() Withheld {
	a.appendMu.Lock()
	defer a.appendMu.Unlock()
	return a.withheld
}

// Fill takes from another copy of a stored round the texts that the archive lacks and
// does not withhold, or the whole round if it is damaged. The copy need not have been verified.
func (a *Archive) Fill(other *record.Round) error {
	a.appendMu.Lock()
	defer a.appendMu.Unlock()
	if _, err := a.read(other.Number); errors.Is(err, errCorrupt) && other.Number < a.next {
		return a.mend(other, durable.Lost(err))
	}
	return a.rewrite(other.Number, other.Posts)
}

// applyWithheld replaces each withheld or missing post of r with this operator's notice.
// Another operator's reason is never kept, or a liar could have honest servers publish
// words of its choice.
func (a *Archive) applyWithheld(r *record.Round) {
	for i, post := range r.Posts {
		if reason, listed := a.withheld[Place{r.Number, i + 1}]; listed || post.Withheld != nil {
			r.Posts[i] = r.Notice(a.Federation(), i, reason)
		}
	}
}

// rewrite brings round n up to date with the list, and with any texts that are offered.
func (a *Archive) rewrite(n uint64, offered []record.Post) error {
	a.mu.Lock()
	read, outdated := a.Bytes, a.outdated[n]
	a.mu.Unlock()
	if outdated {
		read = a.read
	}
	old, err := read(n)
	if err != nil {
		return err
	}
	r, err := record.ParseRound(old)
	if err != nil {
		return err
	}
	r.Fill(a.Federation(), offered)
	r, b, err := a.toKeep(a.withOwnTexts(r))
	if err != nil {
		return err
	}
	if !bytes.Equal(b, old) || outdated {
		a.rewriteMu.Lock()
		err = a.writeSeparate(n, b)
		a.rewriteMu.Unlock()
	} else if r.Complete() || offered != nil {
		return nil
	} else { // a crash or a failure may have left the rest undone
		err = durable.SyncDir(filepath.Join(a.dir, separateDir))
	}
	if err != nil {
		return err
	}
	a.replaced(r, b)
	return a.eraseIfWithheld(r)
}

// withOwnTexts returns r with the texts that it lacks and that its copies on this disk still have.
func (a *Archive) withOwnTexts(r *record.Round) *record.Round {
	if r.Complete() {
		return r
	}
	filled := *r
	own, _, _ := a.locate(r.Number)
	if own.round != nil {
		filled.Fill(a.Federation(), own.round.Posts)
		own.end = own.offset // nothing more is there
	}
	return a.salvage(&filled, own.offset, own.end)
}

// eraseIfWithheld overwrites the original copy of a round that has a separate file, if this operator
// withholds one of its posts. Any other may be all that there is of a text, or of damaged neighbours.
func (a *Archive) eraseIfWithheld(r *record.Round) error {
	if gaps := gapsIn(r); gaps.total == gaps.unlisted {
		return nil
	} else if gaps.needsFetch { // the original has every text, so it stays until rewrite has taken them
		if own, unreadable, _ := a.locate(r.Number); own.round != nil || unreadable {
			return nil
		}
	}
	return a.eraseOriginal(r.Number)
}

// replaced brings memory up to date with a round whose separate file now holds b.
func (a *Archive) replaced(r *record.Round, b []byte) {
	n := r.Number
	a.mu.Lock()
	a.recordGaps(r)
	if n+cachedRounds >= a.next {
		a.recent[n%cachedRounds] = b
	}
	if n+1 == a.next {
		a.newest = r
	}
	outdated := a.outdated[n]
	delete(a.outdated, n)
	a.mu.Unlock()
	if outdated {
		a.noteRead(n, nil)
	}
	a.revision.Add(1)
}

func separatePath(dir string, n uint64) string {
	return filepath.Join(dir, separateDir, strconv.FormatUint(n, 10))
}

func (a *Archive) writeSeparate(n uint64, b []byte) error {
	return a.replaceSeparate(n, spool.Salt(n).Frame(nil, b))
}

func (a *Archive) replaceSeparate(n uint64, framed []byte) error {
	if err := a.InPlace(); err != nil {
		return err
	}
	path := separatePath(a.dir, n)
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.ShredUnshared(path, func() error { return durable.WriteFile(path, framed) })
}

// findGaps looks through the separate files for gaps. It removes those of torn writes. The file of
// a round that Open has forgotten stays until that round is fetched.
func (a *Archive) findGaps() error {
	a.gaps = map[uint64]roundGaps{}
	files, _, err := durable.List(filepath.Join(a.dir, separateDir))
	for _, file := range files {
		path := filepath.Join(a.dir, separateDir, file.Name())
		if n, parseErr := strconv.ParseUint(file.Name(), 10, 64); parseErr != nil {
			err = errors.Join(err, shred(path))
		} else if n >= a.next {
			continue
		} else if r, readErr := a.readRound(n); readErr == nil {
			a.recordGaps(r)
		} else { // its gaps are unknown until it has been written again
			a.setOutdated(n)
		}
	}
	return err
}

// leftover returns what is in the separate file of a forgotten round.
func (a *Archive) leftover(n uint64) (*record.Round, durable.State, error) {
	return durable.ReadChecked(separatePath(a.dir, n), func(framed []byte) (*record.Round, error) {
		b, _ := spool.Salt(n).Cut(framed)
		return record.ParseRound(b)
	})
}

// withholdLeftover applies the list to that file. One that is unreadable waits for Append.
func (a *Archive) withholdLeftover(n uint64) error {
	r, state, _ := a.leftover(n)
	switch state {
	case durable.Absent, durable.Unknown:
		return nil
	case durable.Damaged:
		if a.keepRemains(n) {
			return nil
		}
		return shred(separatePath(a.dir, n))
	}
	old := r.Bytes()
	if a.applyWithheld(r); bytes.Equal(r.Bytes(), old) { // a start must work on a full disk
		return nil
	}
	return a.writeSeparate(n, r.Bytes())
}

func (a *Archive) readRound(n uint64) (*record.Round, error) {
	b, err := a.read(n)
	if err != nil {
		return nil, err
	}
	return record.ParseRound(b)
}
