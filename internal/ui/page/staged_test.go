package page

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
	"github.com/lanternwall/lanternwall/record"
)

// A stagedPage is the page of a client that is not running, in a browser. The test gives the view its events.
type stagedPage struct {
	t       *testing.T
	tab     context.Context
	fed     *federationtest.Federation
	client  *client.Client
	view    *view.View
	address string
	frozen  sync.RWMutex // while it is locked, no new request is answered
}

// newStagedPage takes the posts that the client finds at its start.
func newStagedPage(t *testing.T, earlier ...string) *stagedPage {
	p := &stagedPage{t: t, tab: browsertest.Open(t), fed: federationtest.New(federationtest.Options{}), view: view.New(view.Options{})}
	cfg := client.Config{Folder: new(client.Memory), Read: true, Guards: client.Unguarded}
	check(t, client.Create(cfg, p.fed.Federation, p.fed.Invite(1)))
	p.client = must.Get(client.Open(cfg))
	for _, text := range earlier {
		must.Get(p.client.Post(text))
	}
	p.view.Attach(p.client)
	server := httptest.NewUnstartedServer(nil)
	page := handler(p.view, server.Listener.Addr().String(), "secret")
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.frozen.RLock()
		defer p.frozen.RUnlock()
		page.ServeHTTP(w, r)
	})
	server.Start()
	t.Cleanup(func() { server.Config.Close() })
	p.address = server.URL + "/secret/"
	return p
}

func (p *stagedPage) open() {
	browsertest.Do(p.t, p.tab, chromedp.EmulateViewport(360, 740), chromedp.Navigate(p.address))
	p.until("state")
}

func (p *stagedPage) until(expression string) {
	p.t.Helper()
	for !browsertest.Eval[bool](p.t, p.tab, "!!("+expression+")") { // the tab has a time limit
		time.Sleep(50 * time.Millisecond)
	}
}

func (p *stagedPage) text(selector string) string {
	return browsertest.Eval[string](p.t, p.tab, `$("`+selector+`").innerText`)
}

func (p *stagedPage) click(selector string) {
	browsertest.Do(p.t, p.tab, chromedp.Click(chromedp.CSS(selector)))
}

// paste replaces the text of a field.
func (p *stagedPage) paste(selector, text string) {
	p.until(`$("` + selector + `").focus(), $("` + selector + `").select(),
		document.execCommand("insertText", false, ` + string(must.Get(json.Marshal(text))) + `)`)
}

func (p *stagedPage) publish(round uint64, texts ...string) {
	r := &record.Record{Number: round}
	for _, text := range texts {
		r.Posts = append(r.Posts, record.Post{Text: text})
	}
	p.view.Apply(client.Event{Kind: client.Verified, Round: round, Record: r})
}
