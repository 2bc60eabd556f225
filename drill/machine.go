package drill

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// Machine plays every part that the drill prepared in dir has on one machine, and leaves their files in out.
// All but the readers are child processes of the given lanternwall-drill program. If one fails, all are stopped.
func Machine(ctx context.Context, dir, host, program, out string, progress io.Writer) error {
	r, err := run.Open(dir)
	if err != nil {
		return err
	}
	if err := markFolder(out, r); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var children []*localnet.Process
	defer func() {
		for _, child := range slices.Backward(children) {
			child.Stop()
		}
	}()
	var keepers, swarms sync.WaitGroup
	launch := func(group *sync.WaitGroup, name string, args ...string) {
		child := &localnet.Process{
			Path: program, Args: append(args, "--run", dir, "--out", out), Log: filepath.Join(out, name+".log"),
		}
		children = append(children, child)
		if err := child.Start(); err != nil {
			fail(err)
		}
		group.Go(func() {
			if err := child.Wait(); err != nil {
				fail(fmt.Errorf("%s failed (%w), see %s: %s", name, err, child.Log, lastLine(child.Log)))
			}
		})
	}
	for n := 1; n <= federation.Size; n++ {
		if r.Keeps(host, n) {
			launch(&keepers, "keeper"+strconv.Itoa(n), "keep", "--server", strconv.Itoa(n), "--host", host)
		}
	}
	swarmHosts := r.SwarmHosts()
	for slice, its := range swarmHosts {
		if its == host {
			launch(&swarms, "swarm"+strconv.Itoa(slice), "swarm", "--slice", strconv.Itoa(slice), "--of", strconv.Itoa(len(swarmHosts)))
		}
	}
	if len(children) == 0 {
		return fmt.Errorf("the run has nothing for the machine %q: spell it as it was given to prepare", host)
	}
	if slices.Index(swarmHosts, host) == 0 {
		if err := RunPart(dir, out, Readers, func(r *run.Run, recorder *history.Recorder) error {
			err := Watch(ctx, r, recorder, progress)
			return cmp.Or(context.Cause(ctx), err)
		}); err != nil {
			return err
		}
	}
	swarms.Wait()
	if !slices.Equal(slices.Compact(swarmHosts), []string{host}) {
		keepers.Wait() // clients elsewhere may still need the servers
	}
	return inPlainWords(context.Cause(ctx))
}

func lastLine(path string) string {
	text, _ := os.ReadFile(path)
	trimmed := strings.TrimSpace(string(text))
	return trimmed[strings.LastIndexByte(trimmed, '\n')+1:]
}
