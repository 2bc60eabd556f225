package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]*))?\)`) // without a colon, so relative
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestEveryRelativeLinkInTheDocumentsResolves(t *testing.T) {
	root, links := os.DirFS(".."), 0
	for _, pattern := range []string{"*.md", "*/*.md", "*/*/*.md"} {
		names, _ := fs.Glob(root, pattern)
		for _, name := range names {
			text, _ := fs.ReadFile(root, name)
			for _, m := range link.FindAllStringSubmatch(code.ReplaceAllString(string(text), ""), -1) {
				links++
				target := name
				if m[1] != "" {
					target = path.Join(path.Dir(name), m[1])
				}
				if _, err := fs.Stat(root, target); err != nil {
					t.Errorf("%s links to %s, which is not there", name, m[1])
				} else if m[2] != "" && !slices.Contains(anchors(root, target), m[2]) {
					t.Errorf("%s links to #%s, which is no heading of %s", name, m[2], target)
				}
			}
		}
	}
	if links == 0 {
		t.Error("found no links")
	}
}

// anchors names a document's headings as GitHub does.
func anchors(root fs.FS, name string) (list []string) {
	text, _ := fs.ReadFile(root, name)
	for _, m := range heading.FindAllStringSubmatch(string(text), -1) {
		list = append(list, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return list
}
