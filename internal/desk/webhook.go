package desk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/site"
	"github.com/lanternwall/lanternwall/internal/sys/envproxy"
	"github.com/lanternwall/lanternwall/internal/sys/retryafter"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

const (
	postsPerCall           = 100
	callInterval           = time.Second
	minBackoff, maxBackoff = 2 * time.Second, 10 * time.Minute
	maxRetryAfter          = 24 * time.Hour
)

var webhookClient = &http.Client{
	Timeout:       15 * time.Second,
	Transport:     &http.Transport{Proxy: envproxy.For, DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// A webhook is one saved search's, at one address.
type webhook struct {
	site           *site.Site
	typed, address string
}

// callWebhooks gives each webhook a goroutine, so that a slow one holds up no other.
func callWebhooks(ctx context.Context, s *site.Site, log *slog.Logger) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var running sync.Map
	for wait.Sleep(ctx, pollInterval) {
		for typed, saved := range s.Notebook.Read().Searches {
			h := webhook{s, typed, saved.Webhook}
			if _, runs := running.Load(h); !runs && h.address != "" {
				running.Store(h, true)
				calls.Go(func() { h.run(ctx, log); running.Delete(h) })
			}
		}
	}
}

// run sends each new hit at least once, oldest first, for as long as the search has this webhook.
// It logs neither the search nor the address, since both are secrets.
func (h webhook) run(ctx context.Context, log *slog.Logger) {
	var searched index.Extent // this has nothing more to send
	for pause, backoff := time.Duration(0), minBackoff; wait.Sleep(ctx, pause); {
		saved := h.site.Notebook.Read().Searches[h.typed]
		if saved.Webhook != h.address {
			return
		}
		indexed, err := h.site.Index.Extent(ctx)
		if pause = callInterval; err == nil && indexed.Next == searched.Next && slices.Equal(indexed.Gaps, searched.Gaps) {
			continue
		}
		var posts []site.Post
		if err == nil {
			posts, err = h.site.FindNew(ctx, h.typed, indexed, saved.Sent, saved.Unsent, postsPerCall)
		}
		if err == nil && len(posts) == 0 {
			searched = indexed
			continue
		} else if err == nil {
			pause, err = h.call(ctx, posts)
		}
		if err != nil && ctx.Err() != nil {
			return
		}
		if err = errors.Join(err, h.record(posts, indexed, err)); err == nil {
			backoff = minBackoff
		} else {
			pause, backoff = max(pause, backoff), min(2*backoff, maxBackoff)
			log.Warn("a webhook failed; will try again", "error", err, "in", pause)
		}
	}
}

// record notes that the webhook has had these posts, or why not.
func (h webhook) record(posts []site.Post, indexed index.Extent, failure error) error {
	return h.site.Notebook.Change(func(c *notebook.Contents) error {
		saved := c.Searches[h.typed]
		if failure != nil {
			saved.Problem = failure.Error()
		} else {
			last := posts[len(posts)-1].Place()
			searched, _ := indexed.Filled(saved.Unsent).Cut(last)
			saved.Problem, saved.Unsent = "", slices.DeleteFunc(slices.Clone(saved.Unsent), searched.Has)
			if index.Compare(last, saved.Sent) > 0 {
				_, ahead := indexed.Gaps.Cut(saved.Sent)
				passed, _ := ahead.Cut(last)
				saved.Sent, saved.Unsent = last, append(saved.Unsent, passed...)
			}
		}
		if saved.Webhook == h.address {
			c.Searches[h.typed] = saved
		}
		return nil
	})
}

// call returns how long to wait before the next call.
func (h webhook) call(ctx context.Context, posts []site.Post) (time.Duration, error) {
	link := h.site.URL + "/search?q=" + url.QueryEscape(h.typed)
	body, err := json.Marshal(map[string]any{
		// Chat services show "text", and act on the markup in it. So it has no word of any post.
		"text":    fmt.Sprintf("New posts at the desk (%d): %s", len(posts), link),
		"version": 1, "search": h.typed, "url": link, "posts": posts,
	})
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.address, bytes.NewReader(sanitize.JSON(body)))
	var response *http.Response
	if err == nil {
		request.Header.Set("Content-Type", "application/json")
		response, err = webhookClient.Do(request)
	}
	if withAddress, ok := errors.AsType[*url.Error](err); ok {
		err = withAddress.Err
	}
	if err != nil {
		return 0, err
	}
	response.Body.Close()
	if response.StatusCode/100 != 2 {
		return min(retryafter.Delay(response.Header), maxRetryAfter), fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	return callInterval, nil
}
