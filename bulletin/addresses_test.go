package bulletin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// Four servers have moved. Of the three that the reader can reach, one offers
// addresses of its own making, one offers the old ones, and one is honest.
func TestAReaderFollowsServersThatMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		old, now := w.log.Federation, w.log.Federation
		for n := 1; n <= 4; n++ {
			now = now.Moved(n, federationtest.Addresses{URL: fmt.Sprintf("http://new%d.example", n)})
		}
		forged := *now.Federation
		forged.Servers[0].Version, forged.Servers[0].URL = 9, "http://hostile.example"
		w.honest = web.Handler(federation.NewDirectory(now.Federation).Federation, w.archive, web.Options{})
		r := bulletin.NewReader(old.Federation)
		r.Transport = transport(func(r *http.Request) (*http.Response, error) {
			switch url := "http://" + r.URL.Host; {
			case url == old.Server(7).URL:
				return respond(http.StatusOK, bytes.NewReader(forged.Marshal()))
			case url == old.Server(6).URL:
				return respond(http.StatusOK, bytes.NewReader(old.Marshal()))
			case url == old.Server(5).URL && r.URL.Path == "/federation.toml", strings.HasPrefix(url, "http://new"):
				return honest(w, r)
			}
			return nil, errors.New("refused")
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := r.Wait(ctx, 2); err != nil || !bytes.Equal(r.Federation().Marshal(), now.Marshal()) {
			t.Errorf("%v, with this file:\n%s", err, r.Federation().Marshal())
		}
	})
}

// A server fails before it says where it has gone. So the search that its failure causes finds
// nothing, and the reader must look again while it still knows somebody.
func TestAReaderFollowsServersThatMoveOneAfterAnother(t *testing.T) { moveInTurn(t, 0) }

func TestAReaderFollowsServersThatMoveSoonAfterAnOutage(t *testing.T) { moveInTurn(t, 30*time.Second) }

// moveInTurn begins with all seven down for that long.
func moveInTurn(t *testing.T, outage time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		files := []*federationtest.Federation{w.log.Federation}
		for n := 1; n <= federation.Size; n++ {
			files = append(files, files[n-1].Moved(n, federationtest.Addresses{URL: fmt.Sprintf("http://new%d.example", n)}))
		}
		began, r := time.Now().Add(outage), bulletin.NewReader(files[0].Federation)
		r.Transport = transport(func(r *http.Request) (*http.Response, error) {
			// Server n stops after n - 1 minutes, and is back just before the next one stops.
			moved := min(int(time.Since(began)/time.Minute), federation.Size)
			for n := 1; n <= federation.Size; n++ {
				switch {
				case time.Now().Before(began) || n == moved+1 || "http://"+r.URL.Host != files[moved].Server(n).URL:
				case r.URL.Path == "/federation.toml":
					return respond(http.StatusOK, bytes.NewReader(files[moved].Marshal()))
				case moved < federation.Size:
					return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Header: http.Header{"Lanternwall-Age": {"0"}}}, nil
				default:
					return honest(w, r)
				}
			}
			return nil, errors.New("refused")
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := r.Wait(ctx, 2); err != nil {
			t.Error(err)
		}
	})
}

// Six servers move just after an outage, and the seventh minutes later.
func TestAReaderFollowsServersThatMoveAsAnOutageEnds(t *testing.T) {
	moveAfterOutage(t, 31, 32, 33, 34, 35, 36, 180)
}

func TestAReaderFollowsServersThatMoveQuicklyOnceAnOutageIsOver(t *testing.T) {
	moveAfterOutage(t, 120, 126, 132, 138, 144, 150, 156)
}

func TestAReaderFollowsServersThatAllMoveAsAnOutageEnds(t *testing.T) {
	moveAfterOutage(t, 31, 32, 33, 34, 35, 36, 37)
}

func TestAReaderFollowsServersThatAllMoveDuringAnOutage(t *testing.T) {
	knownbug.Mark(t, "all-moved")
	moveAfterOutage(t, 1, 2, 3, 4, 5, 6, 7)
}

// moveAfterOutage has all seven down for 30 s. Each moves at the second that is given for it.
func moveAfterOutage(t *testing.T, seconds ...int) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		files := []*federationtest.Federation{w.log.Federation}
		for n := 1; n <= federation.Size; n++ {
			files = append(files, files[n-1].Moved(n, federationtest.Addresses{URL: fmt.Sprintf("http://new%d.example", n)}))
		}
		began, r := time.Now(), bulletin.NewReader(files[0].Federation)
		r.Transport = transport(func(r *http.Request) (*http.Response, error) {
			now, isFile := int(time.Since(began)/time.Second), r.URL.Path == "/federation.toml"
			moved, _ := slices.BinarySearch(seconds, now)
			isHere := func(s federation.ServerCard) bool { return s.URL == "http://"+r.URL.Host }
			switch {
			case now < 30 || !slices.ContainsFunc(files[moved].Servers[:], isHere):
				return nil, errors.New("refused")
			case isFile:
				return respond(http.StatusOK, bytes.NewReader(files[moved].Marshal()))
			case moved < federation.Size:
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Header: http.Header{"Lanternwall-Age": {"0"}}}, nil
			}
			return honest(w, r)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		if _, err := r.Wait(ctx, 2); err != nil {
			t.Error(err)
		}
	})
}

// In two minutes, two servers that fail cause one refresh, and three cause one every 45 s.
func TestAReaderHurriesOnlyWhileThreeServersFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := newTestServers(t, 1).log.Federation.Federation
		for down, want := range map[int]int32{2: 1 * federation.Size, 3: 3 * federation.Size} {
			var asked atomic.Int32
			r := bulletin.NewReader(fed)
			r.Transport = transport(func(r *http.Request) (*http.Response, error) {
				if r.URL.Path == "/federation.toml" {
					asked.Add(1)
				}
				if slices.ContainsFunc(fed.Servers[:down], func(s federation.ServerCard) bool { return s.URL == "http://"+r.URL.Host }) {
					return nil, errors.New("refused")
				}
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Header: http.Header{"Lanternwall-Age": {"0"}}}, nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			r.Wait(ctx, 1)
			cancel()
			synctest.Wait()
			if asked.Load() != want {
				t.Errorf("with %d down, it asked %d times, want %d", down, asked.Load(), want)
			}
		}
	})
}

func TestAReaderOutlastsMoreThanSevenMirrorsThatFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := bulletin.NewReader(newTestServers(t, 1).log.Federation.Federation, slices.Repeat([]string{"http://mirror.example"}, 8)...)
		r.Transport = transport(func(*http.Request) (*http.Response, error) { return nil, errors.New("refused") })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := r.Wait(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}

// Two liars fail every round, and send their federation files a byte a minute.
func TestDrippedFilesDoNotPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		var dripping atomic.Int32
		liar := func(w *testServers, r *http.Request) (*http.Response, error) {
			if r.URL.Path != "/federation.toml" {
				return down(w, r)
			}
			body, drip := io.Pipe()
			go func() {
				dripping.Add(1)
				defer dripping.Add(-1)
				defer drip.Close()
				for wait.Sleep(r.Context(), time.Minute) {
					drip.Write([]byte("#"))
				}
			}()
			return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
		}
		w.bad = map[int]behaviour{6: liar, 7: liar}
		go w.reader().Wait(t.Context(), 3)
		if time.Sleep(time.Hour); dripping.Load() != 2 {
			t.Errorf("%d files are being fetched", dripping.Load())
		}
	})
}

// Servers 1 and 2 move 25 s apart, and each is away for 5 s. The reader has named them, and may ask nobody else.
func TestAReaderFollowsTheServersThatItNamesByNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		old := w.log.Federation
		first := old.Moved(1, federationtest.Addresses{URL: "http://new1.example"})
		both := first.Moved(2, federationtest.Addresses{URL: "http://new2.example"})
		began, r := time.Now(), bulletin.NewReader(old.Federation, "1", "2")
		r.Transport = transport(func(r *http.Request) (*http.Response, error) {
			now, url := time.Since(began)/time.Second, "http://"+r.URL.Host
			file, up := old, map[string]bool{
				old.Server(1).URL: now < 60, both.Server(1).URL: now >= 65, old.Server(2).URL: now < 85, both.Server(2).URL: now >= 90,
			}
			if now >= 90 {
				file = both
			} else if now >= 65 {
				file = first
			}
			switch isUp, isNamed := up[url]; {
			case !isNamed:
				t.Errorf("it asked %s", url)
			case !isUp:
			case r.URL.Path == "/federation.toml":
				return respond(http.StatusOK, bytes.NewReader(file.Marshal()))
			case now < 120:
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Header: http.Header{"Lanternwall-Age": {"0"}}}, nil
			default:
				return honest(w, r)
			}
			return nil, errors.New("refused")
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if _, err := r.Wait(ctx, 2); err != nil || !slices.Equal(r.Sources(), []string{"http://new1.example", "http://new2.example"}) {
			t.Errorf("%v, from %v", err, r.Sources())
		}
	})
}

// Its owner chose an address, or an operator. Whoever takes that operator's seat is not to see the reader.
func TestAReaderFollowsNeitherAURLNorASeat(t *testing.T) {
	old := newTestServers(t, 1).log.Federation
	r := bulletin.NewReader(old.Federation, "1", old.Server(1).URL)
	moved := old.Moved(1, federationtest.Addresses{URL: "http://new1.example"})
	for _, file := range []*federationtest.Federation{moved, moved.Replaced(1, 10)} {
		if err := r.Learn(file.Federation); err != nil || !slices.Equal(r.Sources(), []string{"http://new1.example", old.Server(1).URL}) {
			t.Errorf("in era %d: %v, from %v", file.Era(), err, r.Sources())
		}
	}
}

func TestAReaderOfNamedSourcesSeldomAsksForMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := newTestServers(t, 1).log.Federation.Federation
		for source, want := range map[string]int32{"1": 6, fed.Server(1).URL: 0} {
			var asked atomic.Int32
			r := bulletin.NewReader(fed, source)
			r.Transport = transport(func(r *http.Request) (*http.Response, error) {
				if r.URL.Path == "/federation.toml" {
					asked.Add(1)
				}
				return nil, errors.New("refused")
			})
			ctx, cancel := context.WithTimeout(t.Context(), 59*time.Second)
			r.Wait(ctx, 1)
			cancel()
			if synctest.Wait(); asked.Load() != want {
				t.Errorf("it asked %s %d times, want %d", source, asked.Load(), want)
			}
		}
	})
}
