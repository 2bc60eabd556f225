// Package keeper supervises one server of a drill, and its fronts. The keeper runs them as real processes,
// and restarts them as a service manager would. It also inflicts the workload's faults from outside,
// and measures their costs. A server has a keeper on each of its machines.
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
	host     string
	recorder *history.Recorder
	children []*child
	server   *child           // the first of them, or nil on a machine that has only fronts
	newcomer localnet.Process // the server's replacement, if the workload has one

	stopMu sync.Mutex // so that the quota never resumes a child that a fault has paused

	clients, peers relay.Gate
	active         []string // the kind of each active fault, so a kind may repeat
}

// Run keeps what server n has on one machine, until ctx ends or the run is well over. An empty host means the
// server's own. The processes run the given lanternwall-drill program, and their output goes to files in logs.
func Run(ctx context.Context, r *run.Run, n int, host, program, logs string, recorder *history.Recorder) error {
	if n < 1 || n > 7 {
		return fmt.Errorf("there is no server %d: they are numbered 1 to 7", n)
	}
	k := &keeper{Run: r, number: n, host: cmp.Or(host, r.Addresses.Hosts[n-1]), recorder: recorder}
	if k.addChildren(program, logs); len(k.children) == 0 {
		return fmt.Errorf("server %d has nothing on the machine %q: spell it as it was given to prepare", n, host)
	}

	ctx, cancel := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	defer sampling.Wait()
	defer cancel()
	defer k.newcomer.Kill()
	for _, c := range k.children {
		defer c.Kill() // it may be paused, and has nothing to save
		sampling.Go(func() { k.sample(ctx, c) })
	}
	timeline := r.Timeline(ctx)
	sampling.Go(func() { quota.Enforce(ctx, r, timeline, k.processes(), workload.CPU.OfServers, k.starve) })
	if k.server != nil {
		recorder.Measure(history.Measurement{Machine: measureMachine()})
		if err := cmp.Or(k.startRelays(ctx), k.startNewcomer()); err != nil {
			return err
		}
		for _, replacement := range r.Workload.Replacements {
			go k.vote(ctx, timeline, replacement)
		}
		sampling.Go(func() { k.giveWord(ctx, timeline) })
	}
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
			err = cmp.Or(err, k.supervise(started != nil))
		}
	}
	return err
}

// supervise notices a child that has ended by itself, and restarts it. In the warm-up that ends the run at once.
func (k *keeper) supervise(warmingUp bool) error {
	due := false
	for _, c := range k.children {
		if c.started && !c.Running() {
			k.recordExit(c, cmp.Or(c.Wait(), errors.New("exit status 0")))
			if warmingUp {
				return fmt.Errorf("a process has ended before the run began: see %s", c.Log)
			}
			c.started, c.restartAt = false, time.Now().Add(restartAfter)
		}
		due = due || !c.started && !k.isDown(c) && time.Now().After(c.restartAt)
	}
	if due {
		return k.applyFaults()
	}
	return nil
}

func (k *keeper) recordExit(c *child, how error) {
	k.recorder.Measure(history.Measurement{Exit: &history.Exit{Server: k.number, Front: c.front, How: how.Error()}})
}

func (k *keeper) hasFault(kinds ...string) bool {
	return slices.ContainsFunc(k.active, func(kind string) bool { return slices.Contains(kinds, kind) })
}

// applyFaults brings the children and their surroundings into the state that the active
// faults call for. Working from that set lets faults overlap in any way.
func (k *keeper) applyFaults() error {
	k.clients.Set(k.hasFault("cut"))
	k.peers.Set(k.hasFault("cut", "cut-peers"))
	for _, c := range k.children {
		if k.isDown(c) {
			c.Signal(os.Kill) // all at once, since a large process is slow to go
		}
	}
	var err error
	if k.isToHave(inProcessKinds...) {
		err = durable.WriteFile(activeFile(k.Run, k.number, k.host), []byte(strings.Join(k.active, "\n")))
	}
	for _, c := range k.children {
		err = cmp.Or(err, k.applyFaultsTo(c))
	}
	return err
}

func (k *keeper) applyFaultsTo(c *child) error {
	if k.isDown(c) {
		c.started = false
		c.Kill()
		return nil
	}
	if !c.started {
		if err := c.Start(); err != nil {
			return err
		}
		c.started = true
	}
	var err error
	if c == k.server && k.isToHave("full-disk") {
		err = fillDisk(&c.Process, k.hasFault("full-disk"))
	}
	return errors.Join(err, k.pause(c, k.isPaused(c)))
}

// pause stops a child until further notice, or resumes it.
func (k *keeper) pause(c *child, paused bool) error {
	k.stopMu.Lock()
	defer k.stopMu.Unlock()
	if !paused && !c.paused {
		return nil
	}
	c.paused = paused
	return pause(&c.Process, paused)
}

// starve stops the children while they are over their quota.
func (k *keeper) starve(over bool) {
	k.stopMu.Lock()
	defer k.stopMu.Unlock()
	for _, c := range k.children {
		quota.Stop(&c.Process, over || c.paused)
	}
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
		if f.Kind == "rollback" && k.server != nil {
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
	k.recordFault(kind, "on")
	if kind == "upgrade" {
		k.upgrade()
	}
	k.active = append(k.active, kind)
	err := k.applyFaults()
	if err == nil && k.server != nil && (kind == "wipe" || kind == "rollback") {
		err = os.RemoveAll(k.dataDir())
	}
	if err == nil && k.server != nil && kind == "rollback" {
		err = os.Rename(oldDisk, k.dataDir())
	}
	return err
}

// recordFault tells the history of a fault, once for all the server's machines.
func (k *keeper) recordFault(kind, state string) {
	if k.server != nil {
		k.recorder.Event(history.Event{Event: history.Fault, Servers: []int{k.number}, Kind: kind, State: state})
	}
}

// upgrade stops the children as a service manager would, and installs the new build. One that is
// bent can run only the drill's program, and restarts with that.
func (k *keeper) upgrade() {
	for _, c := range k.children {
		c.Stop()
		if err := c.Wait(); c.started && err != nil {
			k.recordExit(c, err)
		}
		if c.Path == k.Builds[0] {
			c.Path = k.Builds[1]
		}
	}
}

func (k *keeper) endFault(kind string) error {
	i := slices.Index(k.active, kind)
	k.active = slices.Delete(k.active, i, i+1)
	err := k.applyFaults()
	k.recordFault(kind, "off")
	return err
}

// copyDisk copies the data folder as it is at one instant, as a snapshot of a
// disk would. For that the server is stopped while the copy takes.
func (k *keeper) copyDisk(to string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(k.dataDir(), 0o700), k.pause(k.server, true)); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(to, os.DirFS(k.dataDir())), k.pause(k.server, k.isPaused(k.server)))
}
