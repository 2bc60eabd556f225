// Package run describes one run of a drill by files alone. Prepare writes a
// folder; every part of the drill, on whatever machine, reads a copy of it, and
// learns from the bulletin itself when the run starts and ends.
package run

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

const (
	setupFile    = "run.json"
	workloadFile = "workload.json"
	newsroomFile = "newsroom.key"
)

// A Setup is what a run needs beside its workload.
type Setup struct {
	Addresses localnet.Addresses `json:"addresses"`
	// RealRTT says that the network itself has the workload's round trip.
	// The drill then adds no delay, and measures the real network; nothing else is gained, and no gain
	// was measured. It is off because one machine has no delay of its own. Turn it on for a run over
	// many machines, as in journal/full-links.md.
	RealRTT bool `json:"real_rtt"`
	// Ready is the start rule: how many clients must have taken part in one
	// round. Zero stands for all that run from the start.
	Ready int `json:"ready"`
	// Builds are the programs that the servers run before and after the fault "upgrade".
	// Without them, servers run the drill's own program.
	Builds []string `json:"builds,omitempty"`
	// FrontHosts are machines for fronts alone, dealt to servers 1 to 7 in turn. Without them, fronts run beside their servers.
	FrontHosts []string `json:"front_hosts,omitempty"`
	// ClientHosts are the machines of the swarms. The first also has the readers.
	ClientHosts []string `json:"client_hosts,omitempty"`
	// Enrolled has the clients in the ledger from the start, which spares a large run the rounds of their enrolment. It is off
	// so that drills also test enrolment, unless the workload has members that cannot enrol by themselves. Turn it on for
	// 100,000 clients or more. See journal/bugs/bug-641-drill-at-scale.md.
	Enrolled bool `json:"enrolled,omitempty"`
}

// A Run is a prepared folder, read back.
type Run struct {
	Setup
	Dir        string
	Workload   *workload.Workload
	Plan       *workload.Plan
	Federation *federation.Federation
	// Transport carries the readers' requests.
	Transport http.RoundTripper

	newsroom ed25519.PrivateKey
	names    map[string][]string // see nameServers
}

// Prepare writes the folder of a new run, with fresh keys.
func Prepare(dir string, w *workload.Workload, setup Setup) error {
	if _, err := os.Stat(filepath.Join(dir, setupFile)); err == nil {
		return fmt.Errorf("%s already holds a run: remove it, or name another folder", dir)
	}
	upgrades := slices.ContainsFunc(w.Faults, func(f workload.Fault) bool { return f.Kind == "upgrade" })
	if (upgrades || len(setup.Builds) > 0) && len(setup.Builds) != 2 {
		return errors.New("an upgrade needs two lanternwall programs: name them with --builds OLD,NEW")
	}
	if len(w.CPU) > 0 && runtime.GOOS != "linux" {
		return errors.New(`the field "cpu" needs Linux: run this workload there`)
	}
	setup.Ready = cmp.Or(setup.Ready, w.TotalClients()-w.Clients+w.Arrived(0))
	setup.Enrolled = setup.Enrolled || w.Members > w.TotalClients() || w.Arrived(0) < w.Clients
	if setup.Enrolled && len(setup.Builds) > 0 {
		return errors.New(`only the drill's own servers can have members beforehand: leave out --builds, or "members", "present" and "visits"`)
	}
	r := &Run{Setup: setup, Dir: dir, Workload: w}
	if err := r.checkMachines(); err != nil {
		return err
	}
	net, err := localnet.Create(dir, localnet.Plan{
		Rules: federation.Federation{Name: "Drill", Period: w.Period(), Tables: w.Tables, Capacity: w.Capacity,
			QuietCapacity: w.QuietCapacity, MinCrowd: w.MinCrowd},
		Addresses: setup.Addresses,
		Quota:     r.quota(),
		Adjust:    func(n int, settings *homedir.Settings) { r.reroute(n, settings) },
	})
	if err != nil {
		return err
	}
	r.newsroom = net.Secrets.NewsroomKey
	return errors.Join(
		r.prepareMembers(),
		r.prepareFronts(),
		r.prepareNewcomers(net.Federation),
		durable.WriteFile(filepath.Join(dir, newsroomFile), federation.MarshalNewsroomKey(net.Secrets.NewsroomKey)),
		writeJSON(filepath.Join(dir, workloadFile), w),
		writeJSON(filepath.Join(dir, setupFile), setup),
	)
}

func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'))
}

// Open reads a prepared folder.
func Open(dir string) (*Run, error) {
	r := &Run{Dir: dir, Transport: http.DefaultTransport}
	setup, err := os.ReadFile(filepath.Join(dir, setupFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no run: make one with `lanternwall-drill prepare`, and copy it here", dir)
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(setup, &r.Setup); err != nil {
		return nil, fmt.Errorf("%s is damaged (%w): prepare the run again", setupFile, err)
	}
	if r.Workload, err = workload.Load(filepath.Join(dir, workloadFile)); err != nil {
		return nil, err
	}
	if r.Federation, err = federation.Load(filepath.Join(dir, homedir.FederationFile)); err != nil {
		return nil, err
	}
	key, err := os.ReadFile(filepath.Join(dir, newsroomFile))
	if err != nil {
		return nil, err
	}
	r.Plan = r.Workload.Plan()
	r.nameServers()
	r.newsroom, err = federation.ParseNewsroomKey(key)
	return r, err
}

// Home returns the home folder of server n.
func (r *Run) Home(n int) string { return localnet.Home(r.Dir, n) }

// Reader returns a reader of the bulletin, from any server.
func (r *Run) Reader() *bulletin.Reader {
	reader := bulletin.NewReader(r.Federation)
	reader.Transport = r.Transport
	return reader
}
