package browser_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

var program = sync.OnceValue(func() *browser.Program { return must.Get(browser.Build(context.Background())) })

// A testFederation is seven real servers, two members who provide cover, and a newsroom's site.
type testFederation struct {
	*localnet.Net
	page    string
	serials atomic.Uint32
}

func newTestFederation(t *testing.T, period time.Duration) *testFederation {
	if testing.Short() {
		t.Skip("it runs seven servers and a browser")
	}
	go program()
	rules := federation.Federation{Period: period, Capacity: 20, MinCrowd: 2}
	if rules.Long() {
		rules.Tables = federation.Whole // whose clients stay connected, however long the round
	}
	r := &testFederation{Net: localnettest.Start(t, rules)}
	r.page = host(t, r.Federation, r.Federation.Newsrooms[0], browser.Options{Unguarded: true})
	var cover sync.WaitGroup
	t.Cleanup(cover.Wait)
	for range 2 {
		cfg := client.Config{Folder: new(client.Memory)}
		must.Get(0, client.Create(cfg, r.Federation, r.Invite(r.serials.Add(1))))
		cover.Go(func() { must.Get(client.Open(cfg)).Run(t.Context()) })
	}
	must.Get(bulletin.NewReader(r.Federation).Wait(t.Context(), 1))
	return r
}

// host serves a newsroom's site, and returns its address.
func host(t *testing.T, fed *federation.Federation, newsroom federation.Newsroom, o browser.Options) string {
	site := httptest.NewServer(browser.NewSite(program(), fed, newsroom, o).Handler())
	t.Cleanup(site.Close)
	return site.URL + "/"
}

func (r *testFederation) link() string { return r.Invite(r.serials.Add(1)).Link(r.page) }

// published counts each text in the bulletin, up to the round of the last one, and at least through
// a given round.
func (r *testFederation) published(t *testing.T, last string, through uint64) map[string]int {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	counts := map[string]int{}
	for round, err := range bulletin.NewReader(r.Federation).Follow(ctx, 0) {
		if err != nil {
			t.Fatalf("the bulletin has %v, and then: %v", counts, err)
		}
		for _, post := range round.Posts {
			counts[post.Text]++
		}
		if counts[last] > 0 && round.Number >= through {
			break
		}
	}
	return counts
}

// A network is the proxy through which all of a browser's traffic goes.
type network struct {
	slow sync.RWMutex // while it is locked, the program does not arrive

	mu       sync.Mutex
	lost     bool
	only     string // if set, the one site that can be reached
	requests []string
	chunks   []chunk
}

// A chunk is bytes that went through a tunnel.
type chunk struct {
	at   time.Time
	size int
	up   bool
	to   string
}

func (n *network) with(f func()) { n.mu.Lock(); defer n.mu.Unlock(); f() }

// lose makes the network swallow everything, without a word to either side.
func (n *network) lose(lost bool) { n.with(func() { n.lost = lost }) }

func (n *network) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var lost bool
	n.with(func() {
		lost = n.lost || !strings.HasPrefix(r.RequestURI, n.only)
		n.requests = append(n.requests, r.Method+" "+r.RequestURI+" "+r.Header.Get("If-None-Match"))
	})
	if lost && r.URL.Path == tunnel.Path && r.URL.RawQuery != "" { // bytes for an open tunnel vanish
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	if host, _, _ := net.SplitHostPort(r.Host); lost || host != "127.0.0.1" { // Chromium also calls home
		panic(http.ErrAbortHandler)
	}
	if r.URL.Path == "/client.wasm" {
		n.slow.RLock()
		defer n.slow.RUnlock()
	}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(*httputil.ProxyRequest) {}, ErrorLog: log.New(io.Discard, "", 0),
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	if r.URL.Path == tunnel.Path {
		proxy.ModifyResponse = func(response *http.Response) error {
			response.Body = &carrier{ReadCloser: response.Body, network: n, chunk: chunk{to: r.Host}}
			return nil
		}
		r.Body = &carrier{ReadCloser: r.Body, network: n, chunk: chunk{to: r.Host, up: true}}
	}
	proxy.ServeHTTP(w, r)
}

// A carrier notes the bytes of a body. Once the network has been lost, it swallows them.
type carrier struct {
	io.ReadCloser
	network *network
	chunk   chunk
	lost    bool
}

func (c *carrier) Read(p []byte) (int, error) {
	for n := c.network; ; {
		size, err := c.ReadCloser.Read(p)
		c.chunk.at, c.chunk.size = time.Now(), size
		n.with(func() { c.lost, n.chunks = c.lost || n.lost, append(n.chunks, c.chunk) })
		if !c.lost {
			return size, err
		} else if err != nil {
			return 0, err
		}
	}
}

// A phone is a browser of that size, on a network of its own.
type phone struct {
	t   *testing.T
	tab context.Context
	*network
	prompts *prompts
}

// prompts are a tab's questions before it leaves a page. The answer is to leave, unless stay is set.
type prompts struct {
	stay  atomic.Bool
	count atomic.Int32
}

func answerPrompts(tab context.Context) *prompts {
	p, dialogs := new(prompts), chromedp.Events(tab, page.JavascriptDialogOpening)
	go func() {
		for _, err := range dialogs {
			if err != nil {
				return
			}
			answer := page.HandleJavaScriptDialogParams{Accept: !p.stay.Load()}
			p.count.Add(1)
			chromedp.Call(tab, page.HandleJavaScriptDialog, answer)
		}
	}()
	return p
}

func newPhone(t *testing.T, more ...chromedp.ExecAllocatorOption) phone {
	n := new(network)
	proxy := httptest.NewServer(n)
	t.Cleanup(proxy.Close)
	ctx, cancel := context.WithTimeout(context.Background(), 9*time.Minute+time.Duration(*wireRounds)**wirePeriod*2)
	t.Cleanup(cancel)
	tab, stop, err := chromium.Start(ctx, append(more, chromedp.ProxyServer(proxy.URL), chromedp.Flag("proxy-bypass-list", "<-loopback>"))...)
	if errors.Is(err, chromium.ErrMissing) {
		browsertest.Missing(t, "Chromium")
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	return phone{t, tab, n, answerPrompts(tab)}
}

// newTab opens another tab, in front.
func (p phone) newTab() (other phone, closeTab func()) {
	other = p
	other.tab, closeTab = chromedp.NewContext(p.tab, chromedp.WithNewWindow(false))
	other.do(chromedp.EmulateViewport(360, 740))
	other.prompts = answerPrompts(other.tab)
	return other, closeTab
}

func (p phone) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	browsertest.Do(p.t, p.tab, steps...)
}

// leave runs a script that leaves the page. The page may go before its reply comes, so the caller checks where it arrives.
func (p phone) leave(script string) {
	p.t.Helper()
	if _, err := chromium.Eval[chromedp.Void](p.tab, script); err != nil && !strings.Contains(err.Error(), "navigated or closed") {
		p.t.Fatal(err)
	}
}

// visit loads a page anew, even if only its fragment differs.
func (p phone) visit(url string) {
	p.t.Helper()
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// open visits a page, and presses its button.
func (p phone) open(url string) {
	p.t.Helper()
	p.visit(url)
	p.do(chromium.Begin())
}

func (p phone) await(expression string) {
	p.t.Helper()
	if err := chromium.Await(p.tab, expression); err != nil {
		p.t.Fatal(err)
	}
}

func eval[T any](p phone, expression string) T {
	p.t.Helper()
	value, err := chromium.Eval[T](p.tab, expression)
	if err != nil {
		p.t.Fatalf("%s: %v", expression, err)
	}
	return value
}

// sees waits until the page shows some words.
func (p phone) sees(words string) {
	p.t.Helper()
	p.await("document.body.innerText.includes(`" + words + "`)")
}

func (p phone) write(selector, text string) {
	p.t.Helper()
	p.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (p phone) press(selector string) { p.t.Helper(); p.do(chromium.Press(selector)) }

// post writes a post and confirms it, as a person would.
func (p phone) post(text string) {
	p.t.Helper()
	p.write("#text", text)
	p.press("#send")
	p.press("#yes")
	p.await(`document.querySelector("#ask").hidden`)
}

// reads waits until the page's own copy of the bulletin has a text.
func (p phone) reads(text string) {
	p.t.Helper()
	p.await("document.querySelector('#rounds').textContent.includes(`" + text + "`)")
}

// postFor writes a post that waits for a crowd of some size, and presses the button that publishes it.
func (p phone) postFor(text, crowd string) {
	p.write("#text", text)
	p.press("#send")
	eval[string](p, `document.querySelector("#least").value = "`+crowd+`"`)
	p.press("#yes")
}

// posts returns what the page says of each of its owner's posts, by their texts.
func (p phone) posts() map[string]string {
	return eval[map[string]string](p, `Object.fromEntries([...document.querySelectorAll("#mine li")].map(
		(item) => [item.querySelector(".post").textContent, item.querySelector(".step").textContent]))`)
}
