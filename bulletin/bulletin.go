// Package bulletin reads a Lanternwall bulletin over HTTP.
//
// A [Reader] trusts no server. It returns a round only once it has checked, on
// this machine, that five of the federation's seven servers co-signed it. A
// server can therefore only withhold or delay, and a Reader over the whole
// federation gets round two servers that do. If a copy of a round lacks a post's
// text, the Reader asks the others for it. Only a post that none of them supplies
// is returned as a [record.Notice].
//
// Start with [NewReader] and [Reader.Follow].
package bulletin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// ErrNotPublished means that the servers that answered do not have the round.
var ErrNotPublished = errors.New("not published yet")

// A NotPublishedError is an [ErrNotPublished] that says how fresh it is.
type NotPublishedError struct {
	Age time.Duration // how long before the question that was known; servers and mirrors always say zero
}

func (e *NotPublishedError) Error() string { return ErrNotPublished.Error() }
func (e *NotPublishedError) Unwrap() error { return ErrNotPublished }

// ErrUnsure means that too few servers are up to date, or have time to answer, to say which round
// is the newest, that a round does not exist, or that a post is withheld. [Reader.Round] may still
// get other rounds.
var ErrUnsure = errors.New("cannot be sure which rounds are out")

const (
	hedgeDelay     = 250 * time.Millisecond // before the next server is asked as well
	retryDelay     = 500 * time.Millisecond // least time between two requests to a failing server
	reaskDelay     = 15 * time.Second       // likewise, for a call that ends once every server has replied
	longPollWait   = 10 * time.Second       // how long a server is asked to hold a request
	requestTimeout = 30 * time.Second       // for a reply to begin
	dripTimeout    = 12 * time.Minute       // for the newest round of the last servers, if they keep sending
)

// A Reader fetches and verifies rounds. It is safe for concurrent use once its
// fields are set. Once a server has shown it a federation file that contradicts its own, every
// call fails with [federation.ErrForked].
type Reader struct {
	// Transport makes the requests, through a proxy for instance. It should limit the
	// size of response headers. If it is nil, the Reader's own does that, and takes its
	// proxy from HTTP_PROXY, HTTPS_PROXY or ALL_PROXY: any one of them covers all requests, and every
	// call fails if one is malformed. Redirects are never followed.
	Transport http.RoundTripper

	// OnError, if set, is told of each request that failed or brought a false
	// round. The Reader carries on. It may be called concurrently.
	OnError func(url string, err error)

	directory *federation.Directory
	named     []*namedSource // nil for the federation's own
	sources   int            // how many servers or mirrors it reads from
	maxFaulty int            // how many of the sources it can do without
	preferred atomic.Int32   // index of the last source that served a round
	forked    atomic.Bool    // a source has served a federation file that contradicts ours
	pauses    sync.Map       // a pause, by base URL

	refreshing []atomic.Bool // each source's file is being fetched in the background

	mu           sync.Mutex
	lastRefresh  time.Time
	newFailure   bool                       // since then, a server that was answering has failed
	answering    [federation.Size]bool      // each server's last reply was no failure
	failedAt     [federation.Size]time.Time // when each server last failed
	lookedFor    [federation.Size]time.Time // when each server was last looked for, because a text was missing
	refreshedFor [federation.Size]time.Time // when each server's failure last asked for a refresh of the addresses
}

// NewReader returns a Reader of all the federation's servers or, if any are
// given, of only the servers or mirrors at these base URLs. A server's number, like "3", may stand
// for its URL. While it waits for rounds, the Reader follows servers that move, unless they were named
// by URL. It hears of a move only from its own sources. It always follows the federation from era to
// era: see [Reader.Federation].
func NewReader(fed *federation.Federation, urls ...string) *Reader {
	r := &Reader{directory: federation.NewDirectory(fed), sources: len(urls)}
	for _, url := range urls {
		r.named = append(r.named, nameSource(fed, url))
	}
	if len(urls) == 0 {
		r.sources, r.maxFaulty = federation.Size, federation.Faulty
	}
	r.refreshing = make([]atomic.Bool, r.sources)
	r.preferred.Store(rand.Int32N(int32(r.sources)))
	return r
}

// Sources returns the base URLs that the Reader reads from at present. Their number and order never change.
func (r *Reader) Sources() []string {
	urls := make([]string, r.sources)
	for i := range urls {
		urls[i] = r.url(i)
	}
	return urls
}

// Latest returns the newest round, or [ErrNotPublished] if there is none.
//
// An old round verifies as well as a new one, so Latest asks everyone and takes
// the highest. From the whole federation it waits for five replies. Failing that it insists on
// three, since two could both be stale.
func (r *Reader) Latest(ctx context.Context) (*record.Round, error) {
	return r.unlessForked(r.latest(ctx))
}

func (r *Reader) latest(caller context.Context) (*record.Round, error) {
	if err := r.checkProxy(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	results := make(chan result, r.sources)
	for i := range r.sources {
		go func() { results <- r.query(ctx, i, request{latest: true}) }()
	}
	var newest result
	var failures []result
	var slowest time.Duration
	var timeout *time.Timer
	answered, replied := 0, map[int]bool{}
	for len(replied) < r.sources && answered < r.sources-r.maxFaulty {
		if answered > r.maxFaulty && timeout == nil {
			timeout = time.AfterFunc(dripTimeout+r.lineTime(slowest), cancel)
			defer timeout.Stop()
		}
		a := <-results
		switch replied[a.source] = true; {
		case a.err != nil && !errors.Is(a.err, ErrNotPublished):
			failures = noteFailure(failures, a)
			go r.queryAfter(ctx, reaskDelay, a.source, request{latest: true}, results)
		case a.err == nil && (newest.round == nil || a.round.Number > newest.round.Number):
			newest = a
			r.preferred.Store(int32(a.source))
			fallthrough
		default:
			answered, slowest = answered+1, max(slowest, a.took)
		}
	}
	cancel()
	switch {
	case caller.Err() != nil:
		return nil, caller.Err()
	case answered == 0:
		failure := r.mostUseful(failures)
		return nil, failure
	case answered <= r.maxFaulty:
		return nil, unsureError{fmt.Errorf("only %d of the servers answered, too few to tell which round is newest: %w",
			answered, r.mostUseful(failures))}
	case newest.round == nil:
		return nil, ErrNotPublished
	}
	return r.fillTexts(caller, newest, false)
}

// lineTime is how long the reader's line may need for a copy of a round from every source,
// given how long one copy took.
func (r *Reader) lineTime(one time.Duration) time.Duration { return time.Duration(r.sources) * one }

// Round returns round n, or [ErrNotPublished] if it does not exist yet.
//
// A source that hangs can keep it waiting. If ctx's deadline passes meanwhile, that source counts as
// down. So the error may then be both ErrNotPublished and [context.DeadlineExceeded].
func (r *Reader) Round(ctx context.Context, n uint64) (*record.Round, error) {
	return r.unlessForked(r.hedgedRequest(ctx, request{number: n}))
}

// Wait returns round n as soon as it is published. It keeps trying through
// outages and false answers, and fails only when ctx ends, for a malformed proxy setting, or with
// [federation.ErrForked]. A server that sends Retry-After is left alone for that long, up to an hour.
func (r *Reader) Wait(ctx context.Context, n uint64) (*record.Round, error) {
	return r.unlessForked(r.hedgedRequest(ctx, request{number: n, wait: true}))
}

// Follow yields every round, starting at from, in order and without a gap,
// waiting for each as [Reader.Wait] does. It ends by yielding an error: ctx's,
// or one that says the log has forked, which takes three lying servers.
func (r *Reader) Follow(ctx context.Context, from uint64) iter.Seq2[*record.Round, error] {
	return func(yield func(*record.Round, error) bool) {
		var previous *record.Round
		for n := from; ; n++ {
			round, err := r.Wait(ctx, n)
			if err == nil && previous != nil && !round.Follows(r.Federation(), previous) {
				round, err = nil, fmt.Errorf("rounds %d and %d are both co-signed, "+
					"yet contradict each other: the log has forked", n-1, n)
			}
			if !yield(round, err) || err != nil {
				return
			}
			previous = round
		}
	}
}

// hedgedRequest asks one server after another for a round, moving on when one fails or
// is slow, and returns the first that verifies. A liar may never end its reply, so the others
// are asked again meanwhile.
func (r *Reader) hedgedRequest(caller context.Context, req request) (*record.Round, error) {
	if err := r.checkProxy(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	var queue []int
	for i, first := 0, int(r.preferred.Load()); i < r.sources; i++ {
		queue = append(queue, (first+i)%r.sources)
	}
	// A server that withholds looks like a server that is waiting for the round. Of three, one is
	// honest.
	maxInFlight := r.sources
	if req.wait {
		maxInFlight = federation.Faulty + 1
	}
	results := make(chan result, r.sources)
	retryAt := make([]time.Time, r.sources)
	var failures []result
	freshest := &NotPublishedError{math.MaxInt64}
	replied, missing := map[int]bool{}, map[int]bool{} // empty for a caller who waits
	for inFlight := 0; len(replied) < r.sources && !r.forked.Load(); {
		if len(queue) > 0 && inFlight < maxInFlight {
			source, pause := queue[0], max(0, time.Until(retryAt[queue[0]]))
			queue, inFlight = queue[1:], inFlight+1
			retryAt[source] = time.Now().Add(pause + retryDelay + rand.N(retryDelay/2))
			go r.queryAfter(ctx, pause, source, req, results)
		}
		select {
		case <-ctx.Done():
			if len(missing) > r.maxFaulty && ctx.Err() == context.DeadlineExceeded {
				return nil, fmt.Errorf("round %d is %w, say the servers that answered: %w", req.number, freshest, ctx.Err())
			}
			return nil, ctx.Err()
		case <-time.After(hedgeDelay):
		case a := <-results:
			queue, inFlight = append(queue, a.source), inFlight-1
			if !req.wait {
				replied[a.source], retryAt[a.source] = true, time.Now().Add(reaskDelay)
			}
			if a.err == nil || errors.Is(a.err, ErrNotPublished) {
				r.noteAnswer(a.source)
			}
			switch {
			case a.err == nil:
				r.preferred.Store(int32(a.source))
				cancel()
				return r.fillTexts(caller, a, req.wait)
			case req.wait:
				if !errors.Is(a.err, ErrNotPublished) {
					r.refreshAddresses(caller, a.source)
				}
			case !errors.Is(a.err, ErrNotPublished):
				failures = noteFailure(failures, a)
			default:
				absent, _ := errors.AsType[*NotPublishedError](a.err)
				missing[a.source], freshest.Age = true, min(freshest.Age, absent.Age)
			}
		}
		if len(missing) >= r.sources-r.maxFaulty || len(missing) > r.maxFaulty && len(replied) == r.sources {
			return nil, fmt.Errorf("round %d is %w", req.number, freshest)
		}
	}
	return nil, r.mostUseful(failures)
}

// An unsureError is an [ErrUnsure] in its own words.
type unsureError struct{ error }

func (e unsureError) Unwrap() []error { return []error{ErrUnsure, e.error} }

// noteFailure keeps each source's last failure, the newest first.
func noteFailure(failures []result, a result) []result {
	return slices.Insert(slices.DeleteFunc(failures, func(f result) bool { return f.source == a.source }), 0, a)
}

// mostUseful picks the failure to report. A wrong federation file explains most, if more sources
// point to it than can be lying. A server that is unsure explains more than one that is down.
func (r *Reader) mostUseful(failures []result) error {
	var strangers, unsure, others []error
	for _, f := range failures {
		switch {
		case errors.Is(f.err, record.ErrOtherFederation):
			strangers = append(strangers, f.err)
		case errors.Is(f.err, ErrUnsure):
			unsure = append(unsure, f.err)
		default:
			others = append(others, f.err)
		}
	}
	if len(strangers) > r.maxFaulty {
		return strangers[0]
	}
	return cmp.Or(slices.Concat(unsure, others, strangers)...)
}
