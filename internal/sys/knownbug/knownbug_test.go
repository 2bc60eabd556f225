package knownbug

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const samplesVariable = "LANTERNWALL_KNOWNBUG_SAMPLES"

func TestSamples(t *testing.T) {
	if os.Getenv(samplesVariable) == "" {
		t.Skip("TestVerdicts runs these")
	}
	t.Run("fails (1+1)", func(t *testing.T) { Mark(t, "sample"); t.Error("the harm") })
	t.Run("passes", func(t *testing.T) { Mark(t, "sample") })
	t.Run("passes this time", func(t *testing.T) { MarkSometimes(t, "sample") })
	t.Run("skips", func(t *testing.T) { Mark(t, "sample"); t.Skip() })
	t.Run("exits", func(t *testing.T) { MarkSometimes(t, "sample"); os.Exit(3) })
}

func TestVerdicts(t *testing.T) {
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run=TestSamples")
	cmd.Env = append(os.Environ(), samplesVariable+"=1", ShowVariable+"=")
	output, _ := cmd.CombinedOutput()
	for _, want := range []string{
		"\n    --- SKIP: TestSamples/fails_(1+1) ", "KNOWN BUG sample\n", "the harm",
		"\n    --- FAIL: TestSamples/passes ",
		"\n    --- SKIP: TestSamples/passes_this_time ",
		"\n    --- SKIP: TestSamples/skips ",
		"\n    --- FAIL: TestSamples/exits ",
	} {
		if !strings.Contains(string(output), want) {
			t.Errorf("the output lacks %q:\n%s", want, output)
		}
	}
}

// Each line under "Known issues" ends with the bug's name, in backquotes and round brackets. One under "Limits" may.
func TestTheKnownIssuesListExactlyTheMarkedBugs(t *testing.T) {
	const root = "../../.."
	marked := map[string]string{}
	marks := regexp.MustCompile(`knownbug\.Mark\w*\(\w+, "([^"]+)"\)`)
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			if err == nil && entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules" || path == filepath.Join(root, "out")) {
				return fs.SkipDir
			}
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range marks.FindAllSubmatch(source, -1) {
			marked[string(match[1])] = path
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(root, "docs/known-issues.md"))
	if err != nil {
		t.Fatal(err)
	}
	name := regexp.MustCompile("\\(`([a-z0-9-]+)`\\)$")
	for _, heading := range []string{"Known issues", "Limits"} {
		_, section, found := strings.Cut(string(page), "\n## "+heading+"\n")
		if !found {
			t.Fatalf("docs/known-issues.md has no %q", heading)
		}
		section, _, _ = strings.Cut(section, "\n## ")
		for line := range strings.SplitSeq(section, "\n") {
			match := name.FindStringSubmatch(line)
			if match == nil && (heading == "Limits" || !strings.HasPrefix(line, "- ")) {
				continue
			}
			if match == nil || marked[match[1]] == "" {
				t.Errorf("no marked test is named by this line under %q: %s", heading, line)
			} else {
				delete(marked, match[1])
			}
		}
	}
	for bug, path := range marked {
		t.Errorf("%s marks %s, which is not in docs/known-issues.md", path, bug)
	}
}
