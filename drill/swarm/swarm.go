// Package swarm hosts a slice of a workload's clients in one process. Each is
// the real client, with its own keys, connection and fresh encryption; only its
// folder is in memory. Dropouts and thin uplinks happen to it from outside.
package swarm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternwall/lanternwall/drill/attack"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/cputime"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	// joinEvery spaces the clients' first connections, over all slices.
	joinEvery = 250 * time.Microsecond
	// joinEveryOnACore also spaces those of a large crowd, so that one round does not get all their dealings.
	joinEveryOnACore = 20 * time.Millisecond
)

type swarm struct {
	*run.Run
	timeline       *run.Timeline
	recorder       *history.Recorder
	members        map[int]*member // by index; fixed before any starts
	tabs           map[int]*tab    // likewise, for those in browsers
	interceptFrom  *member         // the member whose submissions attackers replay
	federationFile []byte
	fail           context.CancelCauseFunc

	turnstile turnstile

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
	if least := r.FewestSwarms(); of < least {
		return fmt.Errorf("a swarm hosts at most %d clients: use %d slices or more", run.SwarmSize, least)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	s := &swarm{Run: r, timeline: r.Timeline(ctx), recorder: recorder, fail: cancel, federationFile: r.Federation.Marshal(),
		members: map[int]*member{}, tabs: map[int]*tab{}, uploads: map[uint64]*history.Uploads{}}
	if s.isLarge() && !r.Workload.Limits(workload.CPU.OfClients) { // a workload that starves its clients means to
		s.turnstile = make(turnstile, 32)
	}
	absences := r.Workload.Absences()
	for index := slice; index < r.Workload.Clients; index += of {
		if index < r.Workload.Browsers {
			s.tabs[index] = &tab{swarm: s, index: index, posts: make(chan workload.Post, len(r.Plan.Posts))}
			continue
		}
		s.members[index] = &member{swarm: s, index: index, slow: r.Workload.IsSlow(index), absences: absences[index]}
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
	s.recordRounds()
	return err
}

// isLarge reports whether the crowd could swamp its own machines: it fills many swarms, and no enrolment holds it back.
func (s *swarm) isLarge() bool { return s.Enrolled && s.FewestSwarms() > 2 }

func (s *swarm) play(ctx context.Context) error {
	s.timeline.Terms(ctx, 2) // wait until the federation is open
	opened, gap := time.Now(), joinEvery
	if s.isLarge() {
		gap = max(gap, joinEveryOnACore/time.Duration(runtime.NumCPU()*max(len(s.ClientHosts), 1)))
	}
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		if index >= s.Workload.Arrived(0) {
			break
		}
		if !wait.SleepUntil(ctx, opened.Add(time.Duration(index)*gap)) {
			return context.Cause(ctx)
		}
		s.members[index].start(ctx)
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
	for _, m := range s.members {
		for _, a := range m.absences {
			if !a.Initial() {
				schedule = append(schedule, action{a.From, m.stop})
			}
			if !a.Final() {
				schedule = append(schedule, action{a.To, func() { m.start(ctx) }})
			}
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
		s.uploads[round] = &history.Uploads{Round: round, Waits: map[int]int{}, InVain: map[int][]history.Sending{}}
	}
	change(s.uploads[round])
}

func (s *swarm) sample(ctx context.Context) {
	last, lastCPU := time.Now(), cputime.Seconds()
	for more := true; more; {
		more = wait.SleepUntil(ctx, last.Add(s.SampleEvery()))
		cpu, now := cputime.Seconds(), time.Now()
		s.recorder.Measure(history.Measurement{Swarm: &history.SwarmSample{
			Seconds: now.Sub(last).Seconds(), Late: max(now.Sub(last)-s.SampleEvery(), 0).Seconds(),
			Running: int(s.running.Load()), CPU: cpu - lastCPU, RSS: residentBytes(),
			Up: float64(s.up.Swap(0)), Down: float64(s.down.Swap(0)),
		}})
		last, lastCPU = now, cpu
	}
}

// residentBytes returns this process's memory, or zero where the system does not tell.
func residentBytes() float64 {
	self, _ := procfs.Self()
	stat, _ := self.Stat()
	return float64(stat.ResidentMemory())
}
