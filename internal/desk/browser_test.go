package desk

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/sys/must"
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

// A form on a search's page goes to that page's address, which a browser may repeat as the referrer.
func TestLongSearchesCanBeSavedInABrowser(t *testing.T) {
	slowtest.Mark(t)
	f, tab := newFixture(t, "the tip"), browsertest.Open(t)
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(f.desk.site.URL)))
	proxy.Transport = &http.Transport{DisableKeepAlives: true} // a connection's first request has the least room for headers
	desk := httptest.NewServer(proxy)
	defer desk.Close()
	browsertest.Do(t, tab, chromedp.Navigate(f.desk.SignIn()))
	for _, typed := range []string{strings.Repeat("港", 445), strings.Repeat("𠮷", 335), strings.Repeat("𠮷", query.MaxLength)} {
		browsertest.Do(t, tab, chromedp.Navigate(desk.URL+"/search?q="+url.QueryEscape(typed)), chromedp.Click(chromedp.CSS(`button[value="save"]`)))
		f.until("the saved search", func() bool { _, saved := f.desk.site.Notebook.Read().Searches[typed]; return saved })
		browsertest.Do(t, tab, chromedp.WaitVisible(chromedp.CSS("#webhook")))
	}
}
