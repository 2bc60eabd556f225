//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

const (
	code = `package record

import "errors"

func Parse(b []byte) error {
	if len(b) != 2 || b[0] != 1 {
		return errors.New("malformed")
	}
	return nil
}
`
	tests = `package record

import "testing"

func TestLength(t *testing.T) {
	if Parse([]byte{1, 2, 3}) == nil {
		t.Fail()
	}
}

func TestBroken(t *testing.T) { Parse([]byte{0, 0}); t.Fail() }

func TestSkipped(t *testing.T) {
	if Parse([]byte{0, 0}) == nil {
		t.Fail()
	}
	t.Skip()
}
`
	length  = "Parse\tlen(b) != 2\tTestLength\n"
	version = "Parse\tb[0] != 1\t"
	settled = length + version + exempt + "a reason\n"
)

// repository makes a small one, with the given list.
func repository(t *testing.T, list string) {
	t.Chdir(t.TempDir())
	write(t, "go.mod", "module "+strings.TrimSuffix(module, "/")+"\n")
	write(t, "record/parse.go", code)
	write(t, "record/parse_test.go", tests)
	write(t, "record/testdata/checks.tsv", list)
}

func write(t *testing.T, name, text string) {
	os.MkdirAll(filepath.Dir(name), 0o777)
	if err := os.WriteFile(name, []byte(text), 0o666); err != nil {
		t.Fatal(err)
	}
}

func problems(t *testing.T, o options) string {
	o.jobs, o.budget = 2, time.Minute
	list, err := mutateChecks(t.Context(), o, nil)
	if err != nil {
		return err.Error()
	}
	return strings.Join(list, "\n")
}

func TestOnlyATestThatFailsWithoutTheCheckCounts(t *testing.T) {
	slowtest.Mark(t)
	for _, test := range []struct{ name, list, file, text, want string }{
		{name: "all is well", list: settled},
		{name: "a new check", list: length, want: "b[0] != 1: no test"},
		{name: "a check that has gone", list: settled + "Parse\tb[1] != 0\tTestLength\n", want: "no longer in the code"},
		{name: "a test that passes without it", list: length + version + "TestLength\n", want: "does not fail without"},
		{name: "a test that fails anyway", list: length + version + "TestBroken\n", want: "fails with every check in place"},
		{name: "a test that is skipped", list: length + version + "TestSkipped\n", want: "is skipped"},
		{name: "an exemption with no reason", list: length + version + exempt + "\n", want: "is missing"},
		{name: "tests that do not compile", list: settled, file: "record/parse_test.go", text: tests + "var _ int = nil", want: "building"},
		{name: "a new package", list: settled, file: "new/new.go", text: "package new", want: "scope.go"},
	} {
		t.Run(test.name, func(t *testing.T) {
			if repository(t, test.list); test.file != "" {
				write(t, test.file, test.text)
			}
			if got := problems(t, options{}); !strings.Contains(got, test.want) || test.want == "" && got != "" {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}

func TestUpdateFindsTestsAndFollowsMoves(t *testing.T) {
	slowtest.Mark(t)
	repository(t, version+exempt+"a reason\n")
	if err := os.Rename("record", "bulletin"); err != nil {
		t.Fatal(err)
	}
	write(t, "record/doc.go", "package record")
	if err := os.Rename("bulletin/testdata", "record/testdata"); err != nil {
		t.Fatal(err)
	}
	if got := problems(t, options{update: true, tests: "Length"}); got != "" {
		t.Error(got)
	}
	if list, _ := os.ReadFile("bulletin/testdata/checks.tsv"); string(list) != listHeading+settled {
		t.Errorf("the new list is:\n%s", list)
	}
	if got := problems(t, options{list: true}); got != "" {
		t.Error(got)
	}
}

func TestEveryDefenceIsStillInTheCode(t *testing.T) {
	t.Chdir("../..")
	for _, d := range defences {
		if _, err := d.mutated(); err != nil {
			t.Errorf("%s: %v", d.name, err)
		}
	}
}

func TestOnlyATrialThatShowsTheHarmCounts(t *testing.T) {
	slowtest.Mark(t)
	repository(t, settled)
	write(t, "record/harm_test.go", harmTest)
	length := []edit{{"record/parse.go", "len(b) != 2 || ", ""}}
	version := []edit{{"record/parse.go", " || b[0] != 1", ""}}
	for _, test := range []struct {
		name, run, harm string
		edits           []edit
		intact, counts  bool
	}{
		{name: "the harm follows", edits: length, run: "Harm", harm: "too long", counts: true},
		{name: "another harm follows", edits: length, run: "Harm", harm: "too short"},
		{name: "the trial passes", edits: version, run: "Harm", harm: "too long"},
		{name: "the code has changed", edits: []edit{{"record/parse.go", "gone", ""}}, run: "Harm", harm: "too long"},
		{name: "intact", edits: length, run: "Harm", intact: true, counts: true},
		{name: "intact, and failing", edits: length, run: "Broken", intact: true},
	} {
		d := defence{test.name, test.edits, trial{test: []string{"./record", "-run", test.run}}, test.harm}
		if _, err := d.try(t.Context(), test.intact); (err == nil) != test.counts {
			t.Errorf("%s: %v", test.name, err)
		}
	}
}

const harmTest = `package record

import "testing"

func TestHarm(t *testing.T) {
	if Parse([]byte{1, 2, 3}) == nil {
		t.Error("accepted what is too long")
	}
}
`
