package view

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// tick is how often the page is sent the state. Its countdown is drawn as often, in the same frame.
	tick = time.Second
	// postsPerReply is about how many posts one reply has. In a browser, making a reply holds up
	// the client.
	postsPerReply = 500
)

// A Reply answers a request to post, to send again or to cancel.
type Reply struct {
	IDs     []string `json:"ids,omitempty"`     // of the posts concerned
	Version uint64   `json:"version,omitempty"` // of the first state that shows what was done
	Round   uint64   `json:"round,omitempty"`
	Error   string   `json:"error,omitempty"`
	Full    bool     `json:"full,omitempty"` // the error is that the queue is full
	Kept    bool     `json:"kept,omitempty"` // an earlier post waits for its owner's word
}

// A draft is a text as it would be posted, with its [sanitize.Changes].
type draft struct {
	Text    string `json:"text"`
	Removed int    `json:"removed"`
	Kept    int    `json:"kept"`
	Plain   bool   `json:"plain"` // its spacing, or the codes of its letters, were made plain
}

// Answer serves one request, with a status as in HTTP and a reply in JSON.
//
//	GET  state?since=VERSION       the [State], at the next tick, or once its version differs
//	GET  tick?since=VERSION        the same, but with the posts only if the version differs, or no server is connected
//	GET  wait?since=VERSION        the same with only its version and the newcomer's wait, and so nothing of any post
//	GET  rounds?from=N             the next few kept rounds; none when there are no more
//	POST look                      changes the version, so that pages get the posts
//	POST fold                      the body as the kept posts are folded, for a search
//	POST draft                     the body as it would be posted, and what was changed in it
//	POST posts?crowd=N&wait=false  posts the body, as its draft; both guards are optional
//	POST posts?tell                posts the body exactly, for a program that has shown its user the text
//	POST cancel                    cancels the post whose ID is the body, or all if that is empty
//	POST again                     lets the kept post whose ID is the body go again
//	POST round                     returns and forgets the round of that post's next step, if it was made with ?tell
func (v *View) Answer(ctx context.Context, method, target string, body []byte) (status int, reply []byte) {
	path, rawQuery, _ := strings.Cut(target, "?")
	query, _ := url.ParseQuery(rawQuery)
	number := func(name string) uint64 { n, _ := strconv.ParseUint(query.Get(name), 10, 64); return n }
	var result any
	var err error
	switch method + " " + path {
	case "GET state":
		v.await(ctx, number("since"))
		result = v.state()
	case "GET tick":
		result = v.tick(ctx, number("since"))
	case "GET wait":
		v.await(ctx, number("since"))
		s := v.withoutPosts()
		result = State{Version: s.Version, Newcomer: s.Newcomer}
	case "GET rounds":
		result = v.rounds(number("from"))
	case "POST look":
		result = v.look()
	case "POST fold":
		result = sanitize.Fold(string(body))
	case "POST draft":
		text, changes := sanitize.Prepare(string(body))
		result = draft{text, changes.Removed, changes.Kept, changes.Spacing || changes.Respelled}
	case "POST posts":
		result, err = v.post(string(body), query)
	case "POST cancel":
		result, err = v.cancel(string(body))
	case "POST again":
		result, err = v.sendAgain(string(body))
	case "POST round":
		result = v.popRound(string(body))
	default:
		return 404, []byte(`{"error":"there is nothing at this address"}`)
	}
	status = 200
	if err != nil {
		status, result = 422, Reply{Error: err.Error(), Full: err == client.ErrFull}
	}
	reply, _ = json.Marshal(result) // which cannot fail for these types
	return status, reply
}

// await returns at the next tick, or once the version differs.
func (v *View) await(ctx context.Context, since uint64) {
	v.mu.Lock()
	upToDate, acted := v.version == since, v.acted.Next()
	v.mu.Unlock()
	if upToDate {
		select {
		case <-acted:
		case <-ctx.Done():
		case <-time.After(tick - time.Since(v.began)%tick):
		}
	}
}

func (v *View) tick(ctx context.Context, since uint64) State {
	v.await(ctx, since)
	if s := v.withoutPosts(); s.Version == since && !v.client.Status().Alone {
		return s
	}
	return v.state()
}

func (v *View) look() Reply {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.answerOwner()
	return Reply{Version: v.version}
}

// CheckText also refuses a text in which nothing can be seen. The protocol allows such a text, but from a person
// it is a mistake.
func CheckText(text string) error {
	if shown, _ := sanitize.Prepare(text); text != "" && shown == "" {
		return errors.New("the post has only spaces or invisible characters: write something first")
	}
	return record.CheckText(text)
}

func (v *View) post(text string, query url.Values) (Reply, error) {
	if !query.Has("tell") {
		prepared, _ := sanitize.Prepare(text)
		text = cmp.Or(prepared, text) // a blank text is refused for what it is
	}
	if err := CheckText(text); err != nil {
		return Reply{}, err
	}
	guards := v.client.Status().Guards
	if query.Has("wait") {
		guards.NoWait = query.Get("wait") == "false"
	}
	if query.Has("crowd") {
		members, err := strconv.Atoi(query.Get("crowd"))
		if err != nil {
			members = -1 // a typing mistake must not turn the guard off
		}
		if guards.Crowd, err = client.LevelOf(members); err != nil {
			return Reply{}, err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	id, err := v.client.PostWith(text, guards)
	if err != nil {
		return Reply{}, err
	}
	v.answerOwner()
	p := v.track(id)
	p.reportsRounds = query.Has("tell")
	kept := slices.ContainsFunc(v.client.Waiting(), func(w client.Waiting) bool { return w.Kept != 0 })
	return Reply{IDs: []string{p.ID}, Version: v.version, Kept: kept}, nil
}

func (v *View) popRound(id string) (r Reply) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, p := range v.posts {
		if p.ID == id && len(p.rounds) > 0 {
			r.Round, p.rounds[0], p.rounds = p.rounds[0], 0, p.rounds[1:]
		}
	}
	return r
}

func (v *View) sendAgain(id string) (Reply, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	var secret client.PostID // no post has the ID zero
	for _, p := range v.posts {
		if p.ID == id {
			secret = p.secret
		}
	}
	v.answerOwner()
	return Reply{IDs: []string{id}, Version: v.version}, v.client.SendAgain(secret)
}

func (v *View) cancel(id string) (r Reply, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.answerOwner()
	r.Version = v.version
	for _, w := range v.client.Waiting() {
		if p := v.track(w.ID); id == "" || id == p.ID {
			if err := v.client.Cancel(w.ID); err == client.ErrStopped { // the state says whether it was in time
				return r, err
			}
			r.IDs = append(r.IDs, p.ID)
		}
	}
	if r.IDs == nil {
		return r, errors.New("no post is waiting, so there is nothing to cancel")
	}
	return r, nil
}

type round struct {
	Number uint64   `json:"number"`
	Closed int64    `json:"closed"` // Unix milliseconds
	Posts  []string `json:"posts"`
	Folded []string `json:"folded"`           // the posts, for a search
	Missed uint64   `json:"missed,omitempty"` // as in [client.KeptRound]
	// Oldest says that the client keeps no earlier round. A page that has some must drop them, since
	// rounds in between may have been overwritten while it was frozen.
	Oldest bool `json:"oldest,omitempty"`
}

func (v *View) rounds(from uint64) []round {
	rounds, posts := []round{}, 0
	if v.recent == nil {
		return rounds
	}
	for place, r := range v.recent.Since(0) {
		if r.Number < from {
			continue
		}
		folded := make([]string, len(r.Texts))
		for i, text := range r.Texts {
			r.Texts[i], folded[i] = sanitize.Text(text), sanitize.Fold(text)
		}
		rounds = append(rounds, round{r.Number, r.Closed.UnixMilli(), r.Texts, folded, r.Missed, place == 0})
		posts += len(r.Texts)
		if posts >= postsPerReply {
			break
		}
	}
	return rounds
}
