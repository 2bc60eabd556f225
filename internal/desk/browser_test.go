package desk

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// The guide's picture is desk-search-wide-light.
func TestThePagesInABrowser(t *testing.T) {
	slowtest.Mark(t)
	const tip = "The harbour dredging contract was signed two days before the tender opened. Ask for file 27/114."
	f := newFixture(t, append(slices.Repeat([]string{"!!! Cheap harbour tours, book now"}, 40), "Harbour casino bonus", "وقّعت الوزارة عقد الميناء قبل فتح المناقصة")...)
	f.publish(tip, "港口扩建的环评报告被人改过。")
	search := "/search?q=" + url.QueryEscape("harbour OR 港口 OR ميناء -casino")
	f.post(search, "do", "save")
	f.post("/search?q="+url.QueryEscape(`"night shift"`), "do", "save")
	f.mark("star", tip)
	f.note(tip, "", "Fits what the clerk said. File requested on Monday.")
	f.publish("Night crews at the harbour were told to dump the sludge past the breakwater.", strings.Repeat("W", 160), "z"+strings.Repeat("\u0301", 70), "<h1>invoice \u202efdp.exe")
	tab := browsertest.Open(t)
	look := func(name, address string, steps ...chromedp.Action[chromedp.Void]) {
		browsertest.Do(t, tab, chromedp.Navigate(address))
		browsertest.Do(t, tab, steps...)
		browsertest.Screenshots(t, tab, "desk-"+name)
	}
	look("sign-in", f.desk.site.URL+"/?token=wrong")
	look("home", f.desk.SignIn())
	look("search", f.desk.site.URL+search)
	look("text", f.desk.site.URL+"/text/"+key(tip), chromedp.Click(chromedp.CSS("summary")))
}
