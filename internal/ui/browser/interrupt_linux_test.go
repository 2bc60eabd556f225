package browser_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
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
	slowtest.Mark(t)
	t.Parallel()
	r := newTestFederation(t, 30*time.Second)
	var browsers sync.WaitGroup
	for i, how := range []string{"reload", "closed tab", "killed browser"} {
		browsers.Go(func() {
			t.Run(how, func(t *testing.T) { interrupt(t, r, how, rand.New(rand.NewPCG(*interruptSeed, uint64(i)))) })
		})
	}
	browsers.Wait()
}

func interrupt(t *testing.T, r *testFederation, how string, random *rand.Rand) {
	p, again := interruptible(t, how, r.page)
	p.open(r.link())
	p.await(chromium.Connected)

	// A few posts are free to go, while rounds pass. The rest wait for a crowd that never comes.
	var free []string
	var held string // the newest post, if it is still there
	waiting, cancelled, promises := map[string]bool{}, map[string]bool{}, map[string]int{}
	for n := range *interruptions {
		text, promise := fmt.Sprint(how, " ", n), "waiting"
		switch {
		case n%16 == 0:
			free = append(free, text)
			p.postFor(text, "0")
		case held == "" || random.IntN(3) == 0:
			p.postFor(text, "100")
		default:
			text, promise = held, "cancelled"
			delete(waiting, text)
			p.press("#mine li:first-child button")
		}

		// Every other interruption comes at the worst moment: just as the page makes its promise.
		moment, worst := time.Now().Add(time.Duration(random.Int64N(int64(4*time.Second)))), n%2 == 0
		promised := false
		for over := false; !over; time.Sleep(2 * time.Millisecond) {
			step := p.posts()[text]
			if promise == "waiting" {
				promised = promised || step != "" && !strings.HasPrefix(step, "Saving")
			} else {
				promised = promised || step == "" || strings.HasPrefix(step, "Cancelled") // in the end its text goes
			}
			over = worst && promised || !worst && time.Now().After(moment)
		}
		if promised {
			promises[promise]++
			cancelled[text], waiting[text] = promise == "cancelled", promise == "waiting" && !slices.Contains(free, text)
		}

		p = again(p)
		p.await(chromium.Connected)
		now := p.posts()
		for text := range waiting {
			if waiting[text] && !strings.HasPrefix(now[text], "Waiting") && !strings.HasPrefix(now[text], "This post was waiting") {
				t.Fatalf("interruption %d lost %q, which was shown as waiting: the page has %q", n, text, now)
			}
			if cancelled[text] && now[text] != "" {
				t.Fatalf("interruption %d brought back %q, which was shown as cancelled: the page has %q", n, text, now)
			}
		}
		held = ""
		if now[text] != "" && !slices.Contains(free, text) {
			held, waiting[text] = text, true
		}
	}
	t.Logf("%d interruptions, %d free posts, and these promises: %v", *interruptions, len(free), promises)

	// A post goes again only from the queue. So once the free ones have left that, the counts are final.
	p.await(`$("#look").click(), state.next > 0 && state.next === mine.next && !mine.posts.some((post) => post.text && !post.least)`)
	counts := r.published(t, free[0], eval[uint64](p, "state.next")-1)
	for _, text := range free {
		if counts[text] != 1 {
			t.Errorf("%q was published %d times", text, counts[text])
		}
	}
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
	ownGroup := chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		browser, cmd.SysProcAttr = cmd, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	})
	options := []chromedp.ExecAllocatorOption{chromedp.UserDataDir(t.TempDir()), ownGroup}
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
