// Package keeper supervises one server of a drill. The keeper runs the server as a real process,
// and restarts it as a service manager would. It also inflicts the workload's faults from outside,
// and measures the server's costs.
package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/quota"
	"github.com/lanternwall/lanternwall/drill/relay"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// restartAfter is how long a server that ended by itself stays down.
const restartAfter = time.Second

// A keeper's fields belong to the goroutine of Run, except for the processes, which the sampler
// and the quota also use.
type keeper struct {
	*run.Run
	number   int
	recorder *history.Recorder
	process  localnet.Process
	newcomer localnet.Process // the server's replacement, if the workload has one

	stopMu sync.Mutex // so that the quota never resumes a server that a fault has paused
	paused bool       // guarded by stopMu

	clients, peers relay.Gate
	active         []string  // the kind of each active fault, so a kind may repeat
	started        bool      // the server was started, and the keeper has not killed it
	restartAt      time.Time // the earliest time for a restart
}

// Run keeps server n, from the given lanternwall-drill program, until ctx ends or the
// run is well over. The server's output is appended to the file log.
func Run(ctx context.Context, r *run.Run, n int, program, log string, recorder *history.Recorder) error {
	if n < 1 || n > 7 {
		return fmt.Errorf("there is no server %d: they are numbered 1 to 7", n)
	}
	k := &keeper{Run: r, number: n, recorder: recorder}
	k.process.Path, k.process.Log = program, log
	k.process.Args = []string{"server", "--home", r.Home(n)}
	if len(r.Workload.FaultsOf(n, inProcessKinds...)) > 0 {
		k.process.Args = []string{"bent", "--run", r.Dir, "--server", strconv.Itoa(n)}
	} else if len(r.Builds) > 0 {
		k.process.Path = r.Builds[0]
	}
	recorder.Measure(history.Measurement{Machine: measureMachine()})

	ctx, cancel := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	defer sampling.Wait()
	defer cancel()
	defer k.process.Kill() // the server may be paused, and has nothing to save
	defer k.newcomer.Kill()
	sampling.Go(func() { k.sample(ctx) })
	if err := cmp.Or(k.startRelays(ctx), k.startNewcomer()); err != nil {
		return err
	}
	timeline := r.Timeline(ctx)
	sampling.Go(func() { quota.Enforce(ctx, r, timeline, &k.process, workload.CPU.OfServers, k.starve) })
	for _, replacement := range r.Workload.Replacements {
		go k.vote(ctx, timeline, replacement)
	}
	sampling.Go(func() { k.giveWord(ctx, timeline) })
	return k.keep(ctx, timeline)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (k *keeper) startRelays(ctx context.Context) error {
	var limiter *relay.Limiter
	if thin := k.Workload.Thin; thin.Server == k.number {
		limiter = relay.NewLimiter(thin.MbitS)
	}
	for _, d := range k.RelayRoutes(k.number) {
		r := relay.Relay{From: d.From, To: d.To, RTT: d.RTT, Gate: &k.peers}
		switch {
		case !d.BetweenServers:
			r.Gate = &k.clients
		case d.Outbound:
			r.Downstream = limiter
		default:
			r.Upstream = limiter
		}
		if err := r.Start(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (k *keeper) keep(ctx context.Context, timeline *run.Timeline) error {
	var (
		schedule       []action
		exit           <-chan time.Time
		started, ended = timeline.Started, timeline.Ended
		tick           = time.NewTicker(20 * time.Millisecond)
	)
	defer tick.Stop()
	err := k.applyFaults()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-exit:
			return nil
		case <-started:
			start, _, _ := timeline.Start()
			schedule, started = k.schedule(start), nil
		case <-ended:
			exit, ended = time.After(k.GracePeriod()+5*time.Second), nil
		case now := <-tick.C:
			for ; err == nil && len(schedule) > 0 && !now.Before(schedule[0].at); schedule = schedule[1:] {
				err = schedule[0].do()
			}
			err = cmp.Or(err, k.supervise())
		}
	}
	return err
}

// supervise notices a server that has ended by itself, and restarts it.
func (k *keeper) supervise() error {
	if k.started && !k.process.Running() {
		how := cmp.Or(k.process.Wait(), errors.New("exit status 0"))
		k.recorder.Measure(history.Measurement{Exit: &history.Exit{Server: k.number, How: how.Error()}})
		k.started, k.restartAt = false, time.Now().Add(restartAfter)
	}
	if !k.started && !k.isDown() && time.Now().After(k.restartAt) {
		return k.applyFaults()
	}
	return nil
}

func (k *keeper) hasFault(kinds ...string) bool {
	return slices.ContainsFunc(k.active, func(kind string) bool { return slices.Contains(kinds, kind) })
}

func (k *keeper) isDown() bool { return k.hasFault("kill", "wipe", "rollback", "upgrade") }

// applyFaults brings the server and its surroundings into the state that the active
// faults call for. Working from that set lets faults overlap in any way.
func (k *keeper) applyFaults() error {
	k.clients.Set(k.hasFault("cut"))
	k.peers.Set(k.hasFault("cut", "cut-peers"))
	if k.isDown() {
		k.started = false
		k.process.Kill()
		return nil
	}
	if len(k.Workload.FaultsOf(k.number, inProcessKinds...)) > 0 {
		if err := durable.WriteFile(activeFile(k.Run, k.number), []byte(strings.Join(k.active, "\n"))); err != nil {
			return err
		}
	}
	if !k.started {
		if err := k.process.Start(); err != nil {
			return err
		}
		k.started = true
	}
	if len(k.Workload.FaultsOf(k.number, "full-disk", "pause")) == 0 {
		return nil
	}
	return errors.Join(fillDisk(&k.process, k.hasFault("full-disk")), k.pause(k.hasFault("pause")))
}

// pause stops the server until further notice, or resumes it.
func (k *keeper) pause(paused bool) error {
	k.stopMu.Lock()
	defer k.stopMu.Unlock()
	k.paused = paused
	return pause(&k.process, paused)
}

// starve stops the server while it is over its quota.
func (k *keeper) starve(over bool) {
	k.stopMu.Lock()
	defer k.stopMu.Unlock()
	quota.Stop(&k.process, over || k.paused)
}

type action struct {
	at time.Time
	do func() error
}

// schedule lists what is to be done to the server, in order of time. A keeper
// that is itself restarted during a run leaves out the faults that are over.
func (k *keeper) schedule(start time.Time) []action {
	var schedule []action
	for i, f := range k.Workload.Faults {
		on, off := k.Workload.Span(f)
		if !slices.Contains(f.Servers, k.number) || time.Since(start) > off+k.Workload.Period() {
			continue
		}
		oldDisk := filepath.Join(k.Home(k.number), "data-before-fault-"+strconv.Itoa(i+1))
		if f.Kind == "rollback" {
			copyAt := start.Add(on - k.Workload.Periods(2))
			schedule = append(schedule, action{copyAt, func() error { return k.copyDisk(oldDisk) }})
		}
		schedule = append(schedule,
			action{start.Add(on), func() error { return k.beginFault(f.Kind, oldDisk) }},
			action{start.Add(off), func() error { return k.endFault(f.Kind) }})
	}
	slices.SortStableFunc(schedule, func(a, b action) int { return a.at.Compare(b.at) })
	return schedule
}

func (k *keeper) dataDir() string { return filepath.Join(k.Home(k.number), homedir.DataDir) }

func (k *keeper) beginFault(kind, oldDisk string) error {
	k.recorder.Event(history.Event{Event: history.Fault, Servers: []int{k.number}, Kind: kind, State: "on"})
	if kind == "upgrade" {
		k.upgrade()
	}
	k.active = append(k.active, kind)
	err := k.applyFaults()
	if err == nil && (kind == "wipe" || kind == "rollback") {
		err = os.RemoveAll(k.dataDir())
	}
	if err == nil && kind == "rollback" {
		err = os.Rename(oldDisk, k.dataDir())
	}
	return err
}

// upgrade stops the server as a service manager would, and installs the new build. A server with
// any of the inProcessKinds can run only the drill's program, and restarts with that.
func (k *keeper) upgrade() {
	k.process.Stop()
	if err := k.process.Wait(); k.started && err != nil {
		k.recorder.Measure(history.Measurement{Exit: &history.Exit{Server: k.number, How: err.Error()}})
	}
	if k.process.Path == k.Builds[0] {
		k.process.Path = k.Builds[1]
	}
}

func (k *keeper) endFault(kind string) error {
	i := slices.Index(k.active, kind)
	k.active = slices.Delete(k.active, i, i+1)
	err := k.applyFaults()
	k.recorder.Event(history.Event{Event: history.Fault, Servers: []int{k.number}, Kind: kind, State: "off"})
	return err
}

// copyDisk copies the data folder as it is at one instant, as a snapshot of a
// disk would. For that the server is stopped while the copy takes.
func (k *keeper) copyDisk(to string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(k.dataDir(), 0o700), k.pause(true)); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(to, os.DirFS(k.dataDir())), k.pause(k.hasFault("pause")))
}
