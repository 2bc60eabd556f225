package simulation

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/record"
)

// A violation ends a schedule.
type violation struct{ error }

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		panic(violation{fmt.Errorf(format+" (tick %d)", append(args, w.tick)...)})
	}
}

// The checker sees every block, every share before any liar bends it, and every
// client's plaintext. It counts votes and works out verdicts for itself.
type checker struct {
	ledger    *ledger.Ledger // applies every block at once, and never restarts
	rounds    []ledger.Round // the latest that it has said of each
	truths    map[uint64]*truth
	excluded  map[uint32]bool
	bulletin  []*record.Record
	published map[string]bool // honest clients' texts
}

// truth is what the checker knows of a round.
type truth struct {
	uploads []*upload
	voters  map[any]map[int]bool // by what they said: a member, a verdict or a kind of entry
	vote    record.Verdict       // the first honest one
	record  *record.Record       // the first honest one
	shares  [tally.Steps][share.Servers]field.Vector
	opened  [tally.Steps]*share.Opened
	*expectation
}

func newChecker(l *ledger.Ledger) checker {
	return checker{ledger: l, truths: make(map[uint64]*truth), excluded: make(map[uint32]bool), published: make(map[string]bool)}
}

func (c *checker) round(n uint64) *truth {
	if c.truths[n] == nil {
		c.truths[n] = &truth{voters: make(map[any]map[int]bool)}
	}
	return c.truths[n]
}

func (t *truth) count(what any, from int) {
	if t.voters[what] == nil {
		t.voters[what] = make(map[int]bool)
	}
	t.voters[what][from] = true
}

func (t *truth) five(what any) bool { return len(t.voters[what]) >= federation.Quorum }

// checkBlock applies a block, and checks each change that it makes to a round.
func (w *world) checkBlock(b block) {
	for _, s := range b.entries {
		switch e := s.Entry.(type) {
		case ledger.Holdings:
			for _, m := range e.Members {
				w.round(e.Round).count(m, s.From)
			}
		case ledger.Close:
			w.round(e.Round).count("close", s.From)
		case ledger.GiveUp:
			w.round(e.Round).count("give up", s.From)
		case ledger.Vote:
			w.round(e.Round).count(fmt.Sprint(e.Verdict), s.From)
		}
	}
	w.ledger.Apply(b.time, b.entries)
	rounds := w.ledger.Rounds()
	for _, r := range rounds {
		if int(r.Number) == len(w.rounds) {
			w.rounds = append(w.rounds, ledger.Round{Terms: r.Terms})
		}
		w.checkAdmission(w.rounds[r.Number], r)
	}
	for _, r := range rounds {
		w.checkDecision(w.rounds[r.Number], r)
		w.rounds[r.Number] = r
	}
	w.require(len(rounds) == 0 || int(rounds[0].Number) <= len(w.bulletin),
		"invariant 4: the ledger has dropped round %d, which is not published", len(w.bulletin))
}

// checkAdmission checks that a bucket, which is what a receipt vouches for, is
// rightly formed and final, and that the close leaves nobody out.
func (w *world) checkAdmission(was, r ledger.Round) {
	kept := len(was.Buckets)
	w.require(len(r.Buckets) >= kept && slices.EqualFunc(r.Buckets[:kept], was.Buckets, slices.Equal),
		"invariant 4: a bucket of round %d has changed", r.Number)
	w.require(was.Closed.IsZero() || len(r.Buckets) == kept, "invariant 1: round %d has admitted clients after its close", r.Number)
	for b, members := range r.Buckets[kept:] {
		for i, m := range members {
			u := w.uploads[m.Header]
			w.require(u != nil && u.member == m && u.Scheme.Round == r.Number && w.round(r.Number).five(m),
				"invariant 4: round %d has admitted client %d without five holdings of its header", r.Number, m.Client)
			w.require(!w.excluded[m.Client], "invariant 4: round %d has admitted client %d, which is excluded", r.Number, m.Client)
			before := slices.Concat(append(r.Buckets[:kept+b:kept+b], members[:i])...)
			w.require(!slices.ContainsFunc(before, func(o receipt.Member) bool { return o.Client == m.Client }),
				"invariant 4: round %d has admitted client %d twice", r.Number, m.Client)
		}
	}
	if !was.Closed.IsZero() || r.Closed.IsZero() {
		return
	}
	// A liar's holding may rightly not count, if it named another header first.
	admitted := slices.Concat(r.Buckets...)
	for _, u := range w.round(r.Number).uploads {
		holders := 0
		for server := range w.round(r.Number).voters[u.member] {
			if w.servers[server-1].fault == honest {
				holders++
			}
		}
		w.require(holders < federation.Quorum || w.excluded[u.member.Client] || slices.Contains(admitted, u.member),
			"invariant 4: round %d has closed without client %d, which five servers hold", r.Number, u.member.Client)
	}
}

// checkDecision checks that closes and verdicts have five votes, come in order,
// and are final.
func (w *world) checkDecision(was, r ledger.Round) {
	t := w.round(r.Number)
	if was.Verdict != nil {
		w.require(reflect.DeepEqual(was, r), "invariant 5: round %d has changed after its verdict", r.Number)
		return
	}
	w.require(reflect.DeepEqual(was.Terms, r.Terms) && (was.Closed.IsZero() || was.Closed.Equal(r.Closed)),
		"invariant 5: the terms or the close of round %d have changed", r.Number)
	if r.Number < 2 || r.Closed.IsZero() {
		return
	}
	if was.Closed.IsZero() {
		w.require(t.five("close") && !w.rounds[r.Number-1].Closed.IsZero(), "invariant 5: round %d has closed too soon", r.Number)
		t.expectation = w.expect(r)
		w.tell("closed: round %d, with %d buckets", r.Number, len(r.Buckets))
	}
	if r.Verdict == nil {
		return
	}
	w.require(w.rounds[r.Number-1].Verdict != nil, "invariant 5: round %d is decided out of order", r.Number)
	if r.Verdict.Outcome == record.GaveUp {
		w.require(t.five("give up"), "invariant 5: round %d is given up without five votes", r.Number)
	} else {
		w.require(t.five(fmt.Sprint(*r.Verdict)), "invariant 5: the verdict of round %d lacks five votes", r.Number)
		w.checkVerdict(0, r.Number, *r.Verdict)
	}
	for _, client := range r.Verdict.Convicted {
		w.excluded[client] = true
	}
	w.tell("outcome %v: round %d, %+v", r.Verdict.Outcome, r.Number, *r.Verdict)
}

// checkRecord checks a record that an honest server is about to sign.
func (w *world) checkRecord(server int, r *record.Record) {
	t, decided := w.round(r.Number), w.rounds[r.Number]
	if t.record == nil {
		t.record = new(decided.Record())
		if r.Outcome == record.Published {
			t.record.Posts = t.posts
		}
	}
	w.require(slices.Equal(r.Leaf(w.fed.Federation), t.record.Leaf(w.fed.Federation)),
		"invariant 5: server %d signs %+v, not %+v", server, r, t.record)
}

// checkPublished checks a round as its clients do, and shows it to them.
func (w *world) checkPublished(r *record.Record) {
	w.checkRecord(0, r)
	w.bulletin = append(w.bulletin, r)
	if r.Next.Chance < record.Certain {
		w.tell("chance below one: round %d", r.Number+2)
	}
	if r.Outcome != record.Published {
		return
	}
	missing := 0
	for _, u := range w.round(r.Number).participants {
		switch {
		case u.post == record.Post{}:
		case !r.Has(u.post):
			missing++
		case !u.client.hostile:
			w.require(!w.published[u.post.Text], "invariant 4: %q is published twice", u.post.Text)
			w.published[u.post.Text] = true
		}
	}
	w.require(missing <= r.Unrecovered, "invariant 4: round %d has lost %d posts, and admits to %d", r.Number, missing, r.Unrecovered)
}

// checkEnd checks that the liars alone could not spoil the calm round, and that
// no round that gave out a share of its texts has failed to publish them.
func (w *world) checkEnd() {
	last := w.rounds[w.last]
	w.require(last.Verdict.Outcome != record.GaveUp, "progress: round %d was given up in the calm", w.last)
	admitted := slices.Concat(last.Buckets...)
	for _, c := range w.clients {
		w.require(c.hostile || slices.ContainsFunc(admitted, func(m receipt.Member) bool { return m.Client == c.number }),
			"progress: client %d was kept out of round %d in the calm", c.number, w.last)
	}
	for _, r := range w.bulletin {
		t := w.round(r.Number)
		if t.opened[tally.Tags] != nil && r.Outcome == record.GaveUp {
			w.tell("gave up after tags: round %d", r.Number)
		}
		if t.opened[tally.Texts] != nil {
			w.checkTexts(r, t.opened[tally.Texts].Secret())
		}
	}
}
