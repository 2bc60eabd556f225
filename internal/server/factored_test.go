package server_test

import (
	"context"
	"crypto/subtle"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	revealing "github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A factoredCluster is a cluster with factored tables. It notes every share that a server releases.
type factoredCluster struct {
	*testCluster
	released map[shareID][]byte
	// alterShare may change or drop a share, on its way to one server.
	alterShare func(from, to, step int, share []byte) []byte
}

type shareID struct{ from, step int }

// A small round that is widened has three reveals.
const (
	sheet = iota
	slice
	sheets
)

var revealNames = []string{sheet: "sheet", slice: "slice", sheets: "sheets"}

// productStep numbers the product shares on from the steps of the feed, so that tests can treat both alike.
func productStep(reveal int) int {
	return factored.CheckStep(factored.PlaceSlice+1, tally.FirstCheck, factored.PartCoin) + reveal
}

func checkSteps(reveal, k int) (coin, blinded, sketch int) {
	coin = factored.CheckStep(factored.PlaceOf(reveal, 1), k, factored.PartCoin)
	return coin, coin + 1, coin + 2
}

// asShare returns a share as it is, and a product share under its [productStep].
func asShare(m wire.Message) (_ *wire.Share, ok bool) {
	if m, ok := m.(*wire.Product); ok {
		return &wire.Share{Step: uint32(productStep(int(m.Reveal))), Bytes: m.Bytes}, true
	}
	s, ok := m.(*wire.Share)
	return s, ok
}

// widenedAbove returns factored tables that are widened for few posts, and send each product share in one piece.
func widenedAbove(posts int) factored.Kind {
	kind := factored.Standard
	kind.WidenAbove, kind.Chunk = posts, kind.Shape.SheetsSize(2)
	return kind
}

// revealsOf returns a crowd's three reveals.
func revealsOf(c *tally.Crowd, w *tally.Widening, load func(int) ([]byte, error)) []tally.Reveal {
	return []tally.Reveal{c.Sheet(), w.Slice(0), w.Sheets(load)}
}

// outline returns what anyone can work out of a reveal.
func (g *testCluster) outline(number uint64, participants, reveal int) tally.Reveal {
	c := (&tally.Round{Federation: g.fed.ID(), Number: number, Shape: table.Standard}).Outline(participants)
	return revealsOf(c, c.WidenTo(2), nil)[reveal]
}

// startFactoredCluster starts a cluster that widens every round with two posts or more.
func startFactoredCluster(t *testing.T) *factoredCluster {
	t.Parallel()
	rules := federation.Federation{Period: 2 * time.Second, Tables: federation.Factored, Capacity: 10, MinCrowd: 1}
	g := &factoredCluster{testCluster: createClusterWith(t, rules), released: map[shareID][]byte{}}
	g.intercept = func(from, to int, m wire.Message) wire.Message {
		s, ok := asShare(m)
		if !ok {
			return m
		}
		g.released[shareID{from, int(s.Step)}] = s.Bytes
		if g.alterShare == nil {
			return m
		}
		altered := g.alterShare(from, to, int(s.Step), slices.Clone(s.Bytes))
		if altered == nil {
			return nil
		} else if m, ok := m.(*wire.Product); ok {
			return &wire.Product{Reveal: m.Reveal, Bytes: altered}
		}
		return &wire.Share{Step: s.Step, Bytes: altered}
	}
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapKind = func(round.Kind) round.Kind { return widenedAbove(1) }
		return config
	}
	g.start(allServers...)
	g.waitForAllKeys()
	return g
}

// eachReveal runs a test for each reveal of a round with the posts "one" and "two".
func eachReveal(t *testing.T, test func(t *testing.T, g *factoredCluster, reveal int)) {
	t.Parallel()
	for reveal, name := range revealNames {
		t.Run(name, func(t *testing.T) {
			g := startFactoredCluster(t)
			g.submit("one")
			g.submit("two")
			test(t, g, reveal)
		})
	}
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
func (g *factoredCluster) commitFalsely(liar int, number uint64, reveal int, change func(productShare []byte)) {
	var productShare []byte
	g.waitUntil("the liar has its product share", func() bool {
		g.update(func() { productShare = slices.Clone(g.released[shareID{liar, productStep(reveal)}]) })
		return productShare != nil
	})
	change(productShare)
	statement := ledger.Commit{Round: number, Reveal: reveal, Hash: g.outline(number, 2, reveal).Hash(liar, productShare)}
	var submit func([]byte)
	g.update(func() { submit = g.submitters[liar] })
	submit(ledger.Sign(g.fed, g.Secrets.Key(liar), statement))
}

// inject adds a share to what a liar tells each of its peers.
func (g *factoredCluster) inject(liar int, number uint64, step int, share []byte) {
	for _, peer := range g.waitSubscribed(liar, number) {
		var conn wire.Conn
		g.update(func() { conn = g.subscriptions[subscription{peer, liar, number}] })
		if conn != nil {
			conn.Send(&wire.Share{Step: uint32(step), Bytes: share})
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

// commitment reports whether a statement is the hash of a product share of one of some reveals.
func commitment(e ledger.Signed, reveals ...int) bool {
	c, ok := e.Statement.(ledger.Commit)
	return ok && slices.Contains(reveals, c.Reveal)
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
	g.submit("five")
	g.submit("widen")
	wantPosts(t, g.waitPublished(g.closeRound()), "five", "widen")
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
	if round := g.finishRound(); round.Outcome != record.TooFew || len(g.releasers(productStep(sheet))) > 0 {
		t.Errorf("the round is %v, and %v released their product shares", round.Outcome, g.releasers(productStep(sheet)))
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
	g.submit("widened")
	g.submitMalformed()
	steps := []int{factored.StepCoin, factored.StepClaims, factored.StepTests}
	for reveal := range revealNames {
		coin, blinded, truth := checkSteps(reveal, 5)
		steps = append(steps, productStep(reveal), coin, blinded, truth)
	}
	var number uint64
	for i, stuck := range steps {
		g.update(func() {
			clear(g.released)
			g.holdBack = func(e ledger.Signed) bool {
				return e.From >= 6 && commitment(e, sheet, slice, sheets)
			}
			g.alterShare = func(from, _, step int, share []byte) []byte {
				if step == stuck || from >= 6 && step > factored.StepTests {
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
	wantPosts(t, g.waitPublished(number), "resumed", "widened")
}

func TestTrapNothingIsOpenedWithoutThreeContributions(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	next, recordShares := g.round+2, g.intercept // no server has begun on that round
	isContribution := func(item batch.Item) bool { _, ok := submission.ContributorOf(item.Client); return ok }
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			if b, ok := m.(*wire.Batch); ok && from <= 5 && slices.ContainsFunc(g.statements, func(s ledger.Signed) bool {
				e, _ := s.Statement.(ledger.Roster)
				return e.Round == next && slices.ContainsFunc(e.Items, isContribution) && e.Hash(g.fed.ID(), from) == b.Hash
			}) {
				return leaveOut(from, to, m, to)
			}
			return recordShares(from, to, m)
		}
	})
	g.finishRound()
	g.finishRound()
	s := g.enrol()
	sub := s.build("among liars", nil)
	s.receipts(s.deliver(6, sub), sub)
	g.update(func() { g.allowGiveUp = true })
	if round := g.finishRound(); round.Outcome != record.GaveUp || len(g.releasers(factored.StepCoin)) > 0 {
		t.Errorf("the round is %v, and %v gave shares of its coin", round.Outcome, g.releasers(factored.StepCoin))
	}
}

// Two liars ask for every check, by sending shares of its coin, while their own hashes are not
// yet in the log.
func TestTrapNoCheckBeforeItsHashes(t *testing.T) {
	slowtest.Mark(t)
	eachReveal(t, func(t *testing.T, g *factoredCluster, reveal int) {
		allow := func(hashes int) {
			g.update(func() { g.holdBack = func(e ledger.Signed) bool { return commitment(e, reveal) && e.From > hashes } })
		}
		allow(4)
		g.update(func() {
			g.alterShare = func(from, _, step int, share []byte) []byte {
				if step == productStep(reveal) {
					return nil // nobody ever gets the result
				}
				return share
			}
		})
		number := g.closeRound()
		g.waitUntil("all have their product shares", func() bool { return len(g.releasers(productStep(reveal))) == 7 })
		for _, liar := range hostile {
			for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
				coin, blinded, sketch := checkSteps(reveal, k)
				for _, step := range []int{coin, blinded, sketch} {
					g.inject(liar, number, step, make([]byte, 8))
				}
			}
		}
		for k := tally.FirstCheck; k <= tally.LastCheck; k++ {
			coin, blinded, truth := checkSteps(reveal, k)
			g.waitBlocks(1, 4)
			if givers := g.releasers(coin, blinded, truth); len(givers) > 0 {
				t.Fatalf("with %d hashes in the log, %v gave away shares of check %d", k-1, givers, k)
			}
			allow(k)
			g.waitUntil("the check is run", func() bool { return len(g.releasers(truth)) >= 5 })
		}
	})
}

// The liars commit to their true product shares, first of all. Once check 5 is open they send other
// product shares, with an error that it cannot see. Servers 4 and 5 are late with their hashes.
func TestTrapACheckVerifiesOnlyCommittedProductShares(t *testing.T) {
	slowtest.Mark(t)
	eachReveal(t, func(t *testing.T, g *factoredCluster, reveal int) {
		coinStep, _, sketchStep := checkSteps(reveal, 5)
		var check *revealing.Check
		g.update(func() {
			g.holdBack = func(e ledger.Signed) bool { return commitment(e, reveal) && (e.From == 4 || e.From == 5) }
			g.alterShare = func(from, to, step int, share []byte) []byte {
				if step != productStep(reveal) || from < 6 {
					return share
				} else if check == nil {
					return nil
				}
				subtle.XORBytes(share, share, blindTo(check.R[from*16:], from*16))
				return share
			}
		})
		number := g.closeRound()
		g.waitUntil("check 5 is run", func() bool { return len(g.releasers(sketchStep)) == 7 })
		g.update(func() {
			var coins share.Shares
			for _, n := range honest {
				coins[n-1] = g.released[shareID{n, coinStep}]
			}
			check = g.outline(number, 2, reveal).Check(5, tally.Coin(coins.At(honest, 0))).Map()
		})
		g.waitBlocks(1, 8)
		g.update(func() { g.holdBack = nil })
		wantPosts(t, g.waitPublished(number), "one", "two")
		g.waitUntil("both liars are named", func() bool { return slices.Equal(g.accused(1), hostile) })
	})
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

// The liars give server 1 all that it needs, and then help nobody. It has the result of a reveal at once,
// and the other four can get it only if server 1 goes on taking part in their checks.
func TestTrapAServerWithTheTableStillHelps(t *testing.T) {
	slowtest.Mark(t)
	eachReveal(t, func(t *testing.T, g *factoredCluster, reveal int) {
		recordShares := g.intercept
		g.update(func() {
			// The hashes come late, so that server 1 has no need of any check.
			g.holdBack = func(e ledger.Signed) bool { return commitment(e, reveal) }
			g.alterShare = func(from, to, step int, share []byte) []byte {
				if from >= 6 && step > factored.StepTests && (step < productStep(sheet) || step > productStep(reveal) || step == productStep(reveal) && to != 1) {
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
		g.waitUntil("all have sent their product shares", func() bool { return len(g.releasers(productStep(reveal))) == 7 })
		g.waitBlocks(1, 3)
		g.update(func() { g.holdBack = nil })
		wantPosts(t, g.waitPublished(number, 2), "one", "two")
	})
}

// The liars' product shares are false, and so are the hashes that they commit, before or after the
// honest servers'. Server 5 never gets them at all.
func TestFalseProductSharesAreOutvoted(t *testing.T) {
	slowtest.Mark(t)
	for _, order := range []string{"first", "last"} {
		t.Run(order, func(t *testing.T) {
			g := startFactoredCluster(t)
			g.submit("one")
			g.submit("two")
			var released [3]bool
			g.update(func() {
				g.holdBack = func(e ledger.Signed) bool {
					c, ok := e.Statement.(ledger.Commit)
					return ok && (e.From >= 6 || !released[c.Reveal])
				}
				g.alterShare = func(from, to, step int, share []byte) []byte {
					if from < 6 || step < productStep(sheet) {
						return share
					} else if to == 5 {
						return nil
					}
					share[from] ^= 1
					return share
				}
			})
			number := g.closeRound()
			for reveal := range revealNames {
				// The five honest hashes alone are enough, so the round may be over before the liars commit.
				g.update(func() { released[reveal] = order == "last" })
				for _, liar := range hostile {
					if order == "first" || reveal != sheets {
						g.commitFalsely(liar, number, reveal, func(productShare []byte) { productShare[liar] ^= 1 })
					}
				}
				g.waitBlocks(1, 3)
				g.update(func() { released[reveal] = true })
			}
			wantPosts(t, g.waitPublished(number, 5), "one", "two")
			g.waitUntil("both liars are named", func() bool { return slices.Equal(g.accused(1), hostile) })
			if accused := g.accused(5); accused != nil {
				t.Errorf("server 5 saw no false product share, and names %v", accused)
			}
		})
	}
}

// The liars ask for the first check too, and all seven hashes are in the log.
func TestTrapNoProductShareBeforeTheVerdict(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submit("must stay secret")
	g.update(func() { g.holdBack = isVote })
	number := g.closeRound()
	g.waitUntil("all have their product shares", func() bool {
		return len(submitted(g.testCluster, func(e ledger.Commit) bool { return e.Round == number })) == 7
	})
	for _, liar := range hostile {
		coin, _, _ := checkSteps(sheet, 7)
		g.inject(liar, number, coin, make([]byte, tally.CoinSize))
	}
	g.waitBlocks(1, 5)
	g.update(func() { g.allowGiveUp = true })
	if round := g.waitPublished(number); round.Outcome != record.GaveUp {
		t.Errorf("the round is %v", round.Outcome)
	}
	for step := factored.StepTests + 1; step <= productStep(sheets); step++ {
		if givers := g.releasers(step); len(givers) > 0 {
			t.Errorf("%v gave their shares of step %d, in a round that could still abort", givers, step)
		}
	}
}

// With all seven well, the product shares are unanimous.
func TestNoCheckIsRunWhenAllIsWell(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	// A server that is over 250 ms late is checked for, so a busy machine may need several rounds.
	for range 5 {
		g.update(func() { clear(g.released) })
		g.submit("unchecked")
		wantPosts(t, g.waitPublished(g.closeRound()), "unchecked")
		if coin, _, _ := checkSteps(sheet, tally.FirstCheck); len(g.releasers(coin, coin+3, coin+6)) == 0 {
			return
		}
	}
	t.Error("a check was begun in five rounds out of five")
}

// Servers 4 and 5 have no part in the audit, and the liars who voted in their place are then gone.
// No share of the audit is heard again, and two honest hashes come with no vote.
func TestTrapTextsNeedOnlyTheSumAndTheSeeds(t *testing.T) {
	slowtest.Mark(t)
	g := startFactoredCluster(t)
	g.submitMalformed()
	g.submit("decided")
	g.waitUntil("servers 4 and 5 have the contributions", func() bool {
		return len(submitted(g.testCluster, func(e ledger.Answers) bool { return e.Round == g.round })) == 7
	})
	g.stop(4, 5)
	g.update(func() {
		g.alterShare = func(_, _, step int, share []byte) []byte {
			if step > factored.StepTests {
				return nil
			}
			return share
		}
	})
	number := g.closeRound()
	g.waitUntil("the verdict is in", func() bool { return len(g.releasers(productStep(sheet))) == 5 })
	g.stop(allServers...)
	if err := os.Remove(filepath.Join(g.dataDir(1), "rounds", fmt.Sprint(number), "sum")); err != nil {
		t.Fatal(err)
	}
	g.update(func() {
		g.alterShare = func(_, _, step int, share []byte) []byte {
			if step <= factored.StepTests {
				return nil
			}
			return share
		}
	})
	g.start(1, 2, 3, 4, 5)
	wantPosts(t, g.waitPublished(number), "decided")
}
