package browser_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

var (
	interruptions = flag.Int("interruptions", 6, "interrupt each browser so many `times`")
	interruptSeed = flag.Uint64("seed", 1, "of the moments of those interruptions")
)

// Each browser is interrupted at random moments after its owner has pressed publish
// or cancel. What the page had shown as waiting must be there afterwards, and what
// it had shown as cancelled must not. The period is the real one, so that a round's
// write seldom comes to the rescue.
func TestThePageKeepsItsWordThroughInterruptions(t *testing.T) {
	t.Parallel()
	r := newRig(t, 30*time.Second)
	var browsers sync.WaitGroup
	for i, how := range []string{"reload", "closed tab", "killed browser"} {
		browsers.Go(func() {
			t.Run(how, func(t *testing.T) { interrupt(t, r, how, rand.New(rand.NewPCG(*interruptSeed, uint64(i)))) })
		})
	}
	browsers.Wait()
}

func interrupt(t *testing.T, r *rig, how string, dice *rand.Rand) {
	p, again := interruptible(t, how, r.page)
	p.open(r.link())
	p.await(chromium.Connected)

	// The first post is free to go, while rounds pass. The rest wait for a crowd that never comes.
	first := "first, before a " + how
	waiting, cancelled, shownBefore := map[string]bool{}, map[string]bool{}, map[string]int{}
	var held string // the newest post, if it is still there
	for n := range *interruptions {
		text, promise, promised := fmt.Sprint("post ", n), "Waiting", waiting
		if held != "" && (len(waiting) > 20 || dice.IntN(3) > 0) {
			text, promise, promised = held, "Cancelled", cancelled
			delete(waiting, text)
			p.press("#mine li:first-child button")
		} else {
			crowd := "100"
			if n == 0 {
				text, crowd = first, "0"
			}
			p.write("#text", text)
			p.press("#send")
			eval[string](p, `document.querySelector("#least").value = "`+crowd+`"`)
			p.press("#yes")
		}

		// Every other interruption comes at the worst moment: just as the page gives its word.
		moment, worst := time.Now().Add(time.Duration(dice.Int64N(int64(4*time.Second)))), n%2 == 0
		kept := func(step string) bool { return step != "" && !strings.HasPrefix(step, "Saving") }
		if promise == "Cancelled" {
			kept = func(step string) bool { return step == "" || strings.HasPrefix(step, promise) } // its text goes last
		}
		said := false
		for over := false; !over; time.Sleep(2 * time.Millisecond) {
			said = said || kept(p.posts()[text])
			over = worst && said || !worst && time.Now().After(moment)
		}
		if said {
			promised[text] = true
			shownBefore[promise]++
		}

		p = again(p)
		p.await(chromium.Connected)
		now := p.posts()
		for text := range waiting {
			if text != first && !strings.HasPrefix(now[text], "Waiting") {
				t.Fatalf("interruption %d lost %q, which was shown as waiting: the page has %q", n, text, now)
			}
		}
		for text := range cancelled {
			if now[text] != "" {
				t.Fatalf("interruption %d brought back %q, which was shown as cancelled: the page has %q", n, text, now)
			}
		}
		if held = ""; text != first && now[text] != "" {
			held, waiting[text] = text, true
		}
	}
	t.Logf("%d interruptions, of which so many came after the page gave its word: %v", *interruptions, shownBefore)

	// A post goes again only from the queue. So once it has left that for good, the count is final.
	p.await("lanternwall.fetch('state').then((r) => r.json()).then((s) => s.next && !s.posts.some((p) => p.text === `" + first + "`))")
	if count := r.published(t, first, eval[uint64](p, "state.next")-1)[first]; count != 1 {
		t.Errorf("%q was published %d times", first, count)
	}
}

// posts returns what the page says of each of its owner's posts, by their texts.
func (p phone) posts() map[string]string {
	return eval[map[string]string](p, `Object.fromEntries([...document.querySelectorAll("#mine li")].map(
		(item) => [item.querySelector(".post").textContent, item.querySelector(".step").textContent]))`)
}

// interruptible returns a browser, and a function that interrupts it and opens the page again.
func interruptible(t *testing.T, how, page string) (phone, func(phone) phone) {
	switch how {
	case "reload":
		return newPhone(t), func(p phone) phone { p.do(chromedp.Reload()); return p }
	case "closed tab":
		window := newPhone(t)
		p, closeTab := window.newTab()
		t.Cleanup(func() { closeTab() })
		return p, func(phone) phone {
			closeTab()
			p, closeTab = window.newTab()
			p.open(page)
			return p
		}
	}
	var browser *exec.Cmd
	options := []chromedp.ExecAllocatorOption{chromedp.UserDataDir(t.TempDir()), chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		browser, cmd.SysProcAttr = cmd, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	})}
	return newPhone(t, options...), func(p phone) phone {
		if err := syscall.Kill(-browser.Process.Pid, syscall.SIGKILL); err != nil { // with all its helpers
			t.Fatal(err)
		}
		<-chromedp.FromContext(p.tab).Browser.LostConnection
		p = newPhone(t, options...)
		p.open(page)
		return p
	}
}
