//go:build unix

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A defence is a mutation that is written by hand, for a rule that is more than one condition.
type defence struct {
	name  string
	edits []edit // take the defence out
	trial trial
	harm  string // a pattern, which a line of the failed trial must match
}

// An edit replaces text that occurs exactly once in a file.
type edit struct{ file, old, new string }

// A trial is a run that passes while every defence is in place.
type trial struct {
	workload string   // fields that are added to baseWorkload, for a drill
	test     []string // or else the arguments of go test
	env      []string
}

const baseWorkload = `{"seed": 1, "tables": "factored", "clients": 40, "period_s": 5,
	"posts": [20, 20, 20, 20, 20], "drain": 4, "rtt_ms": 40}`

// mutateDefences takes out each defence whose name matches, and returns those whose trial
// did not show the harm. With o.intact it takes nothing out, and every trial must pass.
func mutateDefences(ctx context.Context, o options, defences []defence) (problems []string, err error) {
	match, err := regexp.Compile(o.defences)
	if err != nil {
		return nil, err
	}
	defences = slices.DeleteFunc(slices.Clone(defences), func(d defence) bool { return !match.MatchString(d.name) })
	if len(defences) == 0 {
		return nil, errors.New("no defence has such a name: see internal/mutate/defences.go")
	}
	var mu sync.Mutex // for problems
	slots := make(chan struct{}, max(o.jobs/2, 1))
	each(defences, func(d defence) {
		slots <- struct{}{}
		defer func() { <-slots }()
		result, err := d.try(ctx, o.intact)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", d.name, err))
		} else {
			fmt.Printf("%-28s %.150s\n", d.name, result)
		}
	})
	fmt.Printf("%d defences, %d problems\n", len(defences), len(problems))
	slices.Sort(problems)
	return problems, ctx.Err()
}

// try runs the defence's trial, and returns the line that shows the harm.
func (d defence) try(ctx context.Context, intact bool) (string, error) {
	temp, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temp)
	var files map[string][]byte
	if !intact {
		if files, err = d.mutated(); err != nil {
			return "", err
		}
	}
	overlay, err := writeOverlay(temp, files)
	if err != nil {
		return "", err
	}
	args, err := d.trial.args(temp)
	if err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, "go", args...)
	// In GOFLAGS, the overlay also reaches the programs that a test builds.
	cmd.Env = slices.Concat(os.Environ(), d.trial.env, []string{"GOFLAGS=-overlay=" + overlay})
	out, failure := cmd.CombinedOutput()
	harm := regexp.MustCompile(`(VIOLATION|_test\.go).*(` + d.harm + `).*`).Find(out)
	switch {
	case intact && failure == nil:
		return "no harm", nil
	case intact:
		return "", fmt.Errorf("the trial fails with every defence in place:\n%s", tail(string(out)))
	case failure == nil || harm == nil:
		return "", fmt.Errorf("the trial did not fail with %q:\n%s", d.harm, tail(string(out)))
	}
	return string(harm), nil
}

// mutated returns the files that the defence's edits change, by absolute path.
func (d defence) mutated() (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, e := range d.edits {
		path, err := filepath.Abs(e.file)
		if err == nil && files[path] == nil {
			files[path], err = os.ReadFile(path)
		}
		if err != nil {
			return nil, err
		}
		code := string(files[path])
		if strings.Count(code, e.old) != 1 {
			return nil, fmt.Errorf("%s must have %q exactly once: mend internal/mutate/defences.go", e.file, e.old)
		}
		files[path] = []byte(strings.Replace(code, e.old, e.new, 1))
	}
	return files, nil
}

// args returns the arguments of the go command that runs the trial. A drill's files go in dir.
func (t trial) args(dir string) ([]string, error) {
	if t.workload == "" {
		return append([]string{"test", "-count=1", "-vet=off", "-tags=slow"}, t.test...), nil
	}
	fields := map[string]any{"name": "mutate"}
	for _, text := range []string{baseWorkload, "{" + t.workload + "}"} {
		if err := json.Unmarshal([]byte(text), &fields); err != nil {
			return nil, err
		}
	}
	data, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	file := filepath.Join(dir, "workload.json")
	args := []string{"run", "./cmd/lanternwall-drill", file, "--out", filepath.Join(dir, "out")}
	return args, os.WriteFile(file, data, 0o666)
}
