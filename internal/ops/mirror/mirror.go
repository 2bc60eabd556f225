// Package mirror keeps a verified copy of a bulletin and serves it as a server
// would. A mirror has no keys and no say: it can only repeat co-signed rounds.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// A Mirror is an open copy.
type Mirror struct {
	// These may be set before Run.
	Site web.Options
	Wrap func(site http.Handler) http.Handler // gives what is served in the site's place

	archive        *archive.Archive
	federationPath string // of the mirror's copy of the federation's file
	withheld       *withhold.Keeper
	claim          *durable.Claim

	saved *federation.Federation // as last written by copyRounds, which alone uses this

	questions *wait.Poll[bool] // whether the mirror has every round
}

const (
	retryInterval = 2 * time.Second
	// The sources are asked so often at most, however many readers there are.
	asksPerSecond, askBurst = 5, 5
	askTimeout              = 4 * time.Second
)

// Open opens the copy in dir, or starts one.
func Open(dir string, fed *federation.Federation) (*Mirror, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	claim, err := durable.Hold(dir)
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("%s is in use by another process: stop that one, or choose another folder", dir)
	} else if err != nil {
		return nil, err
	}
	file, known := filepath.Join(dir, "federation.toml"), federation.NewDirectory(fed)
	saved, loadErr := federation.Load(file)
	if err := checkOwnFile(file, loadErr == nil && saved.ID() == fed.ID()); err != nil {
		claim.Release()
		return nil, err
	}
	if loadErr == nil {
		if err := known.Merge(saved); err != nil {
			claim.Release()
			return nil, err
		}
	}
	a, err := archive.Open(filepath.Join(dir, "archive"), known.Federation())
	if err != nil {
		claim.Release()
		return nil, fmt.Errorf("%w; check the federation file, or choose an empty folder", err)
	}
	m := &Mirror{archive: a, federationPath: file,
		withheld: withhold.NewKeeper(filepath.Join(homedir.HomeOf(dir), withhold.File)), claim: claim,
		questions: wait.NewPoll[bool](asksPerSecond, askBurst)}
	err = m.withheld.Apply(a)
	if err == nil && (loadErr != nil || saved.Era() < known.Federation().Era()) {
		err = durable.WriteFile(file, known.Federation().Marshal()) // `withhold` needs it while the mirror is stopped
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	m.withheld.Adopt()
	return m, nil
}

// OpenWhenAble is [Open], but waits for as long as the disk keeps it from erasing the withheld posts.
func OpenWhenAble(ctx context.Context, dir string, fed *federation.Federation, log *slog.Logger) (*Mirror, error) {
	seldom := rate.Sometimes{Interval: time.Minute}
	for {
		m, err := Open(dir, fed)
		if !errors.Is(err, withhold.ErrNotApplied) {
			return m, err
		}
		seldom.Do(func() {
			log.Error("serving nothing until the list of withheld posts is in force; still trying", "error", err)
		})
		if !wait.Sleep(ctx, retryInterval) {
			return nil, err
		}
	}
}

// checkOwnFile refuses a federation file that this mirror would replace, unless it is of the same
// federation, or lies beside an archive. That archive then says whose the folder is.
func checkOwnFile(file string, same bool) error {
	_, state, err := durable.Lstat(file)
	if _, beside, _ := durable.Stat(filepath.Join(filepath.Dir(file), "archive", "rounds")); state == durable.Present && !same && beside != durable.Present {
		return fmt.Errorf("%s is of another federation, or unreadable, and a mirror would replace it: choose an empty folder", file)
	}
	return err
}

// Archive returns the copy, for reading.
func (m *Mirror) Archive() *archive.Archive { return m.archive }

// InPlace fails with [durable.ErrGone] if the folder, its lock or its archive was moved, deleted or replaced.
func (m *Mirror) InPlace() error { return cmp.Or(m.claim.Check(), m.archive.InPlace()) }

// Close releases the folder.
func (m *Mirror) Close() error {
	defer m.claim.Release()
	return m.archive.Close()
}

// Run copies rounds from reader and serves them on listener until ctx ends, or the folder is not in place.
// While no server can be reached, it serves the rounds that it has, and calls none the newest.
func (m *Mirror) Run(ctx context.Context, reader *bulletin.Reader, listener net.Listener, log *slog.Logger) error {
	if err := reader.Learn(m.archive.Federation()); err != nil {
		return err
	}
	connlimit.LimitUnsent(listener)
	site := m.Site
	site.Confirm = m.Confirm
	handler := web.Handler(reader.Federation, m.archive, site)
	if m.Wrap != nil {
		handler = m.Wrap(handler)
	}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { web.Serve(running, listener, handler); return nil })
	group.Go(func() error { connlimit.TuneGC(running, 100); return nil })
	group.Go(func() error { return durable.Watch(running, m.InPlace) })
	group.Go(func() error { return m.copyRounds(running, reader, log) })
	group.Go(func() error { m.archive.CheckAll(running); return nil })
	group.Go(func() error { m.reportProgress(running, reader, log); return nil })
	group.Go(func() error { m.answerQuestions(running, reader); return nil })
	group.Go(func() error { m.withheld.Watch(running, log); return nil })
	group.Go(func() error { withhold.FetchMissing(running, m.archive, reader.Round); return nil }) // which follows moves
	for i := range reader.Sources() {
		group.Go(func() error { withhold.FetchMissing(running, m.archive, askOnly(reader, i)); return nil })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// askOnly returns a way to ask one of reader's sources. A holder that was down is then asked
// again soon, however often the others have said that they lack the text.
func askOnly(reader *bulletin.Reader, source int) func(context.Context, uint64) (*record.Round, error) {
	var one *bulletin.Reader // kept, since it remembers a Retry-After
	return func(ctx context.Context, n uint64) (*record.Round, error) {
		if url := reader.Sources()[source]; one == nil || one.Sources()[0] != url {
			one = bulletin.NewReader(reader.Federation(), url)
			one.Transport = reader.Transport
		}
		if err := one.Learn(reader.Federation()); err != nil {
			return nil, err
		}
		return one.Round(ctx, n)
	}
}

func (m *Mirror) copyRounds(ctx context.Context, reader *bulletin.Reader, log *slog.Logger) error {
	seldom := rate.Sometimes{Interval: time.Minute}
	for {
		if err := datadir.TakeRecords(filepath.Dir(m.archive.Dir()), m.archive); err != nil { // the folder may be a server's
			seldom.Do(func() {
				log.Warn("cannot take the texts of a record that a server has left; will try again", "error", err)
			})
		}
		round, err := reader.Wait(ctx, m.archive.NextRound())
		// Neither a full disk nor a fork is a reason to stop serving the past.
		if errors.Is(err, federation.ErrForked) {
			log.Error("copying no more rounds", "error", err)
			return nil
		} else if err != nil {
			return errors.Join(err, m.saveFederation(reader.Federation()))
		}
		if err := m.store(reader.Federation(), round); err != nil {
			log.Error("cannot store a round; will try again", "round", round.Number, "error", err)
			wait.Sleep(ctx, 10*time.Second)
		}
	}
}

// reportProgress logs how many rounds are left to copy, and returns after logging that none is.
// Operators erase old disks on that word, so it waits until the disk has shown every text that is not withheld here.
func (m *Mirror) reportProgress(ctx context.Context, reader *bulletin.Reader, log *slog.Logger) {
	m.awaitCheck(ctx, log)
	for ctx.Err() == nil {
		latest, err := reader.Latest(ctx)
		switch have := m.archive.NextRound(); {
		case err != nil:
			wait.Sleep(ctx, retryInterval)
		case have > latest.Number:
			if !m.awaitTexts(ctx, log) {
				return
			}
			log.Info("the mirror has every round, and will copy new ones as they come", "rounds", have)
			return
		default:
			log.Info("copying rounds", "have", have, "published", latest.Number+1)
			m.archive.Wait(ctx, latest.Number) // which fails only when ctx ends
		}
	}
}

// awaitCheck logs how far the archive's check has got, until that or ctx ends.
func (m *Mirror) awaitCheck(ctx context.Context, log *slog.Logger) {
	seldom := rate.Sometimes{Interval: time.Minute}
	for c := m.archive.Checking(); c != nil && ctx.Err() == nil; c = m.archive.Checking() {
		seldom.Do(func() {
			if c.Problem != "" {
				log.Warn("cannot check a round on this disk; still trying", "round", c.Done, "error", c.Problem)
			} else {
				log.Info("checking the rounds on this disk", "done", c.Done, "of", c.Of)
			}
		})
		wait.Sleep(ctx, 100*time.Millisecond)
	}
}

// awaitTexts warns of the rounds that lack a text, until none does. It returns false if ctx ends first.
func (m *Mirror) awaitTexts(ctx context.Context, log *slog.Logger) bool {
	for told := 0; ; {
		wanted := m.archive.Wanted()
		if len(wanted) == 0 {
			return true
		} else if told != len(wanted) {
			told = len(wanted)
			log.Warn("the mirror has caught up, but lacks texts, and keeps asking for them: erase no disk that may have them",
				"rounds", told, "first", wanted[0])
		}
		if !wait.Sleep(ctx, retryInterval) {
			return false
		}
	}
}

// answerQuestions asks the sources for what readers wait to know, until ctx ends: whether there is a round
// that the mirror lacks. If there is one, the mirror copies it before it asks again.
func (m *Mirror) answerQuestions(ctx context.Context, reader *bulletin.Reader) {
	m.questions.Run(ctx, func(ctx context.Context) (complete bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		next := m.archive.NextRound()
		published, err := reader.Published(ctx, next)
		if published {
			err = m.archive.Wait(ctx, next)
		}
		return !published, err
	})
}

// Confirm is [web.Options.Confirm]. A source that denies a round has asked its own sources after
// that question came. So mirrors cannot vouch for each other: each chain of denials ends at a server.
func (m *Mirror) Confirm(ctx context.Context) error {
	for {
		if complete, err := m.questions.Ask(ctx); complete || err != nil {
			return err
		}
	}
}

// store writes the file of a new era before any of that era's rounds, which could not be
// read back without the file.
func (m *Mirror) store(fed *federation.Federation, round *record.Round) error {
	if err := m.saveFederation(fed); err != nil {
		return err
	}
	if fed.Era() > m.archive.Federation().Era() {
		if err := m.archive.Learn(fed); err != nil {
			return err
		}
	}
	return m.archive.Append(round)
}

// saveFederation keeps the eras and the moves that the mirror has learned. After a restart, the
// addresses in the operator's file may all be out of use.
func (m *Mirror) saveFederation(fed *federation.Federation) error {
	if err := m.InPlace(); err != nil || fed == m.saved {
		return err
	}
	if err := durable.WriteFile(m.federationPath, fed.Marshal()); err != nil {
		return err
	}
	m.saved = fed
	return nil
}
