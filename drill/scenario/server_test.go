package scenario

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A machine runs one server. Only the goroutine that plays the scenario starts and stops it.
type machine struct {
	*world
	number int
	downs  int    // how many faults keep it down
	stop   func() // nil while it is down

	restoreDisk func() // see oldDisk

	mu     sync.Mutex
	active []string // the kinds of its faults
	skew   time.Duration
}

func (m *machine) has(kind string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Contains(m.active, kind)
}

// note tells the checker of a fault, and so does what it returns of the fault's end.
func (m *machine) note(kind string) (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.active = append(m.active, kind)
	m.recorder.Event(history.Event{Event: history.Fault, Servers: []int{m.number}, Kind: kind, State: "on"})
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		i := slices.Index(m.active, kind)
		m.active = slices.Delete(m.active, i, i+1)
		m.recorder.Event(history.Event{Event: history.Fault, Servers: []int{m.number}, Kind: kind, State: "off"})
	}
}

func (m *machine) now() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Now().Add(m.skew)
}

func (m *machine) setSkew(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.skew = d
}

func (m *machine) start() {
	ctx, cancel := context.WithCancel(m.ctx)
	config := must.Get(server.Load(m.Home(m.number)))
	config.Logger = slog.New(slog.NewTextHandler(m.log, nil))
	config.Listen, config.Dial, config.Now = m.network.listen, m.network.dialer(host(m.number)), m.now
	colluders := map[int]*federation.ServerKey{}
	for _, n := range m.Workload.Colluders(m.number) {
		colluders[n] = m.net.Secrets.Key(n)
	}
	if len(colluders) > 0 {
		on := func(kind string) bool { return ctx.Err() == nil && m.has(kind) }
		config = traitor.Wrap(ctx, config, traitor.Options{Keys: colluders, On: on, Seed: m.Workload.Seed, RTT: m.Workload.RTT()})
		wrap := config.WrapOrder // a server that stops closes only its own end of the traitor's pipes
		config.WrapOrder = func(peer int, conn net.Conn) net.Conn {
			conn = wrap(peer, conn)
			context.AfterFunc(ctx, func() { conn.Close() })
			return conn
		}
	}
	var running sync.WaitGroup
	running.Go(func() { m.sample(ctx) })
	running.Go(func() {
		if err := server.Run(ctx, config); ctx.Err() == nil {
			m.recorder.Measure(history.Measurement{Exit: &history.Exit{Server: m.number, How: fmt.Sprint(err)}})
		}
	})
	m.stop = func() {
		cancel()
		running.Wait()
		m.stop = nil
	}
}

// kill ends the server as a signal would: nothing that it sends or writes while it stops has any effect.
func (m *machine) kill() (restart func()) {
	if m.downs++; m.stop != nil {
		synctest.Wait()
		self := host(m.number)
		reconnect := m.network.add(trouble{affects: func(l link) bool { return l.from == self || l.to == self }, broken: true})
		restore := snapshot(m.Home(m.number))
		m.stop()
		restore()
		reconnect()
	}
	return func() {
		if m.downs--; m.downs == 0 {
			m.start()
		}
	}
}

// snapshot reads a folder, and returns what puts it back.
func snapshot(dir string) (restore func()) {
	var steps []func() error
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		mode := must.Get(entry.Info()).Mode().Perm()
		if entry.IsDir() {
			steps = append(steps, func() error { return os.Mkdir(path, mode) })
			return nil
		}
		data, err := os.ReadFile(path)
		steps = append(steps, func() error { return os.WriteFile(path, data, mode) })
		return err
	}))
	return func() {
		check(os.RemoveAll(dir))
		for _, step := range steps {
			check(step())
		}
	}
}

// sample records whom the server's metrics name as liars, until ctx ends.
func (m *machine) sample(ctx context.Context) {
	url := "http://" + m.Addresses.Local(m.number, localnet.Private) + "/metrics"
	seen := map[history.Accusation]float64{}
	for wait.Sleep(ctx, period/3) {
		response, err := m.Transport.RoundTrip(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
		if err != nil {
			continue
		}
		sample := &history.ServerSample{Number: m.number}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			var lie history.Accusation
			var total float64
			_, err := fmt.Sscanf(lines.Text(), `lanternwall_lies_total{about=%q,server="%d"} %g`, &lie.About, &lie.Server, &total)
			if err == nil && total > seen[lie] {
				seen[lie], sample.Accusations = total, append(sample.Accusations, lie)
			}
		}
		response.Body.Close()
		m.recorder.Measure(history.Measurement{Server: sample})
	}
}
