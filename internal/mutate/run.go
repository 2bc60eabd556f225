//go:build unix

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A test is a test, a subtest, or the seeds of a fuzz target.
type test struct{ dir, name string }

// answer returns how the list of package p names the test.
func (t test) answer(p *pkg) string {
	if t.dir == p.dir {
		return t.name
	}
	return t.dir + " " + t.name
}

func (c *check) test() test {
	if dir, name, ok := strings.Cut(c.answer, " "); ok {
		return test{dir, name}
	}
	return test{c.pkg.dir, c.answer}
}

// A result is how one run of one test went.
type result struct {
	passed, failed bool // neither if it was skipped, missing, or stopped for taking too long
	took           time.Duration
	output         string
	refused        map[string]bool // the ids of the checks that refused something
}

// A runner runs tests, each in a process of its own.
type runner struct {
	ctx       context.Context
	temp      string
	slots     chan struct{}
	binaries  map[string]string // by folder
	baselines sync.Map          // from test to func() result
}

// build compiles the tests of each folder, once.
func (r *runner) build(overlay string, dirs []string) error {
	errs := make([]error, len(dirs))
	var wg sync.WaitGroup
	for i, dir := range dirs {
		binary := filepath.Join(r.temp, fmt.Sprintf("%d.test", i))
		r.binaries[dir] = binary
		wg.Go(func() {
			r.slots <- struct{}{}
			defer func() { <-r.slots }()
			build := exec.CommandContext(r.ctx, "go", "test", "-c", "-tags=slow", "-vet=off", "-ldflags=-w",
				"-overlay", overlay, "-o", binary, "./"+dir)
			if out, err := build.CombinedOutput(); err != nil {
				errs[i] = fmt.Errorf("building the tests of %s: %v\n%s", dir, err, out)
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}

// tests returns the tests of a folder that match a pattern.
func (r *runner) tests(dir, pattern string) (tests []test) {
	list := exec.CommandContext(r.ctx, r.binaries[dir], "-test.list", pattern)
	list.Dir = dir
	out, _ := list.Output() // a folder without tests has no binary
	for _, name := range strings.Fields(string(out)) {
		if strings.HasPrefix(name, "Test") || strings.HasPrefix(name, "Fuzz") {
			tests = append(tests, test{dir, name})
		}
	}
	return tests
}

// baseline returns how a test goes with every check in place. It is run once.
func (r *runner) baseline(t test) result {
	once, _ := r.baselines.LoadOrStore(t, sync.OnceValue(func() result { return r.run(t, "", 10*time.Minute) }))
	return once.(func() result)()
}

// without removes a check and runs a test. It counts as caught only if the test
// passes with the check, and without it comes to the check and fails.
func (r *runner) without(c *check, t test, patience time.Duration) (caught bool, _ result) {
	base := r.baseline(t)
	if !base.passed {
		return false, base
	}
	got := r.run(t, c.id(), patience+3*base.took)
	return got.failed && got.refused[c.id()], got
}

// memoryKiB stops a test that allocates without end, once it has no check to stop it.
const memoryKiB = 6 << 20

func (r *runner) run(t test, remove string, limit time.Duration) result {
	r.slots <- struct{}{}
	defer func() { <-r.slots }()
	temp, err := os.MkdirTemp(r.temp, "")
	if err != nil {
		return result{output: err.Error()}
	}
	defer os.RemoveAll(temp)
	notes := filepath.Join(temp, "notes")
	if err := os.WriteFile(notes, nil, 0o666); err != nil {
		return result{output: err.Error()}
	}

	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.name), "/", "$/^") + "$"
	cmd := exec.CommandContext(ctx, "sh", "-c", fmt.Sprintf(`ulimit -d %d; exec "$@"`, memoryKiB), "sh",
		r.binaries[t.dir], "-test.v", "-test.failfast", "-test.run", pattern)
	cmd.Dir = t.dir
	// A fixed seed, or a property test could catch a removal today and miss it tomorrow.
	cmd.Env = append(os.Environ(), "MUTATE_REMOVE="+remove, "MUTATE_NOTES="+notes, "TMPDIR="+temp, "GOMAXPROCS=4",
		"RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = time.Second
	began := time.Now()
	out, err := cmd.CombinedOutput()
	if cmd.Process != nil {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // whatever the test left running
	}

	got := result{took: time.Since(began), output: string(out), refused: map[string]bool{}}
	got.passed = err == nil && bytes.Contains(out, []byte("--- PASS: "+t.name+" ("))
	got.failed = cmd.ProcessState != nil && cmd.ProcessState.ExitCode() > 0
	noted, _ := os.ReadFile(notes)
	for _, id := range strings.Fields(string(noted)) {
		got.refused[id] = true
	}
	return got
}

var failedSubtest = regexp.MustCompile(`(?m)^    --- FAIL: (\S+)`)

// search returns a test that fails without the check, three times in three. It tries only
// tests in which the check refuses something, quickest first, for about budget.
func (r *runner) search(c *check, tests []test, budget time.Duration) (test, bool) {
	tests = slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return !r.baseline(t).refused[c.id()] })
	slices.SortStableFunc(tests, func(a, b test) int { return cmp.Compare(r.baseline(a).took, r.baseline(b).took) })
	var best test
	var bestTook time.Duration
	for _, t := range tests {
		if budget <= 0 || bestTook > 0 && r.baseline(t).took > bestTook/2 {
			break
		}
		caught, got := r.without(c, t, searchPatience)
		budget -= got.took
		if !caught || bestTook > 0 && got.took > bestTook {
			continue
		}
		// Of a slow test, CI need run only the part that failed.
		if m := failedSubtest.FindStringSubmatch(got.output); m != nil && got.took > time.Second && r.always(c, test{t.dir, m[1]}) {
			best, bestTook = test{t.dir, m[1]}, got.took
		} else if r.always(c, t) {
			best, bestTook = t, got.took
		}
		if bestTook > 0 && bestTook < 5*time.Second {
			break
		}
	}
	return best, bestTook > 0
}

func (r *runner) always(c *check, t test) bool {
	for range 2 {
		if caught, _ := r.without(c, t, searchPatience); !caught {
			return false
		}
	}
	return true
}

// A test that hangs has not failed. It gets far longer once it is in the list,
// so that a busy machine does not change the answer.
const (
	searchPatience = 20 * time.Second
	listedPatience = 3 * time.Minute
)

// listedRuns is how many runs a listed test gets to fail in. Whether a removal shows can depend on the order of goroutines.
const listedRuns = 5
