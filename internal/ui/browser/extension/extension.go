// Package extension packs the client for browsers as an extension for Chromium and one for Firefox
// (docs/browser.md, "The extension"). It is the site of package browser, with the client's worker
// moved from the tab to a page that lasts as long as the browser.
package extension

import (
	"archive/zip"
	"bytes"
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/words"
)

//go:embed assets
var assets embed.FS

// The names of the two packages.
const (
	Chromium = "lanternwall-chromium.zip"
	Firefox  = "lanternwall-firefox.xpi"
)

// DefaultVersion is the version of a first release.
const DefaultVersion = "1.0"

// Options change an extension.
type Options struct {
	browser.Options
	Version string // browsers take an update only if this has grown
}

var (
	versionPattern = regexp.MustCompile(`^(0|[1-9]\d{0,3})(\.(0|[1-9]\d{0,3})){0,3}$`)
	// A door's address goes into a content security policy, which has no way to quote, and no IPv6.
	doorPattern = regexp.MustCompile(`^https?://[a-zA-Z0-9.-]+(:\d{1,5})?(/[\w.~/-]*)?$`)
)

// Check refuses options that a browser would refuse, or that would expose an invitation.
func (o Options) Check() error {
	if !versionPattern.MatchString(cmp.Or(o.Version, DefaultVersion)) {
		return fmt.Errorf("browsers would refuse the version %q: give up to four numbers under 10000, like 1.2", o.Version)
	}
	if o.Door == "" {
		return nil
	}
	if !doorPattern.MatchString(o.Door) {
		return fmt.Errorf("%q is not a door's address: give one like https://join.example.org/", o.Door)
	}
	door := must.Get(url.Parse(o.Door))
	if ip, _ := netip.ParseAddr(door.Hostname()); door.Scheme == "http" && !ip.IsLoopback() && door.Hostname() != "localhost" {
		return fmt.Errorf("anyone on the way could take an invitation from %s: give the door's https address", o.Door)
	}
	return nil
}

// FirefoxID is how Firefox knows a federation's extension, and so finds its member's key after an update.
func FirefoxID(fed *federation.Federation) string {
	return fmt.Sprintf("%.16x@lanternwall", fed.ID())
}

// Write puts both packages in dir. The same arguments and version of Go give the same bytes.
func Write(dir string, p *browser.Program, fed *federation.Federation, o Options) error {
	if err := o.Check(); err != nil {
		return err
	}
	if o.Door != "" {
		o.Door = strings.TrimSuffix(o.Door, "/") + "/"
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, name := range []string{Chromium, Firefox} {
		if err := durable.WritePublicFile(filepath.Join(dir, name), pack(files(name, p, fed, o))); err != nil {
			return err
		}
	}
	return nil
}

type object = map[string]any

// files returns what is in the package of that name.
func files(name string, p *browser.Program, fed *federation.Federation, o Options) map[string][]byte {
	// A newsroom without a key stands for all of the federation's.
	all := browser.NewSite(p, fed, federation.Newsroom{Name: fed.Name}, o.Options).Files
	delete(all, browser.ManifestFile)
	manifest := object{
		"name": "Lanternwall", "description": "__MSG_about__", "default_locale": words.Languages[0].Code,
		"version": cmp.Or(o.Version, DefaultVersion), "icons": object{"192": "icon.png"},
		"incognito": "not_allowed",
	}
	// Unlike a tab, a popup leaves no visit in the browser's history.
	action := object{"default_popup": "index.html", "default_icon": "icon.png"}
	policy := browser.Policy(fed, o.Door)
	own := []string{"connect.js", "background.js", "toolbar.js"}
	const keepKey = "unlimitedStorage" // or the browser may drop the folder when its disk is full
	if name == Chromium {
		own = append(own, "background.html", "service-worker.js")
		maps.Copy(manifest, object{
			"manifest_version": 3, "minimum_chrome_version": "121", "permissions": []string{"offscreen", keepKey},
			"action": action, "background": object{"service_worker": "service-worker.js"},
			"content_security_policy": object{"extension_pages": policy},
		})
	} else {
		maps.Copy(manifest, object{
			"manifest_version": 2, // with version 3, Firefox suspends an idle background page
			"permissions":      []string{keepKey}, "browser_action": action, "content_security_policy": policy,
			"background": object{"scripts": []string{"toolbar.js", "background.js"}, "persistent": true},
			"browser_specific_settings": object{"gecko": object{
				"id": FirefoxID(fed), "strict_min_version": "140.0",
				"data_collection_permissions": object{"required": []string{"none"}},
			}},
		})
	}
	for _, file := range own {
		all[file] = bytes.ReplaceAll(must.Get(assets.ReadFile("assets/"+file)),
			[]byte("{{unguarded}}"), []byte(strconv.FormatBool(o.Unguarded)))
	}
	all["manifest.json"] = must.Get(json.MarshalIndent(manifest, "", "  "))
	for _, l := range words.Languages {
		all["_locales/"+l.Code+"/messages.json"] = must.Get(json.Marshal(object{"about": object{"message": l.Say("extension.about")}}))
	}
	return all
}

func pack(files map[string][]byte) []byte {
	var b bytes.Buffer
	w := zip.NewWriter(&b)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)}
		header.SetMode(0o644)
		must.Get(w.CreateHeader(header)).Write(files[name]) // writing to a buffer cannot fail
	}
	w.Close()
	return b.Bytes()
}
