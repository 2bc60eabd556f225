package internal

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// pure is the bottom of the drawing in docs/architecture.md.
var pure = []string{
	"internal/factored", "internal/factored/audit", "internal/factored/bulk", "internal/factored/claim", "internal/factored/gf",
	"internal/factored/reveal", "internal/factored/share", "internal/factored/table", "internal/factored/tally",
	"internal/whole/audit", "internal/client/folder", "internal/client/outbox", "internal/client/session", "internal/whole/field",
	"internal/ledger", "internal/whole/pad", "internal/batch", "internal/roots", "internal/whole/share", "internal/submission",
	"internal/whole/table", "internal/whole/tally", "internal/whole/upload", "internal/whole", "internal/round", "internal/round/task", "internal/kinds", "internal/kinds/encoder", "record", "internal/update", "internal/sys/coder",
	"internal/attendance", "internal/submission/fast",
}

var (
	// Two packages mix types that pure code needs with I/O that it may not call.
	mixed = []string{"federation", "internal/wire"}

	impureImport = regexp.MustCompile(`^(os|net|syscall|log|io/fs|io/ioutil|path/filepath|crypto/tls)(/|$)`)
	impureName   = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|` +
		`context\.With(Timeout|Deadline).*|fmt\.Print.*|federation\.Load|wire\.(.*Dial.*|.*Conn|.*Acceptor|PinnedTLS))$`)
)

func TestPurePackagesHaveNoClockDiskOrSocket(t *testing.T) {
	for _, name := range pure {
		for _, path := range imports(t, name) {
			ours, ok := strings.CutPrefix(path, "github.com/lanternwall/lanternwall/")
			if impureImport.MatchString(path) || ok && !slices.Contains(pure, ours) && !slices.Contains(mixed, ours) {
				t.Errorf("%s imports %s", name, path)
			}
		}
		inspect(t, name, func(n ast.Node) {
			if s, ok := n.(*ast.SelectorExpr); ok {
				if x, ok := s.X.(*ast.Ident); ok && impureName.MatchString(x.Name+"."+s.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, x.Name, s.Sel.Name)
				}
			}
		})
	}
}

// What a client sends, and when, must follow from the session's inputs alone.
func TestTheSessionHasNoGoroutineAndCannotSeeTheOutbox(t *testing.T) {
	const name = "internal/client/session"
	for _, path := range imports(t, name) {
		if strings.HasPrefix(path, "sync") || path == "context" || path == "crypto/rand" || strings.Contains(path, "/client/") {
			t.Errorf("it imports %s", path)
		}
	}
	inspect(t, name, func(n ast.Node) {
		switch n.(type) {
		case *ast.GoStmt, *ast.ChanType:
			t.Error("it has a goroutine or a channel")
		}
	})
}

func load(t *testing.T, name string) *build.Package {
	p, err := build.ImportDir(filepath.Join("..", name), 0)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func imports(t *testing.T, name string) []string { return load(t, name).Imports }

func inspect(t *testing.T, name string, visit func(ast.Node)) {
	p := load(t, name)
	for _, file := range p.GoFiles {
		f, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, file), nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(f) {
			visit(n)
		}
	}
}
