package page

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestAFoundTextReplacesItsNoticeInAnOpenTab(t *testing.T) {
	slowtest.Mark(t)
	tab := browsertest.Open(t)
	fed, v := federationtest.New(federationtest.Options{}), view.New(view.Options{})
	cfg := client.Config{Folder: new(client.Memory), Read: true}
	check(t, client.Create(cfg, fed.Federation, fed.Invite(1)))
	v.Attach(must.Get(client.Open(cfg)))
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = handler(v, server.Listener.Addr().String(), "secret")
	server.Start()
	defer server.Config.Close()
	shows := func(pattern string) {
		t.Helper()
		for !browsertest.Eval[bool](t, tab, pattern+`.test($("#rounds").textContent)`) { // the tab has a time limit
			time.Sleep(50 * time.Millisecond)
		}
	}

	log := recordtest.New(fed)
	whole := log.Publish("first", "second")
	v.Apply(client.Event{Kind: client.Verified, Record: &log.Without(whole, "why", 1).Record})
	browsertest.Do(t, tab, chromedp.Navigate(server.URL+"/secret/"))
	shows(`/withholds this post.*second$/`)
	v.Apply(client.Event{Kind: client.Filled, Record: &whole.Record})
	shows(`/^(?!.*withholds).*firstsecond$/`)
}

func TestThePageNamesTheRoundsThatItLacks(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	tab := browsertest.Open(t)
	fed, v := federationtest.New(federationtest.Options{}), view.New(view.Options{})
	cfg := client.Config{Folder: new(client.Memory), Read: true}
	check(t, client.Create(cfg, fed.Federation, fed.Invite(1)))
	v.Attach(must.Get(client.Open(cfg)))
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = handler(v, server.Listener.Addr().String(), "secret")
	server.Start()
	defer server.Config.Close()

	v.Apply(client.Event{Kind: client.Verified, Round: 40, Skipped: 30, Record: &record.Record{Number: 40}})
	browsertest.Do(t, tab, chromedp.Navigate(server.URL+"/secret/"))
	for !browsertest.Eval[bool](t, tab, `$("#rounds").textContent.includes("Rounds 10 to 39 are missing")`) { // the tab has a time limit
		time.Sleep(50 * time.Millisecond)
	}
}
