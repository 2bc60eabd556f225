package server_test

import (
	"bytes"
	"crypto/rand"
	"slices"

	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// factoredDriver is the part of [TestPrivacy] that is special to factored tables.
type factoredDriver struct{ *privacyHarness }

func (s factoredDriver) steps() []int { return upTo(productStep(sheets)) }

func upTo(last int) (steps []int) {
	for step := range last + 1 {
		steps = append(steps, step)
	}
	return steps
}

func (s factoredDriver) attack(by *manualClient, malformed bool) {
	if malformed {
		s.send(by, by.malformed(), true)
	} else {
		s.send(by, by.build(rand.Text(), nil), false)
	}
}

func (s factoredDriver) runScenarios() {
	s.runScenario(scenario{name: "a conviction", kinds: []string{traitor.Frame}, attack: s.submitMalformed,
		done: func(r *roundResult) bool { return len(r.record.Convicted) > 0 && r.published > 0 }})

	// The traitors ask for checks 6 and 7 all the time. Now they could choose their errors afterwards.
	s.runScenario(scenario{name: "only five hashes in the log",
		holdBack: func(e ledger.Signed) bool {
			return slices.Contains(hostile, e.From) && commitment(e, sheet, slice, sheets)
		},
		done: func(r *roundResult) bool { return r.published > 0 }})

	s.runScenario(scenario{name: "false product shares, until every check has been opened", kinds: []string{traitor.Lie},
		done: func(r *roundResult) bool { return r.published > 0 && s.sawEveryStep() }})
}

func (s factoredDriver) read(_ record.Terms, u *recordedUpload, seeds map[submission.Pair]submission.Seed) []record.Post {
	secrets, summands := slices.Clone(u.Header.Claim), summandsOf(u, seeds)
	for pair := range submission.Pair(submission.Pairs) {
		summands(secrets, pair)
	}
	_, values := claim.Split(secrets)
	if post, ok := (*table.Text)(values).Post(); ok {
		return []record.Post{post}
	}
	return nil
}

func summandsOf(u *recordedUpload, seeds map[submission.Pair]submission.Seed) claim.Summands {
	return claim.Expand(u.Header, func(pair submission.Pair) *submission.Seed { return new(seeds[pair]) })
}

// factoredOracle has the shares that the rules of docs/factored-tables.md name for a round. The
// arithmetic is package tally's. Who is in each sum, and which steps may be taken, is worked
// out here, from who was admitted and who cheated.
type factoredOracle struct {
	number  uint64
	allowed map[int]*share.Shares
	own     []share.Shares // the traitors' product shares of the sheet, and of any wider sheets
}

func (s factoredDriver) oracle(p *roundResult) oracle {
	f, clients := &factoredOracle{number: p.record.Number, allowed: map[int]*share.Shares{}}, p.admitted()
	contributions := s.contributors(f.number)
	if len(contributions) <= federation.Faulty || len(clients) == 0 {
		return f
	}
	// open names every server's share of a step, and returns the secret.
	open := func(step int, at func(i int) []byte) []byte {
		shares := new(share.Shares)
		for i := range shares {
			shares[i] = at(i)
		}
		f.allowed[step] = shares
		return shares.At(honest, 0)
	}
	var rounds [submission.Servers]*tally.Round
	coin := tally.Coin(open(factored.StepCoin, func(i int) []byte {
		rounds[i] = &tally.Round{Federation: s.id, Number: f.number, Shape: table.Standard, Server: i + 1}
		for _, u := range clients {
			factors := u.Header.Claim[len(u.Header.Claim)-claim.Size(table.Standard):]
			rounds[i].Clients = append(rounds[i].Clients, &tally.Client{Claim: factors, Keys: s.keysOf(u, i+1)})
		}
		for _, u := range contributions {
			rounds[i].Contributions = append(rounds[i].Contributions, s.keysOf(u, i+1))
		}
		return rounds[i].Coin()
	}))
	var audits [submission.Servers]*tally.Audit
	var tests [submission.Servers]func([]byte) []byte
	claims := open(factored.StepClaims, func(i int) (mine []byte) {
		audits[i] = rounds[i].Audit(coin)
		mine, tests[i] = audits[i].Claims()
		return mine
	})
	open(factored.StepTests, func(i int) []byte { return tests[i](claims) })

	var cheats []int
	for place, u := range clients {
		if u.malformed {
			cheats = append(cheats, place)
		}
	}
	var public []byte
	var widenings [submission.Servers]*tally.Widening
	var reveals [submission.Servers][]tally.Reveal
	for i, audit := range audits {
		crowd := audit.Crowd(cheats)
		widenings[i] = crowd.WidenTo(2)
		reveals[i] = revealsOf(crowd, widenings[i], func(int) ([]byte, error) { return public, nil })
	}
	keepOwn := func(n int) {
		var own share.Shares
		for _, traitor := range hostile {
			own[traitor-1] = reveals[traitor-1][n].ProductShare()
		}
		f.own = append(f.own, own)
	}
	reveal := func(n int) []byte {
		for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
			coinStep, blindedStep, sketchStep := checkSteps(n, k)
			coin := tally.Coin(open(coinStep, func(i int) []byte { return reveals[i][n].Coin(k) }))
			blinded := open(blindedStep, func(i int) []byte { return must.Get(reveals[i][n].Check(k, coin).Blinded()) })
			open(sketchStep, func(i int) []byte { return reveals[i][n].Check(k, coin).SketchShare(blinded) })
		}
		return open(productStep(n), func(i int) []byte { return reveals[i][n].ProductShare() })
	}
	last := sheet
	if keepOwn(sheet); p.voidedAt != nil {
		last = *p.voidedAt
	} else if p.record.Outcome != record.Published {
		return f
	} else if p.record.Count > privacyWidensAbove && s.fed.Tables == federation.Factored {
		last = sheets
	}
	if reveal(sheet); last >= slice {
		public = reveal(slice)
	}
	if last == sheets {
		for _, w := range widenings {
			w.Add(0, public)
		}
		reveal(sheets)
		keepOwn(sheets)
	}
	return f
}

func (s factoredDriver) keysOf(u *recordedUpload, server int) (keys share.Keys) {
	for i, pair := range submission.PairsOf(server) {
		keys[i] = claim.Key(u.Header, pair, new(s.unseal(u)[pair]))
	}
	return keys
}

// privacyWidensAbove lets the usual four posts be widened, and fewer not.
const privacyWidensAbove = 3

// A tappedKind notes the buckets of server 2. Nothing else shows their order.
type tappedKind struct {
	round.Kind
	r      *recording
	server int
}

type tappedTable struct {
	round.Table
	tappedKind
	number uint64
}

func (k tappedKind) NewTable(r *round.Round) round.Table {
	return tappedTable{k.Kind.NewTable(r), k, r.Number}
}

func (t tappedTable) Prepare(b *round.Bucket, held []submission.Held) bool {
	if t.server == 2 {
		t.r.lock.Lock()
		t.r.buckets[t.number] = grow(t.r.buckets[t.number], b.Index)
		t.r.buckets[t.number][b.Index] = b.Refs
		t.r.lock.Unlock()
	}
	return t.Table.Prepare(b, held)
}

// contributors returns the contributions that a round admitted, in order.
func (s factoredDriver) contributors(number uint64) []*recordedUpload {
	return slices.DeleteFunc(slices.Concat(s.admittedOf(number, s.contributions)...), func(u *recordedUpload) bool { return u == nil })
}

// allows also demands that the log had been given five votes when a share of a reveal was heard,
// and k hashes when a share of check k was.
func (f *factoredOracle) allows(h receivedShare) bool {
	voters, committed := map[int]bool{}, [...]map[int]bool{sheet: {}, slice: {}, sheets: {}}
	for _, e := range h.logged {
		if v, ok := e.Statement.(ledger.VerdictVote); ok && v.Round == f.number {
			voters[e.From] = true
		} else if c, ok := e.Statement.(ledger.Commit); ok && c.Round == f.number {
			committed[c.Reveal][e.From] = true
		}
	}
	if h.Step > factored.StepTests && len(voters) < federation.Quorum {
		return false
	}
	for reveal, hashes := range committed {
		for k := max(tally.FirstCheck, len(hashes)+1); k <= tally.LastCheck; k++ {
			if first, _, last := checkSteps(reveal, k); first <= int(h.Step) && int(h.Step) <= last {
				return false
			}
		}
	}
	allowed := f.allowed[int(h.Step)]
	return allowed != nil && bytes.Equal(h.Bytes, allowed[h.from-1])
}

// reconstruct ignores which step a share claims to be of, and tries each that is long enough as a
// product share of one sheet or of two. The traitors have two product shares of their own, so three will do.
func (f *factoredOracle) reconstruct(heard []receivedShare) (posts []record.Post) {
	steps := map[uint32]bool{}
	for _, h := range heard {
		steps[h.Step] = true
	}
	for i, own := range f.own {
		size := len(own[hostile[0]-1])
		for step := range steps {
			productShares := own
			for _, h := range heard {
				if h.Step == step && len(h.Bytes) >= size {
					productShares[h.from-1] = h.Bytes[len(h.Bytes)-size:]
				}
			}
			if servers := productShares.Senders(size); len(servers) >= 5 {
				posts = append(posts, table.Standard.PeelSheets(1+i, productShares.At(servers[:5], 0)).Posts...)
			}
		}
	}
	return posts
}
