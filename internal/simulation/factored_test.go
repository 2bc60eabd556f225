package simulation

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// factoredTables is the [kind] of factored tables.
type factoredTables struct {
	*testCluster
	plans   map[uint64]*table.Plan // by round, once its tags are open
	attacks map[reveal]*revealAttack
}

// A reveal is one server's part in revealing one table.
type reveal struct {
	server  int
	round   uint64
	payload tally.Payload
}

// A revealAttack is what a liar does with its product share.
type revealAttack struct {
	hash         string // what it commits to, and when
	withheld     bool   // from some peers
	productShare []byte // the false one, once it has seen the true
	commit       func(hash [32]byte) ledger.Statement
}

var factoredSteps = func() (names []string) {
	for _, step := range tally.Steps(table.MinWidth) {
		names = append(names, step.Name)
	}
	return names
}()

func newFactoredTables(w *testCluster) kind {
	return &factoredTables{w, map[uint64]*table.Plan{}, map[reveal]*revealAttack{}}
}

func (*factoredTables) steps() []string             { return factoredSteps }
func (*factoredTables) opensTexts(step int) bool    { return step >= tally.Texts.ProductShareStep() }
func (*factoredTables) learn(*upload, record.Terms) {}

// checkBucketSignature has nothing to check: there are no sums, and admission has put the
// seeds on three honest disks.
func (*factoredTables) checkBucketSignature(*serverRun, uint64, uint32) {}

func (k *factoredTables) forge(u *upload, round uint64, terms record.Terms, malicious bool) *submission.Draft {
	d := submission.NewDraft(k.fed.ID(), round, u.client.number)
	copy(d.Header.Salt[:], u.previous[:])
	d.DeriveSeeds()
	var text table.Text
	if u.counts {
		text = table.TextOf(u.post)
	}
	// Colluders take one tag, which the shifts must undo.
	d.Header.Claim = claim.New(claim.OfDraft(d), table.Width(terms.Capacity),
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
	d.Header.Sign(u.client.key)
	return d
}

func (k *factoredTables) expect(r ledger.View, buckets [][]*upload) *expectation {
	e, clients := &expectation{sizes: map[int]int{}}, slices.Concat(buckets...)
	v, steps := &e.verdict, tally.Steps(table.Width(r.Terms.Capacity))
	allow := func(from, to, clients int) {
		for step := from; step < to; step++ {
			e.sizes[step] = steps[step].Fixed + clients*steps[step].PerClient
		}
	}
	v.Outcome, v.Participants = record.TooFew, len(clients)
	contributions := slices.DeleteFunc(slices.Concat(r.Buckets...), func(m receipt.SubmissionID) bool { return k.uploads[m.Header] != nil })
	if len(contributions) <= federation.Faulty {
		k.logf("too few contributions: round %d", r.Number)
		return e
	}
	if len(clients) > 0 {
		allow(0, tally.Tags.ProductShareStep(), len(clients))
	}
	for _, u := range clients {
		if u.broken {
			v.Convicted = append(v.Convicted, u.client.number)
		} else {
			e.participants = append(e.participants, u)
		}
	}
	if v.Participants = len(e.participants); v.Participants < k.fed.MinCrowd {
		return e
	}
	v.Outcome = record.Published
	for _, u := range e.participants {
		if u.counts {
			v.Count++
		}
		if u.post != (record.Post{}) {
			e.posts = append(e.posts, u.post)
		}
	}
	record.Sort(e.posts)
	allow(tally.Tags.ProductShareStep(), tally.Texts.ProductShareStep(), v.Participants)
	if v.Count > 0 {
		allow(tally.Texts.ProductShareStep()+1, len(steps), v.Participants) // the product share's size follows from the tags
	}
	return e
}

func (k *factoredTables) checkShare(r *serverRun, round uint64, step int, mine []byte) {
	t, degree := k.round(round), 2
	for payload, hashes := range [][]ledger.Commitment{tally.Tags: r.view(round).Tags, tally.Texts: r.view(round).Texts} {
		if step == tally.Payload(payload).ProductShareStep() {
			degree = 4
		}
		for check := tally.FirstCheck; check <= tally.LastCheck; check++ {
			coin, _, last := tally.Payload(payload).CheckSteps(check)
			k.require(step < coin || step > last || len(hashes) >= check,
				"invariant 5: server %d gives a share of the %s of round %d, with %d hashes in its log", r.number, factoredSteps[step], round, len(hashes))
		}
	}
	points := (*share.Shares)(t.shares[step])
	others := slices.DeleteFunc(points.Senders(len(mine)), func(server int) bool { return server == r.number })
	if len(others) > degree {
		k.require(points.Fits([]int{r.number}, others[:degree+1]),
			"invariant 1: server %d's share of the %s of round %d is not of the same values as the others'", r.number, factoredSteps[step], round)
	}
	if len(others) != 4 || degree != 4 {
		return
	}
	revealed := points.At(append(others, r.number), 0)
	if step == tally.Texts.ProductShareStep() {
		posts, complete := k.plans[round].Texts(revealed)
		k.require(complete && slices.Equal(posts, t.posts),
			"invariant 1: the table of texts of round %d has more or less than the posts", round)
		return
	}
	width := table.Width(k.rounds[round].Terms.Capacity)
	tags, peeled := table.Peel(width, revealed)
	k.require(peeled && len(tags) == t.verdict.Count,
		"invariant 1: the table of tags of round %d is not that of the participants", round)
	k.plans[round], _ = table.NarrowestPlan(tags, width)
	if len(tags) > 0 {
		t.sizes[tally.Texts.ProductShareStep()] = table.TextSize * k.plans[round].Width.Cells()
	}
}

func (*factoredTables) addQuadratic(b []byte, server, zero, other int) []byte {
	return xor(b, bytes.Repeat([]byte{gf.Mul(byte(server^zero), byte(server^other))}, len(b)))
}

func xor(a, b []byte) []byte {
	sum := make([]byte, len(a))
	subtle.XORBytes(sum, a, b)
	return sum
}

func (k *factoredTables) attackOn(at reveal) *revealAttack {
	if k.attacks[at] == nil {
		k.attacks[at] = &revealAttack{hash: oneOf(k.testCluster, "true", "true, last", "rubbish", "false", "false", "false, last"), withheld: k.chance(0.3)}
	}
	return k.attacks[at]
}

// allowsStatement holds back a liar's hash. A false product share can be made only once the true one
// has been seen, and so can its hash.
func (k *factoredTables) allowsStatement(r *serverRun, e ledger.Statement) bool {
	var u *revealAttack
	var hash [32]byte
	switch e := e.(type) {
	case ledger.CommitTags:
		u, hash = k.attackOn(reveal{r.number, e.Round, tally.Tags}), e.Hash
		u.commit = func(hash [32]byte) ledger.Statement { e.Hash = hash; return e }
	case ledger.CommitTexts:
		u, hash = k.attackOn(reveal{r.number, e.Round, tally.Texts}), e.Hash
		u.commit = func(hash [32]byte) ledger.Statement { e.Hash = hash; return e }
	case ledger.Close:
		// It commits before anyone has a product share, so as to be among the first five.
		if u := k.attackOn(reveal{r.number, e.Round, tally.Tags}); u.hash == "rubbish" {
			r.spawn(func() {
				for r.view(e.Round).Closed.IsZero() {
					r.sleep(100 * time.Millisecond)
				}
				r.submitUnchecked(ledger.CommitTags{Round: e.Round})
			})
		}
		return true
	default:
		return true
	}
	switch u.hash {
	case "rubbish":
		r.submitUnchecked(u.commit([32]byte{}))
	case "true", "true, last":
		k.commit(r, u, hash)
	}
	return false
}

func (k *factoredTables) commit(r *serverRun, u *revealAttack, hash [32]byte) {
	statement := u.commit(hash)
	if u.hash == "true" || u.hash == "false" {
		r.submitUnchecked(statement)
		return
	}
	k.after(k.upTo(2*time.Second), func() {
		k.logf("committed last: server %d", r.number)
		r.submitUnchecked(statement)
	})
}

// attackShare returns a liar's product share, which may be false, or nil. Two liars' false product
// shares lie on one quartic with those of four honest servers.
func (k *factoredTables) attackShare(r *serverRun, to *server, round uint64, m *wire.Share) *wire.Share {
	payload := slices.Index([]int{tally.Tags.ProductShareStep(), tally.Texts.ProductShareStep()}, int(m.Step))
	if payload < 0 {
		return m
	}
	u := k.attackOn(reveal{r.number, round, tally.Payload(payload)})
	if u.productShare == nil && u.commit != nil && (u.hash == "false" || u.hash == "false, last") {
		quartic, roots := byte(1), 0
		for _, s := range k.servers {
			if s.fault != lies && roots < 4 {
				quartic, roots = gf.Mul(quartic, byte(r.number^s.number)), roots+1
			}
		}
		u.productShare = slices.Clone(m.Bytes)
		u.productShare[int(round)%len(u.productShare)] ^= quartic
		blank := &tally.Round{Federation: k.fed.ID(), Number: round, Width: table.MinWidth}
		width := table.Width(len(u.productShare) / tally.Payload(payload).Size() / table.Lanes)
		k.commit(r, u,
			blank.Audit(claim.Coin{}).Table(tally.Payload(payload), width, nil).Hash(r.number, u.productShare))
		k.logf("committed to a false product share: server %d, round %d", r.number, round)
	}
	switch {
	case u.withheld && (to.number+int(round))%2 == 0:
		k.logf("withheld a product share: server %d, from server %d", r.number, to.number)
		return nil
	case u.productShare != nil:
		return &wire.Share{Step: m.Step, Bytes: u.productShare}
	}
	return m
}
