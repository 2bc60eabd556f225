package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// storing are the trees of packages that keep data on a disk.
var storing = []string{"../client", "archive", "client", "desk", "front", "ops", "order", "server", "sys/spool", "upgrade", "withhold"}

var (
	// A bareRead leaves it to its caller to tell "absent" from "cannot read". Opening a file to write it is no read.
	bareRead    = regexp.MustCompile(`^((os|ioutil)\.(ReadFile|ReadDir|Stat|Lstat|Open|OpenFile|OpenRoot|OpenInRoot|DirFS)|filepath\.(Glob|Walk|WalkDir))\(`)
	openToWrite = regexp.MustCompile(`^os\.OpenFile\(.*os\.O_(WRONLY|CREATE)`)
	durableRead = regexp.MustCompile(`^durable\.(Read|ReadChecked|Stat|Lstat|List|Open)\(`)
)

func TestStoredDataIsReadOnlyThroughDurable(t *testing.T) {
	for _, tree := range storing {
		err := filepath.WalkDir(tree, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.Name() == "testdata" || entry.Name() == "localnet": // which reads only the kernel's settings
				return fs.SkipDir
			case strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go"):
				checkReads(t, path)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func checkReads(t *testing.T, path string) {
	files := token.NewFileSet()
	f, err := parser.ParseFile(files, path, nil, parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	for n := range ast.Preorder(f) {
		at := files.Position(n.Pos())
		switch n := n.(type) {
		case *ast.CallExpr:
			if call := types.ExprString(n); bareRead.MatchString(call) && !openToWrite.MatchString(call) {
				t.Errorf("%s: use package durable in place of %s", at, types.ExprString(n.Fun))
			}
		case *ast.AssignStmt:
			dropsBoth := len(n.Lhs) == 3 && types.ExprString(n.Lhs[1]) == "_" && types.ExprString(n.Lhs[2]) == "_"
			onThisLine := func(c *ast.CommentGroup) bool { return files.Position(c.Pos()).Line == at.Line }
			if dropsBoth && durableRead.MatchString(types.ExprString(n.Rhs[0])) && !slices.ContainsFunc(f.Comments, onThisLine) {
				t.Errorf("%s: use the state or the error, or say on that line why an unreadable file may pass for an absent one", at)
			}
		}
	}
}
