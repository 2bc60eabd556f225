package server_test

import (
	"crypto/rand"
	"slices"

	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

type points = [share.Servers]field.Vector

// wholeDriver is the part of [TestPrivacy] that is special to whole tables.
type wholeDriver struct {
	*privacyHarness
	items map[*recordedUpload]table.Item // of accomplices
}

func newWholeDriver(s *privacyHarness) kindDriver {
	return wholeDriver{s, map[*recordedUpload]table.Item{}}
}

func (w wholeDriver) steps() []int {
	return append(upTo(int(tally.Steps)+factored.StepTests), productStep(sheet))
}

func (w wholeDriver) runScenarios() {
	var attackers []*manualClient
	for range table.ShapeFor(w.fed.Capacity).Limit {
		attackers = append(attackers, w.enrolAccomplice())
	}
	w.runScenario(scenario{name: "a search down to single clients", kinds: []string{traitor.Frame}, oneBucket: true, attack: w.submitMalformed,
		done: func(r *roundResult) bool { return r.oracle.(*wholeOracle).searched(tally.Singles) && r.published > 0 }})

	w.runScenario(scenario{name: "a jam", attack: func() { w.jam(attackers[:3]) },
		done: func(r *roundResult) bool {
			return w.wasRescued(r) && r.published > 1
		}})

	w.runScenario(scenario{name: "a burst", posters: len(w.crowd), attack: func() { w.jam(attackers) },
		done: func(r *roundResult) bool {
			return w.wasRescued(r) && r.record.Count > len(attackers) && r.published > 1
		}})
}

func (w wholeDriver) wasRescued(r *roundResult) bool {
	published := r.record.Outcome == record.Published
	if published && r.withheld > 0 {
		w.t.Errorf("round %d is published without %d honest posts", r.record.Number, r.withheld)
	}
	return published && r.oracle.(*wholeOracle).plan.Unrecovered > 0
}

func (w wholeDriver) scheme(round uint64, terms record.Terms) upload.Scheme {
	return upload.Scheme{Federation: w.id, Round: round, Shape: table.ShapeFor(terms.Capacity)}
}

func (w wholeDriver) spam() table.Item {
	return table.ShapeFor(w.terms().Capacity).NewItem(record.Post{Text: rand.Text()}, true, rand.Reader)
}

func (w wholeDriver) attack(by *manualClient, malformed bool) { w.submit(by, w.spam(), malformed) }

func (w wholeDriver) submit(by *manualClient, e table.Item, malformed bool) {
	d := w.scheme(w.round, w.terms()).NewDraft(by.id)
	d.Deal(by.key, submission.Life(w.fed.Period))
	d.Claim(e)
	d.Factor(new(record.Pad(record.Post{Text: "another post than in the table"})))
	d.Encrypt(e)
	d.Commit()
	if malformed {
		corruptCiphertext(d)
	}
	d.Finish()
	w.items[w.send(by, d.Seal(w.terms().SealingKeys), malformed)] = e
}

// jam has a gang post in the very cells of one honest post, which is more than
// a real gang could know.
func (w wholeDriver) jam(attackers []*manualClient) {
	for _, u := range w.uploadsTo(w.round) {
		if cells, posted := w.cells(w.scheme(w.round, w.terms()), u); posted && !u.accomplice {
			for _, member := range attackers {
				e := w.spam()
				e.Cells = cells
				w.submit(member, e, false)
			}
			return
		}
	}
}

func (w wholeDriver) read(terms record.Terms, u *recordedUpload, seeds map[submission.Pair]submission.Seed) []record.Post {
	scheme := w.scheme(u.Header.Round, terms)
	return decode(scheme.Shape, decrypt(scheme, u, seeds), 1)
}

// decrypt returns an upload's table, if the seeds are right.
func decrypt(scheme upload.Scheme, u *recordedUpload, seeds map[submission.Pair]submission.Seed) field.Vector {
	d := upload.Draft{Scheme: scheme, Draft: &submission.Draft{Header: u.Header}}
	for pair, seed := range seeds {
		d.Seeds[pair] = seed
	}
	d.Encrypt(table.Item{})
	plain := slices.Clone(field.Elements(u.Body))
	plain.Sub(d.Ciphertext)
	scheme.Shape.Add(plain, table.Item{})
	return plain
}

func decode(shape table.Shape, plain field.Vector, participants int) []record.Post {
	return table.Posts(shape.Peel(shape.TagElements(plain), participants).Solve(plain))
}

// cells returns where an upload's post lies, if it has one.
func (r *recording) cells(scheme upload.Scheme, u *recordedUpload) (cells [table.Lanes]field.Element, posted bool) {
	plain := decrypt(scheme, u, r.unseal(u))
	for lane := range cells {
		for p := 1; p <= scheme.Shape.Width; p++ {
			cells[lane] += field.Element(p) * plain[scheme.Shape.Cell(lane, p)]
		}
	}
	return cells, cells[0] != 0
}

// wholeOracle has the shares that the rules of docs/whole-tables.md, "After the close", name for
// a round. Those are worked out here from who was admitted and who cheated, without package tally.
type wholeOracle struct {
	*roundResult
	scheme  upload.Scheme
	allowed [tally.Steps]points
	factors oracle
	buckets [][]*recordedUpload // without the contributions

	// What the traitors know: their own points, and what is public or theirs.
	items      map[*recordedUpload]table.Item
	ciphertext field.Vector
	pads       points
	plan       *table.Plan
}

func (p *wholeOracle) searched(step tally.Step) bool {
	return step < tally.Steps && p.allowed[step][0] != nil
}

func (p *wholeOracle) allows(s receivedShare) bool {
	if s.Step >= uint32(tally.Steps) {
		if int(s.Step) != productStep(sheet) { // no round here is widened, so no check has that number
			s.Share = &wire.Share{Step: s.Step - uint32(tally.Steps), Bytes: s.Bytes}
		}
		return (s.Step <= factored.StepTests || p.plan.Unrecovered > 0) && p.factors.allows(s)
	}
	return p.searched(tally.Step(s.Step)) && slices.Equal(field.Elements(s.Bytes), p.allowed[s.Step][s.from-1])
}

func eachServer(point func(n int) field.Vector) (p points) {
	for _, n := range allServers {
		p[n-1] = point(n)
	}
	return p
}

func secretOf(p points) field.Vector {
	opened, _ := share.Open(p, len(p[0]))
	return opened.Secret()
}

func heldBy(n int, uploads []*recordedUpload) (held []submission.Held) {
	for _, u := range uploads {
		seeds := new(submission.Seeds)
		for i, pair := range submission.PairsOf(n) {
			seeds[i] = u.seeds[pair]
		}
		held = append(held, submission.Held{Header: u.Header, Seeds: seeds})
	}
	return held
}

func (p *wholeOracle) sum(uploads []*recordedUpload) field.Vector {
	sum := make(field.Vector, p.scheme.Shape.Len())
	for _, u := range uploads {
		sum.Add(field.Elements(u.Body))
	}
	return sum
}

func (p *wholeOracle) fragment(n int, uploads []*recordedUpload) field.Vector {
	fragment := make(field.Vector, p.scheme.FragmentLen())
	share.Fragment(fragment, p.sum(uploads), n)
	return fragment
}

func (w wholeDriver) oracle(round *roundResult) oracle {
	scheme := w.scheme(round.record.Number, round.terms)
	p, shape := &wholeOracle{roundResult: round, scheme: scheme, items: w.items}, scheme.Shape
	p.factors = factoredDriver{w.privacyHarness}.oracle(round)
	if len(round.admitted()) > 0 {
		w.lock.Lock()
		refs := slices.Clone(w.recording.buckets[round.record.Number])
		w.lock.Unlock()
		for b, bucket := range round.buckets {
			p.buckets = append(p.buckets, slices.DeleteFunc(slices.Clone(bucket), func(u *recordedUpload) bool { return u == nil }))
			refs[b] = slices.DeleteFunc(slices.Clone(refs[b]), func(ref submission.Ref) bool { return ref.Client > submission.Contributor(0) })
		}
		p.allowAudit(refs)
	}

	p.ciphertext = p.sum(p.participants)
	p.pads = eachServer(func(n int) field.Vector { return scheme.Pads().Pad(scheme.KeyShare(n, heldBy(n, p.participants))) })
	p.plan = shape.Peel(shape.TagElements(p.minus(secretOf(p.pads))), len(p.participants))
	if len(p.participants) >= w.fed.MinCrowd {
		p.allowed[tally.Ciphertext] = eachServer(func(n int) field.Vector { return p.fragment(n, p.participants) })
		if p.record.Outcome != record.GaveUp {
			p.allowed[tally.Tags] = eachServer(func(n int) field.Vector { return shape.TagElements(p.pads[n-1]) })
		}
	}
	if p.record.Outcome == record.Published && p.plan.Unrecovered == 0 {
		p.allowed[tally.Texts] = eachServer(func(n int) field.Vector { return p.plan.Solve(p.minus(p.pads[n-1])) })
	}
	return p
}

// minus returns the sum of the ciphertexts less a pad.
func (p *wholeOracle) minus(pad field.Vector) field.Vector {
	plain := slices.Clone(p.ciphertext)
	plain.Sub(pad)
	return plain
}

// allowAudit computes the allowed shares up to the end of the search.
func (p *wholeOracle) allowAudit(refs [][]submission.Ref) {
	claims := func(n int, uploads []*recordedUpload) (claims []audit.ClaimShare) {
		for _, held := range heldBy(n, uploads) {
			claims = append(claims, upload.ClaimShare(n, held))
		}
		return claims
	}
	all := slices.Concat(p.buckets...)
	p.allowed[tally.Coin] = eachServer(func(n int) field.Vector {
		coin := make(field.Vector, upload.CoinElements)
		audit.AddCoins(coin, claims(n, all))
		return coin
	})
	challenge := audit.NewChallenge(p.scheme, secretOf(p.allowed[tally.Coin]), refs)
	p.allowed[tally.Claims] = eachServer(func(n int) field.Vector {
		blinded := make(field.Vector, len(all)*audit.BlindedElements)
		challenge.Blind(blinded, claims(n, all))
		return blinded
	})

	terms, opened := map[*recordedUpload]*[share.Servers]audit.Term{}, secretOf(p.allowed[tally.Claims])
	for b, bucket := range p.buckets {
		for _, u := range bucket {
			terms[u] = new([share.Servers]audit.Term)
		}
		for _, n := range allServers {
			for i, term := range challenge.Terms(b, claims(n, bucket), opened) {
				terms[bucket[i]][n-1] = term
			}
		}
		opened = opened[len(bucket)*audit.BlindedElements:]
	}
	groups := slices.DeleteFunc(slices.Clone(p.buckets), func(b []*recordedUpload) bool { return len(b) == 0 })
	for step := tally.Buckets; len(groups) > 0; step++ {
		p.allowed[step] = eachServer(func(n int) (tests field.Vector) {
			for _, group := range groups {
				var own []audit.Term
				for _, u := range group {
					own = append(own, terms[u][n-1])
				}
				test := make(field.Vector, audit.TestElements)
				challenge.Test(test, own, p.scheme.KeyShare(n, heldBy(n, group)), p.fragment(n, group))
				tests = append(tests, test...)
			}
			return tests
		})
		var parts [][]*recordedUpload
		for _, group := range groups {
			if len(group) > 1 && slices.ContainsFunc(group, isMalformed) {
				parts = slices.AppendSeq(parts, slices.Chunk(group, (len(group)+15)/16))
			}
		}
		groups = parts
	}
}

func (p *wholeOracle) reconstruct(heard []receivedShare) (posts []record.Post) {
	for _, s := range heard {
		if s.Step < uint32(tally.Steps) {
			posts = append(posts, p.fromOne(s)...)
		}
	}
	return append(posts, p.factors.reconstruct(heard)...)
}

// fromOne returns the posts that the traitors can work out from one honest
// share and their own two. It ignores which step the share claims to be of, and
// tries its last elements as each thing that would give texts away.
func (p *wholeOracle) fromOne(s receivedShare) (posts []record.Post) {
	shape, elements := p.scheme.Shape, field.Elements(s.Bytes)
	open := func(point func(pad field.Vector) field.Vector) field.Vector {
		a, b := point(p.pads[hostile[0]-1]), point(p.pads[hostile[1]-1])
		if len(a) == 0 || len(elements) < len(a) {
			return nil
		}
		return share.Rebuild(map[int]field.Vector{hostile[0]: a, hostile[1]: b, s.from: elements[len(elements)-len(a):]}, 0)
	}
	posts = table.Posts(open(func(pad field.Vector) field.Vector { return p.plan.Solve(p.minus(pad)) }))
	plain := open(p.minus)
	if plain == nil {
		return posts
	}
	// With the whole table, they can take out the items that they jammed it with.
	own, others := make(field.Vector, shape.Len()), 0
	for _, u := range p.participants {
		if u.accomplice {
			shape.Add(own, p.items[u])
		} else {
			others++
		}
	}
	for _, plain := range []field.Vector{plain, p.minus(open(slices.Clone))} {
		plain.Sub(own)
		posts = append(posts, decode(shape, plain, others)...)
	}
	return posts
}
