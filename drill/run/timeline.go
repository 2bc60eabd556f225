package run

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// A Timeline tells a part of the drill where the run stands. It is a function
// of the co-signed rounds, so all parts agree on it without a coordinator.
//
// Period 1 is the window of round N+2, where N is the first round in which the
// Setup's Ready clients took part: N's record carries that window. The last
// round is the first, from the last period on, after which every planned post is
// out or the drain is over. If rounds stop coming, the clock ends the run.
type Timeline struct {
	// Started and Ended are closed when the start and the last round are known.
	// The start is known up to a period before it comes.
	Started, Ended chan struct{}

	run *Run

	mu      sync.Mutex
	changed wait.Signal // broadcast at every round
	next    uint64
	terms   map[uint64]record.Terms
	start   time.Time
	first   uint64
	last    uint64
	missing map[string]int // planned texts that are not out yet
}

// Timeline follows the bulletin until ctx ends.
func (r *Run) Timeline(ctx context.Context) *Timeline {
	t := r.newTimeline()
	go func() {
		for round, err := range r.Reader().Follow(ctx, 0) {
			if err == nil {
				t.observe(round)
			}
		}
	}()
	go func() {
		start, _, err := t.AwaitStart(ctx)
		if err == nil && wait.SleepUntil(ctx, t.drainEnd(start).Add(r.Workload.Periods(3))) {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.end()
		}
	}()
	return t
}

func (r *Run) newTimeline() *Timeline {
	t := &Timeline{
		Started: make(chan struct{}), Ended: make(chan struct{}),
		run: r, terms: map[uint64]record.Terms{}, missing: map[string]int{},
	}
	for _, post := range r.Plan.Posts {
		t.missing[post.Text]++
	}
	return t
}

func (t *Timeline) drainEnd(start time.Time) time.Time {
	w := t.run.Workload
	return start.Add(w.Length() + w.Periods(w.Drain))
}

func (t *Timeline) observe(r *record.Round) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.next = r.Number + 1
	t.terms[r.Number+2] = r.Next
	t.changed.Broadcast()

	w := t.run.Workload
	if t.start.IsZero() {
		if r.Participants >= t.run.Ready {
			t.start, t.first = r.Next.Deadline.Add(-w.Period()), r.Number+2
			close(t.Started)
		}
		return
	}
	for _, post := range r.Posts {
		t.missing[post.Text]--
		if t.missing[post.Text] <= 0 {
			delete(t.missing, post.Text)
		}
	}
	deadline := t.terms[r.Number].Deadline
	if !deadline.Before(t.start.Add(w.Length())) && len(t.missing) == 0 || !deadline.Before(t.drainEnd(t.start)) {
		t.end()
	}
}

func (t *Timeline) end() {
	if !isClosed(t.Ended) {
		t.last = t.next - 1
		close(t.Ended)
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Start returns when period 1 begins and which round it fills, if that is known.
func (t *Timeline) Start() (start time.Time, round uint64, known bool) {
	if !isClosed(t.Started) {
		return time.Time{}, 0, false
	}
	return t.start, t.first, true
}

// NextRound returns the first round that has not been read.
func (t *Timeline) NextRound() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.next
}

// Last returns the run's last round, if that is known.
func (t *Timeline) Last() (round uint64, known bool) {
	if !isClosed(t.Ended) {
		return 0, false
	}
	return t.last, true
}

// AwaitStart waits until the start is known. It gives up if the crowd has not
// gathered after many rounds.
func (t *Timeline) AwaitStart(ctx context.Context) (start time.Time, round uint64, err error) {
	timeout := 5*time.Minute + t.run.Workload.Periods(20)
	select {
	case <-t.Started:
		return t.start, t.first, nil
	case <-ctx.Done():
		return start, 0, context.Cause(ctx)
	case <-time.After(timeout):
		return start, 0,
			fmt.Errorf("no round had %d participants within %v: see the logs of the servers and the swarms",
				t.run.Ready, timeout)
	}
}

// Terms waits for the terms of a round from 2 on. It returns false if ctx ends first.
func (t *Timeline) Terms(ctx context.Context, round uint64) (terms record.Terms, known bool) {
	lookUp := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		terms, known = t.terms[round]
		return known
	}
	if !lookUp() { // terms that are known are returned even if ctx has ended
		t.changed.Await(ctx, lookUp)
	}
	return terms, known
}

// GracePeriod is how long clients and readers may go on after the last round is known, to see that
// round for themselves.
func (r *Run) GracePeriod() time.Duration { return max(r.Workload.Periods(2), 10*time.Second) }

// SampleEvery is how often the parts measure their costs.
func (r *Run) SampleEvery() time.Duration { return max(r.Workload.Period()/15, 500*time.Millisecond) }
