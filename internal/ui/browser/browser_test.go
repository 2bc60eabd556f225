package browser_test

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// folder lists the name and size of each file that the page keeps.
const folder = `(async () => {
	const sizes = {};
	for await (const [name, file] of await navigator.storage.getDirectory()) sizes[name] = (await file.getFile()).size;
	return sizes;
})()`

func TestInBrowsers(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r := newTestFederation(t, 3*time.Second)
	for name, test := range map[string]func(*testing.T, *testFederation){
		"from the link to the bulletin":  fromLinkToBulletin,
		"a newsroom's page has guards":   guards,
		"closing too soon":               closingTooSoon,
		"a damaged queue":                damagedQueue,
		"damaged changes":                damagedChanges,
		"two tabs":                       twoTabs,
		"a passphrase":                   passphrase,
		"links that do not work":         badLinks,
		"a link to another federation":   foreignLink,
		"nothing before the press":       nothingBeforeThePress,
		"browsers that will not do":      unfitBrowsers,
		"firefox":                        inFirefox,
		"at a door":                      atADoor,
		"a spent invitation from a door": aSpentInvitationFromADoor,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, r) })
	}
}

func fromLinkToBulletin(t *testing.T, r *testFederation) {
	p, link := newPhone(t), r.link()
	p.slow.Lock()
	arrive := sync.OnceFunc(p.slow.Unlock)
	defer arrive()
	p.open(link)
	p.sees("Loading Lanternwall")
	eval[bool](p, `globalThis.shares = [], bar = document.querySelector("progress");
		!new MutationObserver(() => shares.push(bar.position)).observe(bar, {attributeFilter: ["value"]})`)
	browsertest.Screenshots(t, p.tab, "browser-loading")
	p.do(chromedp.EmulateViewport(360, 740))
	arrive()
	p.await(chromium.Connected)
	if shares := eval[[]float64](p, "shares"); shares[0] >= 1 || slices.Max(shares) != 1 {
		t.Errorf("the progress bar showed %v", shares)
	}
	p.sees("Whoever serves this page")
	p.await(folder + `.then((sizes) => sizes["changes.0"] > 0 && sizes["server-keys.0"] > 0)`) // the last files to be written, with or without a post
	sizes := eval[map[string]int](p, folder)
	p.post("from a phone")
	p.reads("from a phone")
	if eval[string](p, "location.href") != r.page {
		t.Error("the invitation is still in the address bar")
	}
	browsertest.Screenshots(t, p.tab, "browser-page")
	p.do(chromedp.EmulateViewport(360, 740))

	// A post outlasts a reload once it has been written down.
	p.post("before a reload")
	p.await(`lanternwall.fetch("state").then((r) => r.json()).then((s) => s.posts.at(-1).steps.includes("queued"))`)
	p.do(chromedp.Reload())
	p.reads("before a reload")

	var entry string
	p.with(func() {
		for _, c := range p.chunks {
			if c.up && c.size > 2000 { // a table
				entry = c.to
			}
		}
	})
	for n, server := range r.Federation.Servers {
		if server.URL == "http://"+entry {
			r.Server(n + 1).Kill()
			entry = ""
		}
	}
	if entry != "" {
		t.Fatalf("no server is at %s", entry)
	}
	p.post("with its server dead")
	p.reads("with its server dead")

	p.lose(true)
	p.await(`lanternwall.fetch("state").then((r) => r.json()).then((s) => s.condition === "unreachable")`)
	p.post("with no network")
	p.lose(false)
	p.reads("with no network")

	counts := r.published(t, "with no network", 0)
	for _, text := range []string{"from a phone", "before a reload", "with its server dead", "with no network"} {
		if counts[text] != 1 {
			t.Errorf("%q was published %d times", text, counts[text])
		}
	}
	if now := eval[map[string]int](p, folder); !maps.Equal(now, sizes) || now["outbox.0"] == 0 {
		t.Errorf("the folder was %v, and is %v", sizes, now)
	}
	if other := eval[int](p, "indexedDB.databases().then((all) => all.length + localStorage.length + sessionStorage.length + document.cookie.length)"); other != 0 {
		t.Error("something is kept outside the folder")
	}
	p.with(func() {
		if all := strings.Join(p.requests, "\n"); strings.Contains(all, link[len(link)-40:]) {
			t.Errorf("the invitation was sent:\n%s", all)
		}
	})

	// The policy keeps even the page's own script from reaching anything else.
	for _, url := range []string{"http://127.0.0.1:9/", r.Federation.Server(1).URL + "/search"} {
		p.await(`new Promise((blocked) => {
			document.addEventListener("securitypolicyviolation", () => blocked(true));
			fetch("` + url + `").finally(() => setTimeout(blocked, 1000, false));
		})`)
	}

	// After its storage is cleared, neither the page nor the old link pretends.
	p.do(chromedp.Navigate("about:blank"))
	must.Get(chromedp.Call(p.tab, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: r.page, StorageTypes: "all"}))
	p.open(r.page)
	p.sees("data has been cleared")
	p.open(link)
	p.sees("This link has been used")
	browsertest.Screenshots(t, p.tab, "browser-used")
	p.leave("location.href = `" + r.link() + "`")
	p.sees("Join if you asked")
	p.do(chromium.Begin())
	p.await(chromium.Connected)
}

func guards(t *testing.T, r *testFederation) {
	site := host(t, r.Federation, r.Federation.Newsrooms[0], browser.Options{})
	p := newPhone(t)
	p.open(r.Invite(r.serials.Add(1)).Link(site + "?light"))
	p.await(chromium.Connected)
	p.post("into too small a crowd")
	p.await(`document.querySelector("#mine [data-step=crowd]") !== null`)
	p.press("#mine li button")
	p.await(`document.querySelector("#mine [data-step=cancelled]") !== null`)
	if !eval[bool](p, `document.querySelector("#bulletin").hidden`) {
		t.Error("a light link made a client that reads")
	}
}

// The tab is closed in the same instant as each button is pressed, and again once the page has moved on.
func closingTooSoon(t *testing.T, r *testFederation) {
	window := newPhone(t)
	p, closeTab := window.newTab()
	defer closeTab()
	p.prompts.stay.Store(true)
	p.open(r.link())
	p.await(chromium.Connected)
	asks := func(after string) bool {
		return eval[bool](p, after+`; !dispatchEvent(new Event("beforeunload", { cancelable: true }))`)
	}
	p.write("#text", "second thoughts")
	p.press("#send")
	p.await(`!$("#ask").hidden`)
	if asks("") {
		t.Error("it asks with nothing to save")
	}
	// Each of the page's states is tried as it is drawn.
	eval[bool](p, `globalThis.unasked = new Set(), !new MutationObserver(() => {
		if (dispatchEvent(new Event("beforeunload", { cancelable: true }))) unasked.add($("#mine .step")?.textContent);
	}).observe($("#mine"), { subtree: true, childList: true })`)
	for _, c := range []struct{ press, meanwhile, then string }{
		{`$("#least").value = 100; $("#yes").click()`, "Saving", "Waiting"},
		{`$("#mine .cancel").click()`, "Cancelling", "Cancelled"},
	} {
		if !asks(c.press) {
			t.Errorf("it does not ask just after %s", c.press)
		}
		p.await(`$("#mine .step").textContent.startsWith("` + c.then + `")`)
		if unasked := eval[string](p, "[...unasked].join()"); strings.Contains(unasked, c.meanwhile) || asks("") {
			t.Errorf("it must ask at %s and not at %s, and did not ask at: %s", c.meanwhile, c.then, unasked)
		}
	}

	// The browser really asks, and a post whose owner stays is not lost.
	p.write("#text", "worth the wait")
	p.press("#send")
	p.await(`!$("#ask").hidden`)
	p.leave(`$("#yes").click(); location.href = "about:blank"`)
	p.reads("worth the wait")
	if asked := p.prompts.count.Load(); asked != 1 {
		t.Errorf("the browser asked %d times", asked)
	}
}

// The owner cancels, and closes the tab at once, whatever it asks. The period is so long that the time to cancel never runs out.
func TestAfterAClosedTabThePageSaysToCancelAgain(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r, window := newTestFederation(t, time.Hour), newPhone(t)
	p, closeTab := window.newTab()
	defer closeTab()
	p.open(r.link())
	p.await(chromium.Connected)
	p.postFor("never mind", "100")
	p.sees("Waiting for a crowd")
	// This Cancel never reaches the client, as if the tab had gone before the next save.
	eval[bool](p, `lanternwall.fetch = () => new Promise(() => {}), !$("#mine .cancel").click()`)
	closeTab()

	p, closeTab = window.newTab()
	defer closeTab()
	p.open(r.page)
	p.await(`$("#mine .step").textContent != ""`)
	if said := p.posts()["never mind"]; !strings.Contains(said, "You have time to cancel it") || !strings.Contains(said, "press it again") {
		t.Errorf("the page says %q", said)
	}
	p.press("#mine .cancel")
	p.sees("Cancelled.")
}

// reopenDamaged stops the client, damages one of its files, and starts it again.
func (p phone) reopenDamaged(site, file string) {
	p.visit("about:blank")
	p.visit(site)
	// It is tried until the worker has let go of the files.
	p.await(`navigator.storage.getDirectory().then(async (root) => {
		for (const name of ["` + file + `.0", "` + file + `.1"]) {
			const file = await (await root.getFileHandle(name)).createWritable({keepExistingData: true});
			await file.write("damage");
			await file.close();
		}
		return true;
	}).catch(() => false)`)
	p.press("#begin")
}

func damagedChanges(t *testing.T, r *testFederation) {
	site := host(t, r.Federation, r.Federation.Newsrooms[0], browser.Options{})
	p := newPhone(t)
	p.open(r.Invite(r.serials.Add(1)).Link(site + "?light"))
	p.await(chromium.Connected)
	p.post("in the outbox")
	p.await(`document.querySelectorAll("#mine [data-step=crowd]").length == 1`)
	p.post("erased by a write of the outbox")
	p.await(`document.querySelectorAll("#mine [data-step=crowd]").length == 2`)
	p.press("#mine li:first-child .cancel")
	p.await(`document.querySelector("#mine [data-step=cancelled]") !== null`)
	p.reopenDamaged(site, "changes")
	p.sees("Older posts will wait for you to decide")
	p.press("#discard")
	p.await(`document.querySelector("#mine [data-step=changeslost] .post")?.textContent == "in the outbox"`)
}

func damagedQueue(t *testing.T, r *testFederation) {
	p := newPhone(t)
	p.open(r.link())
	p.await(chromium.Connected)
	p.reopenDamaged(r.page, "outbox")
	p.sees("are damaged, and cannot be sent")
	browsertest.Screenshots(t, p.tab, "browser-damaged")
	p.press("#discard")
	p.await(chromium.Connected)
	p.post("after the damage")
	p.reads("after the damage")
}

func twoTabs(t *testing.T, r *testFederation) {
	first, link := newPhone(t), r.link()
	first.open(link)
	first.await(chromium.Connected)
	second, closeSecond := first.newTab()
	defer closeSecond()
	second.open(link)
	second.sees("already open in another tab")
	if eval[bool](second, "'lanternwall' in globalThis") {
		t.Error("two tabs run the client")
	}
	first.do(chromedp.Navigate("about:blank"))
	second.await(chromium.Connected)
	second.sees("had already joined")
	second.post("from the second tab")
	second.reads("from the second tab")

	first.leave("history.back()")
	first.sees("Press Start")
	first.do(chromium.Begin())
	first.sees("already open in another tab")
}

func passphrase(t *testing.T, r *testFederation) {
	p := newPhone(t)
	p.open(r.link())
	p.await(chromium.Connected)
	p.press("#keeping summary")
	p.write("#new-passphrase", "a")
	p.write("#same-passphrase", "a")
	p.press("#lock button")
	p.await(`document.querySelector("#unlock")?.checkVisibility() || document.body.innerText.includes("too short")`)
	if !eval[bool](p, `"lanternwall" in globalThis && `+chromium.Connected) {
		t.Fatal("a short passphrase was taken, or stopped the client")
	}
	browsertest.Screenshots(t, p.tab, "browser-short")
	p.write("#new-passphrase", "open, open sesame")
	p.write("#same-passphrase", "open, open sesam")
	p.press("#lock button")
	p.sees("differ")
	p.write("#same-passphrase", "e")
	p.press("#lock button")
	p.sees("Lanternwall is locked")
	p.open(r.page + "?lang=ar")
	p.sees("مقفل")
	browsertest.Screenshots(t, p.tab, "browser-locked-ar")
	p.write("#passphrase", "open barley\r")
	p.sees("غير صحيحة")
	p.write("#passphrase", "open, open sesame\r")
	p.await(chromium.Connected)
	p.press("#keeping summary")
	browsertest.Screenshots(t, p.tab, "browser-page-ar")
}

func badLinks(t *testing.T, r *testFederation) {
	p, link := newPhone(t), r.link()
	p.open(link[:len(link)-5])
	p.sees("cut short")

	// The same link is good again once the servers can be reached.
	p.with(func() { p.only = r.page })
	p.open(link)
	p.sees("cannot be reached")
	p.with(func() { p.only = "" })
	p.press("#again")
	p.await(chromium.Connected)

	missing := eval[[]string](p, `Object.values(loaderWords).flatMap((words) => Object.keys(loaderWords.en).filter((name) => !(name in words)))`)
	if len(missing) > 0 {
		t.Errorf("a language lacks %q", missing)
	}
}

// The page's policy lets it reach the servers. A liar among them must not be able to
// have it join another federation there. Here the same seven play the other one.
// Nor may another newsroom's invitation join under this one's name.
func foreignLink(t *testing.T, r *testFederation) {
	own := *r.Federation
	own.Name = "The newsroom's own"
	gazette := federation.Newsroom{Name: "<b>The Gazette", Key: federation.NewNewsroomKey().Public().(ed25519.PublicKey)}
	p := newPhone(t)
	refuses := func(link string) {
		t.Helper()
		p.open(link)
		p.await(`"lanternwall" in globalThis || document.body.innerText.includes("not made for this page")`)
		if eval[bool](p, `"lanternwall" in globalThis`) {
			t.Fatal("the page has taken a link that it was not written for")
		}
	}
	refuses(r.Invite(r.serials.Add(1)).Link(host(t, &own, own.Newsrooms[0], browser.Options{})))
	refuses(r.Invite(r.serials.Add(1)).Link(host(t, r.Federation, gazette, browser.Options{})))
	p.sees(gazette.Name)

	// A member's browser does the same, and so does not show itself by connecting.
	p.open(r.link())
	p.await(chromium.Connected)
	refuses(federation.Invite(r.Federation, federation.NewNewsroomKey(), 1).Link(r.page))
}

// Another site can send a visitor to the page, or back to it, and have the network or a server watch.
func nothingBeforeThePress(t *testing.T, r *testFederation) {
	member, stranger, link := newPhone(t), newPhone(t), r.link()
	member.open(r.link())
	member.await(chromium.Connected)

	// seen returns the requests that follow a step, until two more rounds are out.
	seen := func(p phone, step func()) (requests []string) {
		p.do(chromedp.Navigate("about:blank"))
		reader := bulletin.NewReader(r.Federation)
		// A request that the client made before its page was left may still be on its way.
		must.Get(reader.Wait(t.Context(), must.Get(reader.Latest(t.Context())).Number+2))
		now := must.Get(reader.Latest(t.Context())).Number
		p.with(func() { p.requests = nil })
		step()
		must.Get(reader.Wait(t.Context(), now+2))
		p.with(func() {
			for _, request := range p.requests {
				// Chromium also calls home, and fetches a tab's icon when it likes.
				if strings.Contains(request, "127.0.0.1") && !strings.Contains(request, "icon.svg") {
					requests = append(requests, request)
				}
			}
		})
		slices.Sort(requests)
		return requests
	}
	want := seen(stranger, func() { stranger.visit(link) })
	stranger.sees(r.Federation.Newsrooms[0].Name)
	browsertest.Screenshots(t, stranger.tab, "browser-invited")
	for _, c := range []struct {
		name string
		step func()
	}{
		{"going back", func() { member.leave("history.back()") }},
		{"a link", func() { member.visit(link) }},
		{"the bare address", func() { member.visit(r.page) }},
	} {
		if got := seen(member, c.step); !slices.Equal(got, want) {
			t.Fatalf("after %s, a member's browser asks for\n%q\nand a stranger's for\n%q", c.name, got, want)
		}
	}
	browsertest.Screenshots(t, member.tab, "browser-start")
	member.do(chromedp.Reload(), chromium.Begin()) // reloading is no press
	member.await(chromium.Connected)
	stranger.do(chromium.Begin())
	stranger.await(chromium.Connected) // nobody has used the link
}

func unfitBrowsers(t *testing.T, r *testFederation) {
	p, link := newPhone(t), r.link()
	// As Tor Browser's "Safer" level does, and then as a private window of Firefox does.
	for script, words := range map[string]string{"delete globalThis.WebAssembly": "WebAssembly turned off", "delete StorageManager.prototype.getDirectory": "private window"} {
		tab, closeTab := p.newTab()
		must.Get(chromedp.Call(tab.tab, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}))
		tab.visit(link)
		tab.sees(words)
		closeTab()
	}
	p.open(link)
	p.await(chromium.Connected) // the link was not used up
}
