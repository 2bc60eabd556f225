package page

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestAFoundTextReplacesItsNoticeInAnOpenTab(t *testing.T) {
	slowtest.Mark(t)
	p := newStagedPage(t)
	log := recordtest.New(p.fed)
	whole := log.Publish("first", "second")
	p.view.Apply(client.Event{Kind: client.Verified, Record: &log.Without(whole, "why", 1).Record})
	p.open()
	p.until(`/withholds this post.*second$/.test($("#rounds").textContent)`)
	p.view.Apply(client.Event{Kind: client.Filled, Record: &whole.Record})
	p.until(`/^(?!.*withholds).*firstsecond$/.test($("#rounds").textContent)`)
}

func TestThePageNamesTheRoundsThatItLacks(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t)
	p.view.Apply(client.Event{Kind: client.Verified, Round: 40, Skipped: 30, Record: &record.Record{Number: 40}})
	p.open()
	p.until(`$("#rounds").textContent.includes("Rounds 10 to 39 are missing")`)
}

// While the tab is frozen, the client runs on, and overwrites rounds that the page never got.
func TestAPageThatWasFrozenShowsNoHole(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t)
	p.publish(1, "the first")
	p.open()
	p.until(`rounds.length == 1`)
	p.frozen.Lock()
	for n := range uint64(13) {
		p.publish(2+n, slices.Repeat([]string{strings.Repeat("x", record.MaxText)}, 2000)...)
	}
	p.frozen.Unlock()
	p.until(`rounds.at(-1).number == 14`)
	if got := browsertest.Eval[[]int](t, p.tab, `rounds.map((r) => r.number)`); got[0]+len(got) != 15 {
		t.Errorf("the page has rounds %v, and names no gap", got)
	}
}

func TestThePageSearchesAsTheSiteDoes(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	p := newStagedPage(t)
	p.open()
	p.until(`$("#found").textContent == "No posts have come to this device yet."`)
	p.publish(1, "Die Straße", "The minister’s car", "Kırıkkale", "ΟΔΟΣΤΡΩΜΑ", "\u200fשלום!")
	for query, want := range map[string]string{"STRASSE": "Die Straße", "car minister's": "The minister’s car", "KIRIKKALE": "Kırıkkale", "ΟΔΟΣ": "ΟΔΟΣΤΡΩΜΑ"} {
		p.paste("#search", query)
		p.until(`$("#rounds ul")?.textContent == "` + want + `"`)
	}
	p.paste("#search", "שלום")
	p.until(`$("#rounds ul").textContent == "\u200fשלום!" && $("#rounds .post").matches(":dir(rtl)")`)
}
