package simulation

import (
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/record"
)

// An expectation is what must come of a closed round, worked out in plaintext.
type expectation struct {
	scheme            submission.Scheme
	words             [tally.Steps]int // that each step opens; zero if it must not be taken
	verdict           record.Verdict   // but for its Sum
	participants      []*upload
	plain, ciphertext field.Vector // sums over the participants
	posts             []record.Post
}

func (w *world) expect(r ledger.Round) *expectation {
	e := &expectation{scheme: w.scheme(r.Number, r.Terms)}
	shape, v := e.scheme.Shape, &e.verdict
	for _, members := range r.Buckets {
		var bucket []*upload
		for _, m := range members {
			bucket = append(bucket, w.uploads[m.Header])
		}
		e.words[tally.Coin] = submission.CoinWords
		e.words[tally.Claims] += len(bucket) * audit.BlindedWords
		e.search(tally.Buckets, bucket)
	}
	slices.Sort(v.Convicted)
	if len(v.Convicted) > 0 {
		w.tell("convicted: %v in round %d, if it gets that far", v.Convicted, r.Number)
	}
	if v.Outcome, v.Participants = record.TooFew, len(e.participants); v.Participants < w.fed.MinCrowd {
		return e
	}

	e.words[tally.Tags] = e.scheme.FragmentLen() + shape.TagLen()
	e.plain, e.ciphertext = make(field.Vector, shape.Words()), make(field.Vector, shape.Words())
	for _, u := range e.participants {
		shape.Add(e.plain, u.entry)
		e.ciphertext.Add(u.Ciphertext)
		if u.real() {
			v.Count++
		}
		if u.excess != nil {
			w.tell("cancelled: the excess of client %d in round %d", u.client.number, r.Number)
		}
	}
	plan := shape.Peel(shape.TagWords(e.plain), v.Participants)
	if v.Outcome, v.Unrecovered = record.Overfull, plan.Unrecovered; v.Unrecovered > 0 && v.Count > shape.Limit {
		return e
	}
	if v.Unrecovered > 0 {
		w.tell("unrecovered: %d in round %d", v.Unrecovered, r.Number)
	}
	v.Outcome, e.words[tally.Texts] = record.Published, (v.Count-v.Unrecovered)*table.TextWords
	e.posts = table.Posts(plan.Solve(e.plain))
	return e
}

// search sorts a group into participants and convicted.
func (e *expectation) search(step tally.Step, group []*upload) {
	e.words[step] += audit.TestWords
	excess, broken := make(field.Vector, e.scheme.Shape.Words()), false
	for _, u := range group {
		if broken = broken || u.broken; u.excess != nil {
			excess.Add(u.excess)
		}
	}
	switch {
	case !broken && slices.Max(excess) == 0:
		e.participants = append(e.participants, group...)
	case len(group) == 1:
		e.verdict.Convicted = append(e.verdict.Convicted, group[0].client.number)
	default:
		for part := range slices.Chunk(group, (len(group)+15)/16) {
			e.search(step+1, part)
		}
	}
}

// checkShare checks a share that a server is about to send. Two liars and any one
// honest share make three, so what is sent counts as opened.
func (w *world) checkShare(s *server, round uint64, step tally.Step, mine field.Vector) {
	t := w.round(round)
	what := fmt.Sprintf("invariant 1: server %d's share of the %v of round %d", s.number, step, round)
	w.require(t.expectation != nil, "%s comes before the close", what)
	w.require(len(mine) == t.words[step], "%s has %d words, not %d", what, len(mine), t.words[step])
	if step == tally.Texts {
		v := w.rounds[round].Verdict
		w.require(v != nil && v.Outcome == record.Published, "%s comes without a verdict to publish", what)
	}
	if before := t.shares[step][s.number-1]; before != nil {
		w.require(slices.Equal(before, mine), "%s differs from the one that it gave before", what)
		return
	}
	t.shares[step][s.number-1] = slices.Clone(mine)
	if t.opened[step] != nil {
		w.require(t.opened[step].Agrees(s.number, mine), "%s is not of the same values as the others'", what)
		return
	}
	if t.opened[step] = interpolate(t.shares[step]); t.opened[step] == nil {
		return
	}
	w.tell("opened %v: round %d", step, round)
	if step == tally.Tags {
		n, c, shape := t.scheme.FragmentLen(), t.opened[step].Coefficients, t.scheme.Shape
		ciphertext := slices.Concat(c[0][:n], c[1][:n], c[2][:n])[:shape.Words()]
		tags := shape.TagWords(ciphertext)
		tags.Sub(c[0][n:])
		w.require(slices.Equal(ciphertext, t.ciphertext) && slices.Equal(tags, shape.TagWords(t.plain)),
			"%s is not of the sum over the participants", what)
	}
}

// interpolate returns the quadratics through three shares, or nil before there are three.
func interpolate(shares [share.Servers]field.Vector) *share.Opened {
	three := make(map[int]field.Vector)
	for i, v := range shares {
		if v != nil {
			three[i+1] = v
		}
	}
	if len(three) < 3 {
		return nil
	}
	for i := range shares {
		if shares[i] == nil {
			shares[i] = share.Rebuild(three, i+1)
		}
	}
	opened, _ := share.Open(shares, len(shares[0]))
	return opened
}

// checkOpened checks that a server has not been talked into a false result.
func (w *world) checkOpened(s *server, round uint64, step tally.Step, opened *share.Opened) {
	want := w.round(round).opened[step]
	w.require(want != nil && slices.EqualFunc(opened.Coefficients[:], want.Coefficients[:], slices.Equal),
		"invariant 5: server %d has opened false %v in round %d", s.number, step, round)
}

// checkVerdict checks an honest server's vote or, for server 0, the ledger's verdict.
func (w *world) checkVerdict(server int, round uint64, v record.Verdict) {
	for _, client := range v.Convicted {
		w.require(w.clients[client-1].hostile, "invariant 2: server %d convicts honest client %d in round %d", server, client, round)
	}
	t := w.round(round)
	if t.vote.Outcome == 0 {
		t.vote = t.verdict
		t.vote.Sum = v.Sum
	}
	w.require(fmt.Sprint(v) == fmt.Sprint(t.vote), "invariant 5: server %d finds %+v in round %d, not %+v", server, v, round, t.vote)
}

// checkTexts checks that all that was opened of a round's texts is whole texts
// of single participants, and that every honest one is published.
func (w *world) checkTexts(r *record.Record, opened field.Vector) {
	participants := w.round(r.Number).participants
	for text := range slices.Chunk(opened, table.TextWords) {
		i := slices.IndexFunc(participants, func(u *upload) bool { return slices.Equal(u.entry.Text[:], text) })
		w.require(i >= 0, "invariant 1: round %d has opened words that are not one client's text", r.Number)
		w.require(participants[i].client.hostile || r.Has(participants[i].post),
			"invariant 1: round %d has opened %q and not published it", r.Number, participants[i].post.Text)
	}
}
