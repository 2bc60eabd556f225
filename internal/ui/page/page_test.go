package page

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func post(ctx context.Context, dir, text string, progress func(string)) error {
	return Post(ctx, Request{Dir: dir, Text: text, Progress: progress})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs a new client with its page, until stop is called or the test ends.
func start(t *testing.T, fed *federationtest.Federation, serial uint32, cfg client.Config) (dir, address string, stop func()) {
	dir = t.TempDir()
	folder, err := client.OpenDir(dir)
	check(t, err)
	check(t, client.Create(client.Config{Folder: folder, Read: cfg.Read}, fed.Federation, fed.Invite(serial)))
	folder.Close()
	address, stop = resume(t, dir, cfg)
	return dir, address, stop
}

// resume is start for a folder that has joined.
func resume(t *testing.T, dir string, cfg client.Config) (address string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ready, done := make(chan string, 1), make(chan error, 1)
	go func() { done <- Run(ctx, dir, "127.0.0.1:0", cfg, func(url string) { ready <- url }) }()
	select {
	case address = <-ready:
	case err := <-done:
		t.Fatal(err)
	}
	stop = sync.OnceFunc(func() { cancel(); <-done })
	t.Cleanup(stop)
	return address, stop
}

func offline(t *testing.T, cfg client.Config) (dir, address string, stop func()) {
	cfg.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	return start(t, federationtest.New(federationtest.Options{}), 1, cfg)
}

func TestOnlyTheOwnerGetsIn(t *testing.T) {
	var accepted atomic.Int32
	dir, address, stop := offline(t, client.Config{OnEvent: func(e client.Event) {
		if e.Kind == client.Accepted {
			accepted.Add(1)
		}
	}})
	u, _ := url.Parse(address)
	root := "http://" + u.Host + "/"
	for _, c := range []struct {
		name, base, host, origin string
		want                     int
	}{
		{"the owner", address, "", "http://" + u.Host, http.StatusOK},
		{"another user", root, "", "", http.StatusForbidden},
		{"a guess", root + strings.Repeat("A", 26) + "/", "", "", http.StatusForbidden},
		{"a rebound name", address, "evil.example:" + u.Port(), "", http.StatusForbidden},
		{"another site", address, "", "https://evil.example", http.StatusForbidden},
		{"another port", address, "", "http://127.0.0.1:1", http.StatusForbidden},
		{"a sandboxed frame", address, "", "null", http.StatusForbidden},
	} {
		for path, method := range map[string]string{"": "GET", "state": "GET", "rounds": "GET", "page.js": "GET", "posts": "POST"} {
			request, _ := http.NewRequest(method, c.base+path, strings.NewReader("text"))
			request.Host = c.host
			if c.origin != "" {
				request.Header.Set("Origin", c.origin)
			}
			response, err := http.DefaultClient.Do(request)
			check(t, err)
			response.Body.Close()
			if response.StatusCode != c.want || response.Header.Get("Cache-Control") != "no-store" {
				t.Errorf("%s asking for %q: %s", c.name, path, response.Status)
			}
		}
	}
	if info, err := os.Stat(filepath.Join(dir, addressFile)); err != nil || runtime.GOOS != "windows" && info.Mode()&0o077 != 0 {
		t.Errorf("others can read the address: %v, %v", info, err)
	}
	stop()
	if accepted.Load() != 1 {
		t.Errorf("%d posts were accepted", accepted.Load())
	}
}

func TestAPostOfOnlySpacesIsRefused(t *testing.T) {
	_, address, _ := offline(t, client.Config{})
	for text, refused := range map[string]bool{" ": true, "\t\r\n": true, "\u00a0\u3000": true, " a ": false} {
		err := (&apiClient{t.Context(), &http.Transport{DisableKeepAlives: true}, address, false}).call(http.MethodPost, "posts", text, new(any))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "only spaces") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

// With no network there are no rounds, so only saving between them can queue a post.
func TestPostSaysSavingUntilTheTextIsInTheFolder(t *testing.T) {
	t.Parallel()
	dir, _, _ := offline(t, client.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var said []string
	post(ctx, dir, "text", func(step string) {
		if word, _, _ := strings.Cut(step, ":"); word != "no server can be reached" {
			said = append(said, word)
		}
		if strings.HasPrefix(step, "held") {
			cancel()
		}
	})
	if got := strings.Join(said, ", "); got != "saving, queued, held until the crowd is large enough" {
		t.Errorf("post said: %s", got)
	}
	copied := new(client.Memory) // as a crash would leave the folder
	for _, name := range []string{"federation.toml", "identity", "changes", "outbox"} {
		file, err := os.ReadFile(filepath.Join(dir, name))
		check(t, err)
		copied.WriteFile(name, file)
	}
	if c, err := client.Open(client.Config{Folder: copied}); err != nil || len(c.Waiting()) != 1 {
		t.Errorf("the folder lacks the post: %v", err)
	}
}

func TestBadStarts(t *testing.T) {
	dir, _, stop := offline(t, client.Config{})
	try := func(dir, listen, want string) {
		t.Helper()
		err := Run(t.Context(), dir, listen, client.Config{}, func(string) { t.Fatal("it started") })
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	try(dir, "127.0.0.1:0", "already running")
	if _, err := os.Stat(filepath.Join(dir, addressFile)); err != nil {
		t.Errorf("the second client disturbed the first: %v", err)
	}
	stop()
	busy := httptest.NewServer(nil)
	defer busy.Close()
	try(dir, busy.Listener.Addr().String(), "choose another port")
	try(dir, "0.0.0.0:0", "loopback")
	try(dir, ":7480", "loopback")
	try(filepath.Join(dir, "none"), "127.0.0.1:0", "lanternwall join")
}

// After a crash, another user takes the port that the folder still names.
func TestPostTellsAnImpostorNothing(t *testing.T) {
	impostor := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) > 0 || strings.Contains(r.RequestURI, "SECRET") {
			t.Errorf("the impostor got %s %q", r.RequestURI, body)
		}
	}))
	defer impostor.Close()
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, addressFile), []byte(impostor.URL+"/SECRET/\n"), 0o600))
	if err := post(t.Context(), dir, "text", func(string) {}); err == nil || !strings.Contains(err.Error(), "no client is running") {
		t.Errorf("Post: %v", err)
	}
}

func TestWithRealServers(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: starts seven servers")
	}
	t.Parallel()
	n := localnettest.Start(t, federation.Federation{Name: "The Harbour Bulletin", Period: 2 * time.Second, Capacity: 10})
	start(t, n.Secrets, 1, client.Config{Read: true, Guards: client.Unguarded})
	other, _, _ := start(t, n.Secrets, 2, client.Config{Guards: client.Unguarded})

	t.Run("three servers down", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		var said []string
		check(t, post(ctx, other, "The dredging contract went to the only firm that was told about it.", func(s string) { said = append(said, s) }))
		if all := strings.Join(said, "\n"); !strings.Contains(all, "\nqueued\n") || !strings.Contains(all, "\npublished in round ") {
			t.Errorf("post said:\n%s", all)
		}
		for _, server := range []int{2, 4, 6} {
			n.Server(server).Kill()
		}
		// One server comes back only once post has said what is wrong.
		restart := sync.OnceFunc(func() { check(t, n.Server(4).Start()) })
		check(t, post(ctx, other, "Ward 3 has had two nurses at night since October. The rota says five.", func(s string) {
			if strings.Contains(s, "the federation is stalled") {
				restart()
			}
		}))
		check(t, n.Server(2).Start())
		check(t, n.Server(6).Start())
	})
}
