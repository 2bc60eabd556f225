package server_test

import (
	"context"
	"crypto/subtle"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A factoredCluster is a cluster with factored tables. It notes every share that a server releases.
type factoredCluster struct {
	*testCluster
	released   map[shareID][]byte
	submitters [8]func(statement []byte) // each server's way into the log, past the cluster's delays
	// alterShare may change or drop a share, on its way to one server.
	alterShare func(from, to, step int, share []byte) []byte
}

type shareID struct{ from, step int }

var payloads = []tally.Payload{tally.Tags, tally.Texts}

func startFactoredCluster(t *testing.T) *factoredCluster {
	t.Parallel()
	rules := federation.Federation{Period: 2 * time.Second, Tables: federation.Factored, Capacity: 10, MinCrowd: 1}
	g := &factoredCluster{testCluster: createClusterWith(t, rules), released: map[shareID][]byte{}}
	g.intercept = func(from, to int, m wire.Message) wire.Message {
		s, ok := m.(*wire.Share)
		if !ok {
			return m
		}
		g.released[shareID{from, int(s.Step)}] = s.Bytes
		if g.alterShare == nil {
			return m
		}
		if share := g.alterShare(from, to, int(s.Step), slices.Clone(s.Bytes)); share != nil {
			return &wire.Share{Step: s.Step, Bytes: share}
		}
		return nil
	}
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		wrap := config.WrapSubmit
		config.WrapSubmit = func(submit func([]byte)) func([]byte) {
			g.update(func() { g.submitters[n] = submit })
			return wrap(submit)
		}
		return config
	}
	g.start(allServers...)
	g.waitForAllKeys()
	return g
}

// submit has a new client send a post, or nothing.
func (g *factoredCluster) submit(text string) {
	s := g.enrol()
	s.save(1, s.build(text, nil))
}

func (g *factoredCluster) submitMalformed() *manualClient {
	s := g.enrol()
	s.save(1, s.malformed())
	return s
}

// awaitContributions waits until the round of a saved header will not abort for want of them.
func (g *testCluster) awaitContributions(n int, saved *submission.Header) {
	g.saved = append(slices.DeleteFunc(g.saved, func(h *submission.Header) bool { return h.Round != saved.Round || h.Client == saved.Client }), saved)
	g.waitUntil("three contributions are admitted", func() bool {
		return slices.ContainsFunc(g.status(n).Rounds, func(r health.RoundStatus) bool {
			return r.Number == saved.Round && r.Admitted >= len(g.saved) && r.Contributions >= 3
		})
	})
}

// commitFalsely has a liar put in the log the hash of a product share that it has changed.
func (g *factoredCluster) commitFalsely(liar int, number uint64, p tally.Payload, change func(productShare []byte)) {
	var productShare []byte
	var ballot [32]byte
	g.waitUntil("the liar has its product share", func() bool {
		g.update(func() { productShare = slices.Clone(g.released[shareID{liar, p.ProductShareStep()}]) })
		return productShare != nil && (p == tally.Tags || len(submitted(g.testCluster, func(e ledger.CommitTexts) bool { ballot = e.Ballot; return true })) > 0)
	})
	change(productShare)
	r := &tally.Round{Federation: g.fed.ID(), Number: number, Width: table.MinWidth}
	hash := r.Audit(claim.Coin{}).Table(p, table.Width(len(productShare)/p.Size()/table.Lanes), nil).Hash(liar, productShare)
	statements := []ledger.Statement{tally.Tags: ledger.CommitTags{Round: number, Hash: hash}, tally.Texts: ledger.CommitTexts{Round: number, Ballot: ballot, Hash: hash}}
	var submit func([]byte)
	g.update(func() { submit = g.submitters[liar] })
	submit(ledger.Sign(g.fed, g.Secrets.Key(liar), statements[p]))
}

// inject adds a share to what a liar tells each of its peers.
func (g *factoredCluster) inject(liar int, number uint64, step int, share []byte) {
	for _, peer := range g.waitSubscribed(liar, number) {
		var conn wire.Conn
		g.update(func() { conn = g.subscriptions[subscription{peer, liar, number}] })
		if conn != nil {
			conn.Send(&wire.Share{Step: uint8(step), Bytes: share})
		}
	}
}

// releasers returns the servers that have released a share of any of some steps.
func (g *factoredCluster) releasers(steps ...int) (servers []int) {
	g.update(func() {
		servers = slices.DeleteFunc(slices.Clone(allServers), func(n int) bool {
			return !slices.ContainsFunc(steps, func(step int) bool { return g.released[shareID{n, step}] != nil })
		})
	})
	return servers
}

// accused returns the servers that server n has named.
func (g *factoredCluster) accused(n int) (servers []int) {
	for _, peer := range g.status(n).Peers {
		if len(peer.Lies) > 0 {
			servers = append(servers, peer.Server)
		}
	}
	return servers
}

// commitment reports whether a statement is the hash of a product share of that table.
func commitment(e ledger.Signed, p tally.Payload) bool {
	_, tags := e.Statement.(ledger.CommitTags)
	_, texts := e.Statement.(ledger.CommitTexts)
	return p == tally.Tags && tags || p == tally.Texts && texts
}

func TestFactoredRoundConvictsAndPublishes(t *testing.T) {
	g := startFactoredCluster(t)
	g.submit("first")
	bad := g.submitMalformed()
	g.submit("")
	g.submit("second")
	round := g.waitPublished(g.closeRound())
	wantPosts(t, round, "first", "second")
	if !slices.Equal(round.Convicted, []uint32{bad.id}) || round.Participants != 3 || round.Count != 2 {
		t.Errorf("the verdict is %+v", round.Verdict)
	}

	g.submit("")
	wantPosts(t, g.waitPublished(g.closeRound()))

	g.stop(6, 7) // five productShares always need a check
	g.submit("with five")
	wantPosts(t, g.waitPublished(g.closeRound()), "with five")
	for n := 1; n <= 5; n++ {
		if accused := g.accused(n); accused != nil {
			t.Errorf("server %d names %v", n, accused)
		}
	}
}

// The crowd is counted after the convictions, or bad clients could make up its number.
func TestTrapNoTableIsRevealedForTooSmallACrowd(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submitMalformed()
	if round := g.finishRound(); round.Outcome != record.TooFew || len(g.releasers(tally.Tags.ProductShareStep())) > 0 {
		t.Errorf("the round is %v, and %v released their product shares", round.Outcome, g.releasers(tally.Tags.ProductShareStep()))
	}
}

func TestFactoredRoundLosesNothingInARestartOfAllSeven(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submit("before")
	g.stop(allServers...)
	g.start(allServers...)
	g.waitServing(allServers...)
	g.submit("later")
	wantPosts(t, g.waitPublished(g.closeRound()), "before", "later")
}

// Each time, the round is held up at one step until all seven have stopped. Two of them are
// silent in the reveals, so that the checks are needed.
func TestFactoredRoundResumesAtEveryStep(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submit("resumed")
	g.submitMalformed()
	steps := []int{tally.StepCoin, tally.StepClaims, tally.StepTests}
	for _, p := range payloads {
		coin, blinded, truth := p.CheckSteps(5)
		steps = append(steps, p.ProductShareStep(), coin, blinded, truth)
	}
	var number uint64
	for i, stuck := range steps {
		g.update(func() {
			clear(g.released)
			g.holdBack = func(e ledger.Signed) bool {
				return e.From >= 6 && (commitment(e, tally.Tags) || commitment(e, tally.Texts))
			}
			g.alterShare = func(from, _, step int, share []byte) []byte {
				if step == stuck || from >= 6 && step > tally.StepTests {
					return nil
				}
				return share
			}
		})
		if i == 0 {
			number = g.closeRound()
		} else {
			g.start(allServers...)
		}
		g.waitUntil(fmt.Sprint("five have reached step ", stuck), func() bool { return len(g.releasers(stuck)) >= 5 })
		g.stop(allServers...)
	}
	g.update(func() { g.alterShare = nil })
	g.start(1, 2, 3, 4, 5)
	wantPosts(t, g.waitPublished(number), "resumed")
}

func TestTrapNothingIsOpenedWithoutThreeContributions(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	next, recordShares := g.round+2, g.intercept // no server has begun on that round
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			if f, ok := m.(*wire.Forward); ok {
				h := must.Get(submission.ParseHeader(f.Header))
				if server, ok := receipt.ContributorOf(h.Client); ok && server <= 5 && h.Round == next {
					return nil
				}
			}
			return recordShares(from, to, m)
		}
	})
	g.finishRound()
	g.finishRound()
	s := g.enrol()
	sub := s.build("among liars", nil)
	s.signers(s.deliver(1, sub), sub)
	if round := g.finishRound(); round.Outcome != record.TooFew || len(g.releasers(tally.StepCoin)) > 0 {
		t.Errorf("the round is %v, and %v gave shares of its coin", round.Outcome, g.releasers(tally.StepCoin))
	}
}

// Two liars ask for every check, by sending shares of its coin, while their own hashes are not
// yet in the log.
func TestTrapNoCheckBeforeItsHashes(t *testing.T) {
	slowtest.Mark(t)
	for p, name := range []string{tally.Tags: "tags", tally.Texts: "texts"} {
		t.Run(name, func(t *testing.T) {
			g, p := startFactoredCluster(t), tally.Payload(p)
			g.submit("checked")
			allow := func(hashes int) {
				g.update(func() { g.holdBack = func(e ledger.Signed) bool { return commitment(e, p) && e.From > hashes } })
			}
			allow(4)
			g.update(func() {
				g.alterShare = func(from, _, step int, share []byte) []byte {
					if step == p.ProductShareStep() {
						return nil // nobody ever gets the table
					}
					return share
				}
			})
			number := g.closeRound()
			g.waitUntil("all have their product shares", func() bool { return len(g.releasers(p.ProductShareStep())) == 7 })
			for _, liar := range hostile {
				for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
					coin, _, _ := p.CheckSteps(k)
					g.inject(liar, number, coin, make([]byte, 32))
				}
			}
			for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
				coin, _, truth := p.CheckSteps(k)
				g.waitBlocks(1, 4)
				if len(g.releasers(coin)) > 0 {
					t.Fatalf("with %d hashes in the log, %v gave away the coin of check %d", k-1, g.releasers(coin), k)
				}
				allow(k)
				g.waitUntil("the check is run", func() bool { return len(g.releasers(truth)) >= 5 })
			}
		})
	}
}

// The liars commit to their true product shares, first of all. Once check 5 is open they send other
// product shares, with an error that it cannot see.
func TestTrapACheckVerifiesOnlyCommittedProductShares(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submit("true")
	coinStep, _, sketchStep := tally.Tags.CheckSteps(5)
	g.update(func() {
		g.holdBack = func(e ledger.Signed) bool { return commitment(e, tally.Tags) && (e.From == 4 || e.From == 5) }
		g.alterShare = func(from, _, step int, share []byte) []byte {
			if step == tally.Tags.ProductShareStep() && from >= 6 && g.released[shareID{1, sketchStep}] == nil {
				return nil
			}
			return share
		}
	})
	width, number := table.Width(g.terms().Capacity), g.closeRound()
	g.waitUntil("check 5 is run", func() bool { return len(g.releasers(sketchStep)) == 7 })

	var coin claim.Coin
	var productShares [8][]byte
	g.update(func() {
		for _, n := range []int{1, 2, 3} { // at zero, each of these three has the factor 1
			subtle.XORBytes(coin[:], coin[:], g.released[shareID{n, coinStep}])
		}
		for _, liar := range hostile {
			productShares[liar] = slices.Clone(g.released[shareID{liar, tally.Tags.ProductShareStep()}])
		}
	})
	r := &tally.Round{Federation: g.fed.ID(), Number: number, Width: width}
	check := r.Audit(claim.Coin{}).Table(tally.Tags, width, nil).Check(5, coin)
	for _, liar := range hostile {
		subtle.XORBytes(productShares[liar], productShares[liar], blindTo(check.R[liar*16:], liar*16))
		g.inject(liar, number, tally.Tags.ProductShareStep(), productShares[liar])
	}
	g.waitBlocks(1, 4)
	g.update(func() { g.holdBack = nil })
	wantPosts(t, g.waitPublished(number), "true")
	g.waitUntil("both liars are named", func() bool { return slices.Equal(g.accused(1), hostile) })
}

// blindTo returns some zeros, and then bytes, not all zero, whose inner product with r is zero.
func blindTo(r []gf.Element, zeros int) []byte {
	type row struct {
		value gf.Element
		bytes [9]byte
	}
	var basis []row
	for bit := 0; ; bit++ {
		next := row{value: r[bit/8].Scale(1 << (bit % 8))}
		next.bytes[bit/8] = 1 << (bit % 8)
		for _, b := range basis {
			if next.value^b.value < next.value {
				next.value ^= b.value
				subtle.XORBytes(next.bytes[:], next.bytes[:], b.bytes[:])
			}
		}
		if next.value == 0 {
			return append(make([]byte, zeros), next.bytes[:]...)
		}
		basis = append(basis, next)
	}
}

// The liars give server 1 all that it needs, and then help nobody. It has both tables at once,
// and the other four can get them only if it goes on taking part in their checks.
func TestTrapAServerWithTheTableStillHelps(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submit("helped")
	recordShares := g.intercept
	g.update(func() {
		// The hashes come late, so that server 1 has no need of any check.
		g.holdBack = func(e ledger.Signed) bool { return commitment(e, tally.Texts) }
		g.alterShare = func(from, to, step int, share []byte) []byte {
			if from >= 6 && step >= tally.Texts.ProductShareStep() && (to != 1 || step != tally.Texts.ProductShareStep()) {
				return nil
			}
			return share
		}
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Cosignature); ok && from >= 6 {
				return nil
			} else if _, ok := m.(*wire.Round); ok && from >= 6 {
				return nil
			}
			return recordShares(from, to, m)
		}
	})
	number := g.closeRound()
	g.waitUntil("all have sent their product shares", func() bool { return len(g.releasers(tally.Texts.ProductShareStep())) == 7 })
	g.waitBlocks(1, 3)
	g.update(func() { g.holdBack = nil })
	wantPosts(t, g.waitPublished(number, 2), "helped")
}

// The liars' product shares are false, and so are the hashes that they commit, before or after the
// honest servers'. Server 5 never gets them at all.
func TestFalseProductSharesAreOutvoted(t *testing.T) {
	slowtest.Mark(t)
	for _, order := range []string{"first", "last"} {
		t.Run(order, func(t *testing.T) {
			g := startFactoredCluster(t)
			g.submit("true")
			var released [2]bool
			g.update(func() {
				g.holdBack = func(e ledger.Signed) bool {
					return slices.ContainsFunc(payloads, func(p tally.Payload) bool { return commitment(e, p) && (e.From >= 6 || !released[p]) })
				}
				g.alterShare = func(from, to, step int, share []byte) []byte {
					if from < 6 || step != tally.Tags.ProductShareStep() && step != tally.Texts.ProductShareStep() {
						return share
					} else if to == 5 {
						return nil
					}
					share[from] ^= 1
					return share
				}
			})
			number := g.closeRound()
			for _, p := range payloads {
				// The five honest hashes alone are enough, so the round may be over before the liars commit.
				g.update(func() { released[p] = order == "last" })
				for _, liar := range hostile {
					if order == "first" || p == tally.Tags {
						g.commitFalsely(liar, number, p, func(productShare []byte) { productShare[liar] ^= 1 })
					}
				}
				g.waitBlocks(1, 3)
				g.update(func() { released[p] = true })
			}
			wantPosts(t, g.waitPublished(number, 5), "true")
			g.waitUntil("both liars are named", func() bool { return slices.Equal(g.accused(1), hostile) })
			if accused := g.accused(5); accused != nil {
				t.Errorf("server 5 saw no false product share, and names %v", accused)
			}
		})
	}
}

func TestTrapNoProductShareOfTheTextsBeforeTheVerdict(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submit("must stay secret")
	g.update(func() { g.holdBack = isVote })
	number := g.closeRound()
	g.waitUntil("all have their product shares of the texts", func() bool {
		return len(submitted(g.testCluster, func(e ledger.CommitTexts) bool { return e.Round == number })) == 7
	})
	g.waitBlocks(1, 5)
	g.voidUndecided(number)
	for step, s := range tally.Steps(table.MinWidth) {
		if givers := g.releasers(step); strings.HasPrefix(s.Name, "texts") && len(givers) > 0 {
			t.Errorf("%v gave their shares of %s, in a round that could still abort", givers, s.Name)
		}
	}
}

// Servers 4 and 5 have no part in the audit, and the liars who voted in their place are then gone.
// No share of the audit is heard again, and two honest hashes come with no vote.
func TestTrapTextsNeedOnlyTheSumAndTheSeeds(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submitMalformed()
	g.submit("decided")
	g.waitUntil("servers 4 and 5 have the contributions", func() bool {
		return len(submitted(g.testCluster, func(e ledger.Holdings) bool { return e.Round == g.round })) == 7
	})
	g.stop(4, 5)
	g.update(func() {
		g.alterShare = func(_, _, step int, share []byte) []byte {
			if step >= tally.Texts.ProductShareStep() {
				return nil
			}
			return share
		}
	})
	number := g.closeRound()
	g.waitUntil("the verdict is in", func() bool { return len(g.releasers(tally.Texts.ProductShareStep())) == 5 })
	g.stop(allServers...)
	if err := os.Remove(filepath.Join(g.dataDir(1), "rounds", fmt.Sprint(number), "sum")); err != nil {
		t.Fatal(err)
	}
	g.update(func() {
		g.alterShare = func(_, _, step int, share []byte) []byte {
			if step < tally.Texts.ProductShareStep() {
				return nil
			}
			return share
		}
	})
	g.start(1, 2, 3, 4, 5)
	wantPosts(t, g.waitPublished(number), "decided")
}
