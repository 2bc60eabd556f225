package withhold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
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

// A Keeper makes an archive obey the list in a file, and on a server the ledger's list too.
// It outlasts eras, and is safe for concurrent use.
type Keeper struct {
	path      string
	confirmed atomic.Bool
	failure   atomic.Value // a string

	mu           sync.Mutex
	archive      *archive.Archive
	file, logged List             // as last read; file stands in for one that cannot be read
	unbound      bool             // the file has entries, and names no federation
	own          List             // file, with the archive's notices
	serials      List             // as last saved in the archive
	applied      archive.Withheld // nil unless the archive obeys it
	unadopted    bool             // as last seen on disk: see [isUnadopted]
	adopted      bool             // this process is to change that
}

// ErrNotApplied means that the list is sound, but that the archive could not be made to obey it.
var ErrNotApplied = errors.New("cannot erase the posts")

// NewKeeper returns a keeper of the list at path.
func NewKeeper(path string) *Keeper { return &Keeper{path: path} }

// Apply makes an archive obey the list. It must succeed before the archive is served or added to.
func (k *Keeper) Apply(a *archive.Archive) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.archive, k.applied = a, nil
	k.serials, _ = Load(serialsPath(a))               // or they are saved anew
	if err := k.load(); err != nil && k.file == nil { // otherwise Watch reports it
		return err
	}
	return k.erase()
}

func (k *Keeper) load() error {
	list, bound, err := LoadFor(k.path, k.archive.Federation())
	if err == nil {
		k.file, k.unbound = list, !bound && len(list) > 0
	}
	var hasOldList bool
	if k.unadopted, hasOldList = isUnadopted(k.path, k.archive.Dir()); hasOldList && err == nil {
		k.own = list
		return nil
	}
	own, serialsErr := withoutOldLiftings(k.file, k.archive)
	k.own = own.withNotices(k.archive.Notices())
	return errors.Join(err, serialsErr)
}

// erase applies the list that is in force, unless that has been done.
func (k *Keeper) erase() error {
	k.saveSerials() // Watch reports a failure, which must hold up no erasure
	withheld := k.own.merged(k.logged).Withheld()
	canFinish := k.archive.Unerased() != nil && archive.CheckUnshared(k.archive.Dir()) == nil
	if k.applied != nil && maps.Equal(withheld, k.applied) && !canFinish {
		return nil
	}
	k.applied = nil
	if err := k.archive.Withhold(withheld); err != nil && !errors.Is(err, archive.ErrShared) {
		err = fmt.Errorf("%w in %s (%w): make room on the disk, or repair it", ErrNotApplied, k.path, err)
		k.failure.Store(err.Error())
		return err
	}
	k.failure.Store("")
	k.applied = withheld
	return nil
}

// Learn takes the list of a ledger that is current, and erases its posts. It returns the
// entries that the ledger lacks.
func (k *Keeper) Learn(logged List) (unlogged List) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.logged = logged
	if k.applied != nil && k.erase() == nil { // Watch reports a failure, and tries again
		k.confirmed.Store(true)
		k.adopted = true // its peers run this program too
	}
	return k.own.Unlogged(logged)
}

// Failure says why the last attempt to apply the list failed, if it did.
func (k *Keeper) Failure() string {
	why, _ := k.failure.Load().(string)
	return why
}

// Confirmed reports whether the list of a current ledger has ever been applied.
func (k *Keeper) Confirmed() bool { return k.confirmed.Load() }

// refresh reads and applies the list again. It returns what is in force, or nil.
func (k *Keeper) refresh() (archive.Withheld, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	err := errors.Join(k.load(), k.erase(), k.archive.Unerased())
	return k.applied, err
}

// saveLearnt adds to the file what the ledger and the archive have taught, so that commands and the next start see it.
func (k *Keeper) saveLearnt() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	learnt := !maps.Equal(k.file, k.own) || k.logged != nil && !maps.Equal(k.own, k.own.merged(k.logged))
	if !learnt && !k.unbound {
		return k.saveSerials()
	}
	unlock, err := Lock(k.archive.Dir())
	if err != nil {
		return nil // a command is changing the list
	}
	defer unlock()
	if err = k.load(); err == nil && learnt && k.adopted {
		err = Save(k.path, k.own.merged(k.logged))
	} else if err == nil && learnt {
		err = SaveBeside(k.archive.Dir(), k.path, k.own.merged(k.logged))
	}
	if err != nil {
		return err
	}
	return Bind(k.path, k.archive.Federation())
}

// Lock keeps others from changing the list that belongs to the archive in dir.
func Lock(dir string) (unlock func(), err error) { return durable.Lock(dir) }

// Watch applies the list whenever it changes, until ctx ends. It also tells the operator of damaged
// rounds, and of their repair. It must follow [Keeper.Apply].
func (k *Keeper) Watch(ctx context.Context, log *slog.Logger) {
	var met, mended int // as last reported
	reported := k.archive.Withheld()
	for failing, unsaved := false, false; wait.Sleep(ctx, pollInterval); {
		nowMet, nowMended := k.archive.Repairs()
		if nowMet > met {
			log.Warn("old rounds are damaged on this disk, and are being fetched again", "rounds", nowMet-met,
				"check", "the disk, its mount and the kernel's log")
		}
		if nowMended > mended {
			log.Info("damaged rounds have been fetched again and verified", "rounds", nowMended-mended, "left", nowMet-nowMended)
		}
		met, mended = nowMet, nowMended
		list, err := k.refresh()
		if err == nil && (failing || !maps.Equal(list, reported)) {
			log.Info("the list of withheld posts has changed, and is in force", "posts", len(list))
		} else if err != nil && !failing {
			log.Error("the list of withheld posts is not in force; still trying", "error", err)
		}
		reported, failing = list, err != nil
		if err = k.saveLearnt(); err != nil && !unsaved {
			log.Warn("cannot keep the files of withheld posts up to date; still trying", "error", err)
		}
		unsaved = err != nil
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
