package door

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A fixture is a door, and a visitor who fails the test at any invitation that is false or given twice.
type fixture struct {
	*Door
	t     *testing.T
	fed   *federationtest.Federation
	dir   string
	limit int
	log   bytes.Buffer

	mu    sync.Mutex
	given []*federation.Invitation
}

func newFixture(t *testing.T, limit int) *fixture {
	f := &fixture{t: t, fed: federationtest.New(federationtest.Options{}), dir: t.TempDir(), limit: limit}
	must.Get(0, Prepare(f.dir, f.fed.Federation, f.fed.Newsrooms[0]))
	f.open()
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) open() {
	f.Door = must.Get(Open(f.dir, f.limit, slog.New(slog.NewTextHandler(&f.log, nil))))
}

func (f *fixture) restart() { f.Close(); f.open() }

func (f *fixture) stock(first, count int) (path string, content []byte) {
	path = must.Get(WriteStock(f.dir, f.fed.Federation, f.fed.NewsroomKey, first, count))
	return path, must.Get(os.ReadFile(path))
}

func (f *fixture) request(method, path string, header ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, nil)
	for pair := range slices.Chunk(header, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	f.Handler(http.RedirectHandler("the-page", http.StatusSeeOther)).ServeHTTP(w, r)
	return w
}

func (f *fixture) ask() *httptest.ResponseRecorder {
	w := f.request("POST", "/invitation")
	if w.Header().Get("Cache-Control") != "no-store" || !strings.HasPrefix(w.Header().Get("Content-Type"), "text/plain") {
		f.t.Errorf("the headers are %v", w.Header())
	}
	if w.Code != http.StatusOK {
		return w
	}
	invitation := must.Get(federation.ParseInvitation(w.Body.String()))
	if err := invitation.Enrol(federation.NewNewsroomKey()).Verify(f.fed.Federation); err != nil {
		f.t.Error(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.ContainsFunc(f.given, func(i *federation.Invitation) bool { return i.Serial == invitation.Serial }) {
		f.t.Errorf("invitation %d was given twice", invitation.Serial)
	}
	f.given = append(f.given, invitation)
	return w
}

func (f *fixture) gives(n int) {
	f.t.Helper()
	for i := range n {
		if w := f.ask(); w.Code != http.StatusOK {
			f.t.Fatalf("after %d of %d: %d %s", i, n, w.Code, w.Body)
		}
	}
}

func (f *fixture) refuses(status int, words string) http.Header {
	f.t.Helper()
	w := f.ask()
	if w.Code != status || !strings.Contains(w.Body.String(), words) {
		f.t.Fatalf("want %d %q, got %d %s", status, words, w.Code, w.Body)
	}
	return w.Header()
}

func (f *fixture) isEmpty() { f.t.Helper(); f.refuses(503, "no invitations left") }

func (f *fixture) exports(lines ...string) {
	f.t.Helper()
	w := httptest.NewRecorder()
	promhttp.HandlerFor(f.dispenser.metrics.registry, promhttp.HandlerOpts{}).ServeHTTP(w, httptest.NewRequest("GET", "/", nil))
	for _, line := range lines {
		if !strings.Contains(w.Body.String(), "\nlanternwall_door_"+line+"\n") {
			f.t.Errorf("want %s in:\n%s", line, w.Body)
		}
	}
}

func (f *fixture) loggedOnce(words string) {
	f.t.Helper()
	if strings.Count(f.log.String(), words) != 1 {
		f.t.Errorf("want %q once in:\n%s", words, &f.log)
	}
}

// keepsNone looks for any invitation that was given, in the folder and the log.
func (f *fixture) keepsNone() {
	f.t.Helper()
	kept := slices.Clone(f.log.Bytes())
	for _, file := range must.Get(filepath.Glob(filepath.Join(f.dir, "*"))) {
		kept = append(kept, must.Get(os.ReadFile(file))...)
	}
	for _, invitation := range f.given {
		if secret := invitation.Secret(); bytes.Contains(kept, secret[4:20]) || bytes.Contains(kept, secret[80:]) ||
			bytes.Contains(kept, []byte(invitation.String())) {
			f.t.Fatalf("the door has kept invitation %d", invitation.Serial)
		}
	}
}

func TestACrowdGetsEachInvitationOnce(t *testing.T) {
	for name, c := range map[string]struct{ limit, want int }{"stock": {1000, 150}, "limit": {120, 120}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, c.limit)
			f.stock(1, 100)
			f.stock(101, 50)
			var crowd sync.WaitGroup
			for range 200 {
				crowd.Go(func() { f.ask() })
			}
			crowd.Wait()
			if left, today := f.Counts(); len(f.given) != c.want || today != c.want || left != 150-c.want {
				t.Errorf("it gave %d, counts %d, and has %d left", len(f.given), today, left)
			}
			f.keepsNone()
		})
	}
}

func TestTheDailyLimitOutlastsARestartAndEndsAtMidnight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which begins at midnight UTC
		f := newFixture(t, 3)
		f.stock(1, 10)
		time.Sleep(23 * time.Hour)
		f.gives(2)
		f.exports("stock 8", "given_today 2", "daily_limit 3", `refusals_total{reason="limit"} 0`)
		if f.log.Len() > 0 {
			t.Errorf("visitors were logged: %s", &f.log)
		}
		f.restart()
		f.gives(1)
		if wait := f.refuses(429, "after midnight UTC").Get("Retry-After"); wait != "3600" {
			t.Errorf("it says to wait %s s", wait)
		}
		time.Sleep(time.Hour - time.Millisecond)
		if wait := f.refuses(429, "today").Get("Retry-After"); wait != "1" {
			t.Errorf("it says to wait %s s", wait)
		}
		f.loggedOnce("daily limit is reached")
		time.Sleep(time.Millisecond)
		f.exports("stock 7", "given_today 0", `refusals_total{reason="limit"} 2`)
		f.gives(3)
		f.limit = 1
		f.restart()
		f.refuses(429, "today")
	})
}

func TestAClockThatWasAheadNeitherResetsTheLimitNorShutsTheDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.stock(1, 10)
		f.gives(3)
		ahead := f.dispenser.tally
		ahead.Day = "2099-01-01"
		must.Get(0, ahead.save(f.dir))
		f.restart()
		f.refuses(429, "today")
		time.Sleep(24 * time.Hour)
		f.gives(3)
	})
}

func TestAnEmptyDoorTakesAStockWhileItRuns(t *testing.T) {
	f := newFixture(t, 100)
	f.isEmpty()
	path, whole := f.stock(1, 3)
	for _, size := range []int{10, len(whole) - 1} { // it is being copied
		must.Get(0, os.WriteFile(path, whole[:size], 0o600))
		f.isEmpty()
	}
	f.loggedOnce("is not whole")
	f.loggedOnce("the stock is empty")
	must.Get(0, os.WriteFile(path, whole, 0o600))
	f.exports("stock 3", `refusals_total{reason="empty"} 3`)
	f.gives(3)
	if _, err := os.Stat(path); err == nil {
		t.Error("the empty stock's file is left")
	}
	f.isEmpty()
}

func TestNoSlipOfItsOwnerGivesAnInvitationTwice(t *testing.T) {
	for name, slip := range map[string]func(f *fixture, path string, whole []byte) error{
		"the stock is copied again": func(_ *fixture, path string, whole []byte) error { return os.WriteFile(path, whole, 0o600) },
		"under another name": func(f *fixture, _ string, whole []byte) error {
			return os.WriteFile(filepath.Join(f.dir, "copy.stock"), whole, 0o600)
		},
		"the tally is deleted": func(f *fixture, _ string, _ []byte) error {
			defer f.restart()
			return os.Remove(filepath.Join(f.dir, tallyFile))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 100)
			path, whole := f.stock(1, 10)
			f.gives(4)
			must.Get(0, slip(f, path, whole))
			f.exports("stock 6")
			f.gives(1)
			f.keepsNone()
			f.gives(5)
			must.Get(0, slip(f, path, whole))
			f.isEmpty()
			f.keepsNone()
		})
	}
}

func TestDamagedInvitationsAreSkipped(t *testing.T) {
	f := newFixture(t, 100)
	path, content := f.stock(1, 10)
	content[offset(0)+3] ^= 1
	content[offset(2)+10] ^= 1
	content[offset(9)+70] ^= 1
	clear(content[offset(5):offset(6)])
	must.Get(0, os.WriteFile(path, content, 0o600))
	f.gives(6)
	f.isEmpty()
	f.loggedOnce("damaged invitations")
}

func TestAnotherNewsroomsStockIsLeftAlone(t *testing.T) {
	f := newFixture(t, 100)
	path := must.Get(WriteStock(f.dir, f.fed.Federation, federation.NewNewsroomKey(), 1, 5))
	before := must.Get(os.ReadFile(path))
	f.isEmpty()
	f.loggedOnce("another newsroom")
	if after, _ := os.ReadFile(path); !bytes.Equal(before, after) {
		t.Error("it has changed")
	}
}

func TestNothingIsGivenOrLostWhileTheDiskFails(t *testing.T) {
	f := newFixture(t, 3)
	f.stock(1, 3)
	obstacle := filepath.Join(f.dir, tallyFile)
	must.Get(0, os.Mkdir(obstacle, 0o700))
	f.refuses(503, "just now")
	f.loggedOnce("check the disk")
	f.exports(`refusals_total{reason="fault"} 1`)
	must.Get(0, os.Remove(obstacle))
	f.gives(3)
}

func TestASerialDoesNotShowWhenItWasGiven(t *testing.T) {
	f := newFixture(t, 100)
	f.stock(1, 1000)
	f.gives(40)
	low := func(i *federation.Invitation) bool { return i.Serial <= 500 }
	if n := len(slices.DeleteFunc(f.given, low)); n == 0 || n == 40 { // once in 2^39 runs
		t.Errorf("%d of the first 40 are from the upper half", n)
	}
}

func TestAnOldStockNamesTheServersOfToday(t *testing.T) {
	f := newFixture(t, 100)
	f.stock(7, 1)
	moved := f.fed.Moved(1, federationtest.Addresses{URL: "https://moved.example.org"})
	must.Get(0, Prepare(f.dir, moved.Federation, f.fed.Newsrooms[0]))
	f.restart()
	if f.gives(1); !slices.Contains(f.given[0].URLs, "https://moved.example.org") {
		t.Errorf("it names %v", f.given[0].URLs)
	}
}

func TestOnlyAPressAtTheDoorSpendsAnInvitation(t *testing.T) {
	f := newFixture(t, 100)
	f.stock(1, 10)
	for _, c := range []struct {
		method, path, origin, site string
		status, spent              int
	}{
		{"GET", "/", "", "", 303, 0}, {"GET", "/door.json", "", "", 200, 0}, {"GET", "/badge.svg", "", "", 200, 0},
		{"GET", "/invitation", "", "", 405, 0}, {"HEAD", "/invitation", "", "", 405, 0}, {"POST", "/", "", "", 405, 0},
		{"POST", "/invitation", "https://other.example.org", "cross-site", 403, 0},
		{"POST", "/invitation", "https://www.example.com", "same-site", 403, 0},
		{"POST", "/invitation", "null", "", 403, 0},
		{"POST", "/invitation", "null", "same-origin", 200, 1},
		{"POST", "/invitation", "chrome-extension://abc", "cross-site", 200, 1},
		{"POST", "/invitation", "moz-extension://abc", "cross-site", 200, 1},
	} {
		before, _ := f.Counts()
		w := f.request(c.method, c.path, "Origin", c.origin, "Sec-Fetch-Site", c.site)
		readable := w.Header().Get("Access-Control-Allow-Origin") != ""
		if after, _ := f.Counts(); w.Code != c.status || before-after != c.spent || readable != strings.Contains(c.origin, "extension") {
			t.Errorf("%+v: status %d, %d spent, %v", c, w.Code, before-after, w.Header())
		}
	}
	if got := f.request("GET", "/door.json").Body.String(); got != `{"daily_limit":100,"newsroom":"Test newsroom"}`+"\n" {
		t.Errorf("door.json is %s", got)
	}
}

func TestAFolderThatCannotWorkIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	open := func(dir string, limit int) error { _, err := Open(dir, limit, slog.Default()); return err }
	damaged, other := t.TempDir(), federationtest.New(federationtest.Options{})
	must.Get(0, Prepare(damaged, f.fed.Federation, f.fed.Newsrooms[0]))
	must.Get(0, os.WriteFile(filepath.Join(damaged, tallyFile), []byte(`{"format": "lanternwall/v2 door"}`), 0o600))
	for words, err := range map[string]error{
		"already running":     open(f.dir, 1),
		"daily limit from 1":  open(f.dir, 0),
		"newsroom stock":      open(t.TempDir(), 1),
		"delete it":           open(damaged, 1),
		"not this newsroom's": Prepare(f.dir, f.fed.Federation, other.Newsrooms[0]),
		"another federation":  Prepare(f.dir, other.Federation, f.fed.Newsrooms[0]),
	} {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, got %v", words, err)
		}
	}
}

func TestTheBadgeLoadsNothingAndNamesNoArticle(t *testing.T) {
	badge := Badge(`https://join.example.org/"><img src=x>`)
	if strings.Count(badge, "<") != 2 || strings.Contains(badge, "url(") || !strings.Contains(badge, `rel="noreferrer"`) {
		t.Error(badge)
	}
}

func TestAClockThatGoesBackAndReturnsKeepsTheDaysCount(t *testing.T) {
	now := time.Date(2030, 5, 5, 0, 10, 0, 0, time.UTC)
	for _, back := range []time.Duration{time.Hour, 1000 * time.Hour} {
		dir := t.TempDir()
		must.Get(0, tally{Format: tallyFormat, Day: "2030-05-05", Today: 3}.at(now.Add(-back)).save(dir))
		given := must.Get(loadTally(dir)).at(now)
		if tomorrow := given.at(now.Add(24 * time.Hour)); given.Today != 3 || tomorrow.Today != 0 {
			t.Errorf("after %v back, the count is %d, and %d the next day", back, given.Today, tomorrow.Today)
		}
	}
}

func TestAClockThatGoesAheadAndReturnsKeepsTheDaysCount(t *testing.T) {
	for _, ahead := range [][]int{{1}, {400}, {5, 6}} { // days
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 3)
			f.stock(1, 10)
			f.gives(2)
			for _, days := range ahead {
				must.Get(0, must.Get(loadTally(f.dir)).at(time.Now().AddDate(0, 0, days)).save(f.dir))
			}
			f.restart()
			f.gives(1)
			f.refuses(429, "today")
			time.Sleep(48 * time.Hour)
			f.gives(3)
		})
	}
}

// Yesterday's count must not shut the door for today.
func TestAClockThatStepsBackOverMidnightCostsTheNewDayNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.stock(1, 10)
		f.gives(3)
		must.Get(0, f.dispenser.tally.at(time.Now().AddDate(0, 0, 1)).save(f.dir))
		f.restart()
		f.refuses(429, "today")
		time.Sleep(24 * time.Hour)
		f.gives(3)
	})
}
