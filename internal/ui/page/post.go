package page

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// A Request is a text for the client that is running in a folder.
type Request struct {
	Dir, Text string
	Crowd     *int // the smallest crowd that the post may go in; nil leaves the choice to the client
	NoWait    bool // skip the newcomer's wait

	Cancel   <-chan struct{} // closing it cancels the post, if there is still time
	Progress func(string)    // is told each step, in a sentence
	OnScreen bool            // Progress is not logged, so it may be told how long the newcomer's wait lasts
}

// ErrCancelled is returned by [Post] for a post that was cancelled in time.
var ErrCancelled = errors.New("the post was cancelled, and will never be published")

// ErrKept is returned for a post that is not out, and waits for its owner's word.
var ErrKept = errors.New("the post is kept until you decide: send it again or erase it, on your page or with lanternwall post --kept")

var errOutForGood = errors.New("the post is not published, and this client can never send it: " +
	"erase it with lanternwall post --cancel, and join again in a new folder")

// Post hands over a text, and returns nil once the text is published. It talks only to the client
// in r.Dir.
func Post(ctx context.Context, r Request) error {
	if err := view.CheckText(r.Text); err != nil {
		return err
	}
	ctx, done := context.WithCancel(ctx)
	defer done()
	c, err := connectUnless(ctx, r.Dir, r.Cancel)
	if err != nil {
		return err
	}
	defer c.transport.CloseIdleConnections()
	c.onScreen = r.OnScreen
	guards := url.Values{"tell": {""}}
	if r.Crowd != nil {
		guards.Set("crowd", fmt.Sprint(*r.Crowd))
	}
	if r.NoWait {
		guards.Set("wait", "false")
	}
	var posted view.Reply
	if err := c.call(http.MethodPost, "posts?"+guards.Encode(), r.Text, &posted); err != nil {
		return err
	}
	if posted.Kept {
		r.Progress("note: an earlier post is kept until you decide about it: see lanternwall post --kept")
	}
	go func() {
		select {
		case <-r.Cancel:
			c.call(http.MethodPost, "cancel", posted.IDs[0], new(view.Reply)) // the state says how that went
		case <-ctx.Done():
		}
	}()
	if end, err := c.watch(0, posted.IDs[0], r.Progress, c.describe); err != nil || end == client.Published {
		return err
	}
	return ErrCancelled
}

// Cancel cancels every post that waits at the client in dir. It returns nil
// once all are gone for good, and none of them was published.
func Cancel(ctx context.Context, dir string, progress func(string)) error {
	c, err := connect(ctx, dir)
	if err != nil {
		return err
	}
	defer c.transport.CloseIdleConnections()
	var cancelled view.Reply
	if err := c.call(http.MethodPost, "cancel", "", &cancelled); err != nil {
		return err
	}
	posts := make([]view.Post, len(cancelled.IDs))
	for i, id := range cancelled.IDs {
		posts[i].ID = id
	}
	ends, err := c.watchAll(posts, progress)
	if slices.Contains(ends, client.Published) {
		return errors.New("too late: a post had already left, and has been published")
	}
	return err
}

// watchAll reports the steps that come after those in posts, and returns each post's last.
// All are watched at once, because the client soon forgets a post that has ended.
func (c *apiClient) watchAll(posts []view.Post, progress func(string)) ([]client.Kind, error) {
	var watching sync.WaitGroup
	var printing sync.Mutex
	say := func(sentence string) {
		printing.Lock()
		defer printing.Unlock()
		progress(sentence)
	}
	describe := func(_ string, step client.Kind) string { return stepTexts[step] }
	ends, errs := make([]client.Kind, len(posts)), make([]error, len(posts))
	for i, p := range posts {
		watching.Go(func() { ends[i], errs[i] = c.watch(p.Dropped+len(p.Steps), p.ID, say, describe) })
	}
	watching.Wait()
	return ends, cmp.Or(errs...)
}

// A Decision is what an owner wants done with a kept post.
type Decision int

// The decisions.
const (
	Keep Decision = iota
	SendAgain
	Erase
)

// Review asks about each post that the client in dir keeps for its owner's word. It acts only
// once it has every answer, and then follows the posts that were sent again or erased, until each has ended.
func Review(ctx context.Context, dir string, ask func(text, why string) (Decision, error), progress func(string)) error {
	c, err := connect(ctx, dir)
	if err != nil {
		return err
	}
	defer c.transport.CloseIdleConnections()
	var s view.State
	if err := c.call(http.MethodGet, "state", "", &s); err != nil {
		return err
	}
	kept := slices.DeleteFunc(s.Posts, func(p view.Post) bool { return !p.Hold.Kept() })
	if len(kept) == 0 {
		progress("no post is being kept")
	}
	decisions := make([]Decision, len(kept))
	for i, p := range kept {
		if decisions[i], err = ask(p.Text, holdTexts[p.Hold]); err != nil {
			return err
		}
	}
	var decided []view.Post
	var failed error
	for i, p := range kept {
		if decisions[i] == Keep {
			continue
		}
		target := map[Decision]string{SendAgain: "again", Erase: "cancel"}[decisions[i]]
		if err := c.call(http.MethodPost, target, p.ID, new(view.Reply)); err != nil {
			err = fmt.Errorf("post %d of %d: %w", i+1, len(kept), err)
			progress(err.Error()) // now, because the others may take an hour
			failed = errors.Join(failed, err)
		} else {
			decided = append(decided, p)
		}
	}
	_, err = c.watchAll(decided, progress)
	return errors.Join(failed, err)
}

var stepTexts = map[client.Kind]string{
	client.Accepted:  "saving: leave the client running until it says queued",
	client.Sent:      "sending",
	client.Saved:     "saved by five servers or more",
	client.Retry:     "retrying: it did not appear",
	client.Kept:      "kept: it did not appear",
	client.Released:  "it will go again: leave the client running",
	client.Queued:    "queued",
	client.Published: "published",
	client.Cancelled: "cancelled",
}

var holdTexts = map[view.Hold]string{
	view.Found:       "held for a short time after a start or a sleep, so that you can cancel it",
	view.SmallCrowd:  "held until the crowd is large enough",
	view.Newcomer:    "held for a random time, because the client has only just started",
	view.Offline:     "held for a random number of rounds, which starts only once the client is in one",
	view.Cancelling:  "cancelling: leave the client running until it says cancelled",
	view.Erasing:     "it will never be published: leave the client running until it has erased the text",
	view.Voided:      "not published: its round was voided, and servers may have read it. Sending it again could identify you",
	view.Unrecovered: "not published: " + client.Unrecovered.Why(),
	view.Copied:      "not sent: another copy of this folder may have published it already. Sending it again could identify you",
	view.Missed:      "not sent: " + client.Missed.Why(),
	view.ChangesLost: "not sent: " + client.ChangesLost.Why(),
	view.Upgraded:    "not sent: " + client.Upgraded.Why(),
	view.TooLate:     "too late to cancel: it will be published unless its round fails",
}

// describe returns a step's text with the step's round, which the client reports only once.
func (c *apiClient) describe(id string, step client.Kind) string {
	var reply view.Reply
	c.call(http.MethodPost, "round", id, &reply)
	if reply.Round != 0 && step != client.Saved {
		return fmt.Sprint(stepTexts[step], " in round ", reply.Round)
	}
	return stepTexts[step]
}

// watch reports a post's steps until the last, which it returns. It leaves out those already printed.
func (c *apiClient) watch(
	printed int, id string, progress func(string), describe func(id string, step client.Kind) string,
) (client.Kind, error) {
	trouble, hold := "", view.Hold("")
	for version := uint64(0); ; {
		var s view.State
		if c.call(http.MethodGet, fmt.Sprint("state?since=", version), "", &s) != nil {
			return "", errors.New("lost sight of the client: see on its page whether the post is still waiting, and do not send it again")
		}
		version = s.Version
		if !slices.ContainsFunc(s.Posts, func(p view.Post) bool { return p.ID == id }) {
			return "", errors.New("the post is no longer waiting, and the client has forgotten whether it was published or cancelled: " +
				"look in the bulletin before you send it again")
		}
		for _, p := range s.Posts {
			if p.ID != id {
				continue
			}
			for printed = max(printed, p.Dropped); printed < p.Dropped+len(p.Steps); printed++ {
				step := p.Steps[printed-p.Dropped]
				progress(describe(id, step))
				if step == client.Cancelled && p.Copied {
					progress("another copy of this folder may have published it, or may still do so")
				} else if step == client.Cancelled && p.Earlier {
					progress("if this folder was restored from a backup or copied, another copy may have published it")
				}
				if step == client.Published || step == client.Cancelled {
					return step, nil
				}
			}
			if p.Hold != hold && p.Hold == view.Erasing && p.Earlier {
				progress("it will not be published from here: leave the client running until it has erased the text")
			} else if p.Hold != hold && p.Hold == view.Newcomer && c.onScreen {
				progress(fmt.Sprintf("%s: about %d min", holdTexts[p.Hold], minutesLeft(s)))
			} else if p.Hold != hold && p.Hold != "" {
				progress(holdTexts[p.Hold])
			}
			if hold = p.Hold; hold.Kept() {
				return "", ErrKept
			}
		}
		if !s.Healthy && s.Sentence != trouble {
			trouble = s.Sentence
			progress(trouble)
		} else if s.Healthy && s.CutOffIn != 0 {
			trouble = "" // rounds are running again
		}
		needsARound := func(p view.Post) bool { return p.ID == id && !p.Late && !p.Unsaved && p.Hold != view.Erasing }
		if s.Condition == "excluded" && slices.ContainsFunc(s.Posts, needsARound) {
			return "", errOutForGood
		}
	}
}

// An apiClient calls the HTTP API of a running client's page.
type apiClient struct {
	ctx       context.Context
	transport *http.Transport
	base      string
	onScreen  bool // as in [Request]
}

// connect finds the folder's page. A client that crashed leaves its address behind,
// and another user may have taken the port, so whoever listens must prove that they
// know the secret before they are sent anything.
func connect(ctx context.Context, dir string) (*apiClient, error) {
	return connectUnless(ctx, dir, nil)
}

const answerTimeout = 20 * time.Second

var errSilentClient = errors.New("the client in that folder does not answer, so nothing was done: " +
	"if you suspended it with Ctrl-Z, type bg to let it go on, and try again")

// connectUnless is [connect], but gives up with [ErrCancelled] once cancel is closed.
func connectUnless(ctx context.Context, dir string, cancel <-chan struct{}) (*apiClient, error) {
	none := fmt.Errorf("no client is running in that folder: start one with `lanternwall client --home %s`, and leave it running", shell.Quote(dir))
	file, _ := os.ReadFile(filepath.Join(dir, addressFile))
	u, err := url.Parse(strings.TrimSpace(string(file)))
	if err != nil {
		return nil, none
	}
	c := &apiClient{ctx: ctx, transport: new(http.Transport), base: u.String()} // which, unlike the default, uses no proxy
	challenge := rand.Text()
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	answers := make(chan []byte, 1)
	go func() {
		_, answer := (&apiClient{ctx: asking, transport: c.transport}).fetch(http.MethodGet, "http://"+u.Host+"/proof?"+challenge, "")
		answers <- answer
	}()
	var answer []byte
	select {
	case answer = <-answers:
	case <-cancel:
		return nil, ErrCancelled
	case <-time.After(answerTimeout):
		return nil, errSilentClient
	}
	if !hmac.Equal(answer, []byte(proof(strings.Trim(u.Path, "/"), u.Host, challenge))) {
		c.transport.CloseIdleConnections()
		return nil, none
	}
	return c, nil
}

func (c *apiClient) call(method, target, body string, into any) error {
	status, reply := c.fetch(method, c.base+target, body)
	if status != http.StatusOK {
		refusal := view.Reply{Error: "the client does not answer: check that it is still running"}
		json.Unmarshal(reply, &refusal)
		return errors.New(refusal.Error)
	}
	return json.Unmarshal(reply, into)
}

// fetch returns as much as can be had of a reply.
func (c *apiClient) fetch(method, url, body string) (status int, reply []byte) {
	request, err := http.NewRequestWithContext(c.ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, readLimited(response.Body)
}

func readLimited(body io.ReadCloser) []byte {
	defer body.Close()
	b, _ := io.ReadAll(io.LimitReader(body, 512<<10))
	return b
}
