// Package drill plays a workload against seven real servers, and checks what the clients and
// readers saw against Lanternwall's promises.
//
// A drill is made of parts that share nothing but a prepared folder (package run): a keeper beside
// each server, swarms of clients, and [Watch], the readers. Each part writes its own files, which
// [Merge] joins and checks. The parts may run on any machines. [Machine] runs those of one,
// and [Local] runs them all here. See docs/drill.md.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/report"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// What a drill leaves in its folder.
const (
	HistoryFile = "history.jsonl"
	ReportFile  = "report.json"
	PageFile    = "report.html"

	runDir   = "run"   // keys and the servers' data
	partsDir = "parts" // each part's events, measurements and log
)

// Readers is the name of the part that runs [Watch].
const Readers = "readers"

// Local plays a workload on loopback, with every part but the readers as a child
// process of the given lanternwall-drill program, and leaves the results in out. The
// servers' folders are removed, unless there is a failure to look into. The setup needs no machines.
func Local(
	ctx context.Context, w *workload.Workload, program string, setup run.Setup, out string, progress io.Writer,
) (*report.Report, error) {
	dir, parts := filepath.Join(out, runDir), filepath.Join(out, partsDir)
	unlock, err := lockFolder(out)
	if err != nil {
		return nil, err
	}
	defer unlock()
	addresses, release, err := localnet.Reserve()
	if err != nil {
		return nil, err
	}
	defer release()
	setup.Addresses, setup.ClientHosts = addresses, addresses.Hosts[:1]
	if err := run.Prepare(dir, w, setup); err != nil {
		return nil, err
	}
	if err := Machine(ctx, dir, addresses.Hosts[0], program, parts, progress); err != nil {
		return nil, err
	}
	result, err := Merge(w, out, parts)
	if err == nil && len(result.Violations) == 0 {
		err = os.RemoveAll(dir)
	}
	return result, err
}

// lockFolder locks a folder for one drill, and clears out what an earlier one left.
func lockFolder(out string) (unlock func(), err error) {
	if err := os.MkdirAll(out, 0o755); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(out, partsDir, Readers+history.EventsSuffix)); err != nil {
		for _, name := range []string{runDir, partsDir} {
			if _, err := os.Stat(filepath.Join(out, name)); err == nil {
				return nil, fmt.Errorf("%s is in the way: move it, or name another folder", filepath.Join(out, name))
			}
		}
	}
	if unlock, err = durable.Lock(out); errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("another drill is using %s: wait for it, or name another folder", out)
	} else if err != nil {
		return nil, err
	}
	for _, name := range []string{runDir, partsDir, HistoryFile, ReportFile, PageFile} {
		if err := os.RemoveAll(filepath.Join(out, name)); err != nil {
			unlock()
			return nil, err
		}
	}
	return unlock, nil
}

// RunPart runs one part of the drill that was prepared in dir, with a recorder
// that writes to out.
func RunPart(dir, out, part string, play func(*run.Run, *history.Recorder) error) error {
	r, err := run.Open(dir)
	if err != nil {
		return err
	}
	if err := markFolder(out, r); err != nil {
		return err
	}
	recorder, err := history.NewRecorder(out, part)
	if err != nil {
		return err
	}
	err = play(r, recorder)
	return cmp.Or(inPlainWords(err), recorder.Close())
}

func inPlainWords(err error) error {
	if errors.Is(err, context.Canceled) {
		return errors.New("the drill was interrupted")
	}
	return err
}

// markFolder marks a folder as belonging to one run. Parts append to the files that they find, so
// without the mark two runs would be merged into one history that breaks every promise.
func markFolder(out string, r *run.Run) error {
	const prefix = "results-of-"
	id := r.Federation.ID()
	mark := fmt.Sprintf("%s%x", prefix, id[:8])
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(out)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.Name() != mark {
			return fmt.Errorf("%s holds the results of another run: move them, or name another folder", out)
		}
	}
	return os.WriteFile(filepath.Join(out, mark), nil, 0o644)
}

// Merge joins the files of the parts found in and below the given folders,
// checks them, and writes the history and the reports into out.
func Merge(w *workload.Workload, out string, parts ...string) (*report.Report, error) {
	events, measurements, err := history.Gather(parts...)
	if err != nil {
		return nil, err
	}
	if len(events) == 0 {
		return nil, fmt.Errorf("no part of a drill has left events in %s: "+
			"name the folders that the parts were given as --out", strings.Join(parts, ", "))
	}
	starts := slices.DeleteFunc(slices.Clone(events), func(e history.Event) bool { return e.Event != history.Start })
	if len(starts) > 1 {
		return nil, fmt.Errorf("the folders hold %d runs, or copies of one: name only those of one", len(starts))
	}
	events = moveEndLast(events)
	result := report.New(w, events, measurements)
	if err := os.MkdirAll(out, 0o755); err != nil {
		return nil, err
	}
	return result, errors.Join(
		history.Write(filepath.Join(out, HistoryFile), events),
		result.WriteJSON(filepath.Join(out, ReportFile)),
		result.WritePage(filepath.Join(out, PageFile)),
	)
}

// moveEndLast makes the end the last event. The readers write the end, but clients may see the last
// round a moment later. Keepers outlast the clients, so fault events after the clients' last event
// are dropped.
func moveEndLast(events []history.Event) []history.Event {
	i := slices.IndexFunc(events, func(e history.Event) bool { return e.Event == history.End })
	if i < 0 {
		return events
	}
	end := events[i]
	for events[len(events)-1].Event == history.Fault {
		events = events[:len(events)-1]
	}
	end.T = events[len(events)-1].T
	return append(slices.Delete(events, i, i+1), end)
}
