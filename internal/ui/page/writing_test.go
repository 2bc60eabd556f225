package page

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

func TestThePagePointsOutWhatNobodyCouldSee(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t)
	p.open()
	const persian, family = "می\u200cخواهم", "👩\u200d👧"
	full := strings.Repeat("x", 160)
	for i, c := range []struct{ typed, posted, notice string }{
		{"Close the north site\n", "Close the north site", ""},
		{"\ufeffClo\u200bse t\u2060he site", "Close the site", "Invisible characters were taken out: 3."},
		{"Close\u00a0the  site", "Close the site", "Unusual spaces"},
		{persian + " " + family, persian + " " + family, "needs them: 2."},
		{full + "\u200b", full, "taken out: 1."},
	} {
		p.paste("#text", c.typed)
		p.until(`!$("#send").disabled`)
		p.click("#send")
		p.until(`!$("#ask").hidden`)
		if draft, notice := p.text("#draft"), p.text("#marks"); draft != c.posted || !strings.Contains(notice, c.notice) || c.notice == "" && notice != "" {
			t.Errorf("%q is shown as %q, with %q", c.typed, draft, notice)
		}
		if i == 1 {
			browsertest.Screenshots(t, p.tab, "client-marks")
		}
		p.click("#yes")
		p.until(`$("#ask").hidden`)
		if queue := p.client.Waiting(); len(queue) != i+1 || queue[i].Text != c.posted {
			t.Fatalf("after %q the queue is %+v", c.typed, queue)
		}
	}
	p.paste("#text", "\u200b\u2060")
	p.click("#send")
	p.until(`$("#error").innerText.includes("nothing that a reader could see") && $("#ask").hidden`)
	p.paste("#text", strings.Repeat("я", 81))
	p.until(`$("#count").innerText.startsWith("Too long: 162 of 160 bytes. Shorten it.") && $("#send").disabled`)
	browsertest.Screenshots(t, p.tab, "client-long")
}

// The owner closed the tab while a newer post said "Saving…", and finds only the one before.
func TestEntriesThatHaveEndedCannotBeMistakenForEachOther(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t, "the post before")
	p.open()
	p.paste("#text", "a later post")
	p.click("#send")
	p.click("#yes")
	p.until(`document.querySelectorAll("#mine li").length == 2`)
	later, before := p.text("#mine li:first-child h3"), p.text("#mine li:last-child h3")
	if !strings.Contains(before, "from before the last start") || strings.Contains(later, "before") || strings.ContainsAny(before+later, "0123456789") {
		t.Errorf("the entries are named %q and %q", before, later)
	}
	for _, w := range p.client.Waiting() {
		p.view.Apply(client.Event{Kind: client.Published, Post: w.ID})
	}
	p.until(`$("#look").click(), document.querySelectorAll("[data-step=published]").length == 2`)
	if got := p.text("#mine li:last-child"); !strings.HasPrefix(got, before) || !strings.Contains(got, "that one was lost") {
		t.Errorf("of the post before, the page says %q", got)
	}
	if got := p.text("#mine li:first-child"); !strings.HasPrefix(got, later) || strings.Contains(got, "lost") {
		t.Errorf("of the later post, the page says %q", got)
	}
	browsertest.Screenshots(t, p.tab, "client-ended")
}
