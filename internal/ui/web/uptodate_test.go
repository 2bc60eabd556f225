package web

import (
	"context"
	"errors"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ui/words"
)

func TestASiteThatIsNotUpToDateCallsNothingNewestOrMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, upToDate := newFixture(t), false
		o := Options{Confirm: func(context.Context) error {
			if !upToDate {
				return errors.New("cut off")
			}
			return nil
		}}
		f.handler = WithRemovals(Handler(f.archive.Federation, f.archive, o), o, func() any { return []int{} })
		f.publish("the first post")
		f.publish("the second post")
		const ok, missing, unsure = http.StatusOK, http.StatusNotFound, http.StatusServiceUnavailable
		for path, want := range map[string][2]int{ // before and after it has caught up
			"/feed.atom":   {unsure, ok},
			"/api/v1/info": {unsure, ok}, "/api/v1/removals": {unsure, ok}, "/checkpoint": {unsure, ok}, "/policy": {unsure, ok},
			"/api/v1/rounds/latest": {unsure, ok}, "/api/v1/rounds/latest.bin": {unsure, ok},

			"/api/v1/rounds/2": {unsure, missing}, "/api/v1/rounds/2.bin?wait=5": {unsure, missing},
			"/round/2": {unsure, missing}, "/round/2/post/1": {unsure, missing},
			"/tile/0/000.p/3": {unsure, missing}, "/tile/entries/000.p/3": {unsure, missing},

			"/api/v1/rounds/1": {ok, ok}, "/api/v1/rounds/1.bin?wait=5": {ok, ok}, "/round/1": {ok, ok}, "/round/1/post/1": {ok, ok},
			"/?before=2": {ok, ok}, "/search?q=post&before=2": {ok, ok}, "/tile/0/000.p/2": {ok, ok},
			"/federation.toml": {ok, ok}, "/style.css": {ok, ok}, "/nothing": {missing, missing},
		} {
			for i := range want {
				upToDate = i == 1
				w := f.get(path)
				if w.Code != want[i] || w.Code == unsure &&
					(!strings.Contains(w.Body.String(), errBehind.Error()) || w.Header().Get("Cache-Control") != cacheNever) {
					t.Errorf("%s, up to date %v: status %d, want %d: %.80s", path, upToDate, w.Code, want[i], w.Body)
				}
			}
		}
		upToDate = false
		time.Sleep(2 * time.Second)
		f.wants("/round/2", `href="/?before=2"`)
		if w := f.get("/feed.atom"); w.Header().Get("Content-Type") != textType || w.Body.String() != errBehind.Error()+"\n" {
			t.Errorf("the feed's error is %.80s", w.Body)
		}

		go func() { time.Sleep(time.Second); f.publish("the third post") }()
		f.wants("/api/v1/rounds/2?wait=5", "the third post")
	})
}

func TestInAStallPagesShowTheArchiveWithANotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, stall := newFixture(t), errors.New("cut off")
		var doubt error
		f.handler = Handler(f.archive.Federation, f.archive, Options{Confirm: func(context.Context) error { return doubt }})
		doubt = stall
		for _, path := range []string{"/", "/search?q=post"} {
			if w := f.get(path); w.Code != http.StatusServiceUnavailable {
				t.Errorf("%s of an empty archive has status %d", path, w.Code)
			}
		}
		f.publish("the first post")
		for _, l := range words.Languages {
			notice, newest := template.HTMLEscapeString(l.Say("site.doubt")), template.HTMLEscapeString(l.Say("site.newest"))
			link := fmt.Sprintf(`<a href="%s/?lang=%s">`, f.archive.Federation().Server(7).URL, l.Code)
			for _, path := range []string{"/?", "/?before=2&", "/search?q=post&", "/search?q=post&before=2&"} {
				path += "lang=" + l.Code
				for range 2 { // no time passes, so the site may have kept the other kind of page
					doubt = stall
					f.wants(path, "the first post", notice, link, "!<h1>"+newest, "!data-newest")
					if w := f.get(path); w.Code != http.StatusOK {
						t.Errorf("%s has status %d", path, w.Code)
					}
					doubt = nil
					f.wants(path, "the first post", "!"+notice)
				}
			}
			f.wants("/?lang="+l.Code, "<h1>"+newest)
		}
	})
}

// heldBack is the archive of a server that has just started.
type heldBack struct{ Archive }

func (heldBack) View(uint64, func(*io.SectionReader) error) error { return archive.ErrUnconfirmed }

func TestInAStallAServerThatHoldsItsTextsBackShowsNone(t *testing.T) {
	f := newFixture(t)
	f.publish("the first post")
	f.handler = Handler(f.archive.Federation, heldBack{f.archive}, Options{Confirm: func(context.Context) error { return errors.New("cut off") }})
	for _, path := range []string{"/", "/?before=1", "/search?q=first", "/round/0"} {
		f.wants(path, "!the first post", errBehind.Error(), f.archive.Federation().Server(7).URL)
	}
}

// The archive gets a round only while the request is being confirmed, as after a pause.
func TestAnAnswerAboutThePresentIsMadeAfterItsConfirmation(t *testing.T) {
	for path, want := range map[string]string{
		"/": "the late post", "/?before=9": "the late post", "/search?q=late": "the late post", "/feed.atom": "the late post",
		"/api/v1/info": `"rounds":2`, "/checkpoint": "\n2\n", "/api/v1/rounds/latest": "the late post",
		"/api/v1/rounds/1": "the late post", "/round/1": "the late post", "/round/1/post/1": "the late post", "/tile/0/000.p/2": "",
	} {
		synctest.Test(t, func(t *testing.T) {
			f, confirm := newFixture(t), func() {}
			f.handler = Handler(f.archive.Federation, f.archive, Options{Confirm: func(context.Context) error { confirm(); return nil }})
			f.publish("the first post")
			f.get(path) // which the site may keep
			confirm = func() { f.publish("the late post") }
			f.wants(path, want)
		})
	}
}

func TestAReaderWhoWaitsForAConfirmationHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := newFixture(t), time.Now()
		f.handler = Handler(f.archive.Federation, f.archive, Options{Confirm: func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }})
		f.publish("a post")
		status := make(chan int)
		go func() { status <- f.get("/checkpoint").Code }()
		synctest.Wait()
		if f.wants("/api/v1/rounds/0", "a post"); time.Since(began) > 0 {
			t.Errorf("a published round took %v", time.Since(began))
		}
		if code := <-status; code != http.StatusServiceUnavailable || time.Since(began) != maxConfirmWait {
			t.Errorf("status %d after %v", code, time.Since(began))
		}
	})
}
