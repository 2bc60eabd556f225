//go:build unix

// Mutate takes each defence out of the code in turn, and requires a test to fail.
// Run it at the top of the repository:
//
//	go run ./internal/mutate [flags] [folder ...]
//	go run ./internal/mutate -defences PATTERN
//
// The first form finds every check: a condition under which input from outside is
// refused. Each package lists its checks, with the test for each, in testdata/checks.tsv.
// The second form applies the mutations in defences.go, which are written by hand.
//
// "Checks" in CONTRIBUTING.md says how to use both, and what the search cannot find.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/tools/go/packages"
)

// A pkg is a package in a scope.
type pkg struct {
	scope
	name     string
	checks   []*check // in the order of the code
	vanished []*check // listed, but not in the code
}

type options struct {
	update, onlyNew, list, intact bool
	checks, tests, defences       string
	jobs                          int
	budget                        time.Duration
}

func main() {
	var o options
	flag.BoolVar(&o.update, "update", false, "look for a test for each check that has none that works, and rewrite the lists")
	flag.BoolVar(&o.onlyNew, "new", false, "like -update, but quicker: believe the answers that are listed")
	flag.BoolVar(&o.list, "list", false, "run nothing: only compare the lists with the code")
	flag.StringVar(&o.checks, "checks", "", "remove only the checks whose file, function or text matches this `pattern`")
	flag.StringVar(&o.tests, "tests", ".", "look only among the tests that match this `pattern`")
	flag.StringVar(&o.defences, "defences", "", "take out, in place of checks, the defences whose names match this `pattern`")
	flag.BoolVar(&o.intact, "intact", false, "with -defences: take nothing out, and require each trial to pass")
	flag.IntVar(&o.jobs, "j", runtime.GOMAXPROCS(0), "how many tests to run at once")
	flag.DurationVar(&o.budget, "budget", time.Minute, "how long to look for each check's test")
	flag.Parse()
	o.update = o.update || o.onlyNew

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var problems []string
	var err error
	if o.defences != "" {
		problems, err = mutateDefences(ctx, o, defences)
	} else if problems, err = mutateChecks(ctx, o, flag.Args()); len(problems) > 0 {
		problems = append(problems, `Write a test for each such check, and run "go run ./internal/mutate -update FOLDER".`)
	}
	stop()
	for _, problem := range problems {
		fmt.Println(problem)
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	} else if len(problems) > 0 {
		os.Exit(1)
	}
}

// mutateChecks returns what is wrong with the checks in these folders, or in all.
func mutateChecks(ctx context.Context, o options, dirs []string) (problems []string, err error) {
	match, err := regexp.Compile(o.checks)
	if err != nil {
		return nil, err
	}
	all, err := load()
	if err != nil {
		return nil, err
	}
	if o.update {
		followMoves(all)
	}
	chosen := slices.DeleteFunc(slices.Clone(all), func(p *pkg) bool {
		return len(dirs) > 0 && !slices.ContainsFunc(dirs, func(dir string) bool { return covers(filepath.Clean(dir), p.dir) })
	})
	if len(chosen) == 0 {
		return nil, errors.New("no such package has its checks listed: see internal/mutate/scope.go")
	}
	var checks, toRun []*check
	for _, p := range chosen {
		checks = append(checks, p.checks...)
	}
	for _, c := range checks {
		if !o.list && !c.exempt() && !(o.onlyNew && c.answer != "") && match.MatchString(c.String()) {
			toRun = append(toRun, c)
		}
	}
	if problems, err = remove(ctx, o, all, toRun); err != nil {
		return nil, err
	}

	for _, p := range chosen {
		if o.update {
			err = errors.Join(err, p.writeList())
			continue
		}
		for _, c := range p.vanished {
			problems = append(problems, fmt.Sprintf("%s: %s: %s: this check is no longer in the code", p.listFile(), c.function, c.text))
		}
	}
	exemptions := 0
	for _, c := range checks {
		if c.exempt() {
			exemptions++
		} else if c.answer == "" && match.MatchString(c.String()) {
			problems = append(problems, c.String()+": no test")
		}
	}
	fmt.Printf("%d checks, %d exempt, %d tried, %d problems\n", len(checks), exemptions, len(toRun), len(problems))
	return problems, err
}

func (c *check) String() string {
	at := c.spans[0].from
	return fmt.Sprintf("%s/%s:%d: %s: %s", c.pkg.dir, filepath.Base(at.Filename), at.Line, c.function, c.text)
}

// covers reports whether dir is the folder, or in the tree, that pattern names.
func covers(pattern, dir string) bool {
	tree, ok := strings.CutSuffix(pattern, "/...")
	return dir == tree || ok && strings.HasPrefix(dir, tree+"/")
}

// load returns the packages that are in a scope, with their checks and lists.
func load() (pkgs []*pkg, err error) {
	found, err := packages.Load(&packages.Config{Mode: packages.NeedName}, "./...")
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, l := range found {
		dir := strings.TrimPrefix(l.PkgPath, module)
		if i := slices.IndexFunc(scopes, func(s scope) bool { return covers(s.dir, dir) }); i >= 0 {
			p := &pkg{scope: scopes[i], name: l.Name}
			p.dir = dir
			pkgs, paths = append(pkgs, p), append(paths, l.PkgPath)
		} else if !slices.ContainsFunc(slices.Collect(maps.Keys(leftOut)), func(pattern string) bool { return covers(pattern, dir) }) {
			return nil, fmt.Errorf("say in internal/mutate/scope.go whether %s takes anything from outside", dir)
		}
	}
	if found, err = packages.Load(&packages.Config{Mode: packages.LoadSyntax}, paths...); err != nil {
		return nil, err
	} else if packages.PrintErrors(found) > 0 {
		return nil, errors.New("the code does not compile")
	}
	loaded := map[*pkg]*packages.Package{}
	for _, l := range found {
		loaded[pkgs[slices.Index(paths, l.PkgPath)]] = l
	}
	find(pkgs, loaded)
	for _, p := range pkgs {
		err = errors.Join(err, p.readList())
	}
	return pkgs, err
}

// remove tries each check's test without the check. With o.update it then looks
// for other tests where that is needed, and changes the checks' answers.
func remove(ctx context.Context, o options, all []*pkg, checks []*check) (problems []string, err error) {
	temp, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temp)
	files, err := instrument(all)
	if err != nil {
		return nil, err
	}
	overlay, err := writeOverlay(temp, files)
	if err != nil {
		return nil, err
	}
	dirs := map[string]bool{}
	for _, c := range checks {
		for _, dir := range c.pkg.testDirs() {
			dirs[dir] = true
		}
	}
	r := &runner{ctx: ctx, temp: temp, slots: make(chan struct{}, o.jobs), binaries: map[string]string{}}
	if err := r.build(overlay, slices.Sorted(maps.Keys(dirs))); err != nil {
		return nil, err
	}

	var mu sync.Mutex // for problems
	report := func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		problems = append(problems, fmt.Sprintf(format, args...))
	}
	// A folder's tests are all run once, if any check needs to look among them.
	survey := map[string]func() []test{}
	for dir := range dirs {
		survey[dir] = sync.OnceValue(func() []test {
			tests := r.tests(dir, o.tests)
			each(tests, func(t test) {
				if got := r.baseline(t); got.failed {
					report("%s: %s fails with every check in place:\n%s", dir, t.name, tail(got.output))
				}
			})
			return tests
		})
	}
	each(checks, func(c *check) {
		if t := c.test(); t.name != "" {
			caught, got := r.without(c, t, listedPatience)
			for run := 1; run < listedRuns && !caught && got.passed; run++ {
				fmt.Printf("UNSTEADY %s: %s passed once without this check\n", c, t.name)
				caught, got = r.without(c, t, listedPatience)
			}
			switch {
			case caught:
				return
			case o.update:
				c.answer = ""
			case !r.baseline(t).passed:
				report("%s: %s is missing, is skipped, or fails with every check in place:\n%s", c, t.name, tail(got.output))
			default:
				report("%s: %s does not fail without this check", c, t.name)
			}
		}
		for _, dir := range c.pkg.testDirs() {
			if o.update && c.answer == "" {
				if t, ok := r.search(c, survey[dir](), o.budget); ok {
					c.answer = t.answer(c.pkg)
				}
			}
		}
	})
	slices.Sort(problems)
	return problems, ctx.Err()
}

func (p *pkg) testDirs() []string { return append([]string{p.dir}, p.testedIn...) }

// each calls f for all the items at once.
func each[T any](items []T, f func(T)) {
	var wg sync.WaitGroup
	for _, item := range items {
		wg.Go(func() { f(item) })
	}
	wg.Wait()
}

func tail(output string) string { return output[max(len(output)-1500, 0):] }
