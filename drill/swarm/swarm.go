// Package swarm hosts a slice of a workload's clients in one process. Each is
// the real client, with its own keys, connection and fresh encryption; only its
// folder is in memory. Dropouts and thin uplinks happen to it from outside.
package swarm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/drill/attack"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/cputime"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	// MaxClients is the most that one process should host. A client that is
	// failing over has three connections, and a process may have 20,000 files. Under overload a
	// client wants all seven, and some of its dials then fail: see journal/bug-26-collapse.md.
	MaxClients = 5000
	// joinEvery spaces the clients' first connections, over all slices.
	joinEvery = 250 * time.Microsecond
)

type swarm struct {
	*run.Run
	timeline      *run.Timeline
	recorder      *history.Recorder
	members       map[int]*member // by index; fixed before any starts
	tabs          map[int]*tab    // likewise, for those in browsers
	interceptFrom *member         // the member whose submissions attackers replay
	fail          context.CancelCauseFunc

	up, down    atomic.Int64 // bytes since the last sample
	running     atomic.Int64 // clients
	unfinished  atomic.Int64 // posts handed over and not yet published
	intercepted atomic.Pointer[submission.Submission]

	mu      sync.Mutex
	uploads map[uint64]*history.Uploads
}

// Run plays the clients, attackers included, for which index % of == slice, until the run is over.
func Run(ctx context.Context, r *run.Run, slice, of int, recorder *history.Recorder) error {
	if slice < 0 || slice >= of {
		return fmt.Errorf("there is no slice %d of %d: slices count from 0", slice, of)
	}
	if least := Processes(r.Workload.Clients); of < least {
		return fmt.Errorf("a swarm hosts at most %d clients: use %d slices or more", MaxClients, least)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	s := &swarm{Run: r, timeline: r.Timeline(ctx), recorder: recorder, fail: cancel,
		members: map[int]*member{}, tabs: map[int]*tab{}, uploads: map[uint64]*history.Uploads{}}
	for index := slice; index < r.Workload.Clients; index += of {
		if index < r.Workload.Browsers {
			s.tabs[index] = &tab{swarm: s, index: index, posts: make(chan workload.Post, len(r.Plan.Posts))}
			continue
		}
		s.members[index] = &member{swarm: s, index: index, slow: r.Workload.IsSlow(index)}
		s.interceptFrom = cmp.Or(s.interceptFrom, s.members[index])
	}
	var background sync.WaitGroup
	background.Go(func() { s.sample(ctx) })
	background.Go(func() { s.playTabs(ctx) })
	for _, a := range r.Workload.Attackers() {
		if a.Index%of == slice {
			background.Go(func() { attack.Run(ctx, r, s.timeline, a, s.intercepted.Load, recorder) })
		}
	}
	err := s.play(ctx)
	cancel(nil)
	background.Wait()
	for _, m := range s.members {
		m.running.Wait()
	}
	s.recordMissed()
	for _, round := range slices.Sorted(maps.Keys(s.uploads)) {
		recorder.Measure(history.Measurement{Uploads: s.uploads[round]})
	}
	return err
}

// Processes returns the fewest swarms that can host so many clients.
func Processes(clients int) int { return (clients + MaxClients - 1) / MaxClients }

func (s *swarm) play(ctx context.Context) error {
	s.timeline.Terms(ctx, 2) // wait until the federation is open
	opened := time.Now()
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		if !wait.SleepUntil(ctx, opened.Add(time.Duration(index)*joinEvery)) {
			return context.Cause(ctx)
		}
		if err := s.members[index].join(ctx); err != nil {
			return err
		}
	}
	start, _, err := s.timeline.AwaitStart(ctx)
	if err != nil {
		return err
	}
	for _, a := range s.schedule(ctx) {
		select {
		case <-time.After(time.Until(start.Add(a.at))):
		case <-s.timeline.Ended: // clients that are still stopped come back now
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		a.do()
	}
	select {
	case <-s.timeline.Ended:
	case <-ctx.Done():
	}
	// The last round is out, but not every sender has seen it yet.
	limit := time.Now().Add(s.GracePeriod())
	for s.unfinished.Load() > 0 && time.Now().Before(limit) && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	return context.Cause(ctx)
}

type action struct {
	at time.Duration
	do func()
}

// schedule returns this slice's part of the plan, in order of time.
func (s *swarm) schedule(ctx context.Context) []action {
	var schedule []action
	for index, m := range s.members {
		for _, a := range s.Plan.Absences[index] {
			schedule = append(schedule, action{a.From, m.stop}, action{a.To, func() { m.start(ctx) }})
		}
	}
	for _, post := range s.Plan.Posts {
		if m := s.members[post.Client]; m != nil {
			schedule = append(schedule, action{post.At, func() { m.addPost(post) }})
		} else if t := s.tabs[post.Client]; t != nil {
			schedule = append(schedule, action{post.At, func() { t.addPost(post) }})
		}
	}
	slices.SortStableFunc(schedule, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	return schedule
}

// updateUploads changes the figures of a round.
func (s *swarm) updateUploads(round uint64, change func(*history.Uploads)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uploads[round] == nil {
		s.uploads[round] = &history.Uploads{Round: round}
	}
	change(s.uploads[round])
}

// recordMissed notes, once the clients have stopped, which of them were left out
// of a round though they ran all through its window and were not to drop out.
func (s *swarm) recordMissed() {
	start, first, _ := s.timeline.Start()
	last, ended := s.timeline.Last()
	for round := first; ended && round <= last; round++ {
		terms, _ := s.timeline.Terms(context.Background(), round) // known, since the round is out
		if terms.None() {
			continue // the round opens an era, and nobody takes part
		}
		closes := terms.Deadline.Sub(start)
		for index, m := range s.members {
			_, drops := s.Workload.Drops(index, int(round-first))
			// An absence is at least a period long, so it covers one end of a window.
			absent := s.Plan.Absent(index, closes-s.Workload.Period()) || s.Plan.Absent(index, closes)
			m.uplink.mu.Lock()
			if !drops && !absent && !m.uplink.receipts[round] {
				s.updateUploads(round, func(u *history.Uploads) { u.Missed = append(u.Missed, index) })
			}
			m.uplink.mu.Unlock()
		}
	}
}

func (s *swarm) sample(ctx context.Context) {
	last, lastCPU := time.Now(), cputime.Seconds()
	for more := true; more; {
		more = wait.SleepUntil(ctx, last.Add(s.SampleEvery()))
		cpu, now := cputime.Seconds(), time.Now()
		s.recorder.Measure(history.Measurement{Swarm: &history.SwarmSample{
			Seconds: now.Sub(last).Seconds(), Late: max(now.Sub(last)-s.SampleEvery(), 0).Seconds(),
			Running: int(s.running.Load()), CPU: cpu - lastCPU,
			Up: float64(s.up.Swap(0)), Down: float64(s.down.Swap(0)),
		}})
		last, lastCPU = now, cpu
	}
}
