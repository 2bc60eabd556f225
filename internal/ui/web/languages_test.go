package web

import (
	"html"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ui/words"
	"github.com/lanternwall/lanternwall/record"
)

func TestAChosenLanguageIsCarriedByEveryLink(t *testing.T) {
	f := newFixture(t)
	f.abort(record.TooFew)
	f.publish("one")
	f.publish()
	links := regexp.MustCompile(`<a [^>]*href="(/(?:|\?[^"]*|round/[^"]*|search[^"]*))"`)
	for _, l := range words.Languages {
		for _, path := range []string{"/?", "/?before=2&", "/round/0?", "/round/1?", "/round/1/post/1?", "/search?q=one&", "/nothing?"} {
			w := f.get(path+"lang="+l.Code, "Accept-Language", "fr")
			body := w.Body.String()
			if !strings.Contains(body, `<html lang="`+l.Code+`" dir="`+l.Dir+`">`) || !strings.Contains(body, `name="lang" value="`+l.Code) ||
				strings.Contains(body, `id="unchecked"`) != (l.Code != "en") || w.Header().Get("Set-Cookie") != "" {
				t.Errorf("%s in %s:\n%s", path, l.Code, body)
			}
			for _, link := range links.FindAllStringSubmatch(body, -1) {
				if !strings.Contains(link[1], "lang="+l.Code) {
					t.Errorf("%s in %s links to %s", path, l.Code, link[1])
				}
			}
		}
		f.wants("/?lang="+l.Code, html.EscapeString(l.Say("site.source.ask")), html.EscapeString(l.Say("site.cover.how")), html.EscapeString(l.Say("site.why.few")))
	}
}

// These follow one another within a second, so a page remembered for the wrong reader would show.
func TestTheBrowsersLanguageIsTheDefault(t *testing.T) {
	f := newFixture(t)
	for header, want := range map[string]string{"": "en", "de": "en", "de-AT, AR-eg;q=0.8, en;q=0.5": "ar", "ru;q=0.9": "ru", "en-GB,es": "en"} {
		w := f.get("/", "Accept-Language", header)
		if !strings.Contains(w.Body.String(), `<html lang="`+want) || w.Header().Get("Vary") != "Accept-Language" {
			t.Errorf("%q does not get %s, or caches are not told", header, want)
		}
	}
}

func TestEveryOutcomeHasItsSentence(t *testing.T) {
	for o := range record.Outcome(255) {
		if got := english.Say(reasons[o]); got != o.Reason() {
			t.Errorf("outcome %d: %q, want %q", o, got, o.Reason())
		}
	}
}
