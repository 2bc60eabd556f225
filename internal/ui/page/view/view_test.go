package view

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/words"
	"github.com/lanternwall/lanternwall/record"
)

// idle returns the view of a client that is not running.
func idle(reads bool) *View {
	fed, v := federationtest.New(federationtest.Options{}), New(Options{})
	cfg := client.Config{Folder: new(client.Memory), Read: reads}
	must.Get(0, client.Create(cfg, fed.Federation, fed.Invite(1)))
	v.Attach(must.Get(client.Open(cfg)))
	return v
}

func ask[T any](t *testing.T, v *View, request, body string) (status int, reply T) {
	method, target, _ := strings.Cut(request, " ")
	status, encoded := v.Answer(t.Context(), method, target, []byte(body))
	must.Get(0, json.Unmarshal(encoded, &reply))
	return status, reply
}

func TestRefusals(t *testing.T) {
	v := idle(false)
	for _, c := range []struct{ request, body, want string }{
		{"POST posts", "", "is empty"},
		{"POST posts", " \u3000", "only spaces"},
		{"POST posts", "\u200b\u2060", "invisible"},
		{"POST posts?tell", "\u200b\u2060", "invisible"},
		{"POST posts?crowd=137", "x", "must be 0, 100"},
		{"POST posts?crowd=many", "x", "must be 0, 100"},
		{"POST cancel", "", "nothing to cancel"},
		{"POST again", "", "no longer waiting"},
		{"GET posts", "x", "nothing at this address"},
	} {
		if status, reply := ask[Reply](t, v, c.request, c.body); status == 200 || !strings.Contains(reply.Error, c.want) {
			t.Errorf("%+v: %d %+v", c, status, reply)
		}
	}
	for range 64 {
		ask[Reply](t, v, "POST posts", "x")
	}
	if _, reply := ask[Reply](t, v, "POST posts", "x"); !reply.Full {
		t.Errorf("one too many: %+v", reply)
	}
	if CheckText(strings.Repeat("x", 161)) == nil {
		t.Error("a long text passes")
	}
}

func TestAPostLosesItsHiddenMarksEvenUnchecked(t *testing.T) {
	const marked = "\ufeffClo\u200bse  it\r\n"
	for target, want := range map[string]string{"posts": "Close it", "posts?tell": marked} {
		v := idle(false)
		if ask[Reply](t, v, "POST "+target, marked); v.client.Waiting()[0].Text != want {
			t.Errorf("%s queues %q", target, v.client.Waiting()[0].Text)
		}
	}
}

func TestAPostAndItsCancellationAreUnsavedUntilTheFolderHasThem(t *testing.T) {
	v := idle(false)
	ask[Reply](t, v, "POST posts", "x")
	for _, saved := range []client.Kind{client.Queued, client.Withdrawn} {
		_, before := ask[State](t, v, "GET state", "")
		v.Apply(client.Event{Kind: saved, Post: v.client.Waiting()[0].ID})
		if _, after := ask[State](t, v, "GET state", ""); !before.Posts[0].Unsaved || after.Posts[0].Unsaved {
			t.Errorf("before %s the page has %+v, and then %+v", saved, before.Posts, after.Posts)
		}
		ask[Reply](t, v, "POST cancel", "")
	}
}

func TestEachPostIsHeldOrCancelledByItself(t *testing.T) {
	v := idle(false)
	for _, guards := range []string{"", "crowd=0", "crowd=0&wait=false", "crowd=0&wait=typo"} {
		ask[Reply](t, v, "POST posts?"+guards, "x")
	}
	_, last := ask[Reply](t, v, "POST posts", "x")
	ask[Reply](t, v, "POST cancel", last.IDs[0])
	for _, w := range v.client.Waiting() {
		v.Apply(client.Event{Kind: client.Queued, Post: w.ID})
	}
	_, s := ask[State](t, v, "GET state", "")
	for i, want := range []Hold{SmallCrowd, Offline, "", Offline, Cancelling} {
		if s.Posts[i].Hold != want {
			t.Errorf("post %d: %q, want %q", i, s.Posts[i].Hold, want)
		}
	}
}

// The wait is counted in rounds, so only a client that is in them knows how much is left.
func TestMinutesAreShownOnlyWhileTheyCountDown(t *testing.T) {
	post := client.Waiting{Guards: client.Guards{Crowd: client.AnyCrowd}}
	for status, want := range map[*client.Status]Hold{
		{Newcomer: 10, Entry: 1}:                Newcomer,
		{Newcomer: 10}:                          Offline,
		{Newcomer: 10, Entry: 1, Stalled: true}: Offline,
		{Newcomer: 0}:                           "",
	} {
		if got := holdOf(&Post{Steps: []client.Kind{client.Queued}}, post, *status); got != want {
			t.Errorf("%+v: %q, want %q", *status, got, want)
		}
	}
}

func TestTheCrowdShownIsTheLastThatWasCounted(t *testing.T) {
	v := idle(false)
	for _, c := range []struct {
		outcome      record.Outcome
		participants int
		want         string
	}{
		{record.Opening, 0, "null"},
		{record.Published, 500, "500"},
		{record.Opening, 0, "500"}, // a server is being replaced
		{record.GaveUp, 0, "500"},
		{record.TooFew, 2, "2"},
		{record.Opening, 0, "2"},
		{record.TooFew, 0, "0"},
	} {
		r := &record.Record{Verdict: record.Verdict{Outcome: c.outcome, Participants: c.participants}}
		v.Apply(client.Event{Kind: client.Verified, Record: r})
		if _, s := ask[map[string]json.RawMessage](t, v, "GET state", ""); string(s["crowd"]) != c.want {
			t.Errorf("%+v: the page is told %s", c, s["crowd"])
		}
	}
}

func TestNothingIsPromisedBeforeItIsInTheFolder(t *testing.T) {
	saving := Post{Steps: []client.Kind{client.Accepted}}
	queued := Post{Steps: []client.Kind{client.Accepted, client.Queued}}
	withdrawn := Post{Steps: queued.Steps, withdrawn: true}
	for _, c := range []struct {
		post    Post
		waiting client.Waiting
		want    Hold
	}{
		{saving, client.Waiting{}, ""},
		{saving, client.Waiting{Guards: client.Guards{Crowd: client.AnyCrowd}}, ""},
		{queued, client.Waiting{}, SmallCrowd},
		{queued, client.Waiting{Found: true}, Found},
		{queued, client.Waiting{Found: true, Cancelling: true}, Cancelling},
		{queued, client.Waiting{Cancelling: true}, Cancelling},
		{queued, client.Waiting{Cancelling: true, Sent: true}, Cancelling},
		{withdrawn, client.Waiting{Cancelling: true}, Erasing},
		{withdrawn, client.Waiting{Cancelling: true, Sent: true}, TooLate},
	} {
		if got := holdOf(&c.post, c.waiting, client.Status{Newcomer: 10}); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func TestARoundIsToldOnceAndOnlyToThePostCommand(t *testing.T) {
	for target, want := range map[string]uint64{"posts?tell": 77, "posts": 0} {
		v := idle(false)
		_, posted := ask[Reply](t, v, "POST "+target, "x")
		v.Apply(client.Event{Kind: client.Published, Post: v.client.Waiting()[0].ID, Round: 77})
		_, first := ask[Reply](t, v, "POST round", posted.IDs[0])
		if _, second := ask[Reply](t, v, "POST round", posted.IDs[0]); first.Round != want || second.Round != 0 {
			t.Errorf("%s: told %d and then %d", target, first.Round, second.Round)
		}
	}
}

// With the folder's key, a post's ID shows which post of the bulletin it is.
func TestNoPostsIDOutlastsItsText(t *testing.T) {
	for _, end := range []client.Kind{client.Published, client.Cancelled} {
		v := idle(false)
		_, posted := ask[Reply](t, v, "POST posts", "x")
		id := v.client.Waiting()[0].ID
		_, cancelled := ask[Reply](t, v, "POST cancel", "")
		v.Apply(client.Event{Kind: end, Post: id})
		v.Apply(client.Event{Kind: client.Saved, Post: id}) // as when another copy of the folder has published it
		_, s := ask[State](t, v, "GET state", "")
		if len(s.Posts) != 1 || s.Posts[0].ID != posted.IDs[0] || s.Posts[0].Steps[0] != end {
			t.Fatalf("the page is told %+v", s.Posts)
		}
		left := fmt.Sprintf("%v %v %v %v", posted, cancelled, s, *v.posts[0])
		if strings.Contains(left, fmt.Sprint(id)) || strings.Contains(left, fmt.Sprintf("%x", id)) {
			t.Errorf("%s: the ID %x is in %s", end, id, left)
		}
	}
}

func TestRoundsComeAFewAtATime(t *testing.T) {
	v := idle(true)
	for n := range uint64(5) {
		r := &record.Record{Number: n, Posts: make([]record.Post, postsPerReply/2)}
		v.Apply(client.Event{Kind: client.Verified, Round: n, Record: r})
	}
	if _, rounds := ask[[]round](t, v, "GET rounds?from=1", ""); len(rounds) != 2 || rounds[0].Number != 1 {
		t.Errorf("%d rounds", len(rounds))
	}
}

// The script puts these names together, so no search of it would find them.
func TestEveryStateHasItsSentence(t *testing.T) {
	names := strings.Fields("is.disk is.stalled is.connecting is.connected is.proxied is.trouble is.stopped step.cancelledhere " +
		"step.cancelledearlier step.publishedearlier hold.interrupted mine.name mine.earlier write.blank")
	for _, name := range conditionNames {
		names = append(names, "is."+name)
	}
	for _, hold := range slices.AppendSeq([]Hold{Found, SmallCrowd, Newcomer, Offline, Cancelling, Erasing, TooLate}, maps.Values(keptHolds)) {
		names = append(names, "hold."+string(hold))
	}
	for _, step := range []client.Kind{client.Accepted, client.Queued, client.Sent, client.Saved, client.Retry, client.Released, client.Published, client.Cancelled} {
		names = append(names, "step."+string(step))
	}
	for _, name := range names {
		if words.Languages[0].Say(name) == "" {
			t.Errorf("there is no sentence %s", name)
		}
	}
}

// The terminal's output may be logged, so it must not depend on whether there was a post.
func TestEveryClientTellsOfAVoidedRound(t *testing.T) {
	v, said := idle(false), make(chan string, 1)
	v.options.News = func(s string) { said <- s }
	v.Apply(client.Event{Kind: client.Verified, Record: &record.Record{Verdict: record.Verdict{Outcome: record.Voided}}})
	if s := <-said; !strings.Contains(s, "servers may have read it") {
		t.Errorf("it says %q", s)
	}
}

func TestEveryClientTellsOfARoundThatWasNotReadInFull(t *testing.T) {
	v, said := idle(false), make(chan string, 1)
	v.options.News = func(s string) { said <- s }
	v.Apply(client.Event{Kind: client.Verified, Record: &record.Record{Verdict: record.Verdict{Outcome: record.Published, Unrecovered: 1}}})
	if s := <-said; !strings.Contains(s, "could not be read in full") {
		t.Errorf("it says %q", s)
	}
}

func TestEveryReasonToKeepAPostAsksItsOwner(t *testing.T) {
	for n := range 256 {
		why := client.Reason(n)
		if hold := holdOf(new(Post), client.Waiting{Kept: why}, client.Status{}); hold.Kept() != (why.Why() != "") {
			t.Errorf("reason %d has the hold %q", why, hold)
		}
	}
}

func TestEveryClientTellsOfACopy(t *testing.T) {
	v, said := idle(false), make(chan string, 1)
	v.options.News = func(s string) { said <- s }
	v.Apply(client.Event{Kind: client.CopyFound})
	if _, s := ask[State](t, v, "GET state", ""); !s.Copied || len(s.Posts) > 0 || !strings.Contains(<-said, "an old copy") {
		t.Errorf("the page is told %+v", s)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add("POST", "posts?crowd=1000&wait=false&tell", []byte("text"))
	f.Add("POST", "cancel", []byte(nil))
	f.Add("GET", "rounds?from=1", []byte(nil))
	v := idle(true)
	f.Fuzz(func(t *testing.T, method, target string, body []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // so that no poll waits
		if _, reply := v.Answer(ctx, method, target, body); !json.Valid(reply) {
			t.Errorf("%q", reply)
		}
	})
}

// On a full disk a round takes a post that was never saved, and is then sat out.
func TestAPostThatIsNotSavedIsNotSaidToGoAgain(t *testing.T) {
	v := idle(false)
	id := must.Get(v.client.Post("x"))
	for _, kind := range []client.Kind{client.Accepted, client.Retry, client.Queued, client.Retry} {
		v.Apply(client.Event{Kind: kind, Post: id})
	}
	_, s := ask[State](t, v, "GET state", "")
	if steps := s.Posts[0].Steps; !slices.Equal(steps, []client.Kind{client.Accepted, client.Queued, client.Retry}) {
		t.Errorf("the steps are %v", steps)
	}
}
