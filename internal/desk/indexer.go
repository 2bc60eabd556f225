package desk

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

const (
	pollInterval = 250 * time.Millisecond
	// While it catches up, the indexer commits after so many posts or rounds.
	batchPosts, batchRounds = 50_000, 5_000
)

// An indexer keeps an index in step with an archive.
type indexer struct {
	archive *archive.Archive
	index   *index.Index

	reconciled bool
	revision   uint64 // the archive's, when that was
}

func (x *indexer) run(ctx context.Context, log *slog.Logger) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		switch added, err := x.step(ctx); {
		case err != nil && ctx.Err() == nil:
			log.Error("cannot bring the index up to date; will try again", "error", err,
				"check", "that the disk has room; if it has, start the desk once with --reindex")
			pause = 10 * time.Second
		case added:
			pause = 0
		default:
			pause = pollInterval
		}
	}
}

// step indexes one batch of new rounds, and reports whether there were any.
func (x *indexer) step(ctx context.Context) (added bool, err error) {
	if revision := x.archive.Revision(); !x.reconciled || revision != x.revision {
		if x.reconciled, err = x.reconcile(ctx); err != nil {
			return false, err
		}
		x.revision = revision
	}
	next, _, err := x.index.Next(ctx)
	var batch []index.Round
	for posts := 0; err == nil && next < x.archive.NextRound() && posts < batchPosts && len(batch) < batchRounds; next++ {
		var r index.Round
		r, err = x.read(next)
		batch, posts = append(batch, r), posts+len(r.Texts)
	}
	if err != nil || batch == nil {
		return false, err
	}
	return true, x.index.Add(batch...)
}

// reconcile removes the texts that are withheld, and adds those that the archive has gained.
// It is not done while the archive is fetching again a round that it needs.
func (x *indexer) reconcile(ctx context.Context) (done bool, err error) {
	if err := x.index.Remove(slices.Collect(maps.Keys(x.archive.Withheld()))...); err != nil {
		return false, err
	}
	incomplete, err := x.index.Incomplete(ctx)
	for _, n := range incomplete {
		if err != nil || n >= x.archive.NextRound() {
			return false, err
		}
		var r index.Round
		if r, err = x.read(n); err == nil {
			err = x.index.Add(r)
		}
	}
	return err == nil, err
}

// read returns round n. If that is damaged, it comes without its texts until the mirror has mended it.
func (x *indexer) read(n uint64) (index.Round, error) {
	var r *record.Round
	b, err := x.archive.Bytes(n)
	if err == nil {
		r, err = record.ParseRound(b)
	} else if slices.Contains(x.archive.Wanted(), n) {
		return x.outline(n)
	}
	if err != nil {
		return index.Round{}, err
	}
	texts := make([]string, len(r.Posts))
	for i, post := range r.Posts {
		texts[i] = post.Text
	}
	return index.Round{Number: n, Closed: r.Closed, Texts: texts}, nil
}

func (x *indexer) outline(n uint64) (index.Round, error) {
	leaves, err := x.archive.Leaves(n, 1)
	if err != nil {
		return index.Round{}, err
	}
	summary, err := record.Summarize(leaves[0])
	return index.Round{Number: n, Closed: summary.Closed, Texts: make([]string, summary.Posts)}, err
}
