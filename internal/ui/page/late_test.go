package page

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// The script is given each state directly, because a real one lasts only seconds.
func TestThePageSaysWhenItIsTooLateToCancel(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: starts a browser")
	}
	tab := browsertest.Open(t)
	_, address := keeping(t, "The inspection report was ready in March.")
	browsertest.Do(t, tab, chromedp.Navigate(address+"?lang=en"))
	for !browsertest.Eval[bool](t, tab, `!!document.querySelector(".kept")`) { // the tab has a time limit
		time.Sleep(50 * time.Millisecond)
	}
	const once = "Do not try again if this round fails"
	for _, test := range []struct{ post, want string }{
		{`steps: ["queued"], late: false`, "Waiting to leave with the next round. Cancel this post"},
		{`steps: ["queued", "sent"], late: true`, "It is being sent, and may have left. No server has confirmed it yet. Do not send it again. " + once},
		{`steps: ["queued"], late: true`, "Its round has begun, so it is too late to cancel. It leaves as soon as it can. " + once},
		{`steps: ["accepted"], late: true`, "Saving… Keep this open for a few seconds, or the post will be lost. " + once},
	} {
		got := browsertest.Eval[string](t, tab, `Object.assign(mine.posts[0], { hold: "", `+test.post+` }), showPosts(),
			$("#mine .step").textContent + " " + $("#mine .cancel").textContent`)
		if got != test.want {
			t.Errorf("with %s the page says %q", test.post, got)
		}
	}
	browsertest.Screenshots(t, tab, "client-leaving")
}
