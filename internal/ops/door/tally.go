package door

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

const (
	tallyFile   = "given.json"
	tallyFormat = "lanternwall/v1 door"
	daysLeft    = 3 // the most that a tally keeps
)

// A tally is all that a door remembers. Its Given repeats what the zeros in each stock say, so
// nothing is given twice if the tally is lost, or if a stock is copied to the door again.
type tally struct {
	Format string         `json:"format"`
	Day    string         `json:"day"` // in UTC
	Today  int            `json:"today"`
	Given  map[string]int `json:"given"` // how many entries of each stock, by its id

	SetBackFrom string `json:"set_back_from,omitempty"` // a later day that Today counts for too

	Left []dayCount `json:"left,omitempty"` // the last days that the clock has left, since it may return to one
}

type dayCount struct {
	Day   string `json:"day"`
	Count int    `json:"count"`
}

func loadTally(dir string) (tally, error) {
	path := filepath.Join(dir, tallyFile)
	var t tally
	file, state, err := durable.Read(path)
	if state == durable.Absent {
		return tally{Format: tallyFormat}, nil
	} else if err != nil {
		return t, fmt.Errorf("%w: let the door's user read it", err)
	}
	if json.Unmarshal(file, &t) != nil || t.Format != tallyFormat {
		return t, fmt.Errorf("%s is damaged, or of a newer version: delete it, which only starts today's count again", path)
	}
	return t, nil
}

func (t tally) save(dir string) error {
	return durable.WriteFile(filepath.Join(dir, tallyFile), append(must.Get(json.Marshal(t)), '\n'))
}

// at returns a copy of the tally for the day of now. A clock that is set back keeps the count, also when it returns.
func (t tally) at(now time.Time) tally {
	next := tally{t.Format, now.UTC().Format(time.DateOnly), t.Today, map[string]int{}, t.SetBackFrom, t.Left}
	maps.Copy(next.Given, t.Given)
	if next.Day < t.Day {
		next.SetBackFrom = max(t.SetBackFrom, t.Day)
	} else if next.Day > t.Day && next.Day != t.SetBackFrom {
		next.Today, next.SetBackFrom = 0, ""
		if t.Today > 0 {
			next.Left = slices.Concat(t.Left[max(0, len(t.Left)+1-daysLeft):], []dayCount{{t.Day, t.Today}})
		}
	}
	return next
}

// used returns how much of the day's limit is used. That includes what was given before the clock jumped ahead and returned.
func (t tally) used() int {
	used := t.Today
	for _, left := range t.Left {
		if left.Day == t.Day {
			used += left.Count
		}
	}
	return used
}

func untilTomorrow(now time.Time) time.Duration {
	return now.Truncate(24 * time.Hour).Add(24 * time.Hour).Sub(now)
}
