package extension

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/words"
)

var (
	program = &browser.Program{Wasm: []byte("\x00asm"), Glue: []byte("// glue")}
	fed     = federationtest.New(federationtest.Options{}).Federation
)

func TestThePackagesAreTheSameAtAnyTime(t *testing.T) {
	now, then := t.TempDir(), t.TempDir()
	must.Get(0, Write(now, program, fed, Options{}))
	synctest.Test(t, func(*testing.T) { must.Get(0, Write(then, program, fed, Options{})) })
	for _, name := range []string{Chromium, Firefox} {
		if !bytes.Equal(must.Get(os.ReadFile(filepath.Join(now, name))), must.Get(os.ReadFile(filepath.Join(then, name)))) {
			t.Errorf("%s differs", name)
		}
	}
}

func TestAnExtensionAsksForLittleAndHasItsGuards(t *testing.T) {
	dir := t.TempDir()
	must.Get(0, Write(dir, program, fed, Options{Options: browser.Options{Door: "https://join.example.org"}}))
	for name, want := range map[string]string{Chromium: "offscreen unlimitedStorage", Firefox: "unlimitedStorage"} {
		pack := must.Get(zip.OpenReader(filepath.Join(dir, name)))
		defer pack.Close()
		read := func(file string) string { return string(must.Get(fs.ReadFile(pack, file))) }
		var manifest struct{ Permissions []string }
		text := read("manifest.json")
		must.Get(0, json.Unmarshal([]byte(text), &manifest))
		if got := strings.Join(manifest.Permissions, " "); got != want {
			t.Errorf("%s asks for %s", name, got)
		}
		if more := regexp.MustCompile(`(host|optional)_permissions|content_scripts|web_accessible|externally_connectable`).FindString(text); more != "" {
			t.Errorf("%s has %s", name, more)
		}
		if !strings.Contains(text, "default-src 'none'; script-src 'self' 'wasm-unsafe-eval';") || !strings.Contains(text, " https://join.example.org/invitation ") {
			t.Errorf("%s has another policy:\n%s", name, text)
		}
		if !strings.Contains(read("background.js"), `unguarded: "false" === "true"`) {
			t.Errorf("%s has no guards", name)
		}
	}
}

// Whatever an extension does outside its page, it does through the browser's API. Before
// you add a call to this list, make sure that no post decides whether or when it is made.
func TestTrapEveryCallOfTheBrowserIsKnown(t *testing.T) {
	known := map[string]string{
		"connect.js":        "extension.getViews",
		"background.js":     "runtime.sendMessage",
		"toolbar.js":        "action browserAction runtime.onInstalled.addListener tabs.create",
		"service-worker.js": "runtime.onMessage.addListener runtime.onStartup.addListener offscreen.hasDocument offscreen.createDocument",
	}
	all := files(Chromium, program, fed, Options{})
	maps.Copy(all, files(Firefox, program, fed, Options{}))
	for name, content := range all {
		var calls []string
		for _, call := range regexp.MustCompile(`\bchrome\.([\w.]+)|\b(Notification|setAppBadge|document\.title)\b`).FindAllStringSubmatch(string(content), -1) {
			calls = append(calls, call[1]+call[2])
		}
		if got := strings.Join(calls, " "); got != known[name] {
			t.Errorf("%s calls %s", name, got)
		}
	}
}

func TestBadOptionsWriteNothing(t *testing.T) {
	try := func(o Options, good bool) {
		dir := filepath.Join(t.TempDir(), "out")
		err := Write(dir, program, fed, o)
		if _, absent := os.Stat(dir); (err == nil) != good || (absent == nil) != good {
			t.Errorf("%+v: %v", o, err)
		}
	}
	for version, good := range map[string]bool{"2": true, "1.0.12.3": true, "v1": false, "1.02": false, "1.2.3.4.5": false, "70000": false} {
		try(Options{Version: version}, good)
	}
	for door, good := range map[string]bool{
		"https://example.org/join/": true, "http://127.0.0.1:7000": true, "http://localhost:7000/": true,
		"join.example.org": false, "http://example.org/": false, "https://[::1]/": false,
		"https://example.org/; script-src *": false, "https://example.org/?light": false,
	} {
		try(Options{Options: browser.Options{Door: door}}, good)
	}
}

func TestEachDescriptionFitsChromesStore(t *testing.T) {
	for _, l := range words.Languages {
		if length := utf8.RuneCountInString(l.Say("extension.about")); length > 132 {
			t.Errorf("%s: %d characters", l.Code, length)
		}
	}
}
