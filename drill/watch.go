package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// A watcher is the seven readers of a run.
type watcher struct {
	*run.Run
	timeline *run.Timeline
	recorder *history.Recorder
	progress io.Writer

	mu          sync.Mutex
	next        [federation.Size]uint64 // for each reader
	nextToPrint uint64                  // earlier rounds have been printed
}

// Watch follows each server with a reader of its own until the run is over,
// records what they see and the run's start and end, and prints the progress.
func Watch(ctx context.Context, r *run.Run, recorder *history.Recorder, progress io.Writer) error {
	reading, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	w := &watcher{Run: r, timeline: r.Timeline(reading), recorder: recorder, progress: progress}
	for server := 1; server <= federation.Size; server++ {
		readers.Go(func() { w.read(reading, server) })
		if slices.ContainsFunc(r.Workload.Faults, func(f workload.Fault) bool {
			return slices.Contains(f.Servers, server) && !slices.Contains(workload.Hostile, f.Kind)
		}) {
			readers.Go(func() { w.question(reading, server) })
		}
	}
	start, first, err := w.timeline.AwaitStart(ctx)
	if err != nil {
		return err
	}
	recorder.Event(history.Event{
		Event: history.Start, T: history.Seconds(start), Round: first, Tables: string(r.Workload.Tables),
	})
	for i, c := range r.Workload.CPU {
		if on, _ := r.Workload.CPUSpan(i); wait.SleepUntil(ctx, start.Add(on)) {
			recorder.Event(history.Event{Event: history.CPU, ServerCPU: c.Servers, ClientCPU: c.Clients})
		}
	}
	select {
	case <-w.timeline.Ended:
	case <-ctx.Done():
		return ctx.Err()
	}
	last, _ := w.timeline.Last()
	for limit := time.Now().Add(r.GracePeriod()); !w.caughtUp(last, start) && time.Now().Before(limit); {
		time.Sleep(50 * time.Millisecond)
	}
	wait.SleepUntil(ctx, start.Add(r.Workload.Length()))
	stop()
	readers.Wait()
	recorder.Event(history.Event{Event: history.End, Round: last})
	return ctx.Err()
}

// caughtUp reports whether every server has served the last round, apart from servers whose fault
// will outlast the grace period.
func (w *watcher) caughtUp(last uint64, start time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	excused := map[int]bool{}
	for _, f := range w.Workload.Faults {
		if on, off := w.Workload.Span(f); on <= time.Since(start) && time.Since(start)+w.GracePeriod() < off {
			for _, server := range f.Servers {
				excused[server] = true
			}
		}
	}
	for i, next := range w.next {
		if next <= last && !excused[i+1] {
			return false
		}
	}
	return true
}

func (w *watcher) read(ctx context.Context, server int) {
	var terms [2]record.Terms // of the next even and the next odd round
	var lastKeys [federation.Size][]byte
	reader := bulletin.NewReader(w.Federation, w.Federation.Server(server).URL)
	// The reader stays with the seat, wherever its holder is.
	reader.Transport = rewritingTransport{w.Transport, func(req *http.Request) {
		if at, err := url.Parse(reader.Federation().Server(server).URL); err == nil {
			req.URL.Host = at.Host
		}
	}}
	for round, err := range reader.Follow(ctx, 0) {
		if err != nil {
			if ctx.Err() == nil {
				fmt.Fprintf(w.progress, "the reader of server %d stops: %v\n", server, err)
			}
			return
		}
		if last, known := w.timeline.Last(); known && round.Number > last {
			return
		}
		e := roundEvent(reader.Federation(), round, terms[round.Number%2])
		keys := terms[round.Number%2].SealingKeys
		e.NewKeys = !slices.EqualFunc(keys[:], lastKeys[:], bytes.Equal)
		e.Server, terms[round.Number%2], lastKeys = server, round.Next, keys
		w.recorder.Event(e)
		w.mu.Lock()
		w.next[server-1]++
		if e.Round == w.nextToPrint {
			w.nextToPrint++
			w.printProgress(e)
		}
		w.mu.Unlock()
	}
}

// question keeps asking a server for the newest round, often enough to catch it as it comes back.
func (w *watcher) question(ctx context.Context, server int) {
	for wait.Sleep(ctx, 100*time.Millisecond) {
		asked := history.Now()
		if round, err := w.newestRound(ctx, w.Federation.Server(server).URL); err == nil {
			w.recorder.Measure(history.Measurement{Answer: &history.Answer{Server: server, Asked: asked, Round: round}})
		}
	}
}

// newestRound reads the size of a server's checkpoint. That costs little, however large rounds are.
func (w *watcher) newestRound(ctx context.Context, site string) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, site+"/checkpoint", nil)
	if err != nil {
		return 0, err
	}
	response, err := w.Transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	note, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return 0, cmp.Or(err, errors.New(response.Status))
	}
	var origin string
	var size uint64
	_, err = fmt.Sscan(string(note), &origin, &size)
	return size - 1, err
}

// A rewritingTransport changes each request before it is sent.
type rewritingTransport struct {
	next    http.RoundTripper
	rewrite func(*http.Request)
}

func (d rewritingTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	d.rewrite(req)
	return d.next.RoundTrip(req)
}

func roundEvent(fed *federation.Federation, r *record.Round, terms record.Terms) history.Event {
	e := history.Event{
		Event: history.Round, T: history.Now(), Round: r.Number, Status: r.Outcome.Status(),
		Participants: r.Participants, Count: r.Count, Unrecovered: r.Unrecovered, Excluded: r.Convicted,
		Closed: history.Seconds(r.Closed), Signers: r.Signers(), Digest: r.Digest(fed),
		Capacity: terms.Capacity, Chance: float64(terms.Chance) / record.Certain,
	}
	if r.Outcome != record.Opening {
		e.Deadline = history.Seconds(terms.Deadline)
	}
	if r.Outcome != record.Published {
		e.Why = r.Outcome.String()
	}
	for _, post := range r.Posts {
		e.Posts = append(e.Posts, post.Text)
	}
	return e
}

func (w *watcher) printProgress(e history.Event) {
	stage := "warming up"
	if start, first, known := w.timeline.Start(); known && e.Round >= first && e.Why == history.Opening {
		stage = "a new era"
	} else if known && e.Round >= first {
		period := int((e.Deadline-history.Seconds(start))/w.Workload.PeriodS + 0.5)
		stage = fmt.Sprintf("period %d/%d", period, len(w.Workload.Posts))
		if period > len(w.Workload.Posts) {
			stage = "draining"
		}
	}
	outcome := fmt.Sprintf("%d posts", len(e.Posts))
	if e.Why != "" {
		outcome = "aborted: " + e.Why
	}
	if e.Unrecovered > 0 {
		outcome += fmt.Sprintf(", %d unrecovered", e.Unrecovered)
	}
	if len(e.Excluded) > 0 {
		outcome += fmt.Sprintf(", %d convicted", len(e.Excluded))
	}
	fmt.Fprintf(w.progress, "%-13s round %-3d %6d clients  %5.2f s after the close  %s\n",
		stage, e.Round, e.Participants, e.T-e.Closed, outcome)
}
