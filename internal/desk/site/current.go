package site

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// This file says whether the desk has the whole bulletin. No request makes it ask a server, which would
// show when a newsroom searches.

const (
	// ConfirmInterval is how often [Site.Confirm] is due.
	ConfirmInterval  = 10 * time.Second
	confirmationLife = 3 * ConfirmInterval
	catchUpTime      = 3 * time.Second // for which a program's request waits
)

var errBehind = refusal{http.StatusServiceUnavailable,
	"The desk is catching up, or cannot reach the servers, so this could miss posts: try again later, or add &partial to the address."}

type confirmation struct {
	rounds uint64
	at     time.Time
}

// Confirm says that the servers have just denied having any round that the archive lacks.
func (s *Site) Confirm() {
	s.confirmed.Store(&confirmation{s.Archive.NextRound(), time.Now().Round(0)}) // only the date counts a sleep
}

// confirmedRounds returns how many rounds the bulletin lately had, if that is known.
func (s *Site) confirmedRounds() (rounds uint64, known bool) {
	if c := s.confirmed.Load(); c != nil {
		rounds, known = c.rounds, time.Since(c.at).Abs() < confirmationLife
	}
	return rounds, known
}

// CheckCurrent returns nil if the index has every round that the bulletin lately had.
func (s *Site) CheckCurrent(ctx context.Context) error {
	rounds, known := s.confirmedRounds()
	indexed, _, err := s.Index.Next(ctx)
	if err == nil && (!known || indexed < rounds) {
		return errBehind
	}
	return err
}

// missing returns the places of the texts that the index lacks, but for those that this desk withholds.
func (s *Site) missing(indexed index.Extent) index.Places {
	withheld := s.Archive.Withheld()
	return slices.DeleteFunc(slices.Clone(indexed.Gaps), func(p archive.Place) bool { _, ours := withheld[p]; return ours })
}

// prepareSearch readies the answer to a program's search. Missing texts are no reason to refuse
// one, since they may never come.
func (s *Site) prepareSearch(w http.ResponseWriter, r *http.Request) error {
	if err := s.awaitCurrent(r); err != nil {
		return err
	}
	indexed, err := s.Index.Extent(r.Context())
	if missing := s.missing(indexed); len(missing) > 0 {
		w.Header().Set("Lanternwall-Missing", strconv.Itoa(len(missing)))
	}
	return err
}

// awaitCurrent refuses a search by a program, which sees no notice, unless the desk is soon current or a part will do.
func (s *Site) awaitCurrent(r *http.Request) error {
	if r.URL.Query().Has("partial") {
		return nil
	}
	err := s.CheckCurrent(r.Context())
	for end := time.Now().Add(catchUpTime); err == errBehind && time.Now().Before(end) && wait.Sleep(r.Context(), 50*time.Millisecond); {
		err = s.CheckCurrent(r.Context())
	}
	return err
}
