package keeper

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// measureMachine times SHA-256 on one core, by which CPU figures from different
// machines can be compared. The best of many tries leaves other load out.
func measureMachine() *history.Machine {
	block, best := make([]byte, 1<<20), time.Hour
	for range 50 {
		began := time.Now()
		sha256.Sum256(block)
		best = min(best, max(time.Since(began), 1))
	}
	return &history.Machine{Cores: runtime.NumCPU(), SHA256GB: float64(len(block)) / float64(best.Nanoseconds())}
}

// counters turns the running totals of one process into increases since the last sample.
type counters map[string]float64

// advance returns the increase of a total, or zero if the total could not be read.
func (c counters) advance(name string, total float64) float64 {
	increase := max(total-c[name], 0)
	c[name] += increase
	return increase
}

// sample records a child's costs until ctx ends. They are the kernel's figures, but for those of [keeper.askServer].
func (k *keeper) sample(ctx context.Context, c *child) {
	last, lastPID, totals := time.Now(), 0, counters{}
	for wait.SleepUntil(ctx, last.Add(k.SampleEvery())) {
		now, holder := time.Now(), holder{process: &c.Process}
		if c == k.server {
			holder = k.holder()
		}
		pid := holder.process.PID()
		if pid != lastPID {
			clear(totals)
		}
		s := &history.ServerSample{Number: k.number, Front: c.front, Seconds: now.Sub(last).Seconds()}
		last, lastPID = now, pid
		if p, err := procfs.NewProc(pid); err == nil {
			stat, _ := p.Stat()
			status, _ := p.NewStatus()
			io, _ := p.IO()
			s.CPU = totals.advance("cpu", stat.CPUTime())
			s.Written = totals.advance("written", float64(io.WriteBytes))
			s.RSS, s.PeakRSS = float64(status.VmRSS), float64(status.VmHWM)
			s.Files, _ = p.FileDescriptorsLen()
			if c != k.server { // a front reads and writes nothing but sockets
				s.In, s.Out = totals.advance("in", float64(io.RChar)), totals.advance("out", float64(io.WChar))
			}
		}
		if c == k.server {
			k.askServer(ctx, holder, totals, s)
		}
		k.recorder.Measure(history.Measurement{Server: s})
	}
}

// askServer adds to a sample the size of the server's data, and what the server says of itself.
func (k *keeper) askServer(ctx context.Context, holder holder, totals counters, s *history.ServerSample) {
	s.DiskBytes = folderSize(filepath.Join(holder.home, homedir.DataDir))
	metrics := k.scrape(ctx, holder.private)
	s.AuditCPU = totals.advance("audit", metrics["lanternwall_audit_cpu_seconds_total"])
	s.In = totals.advance("in", metrics["lanternwall_received_bytes_total"])
	s.Out = totals.advance("out", metrics["lanternwall_sent_bytes_total"])
	s.Repaired = totals.advance("repaired", metrics["lanternwall_repaired_total"])
	for _, series := range slices.Sorted(maps.Keys(metrics)) {
		var lie history.Accusation
		_, err := fmt.Sscanf(series, `lanternwall_lies_total{about=%q,server="%d"}`, &lie.About, &lie.Server)
		if err == nil && totals.advance(series, metrics[series]) > 0 {
			s.Accusations = append(s.Accusations, lie)
		}
	}
	if len(k.Builds) > 0 {
		s.Versions = k.versions(ctx, holder.private)
	}
}

// versions returns what the server's status shows, by seat, or none if it does not answer soon.
func (k *keeper) versions(ctx context.Context, private string) (versions []string) {
	ctx, cancel := context.WithTimeout(ctx, k.SampleEvery()/2)
	defer cancel()
	status, err := operator.PrivatePort(private).Status(ctx)
	if err != nil {
		return nil
	}
	for _, p := range status.Peers {
		versions = append(versions, p.Build)
	}
	return slices.Insert(versions, k.number-1, status.Build)
}

// scrape returns the server's metrics, by name and labels, or none if the server
// does not answer soon.
func (k *keeper) scrape(ctx context.Context, private string) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, k.SampleEvery()/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "GET", "http://"+private+"/metrics", nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	values := map[string]float64{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if words := strings.Fields(lines.Text()); len(words) >= 2 {
			values[words[0]], _ = strconv.ParseFloat(words[len(words)-1], 64)
		}
	}
	return values
}

func folderSize(dir string) (bytes float64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += float64(info.Size())
			}
		}
		return nil // files come and go under a running server
	})
	return bytes
}
