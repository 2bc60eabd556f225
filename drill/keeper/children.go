package keeper

import (
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// A child is the server's own process, or one of its fronts.
type child struct {
	localnet.Process
	front int // its number, or 0 for the server

	started   bool      // it was started, and the keeper has not killed it
	restartAt time.Time // the earliest time for a restart
	paused    bool      // by a fault; guarded by the keeper's stopMu
}

// addChildren lists what the keeper runs on its machine, the server first. Each runs the command that
// operators run, unless the workload needs it bent.
func (k *keeper) addChildren(program, logs string) {
	add := func(front int, name string, bent bool, args ...string) *child {
		c := &child{front: front}
		c.Path, c.Args, c.Log = program, args, filepath.Join(logs, name+".log")
		if bent {
			c.Args = []string{"bent", "--run", k.Dir, "--server", strconv.Itoa(k.number), "--front", strconv.Itoa(front)}
		} else if len(k.Builds) > 0 {
			c.Path = k.Builds[0]
		}
		k.children = append(k.children, c)
		return c
	}
	name := "server" + strconv.Itoa(k.number)
	if k.host == k.Addresses.Hosts[k.number-1] {
		k.server = add(0, name, k.Enrolled || k.isToHave(inProcessKinds...), "server", "--home", k.Home(k.number))
	}
	for _, f := range k.Fronts(k.number) {
		if f.Host == k.host {
			add(f.Number, fmt.Sprintf("%s-front%d", name, f.Number), k.isToHave(workload.Hostile...), "front", "run", f.File)
		}
	}
}

// isToHave reports whether the workload gives the server a fault of any of the kinds, at any time.
func (k *keeper) isToHave(kinds ...string) bool {
	return len(k.Workload.FaultsOf(k.number, kinds...)) > 0
}

func (k *keeper) processes() (all []*localnet.Process) {
	for _, c := range k.children {
		all = append(all, &c.Process)
	}
	return all
}

// isDown reports whether the active faults have a child killed.
func (k *keeper) isDown(c *child) bool {
	return k.hasFault("kill", "wipe", "rollback", "upgrade") || c != k.server && k.hasFault("kill-fronts")
}

// isPaused reports whether they have it stopped. That is how a front is cut off, since no relay could hold its connections.
func (k *keeper) isPaused(c *child) bool {
	return k.hasFault("pause") || c != k.server && k.hasFault("cut")
}
