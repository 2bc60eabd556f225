package withhold

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// look is how often the list and the archive's gaps are looked at.
	look = time.Second
	// A source that lacked a text is asked again after twice as long each time, up to this.
	longestRest = time.Hour
)

// Apply makes an archive obey the list at path. It must succeed before the archive is
// served or added to.
func Apply(a *archive.Archive, path string) (archive.Withheld, error) {
	list, err := Load(path)
	if err != nil {
		return nil, err
	}
	if err := a.Withhold(list); err != nil {
		return nil, fmt.Errorf("cannot erase the posts in %s (%w): make room on the disk, or if the archive is damaged, delete its folder", path, err)
	}
	return list, nil
}

// Watch applies the list whenever it differs from the one applied, until ctx ends.
func Watch(ctx context.Context, a *archive.Archive, path string, applied archive.Withheld, log *slog.Logger) {
	for failing := false; wait.Sleep(ctx, look); {
		if list, err := Load(path); err == nil && !failing && maps.Equal(list, applied) {
			continue
		}
		list, err := Apply(a, path)
		if err == nil {
			log.Info("the list of withheld posts has changed, and is in force", "posts", len(list))
		} else if !failing {
			log.Error("the list of withheld posts is not in force; still trying", "error", err)
		}
		applied, failing = list, err != nil
	}
}

// FetchMissing asks one source for the rounds that lack a text which is not withheld here, until
// ctx ends. No answer is final. Each source needs a Seek of its own, so that a slow
// one holds up no other.
func FetchMissing(ctx context.Context, a *archive.Archive, fetch func(context.Context, uint64) (*record.Round, error)) {
	type attempt struct {
		next time.Time
		rest time.Duration
	}
	var attempts map[uint64]attempt
	for wait.Sleep(ctx, look) {
		earlier := attempts
		attempts = map[uint64]attempt{}
		for _, n := range a.Wanted() {
			if attempts[n] = earlier[n]; time.Now().Before(attempts[n].next) || ctx.Err() != nil {
				continue
			}
			if r, err := fetch(ctx, n); err == nil && r.Number == n {
				a.Fill(r) // if it fails, the round is still wanted
			}
			rest := min(max(2*attempts[n].rest, look), longestRest)
			attempts[n] = attempt{time.Now().Add(rest), rest}
		}
	}
}
