package swarm

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// A tab is an honest client in a Chromium of its own, which joins from a link. It
// never drops out or stops. The history has only what its page is told, so not
// which servers saved a post.
type tab struct {
	*swarm
	index  int
	number atomic.Uint32      // in the ledger; known before the run starts
	posts  chan workload.Post // with room for all
}

func (t *tab) hand(post workload.Post) {
	t.unfinished.Add(1)
	t.recorder.Event(history.Event{Event: history.Post, Client: t.number.Load(), Post: post.Number, Text: post.Text})
	t.posts <- post
}

// playTabs hosts the client for browsers, and runs this slice's tabs until ctx ends.
func (s *swarm) playTabs(ctx context.Context) {
	if len(s.tabs) == 0 {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	page, err := s.hostPage(ctx, &running)
	if err != nil {
		s.fail(err)
		return
	}
	s.timeline.Terms(ctx, 2) // the federation is open
	for _, t := range s.tabs {
		running.Go(func() { s.fail(fmt.Errorf("browser %d: %w", t.index, t.play(ctx, page))) })
	}
}

func (s *swarm) hostPage(ctx context.Context, running *sync.WaitGroup) (url string, err error) {
	program, err := browser.Build(ctx)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	site := browser.NewSite(program, s.Federation, s.Federation.Newsrooms[0], browser.Options{Unguarded: true})
	running.Go(func() { web.Serve(ctx, listener, site.Handler()) })
	return "http://" + listener.Addr().String() + "/", nil
}

// play returns only with an error.
func (t *tab) play(ctx context.Context, page string) error {
	ctx, stop, err := chromium.Start(ctx)
	if err != nil {
		return err
	}
	defer stop()
	if !t.Workload.Reads(t.index) {
		page += "?light"
	}
	if err = chromedp.Do(ctx, chromedp.Navigate(t.Invite(t.index).Link(page)), chromium.Begin()); err == nil {
		err = chromium.Await(ctx, chromium.Connected)
	}
	if err != nil {
		return err
	}
	status, err := ask[struct{ Number uint32 }](ctx, "GET", "status", "")
	t.number.Store(status.Number)
	watched := map[string]watchedPost{} // by ID
	for err == nil && wait.Sleep(ctx, 100*time.Millisecond) {
		err = t.step(ctx, watched)
	}
	return cmp.Or(err, ctx.Err())
}

type watchedPost struct {
	number int
	told   int // how many of its steps
}

// step gives the client the next post, and notes what has become of the others.
func (t *tab) step(ctx context.Context, watched map[string]watchedPost) error {
	if len(t.posts) > 0 {
		post := <-t.posts
		reply, err := ask[view.Reply](ctx, "POST", "posts?tell", post.Text)
		if err != nil || reply.Error != "" {
			return cmp.Or(err, errors.New(reply.Error))
		}
		watched[reply.IDs[0]] = watchedPost{number: post.Number}
	}
	state, err := ask[view.State](ctx, "GET", "state", "")
	for _, p := range state.Posts {
		post := watched[p.ID]
		for ; post.told < len(p.Steps); post.told++ {
			reply, err := ask[view.Reply](ctx, "POST", "round", p.ID) // of the next step
			if err != nil {
				return err
			}
			switch p.Steps[post.told] {
			case client.Retry:
				t.recorder.Event(history.Event{Event: history.Retry, Client: t.number.Load(), Post: post.number, Round: reply.Round})
			case client.Published:
				t.recorder.Event(history.Event{Event: history.Published, Client: t.number.Load(), Post: post.number, Round: reply.Round})
				t.unfinished.Add(-1)
			}
		}
		watched[p.ID] = post
	}
	return err
}

func ask[T any](ctx context.Context, method, target, body string) (T, error) {
	request, _ := json.Marshal([]any{target, map[string]string{"method": method, "body": body}}) // which cannot fail for these types
	return chromium.Eval[T](ctx, fmt.Sprintf("lanternwall.fetch(...%s).then((r) => r.json())", request))
}
