package browser

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

const (
	module  = "github.com/lanternwall/lanternwall"
	program = module + "/cmd/lanternwall-browser"
)

// A Program is the client as WebAssembly, with the script by which Go runs it.
type Program struct {
	Wasm, Glue []byte
	Brotli     []byte // Wasm compressed, or nil
}

// Build compiles the client. The same source and version of Go give the same
// bytes, on any machine.
func Build(ctx context.Context) (*Program, error) {
	source, err := FindSource(ctx)
	if err != nil {
		return nil, err
	}
	temp, err := os.MkdirTemp("", "lanternwall-browser")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temp)
	out := filepath.Join(temp, wasmFile)
	// Inlining would add 300 KB to the first load (journal/browser.md).
	_, err = runGo(ctx, source, "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=",
		"-gcflags=all=-l", "-o", out, program)
	if err != nil {
		return nil, err
	}
	root, err := runGo(ctx, source, "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	p := new(Program)
	if p.Wasm, err = os.ReadFile(out); err == nil {
		p.Glue, err = os.ReadFile(filepath.Join(root, "lib", "wasm", "wasm_exec.js"))
	}
	return p, err
}

// FindSource looks for the repository in the working folder, and then where this program was built.
func FindSource(ctx context.Context) (string, error) {
	_, here, _, _ := runtime.Caller(0)
	for _, dir := range []string{".", filepath.Dir(here)} {
		if path, _ := runGo(ctx, dir, "list", "-m"); path == module {
			return dir, nil
		}
	}
	return "", errors.New("this program was built without the client for browsers: use a release, or run this in a copy of the repository, with Go")
}

func runGo(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stderr = dir, &stderr
	// Nothing in the builder's environment may change the result.
	cmd.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=-mod=readonly",
		"GOEXPERIMENT=", "GOWASM=", "GOFIPS140=off", "GOWORK=off")
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
