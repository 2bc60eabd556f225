// Package browser makes the static files of the client in a browser, which a
// newsroom hosts (docs/browser.md). The client itself is cmd/lanternwall-browser,
// and the page that it shows is package page.
//
// Whoever serves these files can change them, and so read a post. That is why the seven servers do
// not serve them.
package browser

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/andybalholm/brotli"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/page"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

//go:embed assets
var assets embed.FS

const (
	indexFile = "index.html"
	wasmFile  = "client.wasm"

	// ManifestFile lists the hash of each file, for WEBCAT.
	ManifestFile = ".well-known/webcat/manifest.json"
	// NginxFile is for a server block of nginx to include.
	NginxFile = ".nginx.conf"
)

// A Site is all that a browser is sent.
type Site struct {
	Files   map[string][]byte // by path, with no slash in front
	Headers map[string]string // for every file, but see wasmHeaders

	brotli []byte // as in the Program
}

// Options change a site.
type Options struct {
	// Unguarded lets a post go at once, however small the crowd, as in the demo and the drill.
	// It is off because such a post can point to its sender, and it saves only a wait, which was not
	// measured. Never set it for a real newsroom. See "The two waits" in journal/outbox.md.
	Unguarded bool
	// Door is the address, with a slash at its end, of a door that does not serve the site itself.
	Door string
	// Light makes members who are sent no posts, which saves 300 MB a day at a thousand posts a round. It is
	// off because such a source must visit the bulletin to read it. Set it for people with little data. See
	// "What a client receives" in journal/outbox.md.
	Light bool
}

// NewSite returns the site of one newsroom in one federation. Only its first page and its policy
// depend on the newsroom and the federation.
func NewSite(p *Program, fed *federation.Federation, newsroom federation.Newsroom, o Options) *Site {
	pagePolicy := Policy(fed, o.Door)
	// The small files are never cached: that would show the network who has been here before.
	s := &Site{
		Files: map[string][]byte{wasmFile: p.Wasm, "wasm_exec.js": p.Glue},
		Headers: map[string]string{
			"Content-Security-Policy":      pagePolicy + "; frame-ancestors 'none'", // which only a header can say
			"Cache-Control":                "no-store",
			"Cross-Origin-Opener-Policy":   "same-origin",
			"Cross-Origin-Resource-Policy": "same-origin",
			"Referrer-Policy":              "no-referrer",
			"X-Content-Type-Options":       "nosniff",
		},
		brotli: p.Brotli,
	}
	placeholders := strings.NewReplacer("{{policy}}", pagePolicy, "{{size}}", strconv.Itoa(len(p.Wasm)),
		"{{godebug}}", submission.EraseGODEBUG, "{{door}}", html.EscapeString(o.Door), "{{light}}", strconv.FormatBool(o.Light),
		"{{federation}}", fmt.Sprintf("%x", fed.ID()), "{{unguarded}}", strconv.FormatBool(o.Unguarded),
		"{{newsroom}}", fmt.Sprintf("%x", newsroom.Key), "{{name}}", html.EscapeString(newsroom.Name))
	for _, files := range []fs.FS{page.Assets, must.Get(fs.Sub(assets, "assets"))} {
		for _, name := range must.Get(fs.Glob(files, "*")) {
			s.Files[name] = []byte(placeholders.Replace(string(must.Get(fs.ReadFile(files, name)))))
		}
	}
	s.Files[ManifestFile] = s.manifest()
	return s
}

// wasmHeaders are for the program. It may be cached, because it is fetched only after a press of the button.
func (s *Site) wasmHeaders() map[string]string {
	headers := maps.Clone(s.Headers)
	headers["Cache-Control"] = "no-cache"
	return headers
}

// CheckServers refuses a federation that a browser cannot use, and warns of one that it can use only in part.
// A content security policy has no way to name an IPv6 address, so the page cannot reach a server at one.
func CheckServers(fed *federation.Federation) (warning string, err error) {
	var blocked []string
	for i, server := range fed.Servers {
		if strings.Contains(server.URL, "://[") {
			blocked = append(blocked, fmt.Sprintf("server %d (%s)", i+1, server.URL))
		}
	}
	if blocked == nil {
		return "", nil
	}
	warning = "the page cannot reach " + strings.Join(blocked, ", ") +
		", because a browser's policy cannot name an IPv6 address: ask each operator to move to a host name, and write the page again"
	if len(blocked) > federation.Faulty {
		return "", errors.New(warning)
	}
	return warning, nil
}

// Policy lets the page load only its own files, and reach only two paths of each server and of the door, if there is one.
func Policy(fed *federation.Federation, door string) string {
	sources := "'self'"
	if door != "" {
		sources += " " + door + "door.json " + door + "invitation"
	}
	for _, server := range fed.Servers {
		sources += " " + server.URL + "/federation.toml " + server.URL + tunnel.Path
	}
	return "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; " +
		"style-src 'self'; img-src 'self'; manifest-src 'self'; connect-src " + sources + "; base-uri 'none'; form-action 'none'"
}

// manifest has the form of WEBCAT's schema 1, unsigned: signing is the newsroom's part.
func (s *Site) manifest() []byte {
	hashes := map[string]string{}
	for name, content := range s.Files {
		sum := sha256.Sum256(content)
		hashes["/"+name] = base64.RawURLEncoding.EncodeToString(sum[:])
	}
	hashes["/"] = hashes["/"+indexFile]
	all := sha256.Sum256(must.Get(json.Marshal(hashes)))
	return append(must.Get(json.MarshalIndent(map[string]any{"manifest": map[string]any{
		"manifest_schema": 1,
		"source":          "https://" + module,
		"version":         fmt.Sprintf("0.0.0+%x", all[:8]),
		"default_csp":     s.Headers["Content-Security-Policy"],
		"extra_csp":       map[string]string{},
		"files":           hashes,
		"wasm":            []string{hashes["/"+wasmFile]},
	}}, "", "  ")), '\n')
}

// Write puts the site in dir, with the program compressed beside it and settings for nginx.
// Every user can read the files and enter their folders, whatever the umask.
func (s *Site) Write(dir string) error {
	files := maps.Clone(s.Files)
	program := Program{Wasm: s.Files[wasmFile], Brotli: s.brotli}
	program.Compress()
	files[wasmFile+".br"], files[NginxFile] = program.Brotli, s.nginx()
	if _, manifest, _ := durable.Lstat(filepath.Join(dir, path.Dir(ManifestFile))); manifest != durable.Present { // which is made first
		for name := range files {
			if info, state, _ := durable.Lstat(filepath.Join(dir, name)); state == durable.Present && info.Size() > 0 {
				return fmt.Errorf("%s is another site's, and would be replaced: give --out a folder of its own", filepath.Join(dir, name))
			}
		}
	}
	for _, folder := range []string{".", path.Dir(path.Dir(ManifestFile)), path.Dir(ManifestFile)} {
		if err := makePublicDir(filepath.Join(dir, folder)); err != nil {
			return err
		}
	}
	for name, content := range files {
		if err := durable.WritePublicFile(filepath.Join(dir, name), content); err != nil {
			return err
		}
	}
	return nil
}

// makePublicDir lets every user enter dir, and any of its parents that it has to create.
func makePublicDir(dir string) error {
	if _, err := os.Stat(filepath.Dir(dir)); errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		if err := makePublicDir(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.Chmod(dir, 0o755)
}

func (s *Site) nginx() []byte {
	add := func(headers map[string]string) (lines []string) {
		for _, name := range slices.Sorted(maps.Keys(headers)) {
			lines = append(lines, fmt.Sprintf("add_header %s %q always;", name, headers[name]))
		}
		return lines
	}
	return fmt.Appendf(nil, `# Include this in the server block whose root is this folder.
%s

types { text/html html; text/javascript js; text/css css; image/svg+xml svg; image/png png;
    application/json json; application/manifest+json webmanifest; application/wasm wasm br; }
gzip on;
gzip_comp_level 9;
gzip_types text/javascript text/css;

location = /client.wasm {
    if ($http_accept_encoding ~ "\bbr\b") { rewrite ^ /client.wasm.br last; }
    %[2]s
}
location = /client.wasm.br {
    internal;
    add_header Content-Encoding br;
    add_header Vary Accept-Encoding;
    %[2]s
}
`, strings.Join(add(s.Headers), "\n"), strings.Join(add(s.wasmHeaders()), "\n    "))
}

func compress(content []byte) []byte {
	var b bytes.Buffer
	w := brotli.NewWriterOptions(&b, brotli.WriterOptions{Quality: 11, LGWin: 24}) // 10 does not fit in 2 MB
	w.Write(content)                                                               // writing to a buffer cannot fail
	w.Close()
	return b.Bytes()
}
