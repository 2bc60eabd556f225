package drill_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var (
	drillsOfCI = regexp.MustCompile(`(?m)^\tdrills ((?:.*\\\n)*.*)`) // the call in .ci/run, over all its lines
	listedRow  = regexp.MustCompile(`(?m)^\| \[[^]]+\]\(([^)]+\.json)\) \| \S.* \|$`)
)

// playedByCI returns the names of the workloads that CI plays, with either kind of table.
func playedByCI() []string {
	names := []string{"smoke"} // by package smoke
	call := drillsOfCI.FindSubmatch(must.Get(os.ReadFile("../.ci/run")))[1]
	for booking := range strings.FieldsSeq(string(call)) {
		name, _, _ := strings.Cut(booking, ":")
		names = append(names, strings.TrimSuffix(name, "-whole"))
	}
	return names
}

func TestEveryWorkloadIsPlayedByCIOrListed(t *testing.T) {
	root, played := os.DirFS("workloads"), playedByCI()
	listed := map[string]bool{}
	for _, row := range listedRow.FindAllStringSubmatch(string(must.Get(fs.ReadFile(root, "README.md"))), -1) {
		listed[row[1]] = true
	}
	err := fs.WalkDir(root, ".", func(file string, _ fs.DirEntry, err error) error {
		if name, ok := strings.CutSuffix(path.Base(file), ".json"); ok {
			// A drill's name is looked up only in these two folders.
			inCI := slices.Contains([]string{"standard", "tests"}, path.Dir(file)) && slices.Contains(played, name)
			if inCI && listed[file] {
				t.Errorf("CI plays %s: take it out of workloads/README.md", file)
			} else if !inCI && !listed[file] {
				t.Errorf("add %s to the drills of .ci/run, or to workloads/README.md with its last result", file)
			}
			delete(listed, file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for file := range listed {
		t.Errorf("workloads/README.md lists %s, which is gone", file)
	}
}
