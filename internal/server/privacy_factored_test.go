package server_test

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"math/bits"
	"slices"

	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// factoredDriver is the part of [TestPrivacy] that is special to factored tables.
type factoredDriver struct{ *privacyHarness }

func (s factoredDriver) steps() int { return len(tally.Steps(table.MinWidth)) }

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
			return slices.Contains(hostile, e.From) && (commitment(e, tally.Tags) || commitment(e, tally.Texts))
		},
		done: func(r *roundResult) bool { return r.published > 0 }})

	s.runScenario(scenario{name: "false product shares, until every check has been opened", kinds: []string{traitor.Lie},
		done: func(r *roundResult) bool { return r.published > 0 && s.sawEveryStep() }})
}

func (s factoredDriver) read(_ record.Terms, u *recordedUpload, seeds map[submission.Pair]submission.Seed) []record.Post {
	_, masked := claim.Split(u.Header.Claim)
	text, summands := table.Text(masked), summandsOf(u, seeds)
	for pair := range submission.Pair(submission.Pairs) {
		summands(text[:], claim.PartValues, pair)
	}
	if post, ok := text.Post(); ok {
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
	texts   share.Shares // named only if the round was published
}

func (s factoredDriver) oracle(p *roundResult) oracle {
	f, width := &factoredOracle{number: p.record.Number, allowed: map[int]*share.Shares{}}, table.Width(p.terms.Capacity)
	clients := p.admitted()
	contributions, ok := s.contributors(f.number, clients, width)
	if !ok || len(clients) == 0 {
		return f
	}
	// open names every server's share of a step, and returns the secret.
	open := func(step int, at func(i int) []byte) []byte {
		productShares := new(share.Shares)
		for i := range productShares {
			productShares[i] = at(i)
		}
		f.allowed[step] = productShares
		return productShares.At(honest, 0)
	}
	var rounds [submission.Servers]*tally.Round
	coin := claim.Coin(open(tally.StepCoin, func(i int) []byte {
		rounds[i] = &tally.Round{Federation: s.id, Number: f.number, Width: width, Server: i + 1,
			Clients: s.sharesOf(clients, i+1, width), Contributions: s.sharesOf(contributions, i+1, width)}
		return rounds[i].Coin()
	}))
	var audits [submission.Servers]*tally.Audit
	var tests [submission.Servers]func([]byte) []byte
	claims := open(tally.StepClaims, func(i int) (mine []byte) {
		audits[i] = rounds[i].Audit(coin)
		mine, tests[i] = audits[i].Claims()
		return mine
	})
	open(tally.StepTests, func(i int) []byte { return tests[i](claims) })
	if len(p.participants) < s.fed.MinCrowd || p.record.Outcome == record.GaveUp {
		return f
	}

	var cheats []int
	for place, u := range clients {
		if u.malformed {
			cheats = append(cheats, place)
		}
	}
	reveal := func(payload tally.Payload, w table.Width) []byte {
		of := func(i int) *tally.Table { return audits[i].Table(payload, w, cheats) }
		for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
			coinStep, blindedStep, sketchStep := payload.CheckSteps(k)
			coin := claim.Coin(open(coinStep, func(i int) []byte { return of(i).Coin(k) }))
			blinded := open(blindedStep, func(i int) []byte { return of(i).Check(k, coin).Blinded() })
			open(sketchStep, func(i int) []byte { return of(i).Check(k, coin).SketchShare(blinded) })
		}
		return open(payload.ProductShareStep(), func(i int) []byte { return of(i).ProductShare() })
	}
	sum, _ := rounds[0].NewSum(coin, reveal(tally.Tags, width))
	if p.record.Outcome == record.Published {
		reveal(tally.Texts, sum.Plan.Width)
	}
	for _, n := range hostile {
		f.texts[n-1] = audits[n-1].Table(tally.Texts, sum.Plan.Width, cheats).ProductShare()
	}
	return f
}

func (s factoredDriver) sharesOf(uploads []*recordedUpload, n int, w table.Width) (shares []*share.Share) {
	for _, u := range uploads {
		shares = append(shares, share.New(u.Header.Claim, summandsOf(u, s.unseal(u)), n, w))
	}
	return shares
}

// contributors returns the contributions that a round admitted. They get no receipts, so it
// looks for those, of three servers or more, that account for an honest share of the coin.
func (s factoredDriver) contributors(round uint64, clients []*recordedUpload, w table.Width) (admitted []*recordedUpload, ok bool) {
	heard := slices.DeleteFunc(s.sharesIn(round), func(h receivedShare) bool { return h.Step != tally.StepCoin })
	if len(heard) == 0 {
		return nil, false
	}
	candidates := slices.DeleteFunc(s.contributionsTo(round), func(u *recordedUpload) bool {
		server, _ := receipt.ContributorOf(u.Header.Client)
		return !u.Header.Verify(s.fed.Server(server).Identity)
	})
	n := heard[0].from
	rest, shares := (&tally.Round{Clients: s.sharesOf(clients, n, w)}).Coin(), s.sharesOf(candidates, n, w)
	for set := range uint(1) << len(candidates) {
		coin, servers := slices.Clone(rest), uint(0)
		admitted = nil
		for i, u := range candidates {
			if set>>i&1 == 1 {
				subtle.XORBytes(coin, coin, shares[i].Coins[0][:])
				admitted, servers = append(admitted, u), servers|1<<(u.Header.Client-receipt.Contributor(1))
			}
		}
		if bytes.Equal(coin, heard[0].Bytes) && bits.OnesCount(servers) >= 3 {
			return admitted, true
		}
	}
	return nil, false
}

// allows also demands that the log had been given k hashes when a share of check k was heard.
func (f *factoredOracle) allows(h receivedShare) bool {
	for _, payload := range []tally.Payload{tally.Tags, tally.Texts} {
		committed := map[int]bool{}
		for _, e := range h.logged {
			tags, _ := e.Statement.(ledger.CommitTags)
			texts, _ := e.Statement.(ledger.CommitTexts)
			if commitment(e, payload) && max(tags.Round, texts.Round) == f.number {
				committed[e.From] = true
			}
		}
		for k := max(tally.FirstCheck, len(committed)+1); k <= tally.LastCheck; k++ {
			if first, _, last := payload.CheckSteps(k); first <= int(h.Step) && int(h.Step) <= last {
				return false
			}
		}
	}
	allowed := f.allowed[int(h.Step)]
	return allowed != nil && bytes.Equal(h.Bytes, allowed[h.from-1])
}

// reconstruct ignores which step a share claims to be of, and tries each that is long enough
// as a product share of the texts. The traitors have two product shares of their own, so three will do.
func (f *factoredOracle) reconstruct(heard []receivedShare) (posts []record.Post) {
	size := len(f.texts[hostile[0]-1])
	for _, guess := range heard {
		productShares := f.texts
		for _, h := range heard {
			if h.Step == guess.Step && size > 0 && len(h.Bytes) >= size {
				productShares[h.from-1] = h.Bytes[len(h.Bytes)-size:]
			}
		}
		servers := productShares.Senders(size)
		if len(servers) < 5 {
			continue
		}
		texts, cells := productShares.At(servers[:5], 0), size/table.TextSize
		for cell := range cells {
			var text table.Text
			for row := range text {
				text[row] = texts[row*cells+cell]
			}
			if post, ok := text.Post(); ok {
				posts = append(posts, post)
			}
		}
	}
	return posts
}
