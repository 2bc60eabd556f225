package page

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// takePort listens where a stopped client's page was, until the open tab has asked three times.
// Nothing that the tab sends may hold the page's secret.
func takePort(t *testing.T, address string) {
	page, err := url.Parse(address)
	check(t, err)
	listener, err := net.Listen("tcp", page.Host)
	if err != nil {
		t.Logf("something else has taken the port: %v", err)
		return
	}
	requests := make(chan []byte, 100)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := httputil.DumpRequest(r, true)
		requests <- request
		io.WriteString(w, proof("a guess", page.Host, r.URL.RawQuery))
	})}
	defer server.Close()
	go server.Serve(listener)
	for range 3 {
		if request := <-requests; strings.Contains(string(request), strings.Trim(page.Path, "/")) {
			t.Fatalf("the tab gave its secret to a stranger:\n%s", request)
		}
	}
}

// A newcomer in a crowd of two, with the guards on, on a phone.
func TestInABrowser(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: starts seven servers")
	}
	t.Parallel()
	tab := browsertest.Open(t)
	n := localnettest.Start(t, federation.Federation{Name: "The Harbour Bulletin", Period: 2 * time.Second, Capacity: 10})
	dir, address, stop := start(t, n.Secrets, 1, client.Config{Read: true})
	other, otherAddress, _ := start(t, n.Secrets, 2, client.Config{Guards: client.Unguarded})

	is := func(expression string) bool { return browsertest.Eval[bool](t, tab, "!!("+expression+")") }
	until := func(expression string) {
		t.Helper()
		for !is(expression) { // the tab has a time limit
			time.Sleep(50 * time.Millisecond)
		}
	}
	must := func(expression string) {
		t.Helper()
		if !is(expression) {
			t.Errorf("not so: %s", expression)
		}
	}
	click := func(selector string) { browsertest.Do(t, tab, chromedp.Click(chromedp.CSS(selector))) }
	write := func(selector, text string) { browsertest.Do(t, tab, chromedp.SendKeys(chromedp.CSS(selector), text)) }
	choose := func(selector, value string) {
		must(`Object.assign($("` + selector + `"), {value: "` + value + `"}).dispatchEvent(new Event("change"))`)
	}
	ask := func() { click("#send"); until(`!$("#ask").hidden`) }
	look := func(name string) {
		t.Helper()
		browsertest.Screenshots(t, tab, name)
		browsertest.Do(t, tab, chromedp.EmulateViewport(360, 740))
	}
	visit := func(address string) {
		browsertest.Do(t, tab, chromedp.EmulateViewport(360, 740), chromedp.Navigate(address))
	}

	// In every frame, note where the form is.
	script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: `
		globalThis.formTops = new Set();
		(function note() {
			const form = document.querySelector("#compose");
			if (form?.checkVisibility()) formTops.add(form.offsetTop);
			requestAnimationFrame(note);
		})()`}
	_, err := chromedp.Call(tab, cdppage.AddScriptToEvaluateOnNewDocument, script)
	check(t, err)
	visit(address)
	until(`$("#warnings").textContent.includes("only just connected")`)
	until(`$("#warnings").textContent.includes("The crowd is small: 2.") && / sec$/.test($("#countdown").textContent)`)
	must(`(() => {
		const real = state;
		state = { ...real, well: false, condition: "unreachable" };
		show();
		formTops.add($("#compose").offsetTop);
		const said = document.body.innerText.includes("No connection.");
		state = real;
		show();
		return said;
	})()`)
	until(`formTops.has($("#compose").offsetTop)`)
	if tops := browsertest.Eval[[]int](t, tab, "[...formTops]"); len(tops) != 1 {
		t.Errorf("as the page loaded, its form moved through %v", tops)
	}
	must(`$("#warnings").offsetTop < innerHeight`)
	look("client-new")

	// Nothing goes before a yes, and a yes with the guards on is held, and can be cancelled.
	const text = "The inspection report was ready in March. It is dated September."
	write("#text", text)
	ask()
	must(`$("#warnings").offsetTop < $("#ask").offsetTop`)
	look("client-ask")
	click("#no")
	must(`mine.posts.length == 0 && $("#text").value == "` + text + `"`)
	click("#send")
	must(`$("#least").value == "100" && $("#wait").checked`)
	click("#yes")
	until(`$("[data-step=crowd]") && mine.posts[0].steps.includes("queued")`)
	look("client-held")
	click("#mine button")
	until(`$("[data-step=cancelled]") && !document.body.innerText.includes("inspection")`)

	write("#text", text)
	click("#send")
	choose("#least", "0")
	must(`($("#wait").checked = false, true)`) // it is hidden by now if the wait was short
	click("#yes")
	until(`$("#look").click(), $("[data-step=published]") && $("#rounds").textContent.includes("` + text + `")`)
	must(`!/inspection|\d/.test($("#mine").textContent) && !/inspection|round/.test(JSON.stringify([state, mine])) && !$("#text").value && !$("#draft").textContent`)

	check(t, post(tab, other, "<img src=x onerror=alert(1)>\u202eevil", func(string) {}))
	check(t, post(tab, other, "اسألوا عن محضر الاجتماع الثاني، لا الأول.", func(string) {}))
	check(t, post(tab, other, "Ask who signed for the café’s lease.", func(string) {}))
	until(`$("#rounds").textContent.includes("<img src=x onerror=alert(1)><U+202E>evil") && $("#rounds").textContent.includes("café")`)
	must(`!$("#rounds img") && new Set([...document.querySelectorAll("#rounds li")].map((li) => li.cloneNode().outerHTML + li.firstChild.cloneNode().outerHTML)).size == 1`)
	must(`performance.getEntriesByType("resource").every((r) => r.name.startsWith(location.href))`)
	look("client")
	write("#text", strings.Repeat("é", 80)+"x")
	until(`$("#count").textContent.startsWith("Too long: 161 of 160 bytes. Shorten it.") && $("#send").disabled`)

	// After a restart the bulletin is still there, and nothing says that this client posted.
	stop()
	until(`$("#condition").textContent.includes("stopped")`)
	if _, err := os.Stat(filepath.Join(dir, addressFile)); err == nil {
		t.Error("the address outlived the client")
	}
	takePort(t, address)
	must(`$("#condition").textContent.includes("lost touch")`)
	address, _ = resume(t, dir, client.Config{})
	visit(address)
	until(`document.querySelectorAll("#rounds li").length == 4 && $("#mine").hidden`)
	write("#search", "LEASE cafe")
	until(`document.querySelectorAll("#rounds li").length == 1 && $("#found").textContent == "Posts found: 1"`)

	// Each translation says that it is unchecked, lasts through a reload, and stores nothing.
	must(`$("#unchecked").hidden`)
	for _, code := range []string{"es", "fr", "ru", "ar"} {
		choose("#language", code)
		browsertest.Do(t, tab, chromedp.Reload())
		until(`state?.crowd && document.documentElement.lang == "` + code + `" && $("#unchecked").checkVisibility()`)
		write("#text", "نص للتجربة 1")
		ask()
		look("client-ask-" + code)
	}
	click("#yes")
	until(`document.dir == "rtl" && $("[data-step=crowd]")`)
	look("client-ar")
	must(`!document.cookie && !localStorage.length && !sessionStorage.length`)

	// A client that does not read says so, and what not to do about it.
	visit(otherAddress)
	until(`$("#unread").checkVisibility() && !$("#bulletin").checkVisibility() && / MB/.test($("#data").textContent)`)
	look("client-unread")

	// Interrupting the post command cancels its post.
	interrupt, cancel := context.WithCancel(tab)
	defer cancel()
	least := 1000
	err = Post(tab, Request{Dir: other, Text: "never", Crowd: &least, Cancel: interrupt.Done(), Progress: func(step string) {
		if strings.HasPrefix(step, "held until") {
			cancel()
		}
	}})
	if err != ErrCancelled {
		t.Errorf("Post: %v", err)
	}
}
