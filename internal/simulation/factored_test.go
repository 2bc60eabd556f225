package simulation

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// factoredTables is the [kind] of factored tables. Its product shares are checked in
// check_products_test.go, and falsified in liar_products_test.go.
type factoredTables struct {
	*testCluster
	factored.Kind
	firstStep int                  // in the feed; other than zero if these are the factors of whole tables
	ownShape  map[int]*table.Shape // by server, if a script has given it one
	reveals   map[uint64]*revealsModel
	attacks   map[reveal]*revealAttack
	favoured  map[uint64][]int // by round: the only servers that the liars help, if any
	// liarsCommit, if a script sets it, is every [revealAttack]'s hash.
	liarsCommit string
}

// factoredSteps are the places at which a server can be restarted: the steps of the audit, of the
// sheet's checks, the wider sheets' and any slice's, and then the three kinds of product share.
var factoredSteps = func() (names []string) {
	for step := range factored.CheckStep(factored.PlaceSlice+1, tally.FirstCheck, factored.PartCoin) {
		names = append(names, factored.StepName(step))
	}
	return append(names, "sheet", "slice", "sheets")
}()

// newFactoredTables has the narrowest sheet, which some 25 posts overflow. Most schedules have far
// fewer clients, so half of them widen any sheet with two posts.
func newFactoredTables(w *testCluster, clients int) kind {
	parts := oneOf(w, 1, 2, 3, 4)
	shape := &table.Shape{Width: 8, Room: (clients + parts - 1) / parts, Slice: (clients-1)/oneOf(w, 1, 2, 3, 4) + 1}
	w.sliceSize = shape.Slice
	return &factoredTables{
		testCluster: w, Kind: factored.Kind{Shape: shape, Chunk: oneOf(w, 10_000, 1<<20, 1<<20), WidenAbove: oneOf(w, 0, 1)},
		ownShape: map[int]*table.Shape{}, reveals: map[uint64]*revealsModel{}, attacks: map[reveal]*revealAttack{},
		favoured: map[uint64][]int{},
	}
}

func (k *factoredTables) forServer(server int) round.Kind {
	kind := k.Kind
	if own := k.ownShape[server]; own != nil {
		kind.Shape = own
	}
	return kind
}

func (k *factoredTables) encoder(uint64, record.Terms) submission.Encoder {
	return claim.Encoder{Shape: k.Shape}
}

func (*factoredTables) steps() []string             { return factoredSteps }
func (*factoredTables) stepName(step int) string    { return factored.StepName(step) }
func (*factoredTables) tagsStep() int               { return factored.StepTests + 1 }
func (k *factoredTables) opensTexts(step int) bool  { return step >= k.tagsStep() }
func (*factoredTables) learn(*upload, record.Terms) {}

// checkReceipts has nothing to check: there are no sums.
func (*factoredTables) checkReceipts(*serverRun, uint64, uint32) {}

func (k *factoredTables) forge(u *upload, round uint64, _ record.Terms, malicious bool) *submission.Draft {
	d := k.newDraft(u, round)
	var text table.Text
	if u.counts {
		text = table.TextOf(u.post)
	}
	// Colluders take one tag, which the shifts must undo.
	d.Header.Claim = claim.New(claim.OfDraft(d), k.Shape,
		oneOf(k.testCluster, 1, gf.Element(k.Uint64())), &text)
	selectors, masked := claim.Split(d.Header.Claim)
	var part []byte
	switch oneOf(k.testCluster, "selectors", "proof", "copy", "rubbish", "", "") {
	case "selectors":
		part = selectors
	case "proof":
		part = masked[table.TextSize:]
	case "copy":
		if earlier := k.round(round).uploads; malicious && len(earlier) > 0 {
			d.Header.Claim, d.Header.Salt, d.Roots, u.broken = earlier[0].Header.Claim, earlier[0].Header.Salt, earlier[0].roots, true
			d.DeriveSeeds()
			u.deal(d)
			if earlier[0].client == u.client {
				u.post, u.counts, u.broken = earlier[0].post, earlier[0].counts, earlier[0].broken
			}
		}
	case "rubbish":
		if malicious && u.counts {
			masked[record.MaxText]++ // after the end of the text
			u.post = record.Post{}
		}
	}
	if malicious && part != nil {
		copy(part, k.flipBit(part))
		u.broken = true
	}
	return d
}

func (k *factoredTables) expect(r ledger.View, buckets [][]*upload) *expectation {
	e := k.expectAudit(r, slices.Concat(buckets...), func(u *upload) bool { return u.broken })
	if e.verdict.Outcome == record.Published {
		k.expectReveals(r.Number, e)
	}
	return e
}

func (k *factoredTables) expectAudit(r ledger.View, clients []*upload, isBroken func(*upload) bool) *expectation {
	e := &expectation{sizes: map[int]int{}}
	v := &e.verdict
	v.Outcome, v.Participants = record.TooFew, len(clients)
	contributions := slices.DeleteFunc(slices.Concat(r.Buckets...), func(ref submission.Ref) bool { return !isContributor(ref.Client) })
	if len(contributions) <= federation.Faulty {
		k.logf("too few contributions: round %d", r.Number)
		if len(clients) >= max(k.fed.MinCrowd, 1) {
			*v = record.Verdict{Outcome: record.GaveUp} // for which no server may cast a verdict
		}
		return e
	}
	if len(clients) > 0 {
		e.sizes[k.firstStep+factored.StepCoin] = tally.CoinSize
		e.sizes[k.firstStep+factored.StepClaims], e.sizes[k.firstStep+factored.StepTests] = len(clients)*audit.ClaimsSize, len(clients)*gf.ElementSize
	}
	for _, u := range clients {
		if isBroken(u) {
			v.Convicted = append(v.Convicted, u.client.number)
		} else {
			e.participants = append(e.participants, u)
		}
	}
	if v.Participants = len(e.participants); v.Participants < k.fed.MinCrowd {
		return e
	}
	v.Outcome = record.Published
	return e
}

func (k *factoredTables) expectReveals(round uint64, e *expectation) {
	for _, u := range e.participants {
		if u.counts {
			e.counted++
		}
		if u.post != (record.Post{}) {
			e.posts = append(e.posts, u.post)
		}
	}
	record.Sort(e.posts)
	m := k.newRevealsModel(round, len(e.participants))
	for n, reveal := range m.all {
		for check := tally.FirstCheck; check <= tally.LastCheck; check++ {
			for part, size := range []int{tally.CoinSize, reveal.BlindedSize(), gf.ElementSize} {
				e.sizes[k.firstStep+factored.CheckStep(m.place(n), check, factored.Part(part))] = size
			}
		}
	}
}

func (k *factoredTables) checkShare(r *serverRun, round uint64, step int, mine []byte) {
	points := (*share.Shares)(k.round(round).shares[k.firstStep+step])
	others := slices.DeleteFunc(points.Senders(len(mine)), func(server int) bool { return server == r.number })
	k.require(len(others) < 3 || points.Fits([]int{r.number}, others[:3]),
		"invariant 1: server %d's share of the %s of round %d is not of the same values as the others'", r.number, k.stepName(step), round)
	place, check, part, isCheck := factored.ParseStep(step)
	if !isCheck {
		return
	}
	m := k.reveals[round]
	n := m.number(place)
	k.checkMayReveal(r, round, n)
	hashes := r.view(round).Commitments(n)
	if r.view(round).Ended() { // the ledger has dropped them, but the feed still has the share
		hashes = k.round(round).commits[n]
	}
	k.require(len(hashes) >= check, "invariant 5: server %d gives a share of the %s of round %d, with %d hashes in its log",
		r.number, k.stepName(step), round, len(hashes))
	// A client without a post opens its bare masks. So a triple that is used twice shows as a repeat.
	if part == factored.PartBlinded && len(others) == 2 {
		for factor := range slices.Chunk(points.At(append(others, r.number), 0), gf.ElementSize) {
			k.require(!m.factors[string(factor)], "invariant 1: the %s of round %d opens a triple again", k.stepName(step), round)
			m.factors[string(factor)] = true
		}
	}
}

func (*factoredTables) addQuadratic(m *wire.Share, server, zero, other int) []byte {
	return xor(m.Bytes, bytes.Repeat([]byte{share.Vanishing(server, zero, other)}, len(m.Bytes)))
}

func xor(a, b []byte) []byte {
	sum := make([]byte, len(a))
	subtle.XORBytes(sum, a, b)
	return sum
}
