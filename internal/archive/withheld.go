package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

// This file keeps the rounds that lack a text, or once did. Such a round changes its
// length, so it lives apart, in a file of its own that is replaced whole. Once that file
// is synced it is the round, and the round's old place in "rounds" is overwritten.

const apartDir = "apart"

// A Place names a post. Post counts from 1.
type Place struct {
	Round uint64
	Post  int
}

// Withheld are the posts that the archive's keeper withholds, each with the reason.
type Withheld map[Place]string

// A Gap is a post whose text the archive lacks.
type Gap struct {
	Round  uint64 `json:"round"`
	Post   int    `json:"post"`
	Reason string `json:"reason,omitempty"` // empty unless the keeper withholds it
}

// Gaps returns every gap, newest round first, up to limit, and how many there are.
func (a *Archive) Gaps(limit int) (gaps []Gap, total int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(a.gaps))) {
		in := a.gaps[n]
		gaps, total = append(gaps, in.first[:min(len(in.first), limit-len(gaps))]...), total+in.total
	}
	return gaps, total
}

// MaxGaps is the most that [Archive.Gaps] lists of one round.
const MaxGaps = 100

// roundGaps is what stays in memory of a round with notices.
type roundGaps struct {
	first  []Gap
	total  int
	wanted bool // it lacks a text that is not withheld here
}

// Wanted returns the rounds that lack a text which is not withheld here, oldest first.
func (a *Archive) Wanted() (rounds []uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for n, in := range a.gaps {
		if in.wanted {
			rounds = append(rounds, n)
		}
	}
	slices.Sort(rounds)
	return rounds
}

// noteGaps needs mu.
func (a *Archive) noteGaps(r *record.Round) {
	var in roundGaps
	for i, post := range r.Posts {
		if notice := post.Withheld; notice != nil {
			in.total, in.wanted = in.total+1, in.wanted || notice.Reason == ""
			if len(in.first) < MaxGaps {
				in.first = append(in.first, Gap{r.Number, i + 1, notice.Reason})
			}
		}
	}
	if a.gaps[r.Number] = in; in.total == 0 {
		delete(a.gaps, r.Number)
	}
}

// Revision counts the changes to stored rounds since Open. A copy of a round that
// was read at an earlier revision may be out of date.
func (a *Archive) Revision() uint64 { return a.revision.Load() }

// Withhold erases the texts of these posts, and keeps them out of every round that
// comes later. The list replaces the last, and is not stored. After an error the archive
// is sound, some texts may be left, and the call may be repeated.
func (a *Archive) Withhold(list Withheld) (err error) {
	a.appending.Lock()
	defer a.appending.Unlock()
	a.withheld = list
	a.mu.Lock()
	rounds := slices.Collect(maps.Keys(a.gaps))
	a.mu.Unlock()
	for place := range list {
		rounds = append(rounds, place.Round)
	}
	slices.Sort(rounds)
	for _, n := range slices.Compact(rounds) {
		if n < a.next {
			err = errors.Join(err, a.revise(n, nil))
		}
	}
	return err
}

// Fill takes from another copy of a stored round the texts that the archive lacks and
// does not withhold. The copy need not have been verified.
func (a *Archive) Fill(other *record.Round) error {
	a.appending.Lock()
	defer a.appending.Unlock()
	return a.revise(other.Number, other.Posts)
}

// conform makes r's notices those of the archive's keeper. Another's reason is never
// kept, or a liar could have honest servers publish words of its choice.
func (a *Archive) conform(r *record.Round) {
	for i, post := range r.Posts {
		if reason, listed := a.withheld[Place{r.Number, i + 1}]; listed || post.Withheld != nil {
			r.Posts[i] = r.Notice(a.Federation(), i, reason)
		}
	}
}

// revise brings round n up to date with the list, and with any texts that are offered.
func (a *Archive) revise(n uint64, offered []record.Post) error {
	old, err := a.Bytes(n)
	if err != nil {
		return err
	}
	r, err := record.ParseRound(old)
	if err != nil {
		return err
	}
	r.Fill(a.Federation(), offered)
	a.conform(r)
	b := r.Bytes()
	// The texts of the first copy share memory with those erased.
	if r, err = record.ParseRound(b); err != nil {
		return err
	}
	if !bytes.Equal(b, old) {
		a.revising.Lock()
		err = a.setApart(n, b)
		a.revising.Unlock()
	} else if r.Complete() || offered != nil {
		return nil
	} else { // a crash or a failure may have left the rest undone
		err = durable.SyncDir(filepath.Join(a.dir, apartDir))
	}
	if err != nil {
		return err
	}
	a.mu.Lock()
	if a.noteGaps(r); n+cached >= a.next {
		a.recent[n%cached] = b
	}
	if n+1 == a.next {
		a.newest = r
	}
	a.mu.Unlock()
	a.revision.Add(1)
	return a.vacate(n)
}

func apartPath(dir string, n uint64) string {
	return filepath.Join(dir, apartDir, strconv.FormatUint(n, 10))
}

func (a *Archive) setApart(n uint64, b []byte) error {
	path := apartPath(a.dir, n)
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.Shred(path, func() error { return durable.WriteFile(path, spool.Salt(n).Frame(nil, b)) })
}

// vacate overwrites the place that a round had in "rounds", and drops whatever a failed
// or forgotten Append has left at the end.
func (a *Archive) vacate(n uint64) error {
	e, old, err := a.slot(n)
	if err != nil {
		return err
	}
	if !blank(old) {
		clear(old)
		_, err = a.rounds.WriteAt(old, e.Offset)
	}
	return cmp.Or(err, a.rounds.Truncate(a.end), a.rounds.Sync())
}

func blank(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// findGaps looks through the rounds that live apart, and removes the files that are
// not among them: those of rounds that have been forgotten, and of torn writes.
func (a *Archive) findGaps() error {
	a.gaps = map[uint64]roundGaps{}
	files, err := os.ReadDir(filepath.Join(a.dir, apartDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		path := filepath.Join(a.dir, apartDir, file.Name())
		if n, bad := strconv.ParseUint(file.Name(), 10, 64); bad != nil || n >= a.next {
			err = errors.Join(err, durable.Shred(path, func() error { return durable.Remove(path) }))
		} else if r, damaged := a.round(n); damaged == nil { // or Damaged will say so
			a.noteGaps(r)
		}
	}
	return err
}

func (a *Archive) round(n uint64) (*record.Round, error) {
	_, b, err := a.read(n)
	if err != nil {
		return nil, err
	}
	return record.ParseRound(b)
}

// Peek reads round n from the archive in dir, which may be in use, and changes nothing.
// It also reports whether the round's first copy, with all its texts, has been overwritten.
func Peek(dir string, n uint64) (r *record.Round, vacated bool, err error) {
	rounds, err := os.Open(filepath.Join(dir, "rounds"))
	if err != nil {
		return nil, false, err
	}
	defer rounds.Close()
	index, err := os.Open(filepath.Join(dir, "index"))
	if err != nil {
		return nil, false, err
	}
	defer index.Close()
	if info, err := index.Stat(); err != nil || n >= uint64(info.Size()/locatorSize) {
		return nil, false, cmp.Or(err, ErrNotFound)
	}
	a := &Archive{dir: dir, rounds: rounds, index: index}
	if r, err = a.round(n); err != nil {
		return nil, false, fmt.Errorf("cannot read the archive in %s: %w", dir, err)
	}
	_, old, err := a.slot(n)
	return r, blank(old), err
}
