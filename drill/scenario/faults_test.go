package scenario

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A fault lasts from the start to the end, unless during or from says otherwise.
type fault struct {
	kind    string
	servers []int // that the checker counts as faulty meanwhile
	away    []int // clients that it expects in no round meanwhile
	on, off time.Duration

	backUp   func(*world) // if set, is done at backUpAt
	backUpAt time.Duration
	begin    func(*world) (end func())
}

const forever = 1000 * time.Hour

func newFault(kind string, servers []int, begin func(*world) func()) fault {
	return fault{kind: kind, servers: servers, off: forever, begin: begin}
}

// Times are in periods. Period 1 is from 1 to 2, and its round's deadline is at 2.
func moment(periods float64) time.Duration { return time.Duration((periods - 1) * float64(period)) }

func (f fault) from(on float64) fault {
	f.on = moment(on)
	return f
}

func (f fault) during(on, off float64) fault {
	f.on, f.off = moment(on), moment(off)
	return f
}

// planned returns the fault as a workload lists it.
func (f fault) planned() workload.Fault {
	return workload.Fault{
		Kind: f.kind, Servers: f.servers, Period: int(f.on/period) + 1,
		At: float64(f.on%period) / float64(period), ForS: new((f.off - f.on).Seconds()),
	}
}

func (f fault) steps(w *world) (steps []step) {
	if f.backUp != nil {
		steps = append(steps, step{f.backUpAt, func() { f.backUp(w) }})
	}
	var end, noteEnd func()
	steps = append(steps, step{f.on, func() {
		noteEnd = each(f.servers, func(n int) func() { return w.machines[n].note(f.kind) })
		end = f.begin(w)
	}})
	if f.off < forever {
		steps = append(steps, step{f.off, func() { end(); noteEnd() }})
	}
	return steps
}

// each begins something for each number, and returns what ends it for all.
func each(numbers []int, begin func(int) (end func())) (end func()) {
	var ends []func()
	for _, n := range numbers {
		ends = append(ends, begin(n))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func ofServers(kind string, servers []int, begin func(*machine) func()) fault {
	return newFault(kind, servers, func(w *world) func() {
		return each(servers, func(n int) func() { return begin(w.machines[n]) })
	})
}

func ofClients(clients []int, begin func(*member) func()) fault {
	return newFault("", nil, func(w *world) func() {
		return each(clients, func(i int) func() { return begin(w.members[i]) })
	})
}

func ofLinks(kind string, faulty []int, t trouble) fault {
	return newFault(kind, faulty, func(w *world) func() { return w.network.add(t) })
}

// Faults of servers.

var all = []int{1, 2, 3, 4, 5, 6, 7}

func kill(servers ...int) fault { return ofServers("kill", servers, (*machine).kill) }

func (m *machine) dataDir() string { return filepath.Join(m.Home(m.number), homedir.DataDir) }

// wipe kills servers, and empties their disks.
func wipe(servers ...int) fault { return lose("", servers...) }

// lose kills servers, and deletes a folder of their data.
func lose(folder string, servers ...int) fault {
	return ofServers("wipe", servers, func(m *machine) func() {
		restart := m.kill()
		if err := os.RemoveAll(filepath.Join(m.dataDir(), folder)); err != nil {
			m.t.Fatal(err)
		}
		return restart
	})
}

// oldDisk kills a server, and gives it its disk as it was at an earlier time.
func oldDisk(server int, asOf float64) fault {
	f := ofServers("rollback", []int{server}, func(m *machine) func() {
		restart := m.kill()
		m.restoreDisk()
		return restart
	})
	f.backUpAt, f.backUp = moment(asOf), func(w *world) {
		synctest.Wait()
		w.machines[server].restoreDisk = snapshot(w.machines[server].dataDir())
	}
	return f
}

// wrongClock sets servers' clocks ahead, or back if by is negative.
func wrongClock(by time.Duration, servers ...int) fault {
	return ofServers("skew", servers, func(m *machine) func() {
		m.setSkew(by)
		return func() { m.setSkew(0) }
	})
}

// A treachery is a kind of attack of package traitor. Those that flood are left to the drills: they open
// real sockets, and virtual time has no shortage of CPU.
type treachery string

const (
	lie        treachery = traitor.Lie
	equivocate treachery = traitor.Equivocate
	withhold   treachery = traitor.Withhold
	censor     treachery = traitor.Censor
	frame      treachery = traitor.Frame
	obstruct   treachery = traitor.Obstruct
)

func (t treachery) by(servers ...int) fault {
	return newFault(string(t), servers, func(*world) func() { return func() {} })
}

// Faults of the network.

func (l link) touches(servers []int) bool {
	return slices.Contains(servers, int(l.from)) || slices.Contains(servers, int(l.to))
}

func (l link) joins(some, others []int) bool {
	return l.from.isServer() && l.touches(some) && l.touches(others)
}

func (l link) ofClients(clients []int) bool { return slices.Contains(clients, int(l.from-firstClient)) }

// cut silences all of some servers' links.
func cut(servers ...int) fault {
	return ofLinks("cut", servers, trouble{silent: true, affects: func(l link) bool { return l.touches(servers) && l.port != localnet.Private }})
}

// cutPeers leaves servers their clients and readers.
func cutPeers(servers ...int) fault {
	return ofLinks("cut-peers", servers, trouble{silent: true, affects: func(l link) bool { return l.from.isServer() && l.touches(servers) }})
}

// cutLinks silences the links between two groups of servers. The first counts as faulty.
func cutLinks(faulty, others []int) fault {
	return ofLinks("links", faulty, trouble{silent: true, affects: func(l link) bool { return l.joins(faulty, others) }})
}

// slowLinks delays those links.
func slowLinks(delay time.Duration, faulty, others []int) fault {
	return ofLinks("links", faulty, trouble{delay: delay, affects: func(l link) bool { return l.joins(faulty, others) }})
}

// resets ends every connection to one of the ports, again and again. No server counts as faulty.
func resets(port localnet.Port, every time.Duration) fault {
	return newFault("", nil, func(w *world) func() {
		ctx, stop := context.WithCancel(w.ctx)
		w.background.Go(func() {
			for wait.Sleep(ctx, every) {
				w.network.add(trouble{broken: true, affects: func(l link) bool { return l.port == port }})()
			}
		})
		return stop
	})
}

// silentPorts makes servers deaf to clients, without their knowing it.
func silentPorts(servers ...int) fault {
	return ofLinks("silent-port", servers, trouble{silent: true, affects: func(l link) bool { return l.port == localnet.Clients && l.touches(servers) }})
}

// Faults of clients. No server counts as faulty.

// clients returns the first so many.
func clients(n int) (indexes []int) {
	for i := range n {
		indexes = append(indexes, i)
	}
	return indexes
}

// herded has the other servers refuse every client, for the end of period 1. So these are the entries in period 2.
func herded(to ...int) fault {
	others := func(l link) bool { return l.from >= firstClient && !l.touches(to) }
	return ofLinks("", nil, trouble{broken: true, affects: others}).during(1.85, 2)
}

// besieged keeps clients from all servers. That takes a hostile network, so it counts as an outage.
func besieged(clients []int) fault {
	f := ofLinks("siege", all, trouble{silent: true, affects: func(l link) bool { return l.ofClients(clients) }})
	f.away = clients
	return f
}

func slowLine(delay time.Duration, clients []int) fault {
	return ofLinks("", nil, trouble{delay: delay, affects: func(l link) bool { return l.ofClients(clients) }})
}

func wrongClientClock(by time.Duration, clients []int) fault {
	return ofClients(clients, func(m *member) func() {
		m.setSkew(by)
		return func() { m.setSkew(0) }
	})
}

func stopped(clients []int) fault {
	f := ofClients(clients, func(m *member) func() {
		m.stop()
		return m.start
	})
	f.away = clients
	return f
}

// withBackups has a fault of clients copy their folders at an earlier time.
func withBackups(clients []int, asOf float64, begin func(*member) func()) fault {
	f := ofClients(clients, begin)
	f.backUpAt, f.backUp = moment(asOf), func(w *world) {
		for _, i := range clients {
			w.members[i].backup = w.members[i].folder.copy()
		}
	}
	return f
}

// restored stops clients, and starts them again on old folders.
func restored(clients []int, asOf float64) fault {
	return withBackups(clients, asOf, func(m *member) func() {
		m.stop()
		m.folder = m.backup
		return m.start
	})
}

// copied runs a second client beside each, on an old folder.
func copied(clients []int, asOf float64) fault {
	return withBackups(clients, asOf, func(m *member) func() {
		m.mu.Lock()
		m.hasCopy = true
		m.mu.Unlock()
		_, stop := m.run(m.backup)
		return stop
	})
}
