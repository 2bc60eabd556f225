package simulation

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	sheet "github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	wholekind "github.com/lanternwall/lanternwall/internal/whole"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	whole "github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// wholeTables is the [kind] of whole tables.
type wholeTables struct {
	*testCluster
	sums    map[uint64]*wholeSum
	factors *factoredTables                 // for rescues
	aim     func(u *upload, s whole.Scheme) // if a script sets it, makes every attack
}

// A wholeUpload is what is inside one.
type wholeUpload struct {
	item   table.Item
	excess field.Vector // its table less that of its item, or nil

	falseFactors bool
}

// A wholeSum is a closed round's participants, added up.
type wholeSum struct {
	scheme            whole.Scheme
	plain, ciphertext field.Vector
	opened            [tally.Steps]*share.Opened
}

// factorsFrom is the first step of the factors.
const factorsFrom = int(tally.Steps)

func newWholeTables(w *testCluster, clients int) kind {
	factors := newFactoredTables(w, clients).(*factoredTables)
	factors.firstStep = factorsFrom
	return wholeTables{testCluster: w, sums: map[uint64]*wholeSum{}, factors: factors}
}

func (k wholeTables) scheme(round uint64, terms record.Terms) whole.Scheme {
	s := whole.For(k.fed.ID(), round, terms)
	s.Sheet = k.factors.Shape
	return s
}

func inside(u *upload) *wholeUpload { return u.inside.(*wholeUpload) }

func hasFalseFactors(u *upload) bool { return inside(u).falseFactors }

func elements(b []byte) field.Vector {
	return must.Get(field.Parse(slices.Clone(b), len(b)/field.ElementSize))
}

func (k wholeTables) element() field.Element { return field.Element(1 + k.Uint64N(field.Q-1)) }

func (wholeTables) steps() (names []string) {
	for step := range tally.Steps {
		names = append(names, step.String())
	}
	for _, name := range factoredSteps {
		names = append(names, "factors "+name)
	}
	return names
}

func (k wholeTables) forServer(int) round.Kind { return wholekind.New(k.factors.Kind, 0) }

func (k wholeTables) encoder(round uint64, terms record.Terms) submission.Encoder {
	return k.scheme(round, terms)
}

func (wholeTables) tagsStep() int { return int(tally.Tags) }

func (k wholeTables) stepName(step int) string {
	if step >= factorsFrom {
		return "factors " + k.factors.stepName(step-factorsFrom)
	}
	return tally.Step(step).String()
}

func (k wholeTables) opensTexts(step int) bool {
	return step == int(tally.Texts) || k.factors.opensTexts(step-factorsFrom)
}

// learn decrypts the table, to find the cells that the client drew.
func (k wholeTables) learn(u *upload, terms record.Terms) {
	in := new(wholeUpload)
	u.inside = in
	if !u.counts {
		return
	}
	s := k.scheme(u.Header.Round, terms)
	empty := &whole.Draft{Draft: &submission.Draft{Header: u.Header, Seeds: u.seeds}, Scheme: s}
	empty.Encrypt(table.Item{})
	plain := elements(u.Body)
	plain.Sub(empty.Ciphertext)
	in.item = s.Shape.NewItem(u.post, true, rand.Reader)
	for lane := range table.Lanes {
		for p := 1; p <= s.Shape.Width; p++ {
			if plain[s.Shape.Cell(lane, p)] == 1 {
				in.item.Cells[lane] = field.Element(p)
			}
		}
	}
}

// forge sees every secret of the round, which no real attacker does, so that it can aim
// at honest posts.
func (k wholeTables) forge(u *upload, round uint64, terms record.Terms, malicious bool) *submission.Draft {
	s := k.scheme(round, terms)
	d, in := &whole.Draft{Draft: k.newDraft(u, round), Scheme: s}, &wholeUpload{item: s.Shape.NewItem(u.post, u.counts, rand.Reader)}
	u.inside = in
	d.Factor(new(record.Pad(u.post)))
	if k.aim != nil {
		k.aim(u, s)
	} else if malicious {
		k.malform(u, s, k.round(round).uploads)
	}
	selectors, masked := claim.Split(d.Declaration.Factors)
	if u.counts && u.post == (record.Post{}) {
		masked[record.MaxText]++ // rubbish here too
	}
	if in.falseFactors {
		part := oneOf(k.testCluster, selectors, masked[sheet.TextSize:])
		copy(part, k.flipBit(part))
	}
	d.Claim(in.item)
	d.Encrypt(in.item)
	if in.excess != nil {
		d.Ciphertext.Add(in.excess)
	}
	if i := k.IntN(2 * len(d.Declaration.Claim)); u.broken && i < len(d.Declaration.Claim) {
		d.Declaration.Claim[i] = field.Add(d.Declaration.Claim[i], k.element())
	} else if u.broken {
		d.Roots[k.IntN(len(d.Roots))][0]++ // no longer the key of the ciphertext
		in.falseFactors = true
		d.DeriveSeeds()
		u.deal(d.Draft)
	}
	d.Commit()
	d.Finish()
	return d.Draft
}

func (k wholeTables) malform(u *upload, s whole.Scheme, earlier []*upload) {
	in, excess := inside(u), make(field.Vector, s.Shape.Len())
	in.falseFactors = k.chance(0.15)
	// It cancels a colluder's excess if there is one, more often than not.
	if i := slices.IndexFunc(earlier, func(e *upload) bool { return inside(e).excess != nil }); i >= 0 && k.chance(0.6) {
		excess.Sub(inside(earlier[i]).excess)
		in.excess = excess
		return
	}
	switch oneOf(k.testCluster, "element", "stuffing", "broken", "collision", "collision", "rubbish", "", "", "") {
	case "element":
		excess[oneOf(k.testCluster, k.IntN(len(excess)), s.Shape.Idle(k.IntN(table.Lanes)), s.Shape.Cell(0, 1))] = k.element()
		in.excess = excess
	case "stuffing":
		s.Shape.Add(excess, s.Shape.NewItem(record.Post{Text: "stuffed"}, true, rand.Reader))
		in.excess = excess
	case "broken":
		u.broken = true
	case "collision":
		if i := slices.IndexFunc(earlier, func(e *upload) bool { return e.counts }); i >= 0 && u.counts {
			in.item.Cells = inside(earlier[i]).item.Cells
		}
	case "rubbish":
		if u.counts {
			in.item.Text[k.IntN(table.TextElements)], u.post = 1<<63, record.Post{}
		}
	}
}

func (k wholeTables) expect(r ledger.View, buckets [][]*upload) *expectation {
	factors := k.factors.expectAudit(r, slices.Concat(buckets...), hasFalseFactors)
	if factors.verdict.Outcome != record.Published {
		return factors
	}
	e, sum := &expectation{sizes: factors.sizes}, &wholeSum{scheme: k.scheme(r.Number, r.Terms)}
	k.sums[r.Number] = sum
	shape, v := sum.scheme.Shape, &e.verdict
	for _, bucket := range buckets {
		if len(bucket) == 0 {
			continue
		}
		e.sizes[int(tally.Coin)] = field.ElementSize * whole.CoinElements
		e.sizes[int(tally.Claims)] += field.ElementSize * len(bucket) * audit.BlindedElements
		search(e, shape, tally.Buckets, bucket)
	}
	opensTags := !slices.ContainsFunc(e.participants, hasFalseFactors)
	e.participants = slices.DeleteFunc(e.participants, hasFalseFactors)
	v.Convicted = slices.Compact(slices.Sorted(slices.Values(append(v.Convicted, factors.verdict.Convicted...))))
	if v.Outcome, v.Participants = record.TooFew, len(e.participants); v.Participants < k.fed.MinCrowd {
		return e
	}
	if v.Outcome = record.Published; !opensTags {
		k.logf("rescued without tags: round %d", r.Number)
		k.factors.expectReveals(r.Number, e)
		return e
	}

	e.sizes[int(tally.Ciphertext)] = field.ElementSize * sum.scheme.FragmentLen()
	e.sizes[int(tally.Tags)] = field.ElementSize * shape.TagLen()
	sum.plain, sum.ciphertext = make(field.Vector, shape.Len()), make(field.Vector, shape.Len())
	for _, u := range e.participants {
		shape.Add(sum.plain, inside(u).item)
		sum.ciphertext.Add(elements(u.Body))
		if u.counts {
			v.Count++
		}
		if inside(u).excess != nil {
			k.logf("cancelled: the excess of client %d in round %d", u.client.number, r.Number)
		}
	}
	plan := shape.Peel(shape.TagElements(sum.plain), v.Participants)
	if plan.Unrecovered > 0 {
		k.logf("rescued after its tags: round %d", r.Number)
		k.factors.expectReveals(r.Number, e)
		return e
	}
	e.counted, e.sizes[int(tally.Texts)] = v.Count, field.ElementSize*v.Count*table.TextElements
	e.posts = table.Posts(plan.Solve(sum.plain))
	return e
}

// search sorts a group into participants and convicted.
func search(e *expectation, shape table.Shape, step tally.Step, group []*upload) {
	e.sizes[int(step)] += field.ElementSize * audit.TestElements
	excess, broken := make(field.Vector, shape.Len()), false
	for _, u := range group {
		broken = broken || u.broken
		if inside(u).excess != nil {
			excess.Add(inside(u).excess)
		}
	}
	switch {
	case !broken && slices.Max(excess) == 0:
		e.participants = append(e.participants, group...)
	case len(group) == 1:
		e.verdict.Convicted = append(e.verdict.Convicted, group[0].client.number)
	default:
		for part := range slices.Chunk(group, (len(group)+15)/16) {
			search(e, shape, step+1, part)
		}
	}
}

func (k wholeTables) checkShare(r *serverRun, round uint64, at int, mine []byte) {
	if at >= factorsFrom {
		k.factors.checkShare(r, round, at-factorsFrom, mine)
		return
	}
	t, sum, step := k.round(round), k.sums[round], tally.Step(at)
	if opened := sum.opened[step]; opened != nil {
		k.require(opened.Agrees(r.number, elements(mine)), "invariant 1: server %d's share of the %v of round %d is not of the same values as the others'", r.number, step, round)
		return
	}
	opened := interpolate(t.shares[at])
	switch sum.opened[step] = opened; {
	case opened == nil:
	case step == tally.Ciphertext:
		k.require(slices.Equal(slices.Concat(opened.Coefficients[:]...)[:len(sum.ciphertext)], sum.ciphertext),
			"invariant 1: the ciphertext of round %d is not the sum over the participants", round)
	case step == tally.Tags:
		shape := sum.scheme.Shape
		tags := shape.TagElements(sum.ciphertext)
		tags.Sub(opened.Secret())
		k.require(slices.Equal(tags, shape.TagElements(sum.plain)),
			"invariant 1: the tags of round %d are not those of the sum over the participants", round)
	case step == tally.Texts:
		// All that is opened is whole texts of single participants, and every honest one is
		// published.
		for text := range slices.Chunk(opened.Secret(), table.TextElements) {
			i := slices.IndexFunc(t.participants, func(u *upload) bool { return slices.Equal(inside(u).item.Text[:], text) })
			k.require(i >= 0, "invariant 1: round %d has opened elements that are not one client's text", round)
			u := t.participants[i]
			k.require(u.client.hostile || slices.Contains(t.posts, u.post),
				"invariant 1: round %d has opened %q and will not publish it", round, u.post.Text)
		}
	}
}

// interpolate returns the quadratics through three shares, or nil before there are three.
func interpolate(sent *shares) *share.Opened {
	three := map[int]field.Vector{}
	for i, b := range sent {
		if b != nil {
			three[i+1] = elements(b)
		}
	}
	if len(three) < 3 {
		return nil
	}
	var all [share.Servers]field.Vector
	for i := range all {
		if all[i] = three[i+1]; all[i] == nil {
			all[i] = share.Rebuild(three, i+1)
		}
	}
	opened, _ := share.Open(all, len(all[0]))
	return opened
}

func (k wholeTables) checkReceipts(r *serverRun, round uint64, bucket uint32) {
	saved := slices.ContainsFunc(r.disk.files[fileName{round, "sums"}], func(b []byte) bool { return binary.BigEndian.Uint32(b[len(b)-4:]) == bucket })
	hasClient := slices.ContainsFunc(k.rounds[round].Buckets[bucket], func(m submission.Ref) bool { return !isContributor(m.Client) })
	k.require(saved || !hasClient, "holding: server %d gives receipts for a bucket of round %d before its sum is on disk", r.number, round)
}

func (k wholeTables) addQuadratic(m *wire.Share, server, zero, other int) []byte {
	if int(m.Step) >= factorsFrom {
		return k.factors.addQuadratic(m, server, zero, other)
	}
	x, v := field.Element(server), elements(m.Bytes)
	shift := field.Mul(field.Sub(x, field.Element(zero)), field.Sub(x, field.Element(other)))
	for i := range v {
		v[i] = field.Add(v[i], shift)
	}
	return v.Bytes()
}

func (k wholeTables) attackShare(r *serverRun, to *server, round uint64, m wire.Message) wire.Message {
	return k.factors.attackShare(r, to, round, m)
}

func (k wholeTables) checkProduct(r *serverRun, round uint64, p *wire.Product) string {
	k.require(k.isRescued(round), "invariant 1: server %d sends a product share of a table that decodes", r.number)
	if name := k.factors.checkProduct(r, round, p); name != "" {
		return "factors " + name
	}
	return ""
}

func (k wholeTables) isRescued(round uint64) bool { return k.factors.reveals[round] != nil }

func (k wholeTables) allowsStatement(r *serverRun, e ledger.Statement) bool {
	return k.factors.allowsStatement(r, e)
}
