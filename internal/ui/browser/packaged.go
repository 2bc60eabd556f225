package browser

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/andybalholm/brotli"
)

// Packaged reports whether this program carries the client.
func Packaged() bool { return packagedBrotli != nil }

// Load returns the client that a release carries. Any other program has to [Build] it.
func Load(ctx context.Context) (*Program, error) {
	if !Packaged() {
		return Build(ctx)
	}
	wasm, err := io.ReadAll(brotli.NewReader(bytes.NewReader(packagedBrotli)))
	return &Program{Wasm: wasm, Glue: packagedGlue, Brotli: packagedBrotli}, err
}

// CanLoad says at once why [Load] would fail, if this program has neither the client nor its source.
func CanLoad(ctx context.Context) (err error) {
	if !Packaged() {
		_, err = FindSource(ctx)
	}
	return err
}

// Compress sets p.Brotli, unless that is set already. It takes half a minute.
func (p *Program) Compress() {
	if p.Brotli == nil {
		p.Brotli = compress(p.Wasm)
	}
}

// CompressQuickly is [Program.Compress] in under a second, with a larger result.
func (p *Program) CompressQuickly() {
	if p.Brotli == nil {
		var b bytes.Buffer
		w := brotli.NewWriterLevel(&b, brotli.DefaultCompression)
		w.Write(p.Wasm) // writing to a buffer cannot fail
		w.Close()
		p.Brotli = b.Bytes()
	}
}

// Package puts the client into the source tree, where a build with the tag "packaged" takes it from.
func Package(ctx context.Context) error {
	p, err := Build(ctx)
	if err != nil {
		return err
	}
	here, err := runGo(ctx, ".", "list", "-find", "-f", "{{.Dir}}", module+"/internal/ui/browser")
	if err != nil {
		return err
	}
	p.Compress()
	dir := filepath.Join(here, "packaged")
	return errors.Join(os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, wasmFile+".br"), p.Brotli, 0o644),
		os.WriteFile(filepath.Join(dir, "wasm_exec.js"), p.Glue, 0o644))
}
