package page

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

var drawingTrials = flag.Int("drawing", 0, "time the page's drawing after so many `receipts`")

// TestTimingTheDrawing is a measurement, whose results are in docs/threat-model.md. Run it on one core.
// It plays an entry that can make the client answer at will, over a line without noise. The entry
// gives a receipt, adds up how late the answers come, and guesses whether the round has a post.
func TestTimingTheDrawing(t *testing.T) {
	slowtest.Mark(t)
	if *drawingTrials == 0 {
		t.Skip("give -drawing 120 to run this")
	}
	fed, v := federationtest.New(federationtest.Options{}), view.New(view.Options{})
	firstTick := time.Now()
	cfg := client.Config{Folder: new(client.Memory), Guards: client.Unguarded}
	check(t, client.Create(cfg, fed.Federation, fed.Invite(1)))
	opened := must.Get(client.Open(cfg))
	id := must.Get(opened.Post("The inspection report was ready in March."))
	v.Attach(opened)

	server, cutOff := httptest.NewUnstartedServer(nil), time.Now().Add(time.Hour)
	page := handler(v, server.Listener.Addr().String(), "secret")
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // with a countdown, as in a round
		reply := httptest.NewRecorder()
		page.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		left := fmt.Appendf(nil, `"cutOffIn":%d`, time.Until(cutOff).Milliseconds())
		w.Write(bytes.Replace(reply.Body.Bytes(), []byte(`"cutOffIn":0`), left, 1))
	})
	server.Start()
	defer server.Config.Close()
	tab := browsertest.Open(t)
	browsertest.Do(t, tab, chromedp.EmulateViewport(360, 740), chromedp.Navigate(server.URL+"/secret/"))
	time.Sleep(10 * time.Second) // for the browser to finish starting

	echo := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer echo.Close()
	entry, line := must.Get(net.Dial("tcp", echo.Addr().String())), must.Get(echo.Accept())
	defer entry.Close()
	go io.Copy(line, line)

	windows := []string{"the 50 ms after a receipt", "the 1.1 s after a receipt", "the 60 ms after the next tick"}
	var late [3][2][]time.Duration // by window, without a post and with one
	for i := range *drawingTrials {
		time.Sleep(200*time.Millisecond + rand.N(300*time.Millisecond))
		receipt := time.Now()
		tick := time.Second - receipt.Sub(firstTick)%time.Second
		if i%2 == 1 { // the client passes on no receipt for a round without a post
			v.Apply(client.Event{Kind: []client.Kind{client.Sent, client.Saved}[i/2%2], Post: id})
		}
		var sums [3]time.Duration
		for b, at := []byte{0}, time.Duration(0); at < 1100*time.Millisecond; at = time.Since(receipt) {
			entry.Write(b)
			entry.Read(b)
			delay := max(time.Since(receipt)-at-100*time.Microsecond, 0)
			for w, isIn := range []bool{at < 50*time.Millisecond, true, at+delay >= tick && at < tick+60*time.Millisecond} {
				if isIn {
					sums[w] += delay
				}
			}
		}
		for w, sum := range sums {
			late[w][i%2] = append(late[w][i%2], sum)
		}
	}
	for w, window := range windows {
		without, with := slices.Sorted(slices.Values(late[w][0])), slices.Sorted(slices.Values(late[w][1]))
		right := 0.0
		for _, a := range without {
			for _, b := range with {
				if b > a {
					right++
				} else if b == a {
					right += 0.5
				}
			}
		}
		t.Logf("in %s, answers are late by a median of %v without a post and %v with one; of two rounds, the entry picks the one with the post %.0f%% of the time",
			window, without[len(without)/2], with[len(with)/2], 100*right/float64(len(with)*len(without)))
	}
}

// After each news, the page is given two whole ticks.
func TestThePageDrawsAPostsNewsOnlyForItsOwner(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t, "a secret")
	p.open()
	p.until(`$("#mine .post")?.textContent == "a secret" && $("#as-of").innerText.includes("does not update itself")`)
	browsertest.Screenshots(t, p.tab, "client-stale")
	p.until(`globalThis.ticks = globalThis.draws = 0, ((tick, draw) => {
		show = () => { ticks++; tick() };
		showPosts = () => { draws++; draw() };
	})(show, showPosts), true`)
	id := p.client.Waiting()[0].ID
	tell := func(kind client.Kind) {
		p.view.Apply(client.Event{Kind: kind, Post: id})
		p.until(`ticks = 0, true`)
		p.until(`ticks >= 2`)
	}
	tell(client.Sent)
	tell(client.Saved)
	if draws := browsertest.Eval[int](t, p.tab, "draws"); draws > 0 {
		t.Errorf("the posts were drawn %d times", draws)
	}
	p.click("#look")
	p.until(`$("[data-step=saved]")`)

	// Nobody is at the page, and then its owner comes back.
	tell(client.Published)
	p.until(`putAway(), $("#mine").hidden && !document.body.textContent.includes("a secret")`)
	p.click("#thanks")
	p.until(`$("[data-step=published]") && $("#stale").hidden`)
}

func TestAnOldListNamesNoTimeLeft(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t, "a post")
	p.open()
	for hold, want := range map[string]string{"found": "until 9:01:00", "newcomer": "until about 9:20"} {
		got := browsertest.Eval[string](t, p.tab, `Object.assign(mine, { at: new Date(2030, 0, 1, 9), grace: 60000, newcomer: 1200000 }),
			mine.posts[0].hold = "`+hold+`", showPosts(), $("#mine .step").textContent`)
		if !strings.Contains(got, want) {
			t.Errorf("the page says %q", got)
		}
	}
}

// The client forgets a post ten minutes after it is out. An owner who stays at the page must learn of it before then.
func TestAnOwnerWhoStaysSeesThatAPostIsOut(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t, "a secret")
	p.open()
	p.until(`$("#mine .post")?.textContent == "a secret" && $("#as-of").innerText.includes("does not update itself")`)
	p.view.Apply(client.Event{Kind: client.Published, Post: p.client.Waiting()[0].ID})
	p.until(`mine.at = new Date(Date.now() - 3 * 60000), true`)
	p.click("#thanks")
	p.until(`$("[data-step=published]")`)
}

// With no server connected, as between visits, every tick has the posts.
func TestTicksDoNotBringBackAListThatIsPutAway(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t, "a secret")
	p.open()
	p.until(`$("#mine .post")?.textContent == "a secret"`)
	p.until(`globalThis.ticks = 0, globalThis.timer = idleTimer, ((call) => {
		callAPI = async (target, body) => {
			const reply = await call(target, body);
			if (target.startsWith("tick")) ticks++, reply.posts = globalThis.posts ??= mine.posts;
			return reply;
		};
	})(callAPI), true`)
	p.until(`ticks >= 2`)
	if !browsertest.Eval[bool](t, p.tab, `timer == idleTimer`) {
		t.Error("a tick counts as its owner's touch")
	}
	p.until(`putAway(), ticks = 0, true`)
	p.until(`ticks >= 2`)
	if browsertest.Eval[bool](t, p.tab, `document.body.textContent.includes("a secret")`) {
		t.Error("the text is back")
	}
	p.click("#thanks")
	p.until(`$("#mine .post")?.textContent == "a secret"`)
}

// A new list could move the button before the mouse lets go of it.
func TestAPressFetchesNoListUntilItEnds(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t, "a secret")
	p.open()
	p.until(`$("#mine .post")?.textContent == "a secret"`)
	p.until(`globalThis.early = null, globalThis.looks = 0, ((call) => {
		callAPI = (target, body) => (looks += target == "look", call(target, body));
		addEventListener("pointerdown", () => {
			[mine.at, looks] = [new Date(Date.now() - 3 * 60000), 0];
			dispatchEvent(new PointerEvent("pointermove", { buttons: 1 }));
		});
		addEventListener("pointerup", () => (early = looks));
	})(callAPI), true`)
	p.click("#mine .cancel")
	p.until(`early !== null`)
	if early := browsertest.Eval[int](t, p.tab, "early"); early > 0 {
		t.Errorf("the page asked for the list %d times under the mouse", early)
	}
	p.until(`looks > 0`)
}
