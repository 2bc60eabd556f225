package internal

import (
	"go/parser"
	"go/token"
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

	// A comment cites a section in one of two ways: the file, a comma and the quoted
	// heading; or the quoted heading, "in" and the file.
	citation = regexp.MustCompile(`(docs/[\w/-]+\.md), "([^"]+)"|"([^"]+)",? in (docs/[\w/-]+\.md)`)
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

func TestEverySectionThatACommentCitesExists(t *testing.T) {
	root, citations := os.DirFS(".."), 0
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" {
			return err
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, path.Join("..", name), nil, parser.ParseComments)
		if err != nil {
			return err
		}
		for _, comment := range file.Comments {
			unwrapped := strings.Join(strings.Fields(comment.Text()), " ")
			for _, m := range citation.FindAllStringSubmatch(unwrapped, -1) {
				citations++
				document, section := m[1]+m[4], m[2]+m[3]
				if !slices.Contains(headings(root, document), section) {
					t.Errorf("%s cites %q, which is no section of %s", files.Position(comment.Pos()), section, document)
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if citations == 0 {
		t.Error("found no citations")
	}
}

// headings returns the text of a document's headings.
func headings(root fs.FS, name string) (list []string) {
	text, _ := fs.ReadFile(root, name)
	for _, m := range heading.FindAllStringSubmatch(string(text), -1) {
		list = append(list, m[1])
	}
	return list
}

// anchors returns the anchors of a document's headings.
func anchors(root fs.FS, name string) (list []string) {
	for _, text := range headings(root, name) {
		list = append(list, anchor(text))
	}
	return list
}

// anchor names a heading as GitHub does.
func anchor(heading string) string {
	return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}
