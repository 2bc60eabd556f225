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
	// pollInterval is how often the list and the archive's gaps are checked.
	pollInterval = time.Second
	// maxBackoff limits the delay, which doubles each time, before a server that lacked a
	// text is asked again.
	maxBackoff = time.Hour
	// silentBackoff is that limit for a server that gave no answer. It may have the last copy.
	silentBackoff = 4 * time.Second
)

// Apply makes an archive obey the list at path. It must succeed before the archive is
// served or added to.
func Apply(a *archive.Archive, path string) (archive.Withheld, error) {
	list, err := Load(path)
	if err != nil {
		return nil, err
	}
	if err := a.Withhold(list); err != nil {
		return nil, fmt.Errorf("cannot erase the posts in %s (%w): make room on the disk, or repair it", path, err)
	}
	return list, nil
}

// Watch applies the list whenever it differs from applied, until ctx ends. It also tells the
// operator of damaged rounds, and of their repair.
func Watch(ctx context.Context, a *archive.Archive, path string, applied archive.Withheld, log *slog.Logger) {
	var met, mended int // as last reported
	for failing := false; wait.Sleep(ctx, pollInterval); {
		nowMet, nowMended := a.Repairs()
		if nowMet > met {
			log.Warn("old rounds are damaged on this disk, and are being fetched again", "rounds", nowMet-met,
				"check", "the disk, its mount and the kernel's log")
		}
		if nowMended > mended {
			log.Info("damaged rounds have been fetched again and verified", "rounds", nowMended-mended, "left", nowMet-nowMended)
		}
		met, mended = nowMet, nowMended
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

// FetchMissing asks one server for the rounds that are damaged, or lack a text which is not withheld
// here, until ctx ends. No reply is final. Call it once for each server, concurrently, so that a
// slow server holds up no other.
func FetchMissing(ctx context.Context, a *archive.Archive, fetch func(context.Context, uint64) (*record.Round, error)) {
	type retryState struct {
		retryAt time.Time
		backoff time.Duration
		lack    archive.Lack // when the server was last asked
	}
	var retries map[uint64]retryState
	for wait.Sleep(ctx, pollInterval) {
		previous := retries
		retries = map[uint64]retryState{}
		for _, n := range a.Wanted() {
			lack := a.Lack(n)
			if previous[n].lack == lack {
				retries[n] = previous[n]
			}
			if time.Now().Before(retries[n].retryAt) || ctx.Err() != nil {
				continue
			}
			limit := silentBackoff
			if r, err := fetch(ctx, n); err == nil && r.Number == n && a.Fill(r) == nil {
				limit = maxBackoff
			}
			backoff := min(max(2*retries[n].backoff, pollInterval), limit)
			retries[n] = retryState{time.Now().Add(backoff), backoff, lack}
		}
	}
}
