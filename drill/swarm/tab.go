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

// A tab is an honest client in a Chromium of its own, which joins from a link. A tab never drops
// out or stops. The history has only what the page is told, which leaves out the servers that saved
// a post.
type tab struct {
	*swarm
	index  int
	number atomic.Uint32      // in the ledger; known before the run starts
	posts  chan workload.Post // with room for all
}

func (t *tab) addPost(post workload.Post) {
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
	s.timeline.Terms(ctx, 2) // wait until the federation is open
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
	status, err := fetch[struct{ Number uint32 }](ctx, "GET", "status", "")
	t.number.Store(status.Number)
	watched := map[string]watchedPost{} // by ID
	for err == nil && wait.Sleep(ctx, 100*time.Millisecond) {
		err = t.step(ctx, watched)
	}
	return cmp.Or(err, ctx.Err())
}

type watchedPost struct {
	number        int
	stepsRecorded int // how many of the post's steps are in the history
}

// step gives the client the next post, and records what has become of the earlier posts.
func (t *tab) step(ctx context.Context, watched map[string]watchedPost) error {
	if len(t.posts) > 0 {
		post := <-t.posts
		reply, err := fetch[view.Reply](ctx, "POST", "posts?tell", post.Text)
		if err != nil || reply.Error != "" {
			return cmp.Or(err, errors.New(reply.Error))
		}
		watched[reply.IDs[0]] = watchedPost{number: post.Number}
	}
	state, err := fetch[view.State](ctx, "GET", "state", "")
	for _, p := range state.Posts {
		post := watched[p.ID]
		for ; post.stepsRecorded < len(p.Steps); post.stepsRecorded++ {
			reply, err := fetch[view.Reply](ctx, "POST", "round", p.ID) // of the next step
			if err != nil {
				return err
			}
			e := history.Event{Client: t.number.Load(), Post: post.number, Round: reply.Round}
			switch p.Steps[post.stepsRecorded] {
			case client.Retry:
				e.Event = history.Retry
				t.recorder.Event(e)
			case client.Published:
				e.Event = history.Published
				t.recorder.Event(e)
				t.unfinished.Add(-1)
			}
		}
		watched[p.ID] = post
	}
	return err
}

func fetch[T any](ctx context.Context, method, target, body string) (T, error) {
	request, _ := json.Marshal([]any{target, map[string]string{"method": method, "body": body}}) // cannot fail
	return chromium.Eval[T](ctx, fmt.Sprintf("lanternwall.fetch(...%s).then((r) => r.json())", request))
}
