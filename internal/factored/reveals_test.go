package factored_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// editProducts has some servers' chunks replaced, on their way to anyone.
func (c *cluster) editProducts(edit func(from int, p wire.Product) []wire.Message, servers ...int) {
	c.intercept = func(from, _ int, m wire.Message) []wire.Message {
		if p, ok := m.(*wire.Product); ok && slices.Contains(servers, from) {
			return edit(from, *p)
		}
		return []wire.Message{m}
	}
}

func withhold(int, wire.Product) []wire.Message { return nil }

// falsify puts the shares of servers 6 and 7 on one wrong quartic with those of servers 1 to 4.
func falsify(from int, p wire.Product) []wire.Message {
	p.Bytes = slices.Clone(p.Bytes)
	p.Bytes[0] ^= share.Vanishing(from, 1, 2, 3, 4)
	return []wire.Message{&p}
}

func holdBack[E ledger.Statement](servers ...int) func(ledger.Signed) ledger.Statement {
	return func(s ledger.Signed) ledger.Statement {
		if _, is := s.Statement.(E); is && slices.Contains(servers, s.From) {
			return nil
		}
		return s.Statement
	}
}

func TestTrapNoProductShareLeavesBeforeTheVerdict(t *testing.T) {
	withCluster(t, "", narrow, 4, func(c *cluster) {
		c.edit = holdBack[ledger.VerdictVote](5, 6, 7)
		if c.finish(); len(c.view().Commitments(0)) != 7 || len(c.products) > 0 || c.managers[1].HasTexts(number) {
			c.t.Fatalf("without a verdict there are the hashes %v, and these chunks were sent: %v", c.view().Commitments(0), c.products)
		}
		c.edit = nil
		c.runLog(3, all...)
		c.wantPosts(all...)
	})
}

func TestTrapNothingIsRevealedOfTooSmallACrowd(t *testing.T) {
	withCluster(t, "", narrow, 1, func(c *cluster) {
		if c.finish(); c.view().Verdict.Outcome != record.TooFew || len(c.products) > 0 {
			c.t.Errorf("the verdict is %v, and these chunks were sent: %v", c.view().Verdict.Outcome, c.products)
		}
	})
}

func TestAServerWhoseAuditIsOvertakenFetchesTheCoin(t *testing.T) {
	withCluster(t, "", narrow, 4, func(c *cluster) {
		c.intercept = func(_, to int, m wire.Message) []wire.Message {
			if _, share := m.(*wire.Share); share && to == 1 {
				return nil
			}
			return []wire.Message{m}
		}
		c.finish()
		c.wantPosts(all...)
	})
}

func TestACheckIsBegunOnlyIfASeventhShareIsLate(t *testing.T) {
	for late, want := range map[time.Duration][]string{
		240 * time.Millisecond: nil,
		2 * time.Second:        {"sheet_check7_coin", "sheet_check7_factors", "sheet_check7_sketch"},
	} {
		withCluster(t, late.String(), narrow, 4, func(c *cluster) {
			c.editProducts(func(_ int, p wire.Product) []wire.Message {
				if p.Offset == 0 {
					time.Sleep(late)
				}
				return []wire.Message{&p}
			}, 7)
			if c.finish(); !slices.Equal(c.checks(), want) {
				c.t.Errorf("the servers took the steps %v", c.checks())
			}
			c.wantPosts(all...)
			c.hosts[1].WantLies()
		})
	}
}

func TestHonestServersWidenWithoutACheck(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		if c.finish(); len(c.view().Commitments(8)) != 7 || c.checks() != nil {
			c.t.Errorf("the last reveal has %d hashes, and the servers took the steps %v", len(c.view().Commitments(8)), c.checks())
		}
		c.wantPosts(all...)
	})
}

// No share of a slice arrives, so the window stays at the first two.
func TestOnlyHashesGoAheadOfTheWindow(t *testing.T) {
	withCluster(t, "", wide, 10, func(c *cluster) {
		c.editProducts(func(from int, p wire.Product) []wire.Message {
			if p.Reveal > 2 {
				c.t.Errorf("server %d sends its share of reveal %d", from, p.Reveal)
			} else if p.Reveal == 0 {
				return []wire.Message{&p}
			}
			return nil
		}, all...)
		c.finish()
		var hashes []int
		for slice := range 10 {
			hashes = append(hashes, len(c.view().Commitments(1+slice)))
		}
		if !slices.Equal(hashes, []int{7, 7, 7, 7, 7, 7, 7, 7, 0, 0}) || c.checks() != nil {
			c.t.Errorf("the slices have %v hashes, and the servers took the steps %v", hashes, c.checks())
		}
	})
}

// Server 7 never picks up for server 1, whose window moves after each patience.
func TestAMovingWindowDoesNotKeepDiallingASlowPeer(t *testing.T) {
	withCluster(t, "", wide, 10, func(c *cluster) {
		var dials atomic.Int32
		c.dial = func(ctx context.Context, from, to int) {
			if from == 1 && to == 7 {
				dials.Add(1)
				began := time.Now()
				if <-ctx.Done(); time.Since(began) < time.Second {
					c.t.Errorf("it gave up a dial after %v", time.Since(began))
				}
			}
		}
		if c.finish(); dials.Load() < 2 {
			c.t.Error("it never asked anew")
		}
		c.wantPosts(all...)
	})
}

func TestAWideningWaitsForTheEndOfTheRoundBefore(t *testing.T) {
	withClusterIn(t, "", number+1, wide, 7, func(c *cluster) {
		c.apply(byFive(ledger.Close{Round: number}), all...)
		c.apply(byFive(ledger.VerdictVote{Round: number, Verdict: record.Verdict{Outcome: record.Published, Participants: 2}}), all...)
		if c.finish(); !c.managers[1].HasTexts(c.round) || c.view().Commitments(1) != nil {
			c.t.Fatalf("it must have the sheet, and no more: the first slice has %d hashes", len(c.view().Commitments(1)))
		}
		c.apply(byFive(ledger.VoidVote{Round: number}), all...)
		c.runLog(2, all...)
		c.wantPosts(all...)
	})
}

func TestFalseProductSharesAreOutvotedAndNamed(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		c.editProducts(falsify, 7)
		c.finish()
		c.wantPosts(all...)
		c.hosts[1].WantLies("7 share")
	})
	withCluster(t, "late", narrow, 4, func(c *cluster) {
		c.editProducts(func(from int, p wire.Product) []wire.Message { time.Sleep(time.Second); return falsify(from, p) }, 7)
		c.finish()
		c.wantPosts(all...)
		c.hosts[1].WantLies("7 share")
	})
	withCluster(t, "two", wide, 7, func(c *cluster) {
		c.editProducts(falsify, 6, 7)
		c.finish()
		c.wantPosts(1, 2, 3, 4, 5)
	})
}

func TestTrapOnlyWitnessedHashesStartACheck(t *testing.T) {
	withCluster(t, "", narrow, 4, func(c *cluster) {
		c.intercept = func(from, _ int, m wire.Message) []wire.Message {
			w, witness := m.(*wire.Witness)
			if _, product := m.(*wire.Product); product && from == 7 || witness && ledger.Fact(w.Fact) > ledger.FactVerdict && from > 3 {
				return nil
			}
			return []wire.Message{m}
		}
		if c.finish(); c.checks() != nil {
			c.t.Errorf("on the word of four ledgers the servers took the steps %v", c.checks())
		}
	})
}

// Server 6's share is true, but not the one that it committed to. It could as well have been chosen after the coin.
func TestTrapAShareThatWasNotCommittedToIsNotUsed(t *testing.T) {
	withCluster(t, "", narrow, 4, func(c *cluster) {
		c.editProducts(withhold, 5, 7)
		c.edit = func(s ledger.Signed) ledger.Statement {
			if _, is := s.Statement.(ledger.Commit); is && s.From == 6 {
				return ledger.Commit{Round: number}
			}
			return s.Statement
		}
		c.finish()
		c.wantPosts(5, 7)
		if c.opened[1] {
			c.t.Error("server 1 has opened the sheet with four committed shares")
		}
	})
}

// A chunk that is taken shows as a false share, since seven are then at hand.
func TestAChunkOutOfPlaceIsNotTaken(t *testing.T) {
	for name, edit := range map[string]func(p *wire.Product){
		"another reveal": func(p *wire.Product) { p.Reveal++ },
		"another offset": func(p *wire.Product) { p.Offset++ },
		"in halves":      nil,
	} {
		withCluster(t, name, narrow, 4, func(c *cluster) {
			c.editProducts(func(from int, p wire.Product) []wire.Message {
				p = *falsify(from, p)[0].(*wire.Product)
				if half := len(p.Bytes) / 2; edit == nil {
					return []wire.Message{&wire.Product{Offset: p.Offset, Bytes: p.Bytes[:half]}, &wire.Product{Offset: p.Offset + uint32(half), Bytes: p.Bytes[half:]}}
				}
				edit(&p)
				return []wire.Message{&p}
			}, 7)
			c.finish()
			c.wantPosts(all...)
			c.hosts[1].WantLies()
		})
	}
	withCluster(t, "after the window has moved", wide, 7, func(c *cluster) {
		c.editProducts(func(_ int, p wire.Product) []wire.Message { time.Sleep(3 * time.Second); return []wire.Message{&p} }, 7)
		c.finish()
		c.wantPosts(all...)
	})
	withCluster(t, "one too many", narrow, 4, func(c *cluster) {
		c.editProducts(func(_ int, p wire.Product) []wire.Message {
			if p.Offset > 0 {
				return []wire.Message{&p, &wire.Product{Reveal: 1}}
			}
			return []wire.Message{&p}
		}, 7)
		c.finish()
		c.wantPosts(all...)
	})
}

// Server 7's share never comes, so the wider sheets need a check, which reads every slice again.
func TestADamagedSliceIsRevealedAgain(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		var writes [8]atomic.Int32
		c.editProducts(withhold, 7)
		c.damage = func(server int, file string) bool {
			return server <= 3 && file == "slice-1" && writes[server].Add(1) == 1
		}
		c.finish()
		c.wantPosts(all...)
		if c.hosts[1].Do(func() {}); !c.hosts[1].SawCorruption || c.hosts[4].SawCorruption {
			c.t.Error("only the servers with a damaged slice must tell their operators")
		}
		c.hosts[4].WantLies()
	})
}

func TestAServerThatIsWideningHasTheTexts(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		var noted atomic.Bool
		c.damage = func(server int, file string) bool {
			noted.CompareAndSwap(false, server == 1 && file == "widening")
			return false
		}
		c.editProducts(func(_ int, p wire.Product) []wire.Message {
			if p.Reveal > 0 {
				return nil
			}
			return []wire.Message{&p}
		}, all...)
		if c.finish(); len(c.opened) > 0 || !c.managers[1].HasTexts(number) {
			c.t.Errorf("%d servers have finished, and server 1 says that it has the texts: %v", len(c.opened), c.managers[1].HasTexts(number))
		}
		if !noted.Load() {
			c.t.Error("a restart would forget that")
		}
	})
}

// ask has server 7 make a request of server 1 for up to a second, and returns how many chunks it got.
func (c *cluster) ask(request *wire.WantProducts) (chunks int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	c.managers[1].HandleRequest(ctx, 7, request, roundtest.SendFunc(func(wire.Message) { chunks++ }))
	return chunks
}

func TestAShareIsSentAgainOnlyAfterARest(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		c.finish()
		began := time.Now()
		for range 20 {
			if chunks := c.ask(&wire.WantProducts{Round: number, First: 1, Count: 1}); chunks != 1 {
				c.t.Fatalf("a slice that had left the cache came in %d chunks", chunks)
			}
		}
		if took := time.Since(began); took < 19*100*time.Millisecond {
			c.t.Errorf("it was made and sent 20 times in %v", took)
		}
	})
}

// Sending stands for making here, since a virtual clock does not see the processor.
func TestTwoPeersWhoAskAgainInTurnLeaveAServerHalfOfItsTime(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		c.finish()
		var busy time.Duration
		slow := roundtest.SendFunc(func(wire.Message) { time.Sleep(time.Second); busy += time.Second })
		began := time.Now()
		for i := range 20 {
			c.managers[1].HandleRequest(c.t.Context(), 6+i%2, &wire.WantProducts{Round: number, First: 1, Count: 1}, slow)
		}
		if took := time.Since(began); busy > took*2/3 {
			c.t.Errorf("repeats took %v of %v", busy, took)
		}
	})
}

func TestALiarsLongRestHardlyHoldsUpAnotherPeer(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		c.finish()
		request := &wire.WantProducts{Round: number, First: 1, Count: 1}
		c.managers[1].HandleRequest(c.t.Context(), 6, request, roundtest.SendFunc(func(wire.Message) { time.Sleep(time.Minute) }))
		began := time.Now()
		for range 3 {
			if c.ask(request) != 1 {
				c.t.Fatal("the share did not come")
			}
		}
		if took := time.Since(began); took > 2*round.Tick {
			c.t.Errorf("three repeats took %v", took)
		}
	})
}

func TestOnlyWhatIsRepeatedOverASlowLinkCostsARest(t *testing.T) {
	withCluster(t, "", wide, 7, func(c *cluster) {
		c.neverPulls = 7
		c.finish()
		for slice, rest := range []time.Duration{0, 2*time.Second + round.Tick} {
			slow := roundtest.SendFunc(func(wire.Message) { time.Sleep(time.Second) })
			c.managers[1].HandleRequest(c.t.Context(), 7, &wire.WantProducts{Round: number, Count: 1}, slow)
			began, next := time.Now(), &wire.WantProducts{Round: number, First: uint32(1 + slice), Count: 1}
			if c.managers[1].HandleRequest(c.t.Context(), 7, next, roundtest.SendFunc(func(wire.Message) {})); time.Since(began) != rest {
				c.t.Errorf("after the sheet was sent %d times, the next share took %v", slice+1, time.Since(began))
			}
		}
	})
}

func TestARequestGetsOnlyWhatThereIs(t *testing.T) {
	withCluster(t, "", narrow, 4, func(c *cluster) {
		c.finish()
		for request, want := range map[wire.WantProducts]int{
			{Count: 1}: 2, {Count: 1, Offset: 20_000}: 1, {Count: 1, Offset: 1<<32 - 1}: 0, {}: 0,
			{Count: 1<<32 - 1}: 2, {First: 1, Count: 1}: 0, {First: 1<<32 - 1, Count: 2}: 0, // the sheet has peeled
		} {
			if request.Round = number; c.ask(&request) != want {
				c.t.Errorf("%+v: want %d chunks", request, want)
			}
		}
		c.apply(byFive(ledger.VoidVote{Round: number}), 1)
		if time.Sleep(time.Second); c.ask(&wire.WantProducts{Round: number, Count: 1}) > 0 {
			c.t.Error("it sends a share of a voided round")
		}
	})
}

// A deafConn reads nothing until it is closed.
type deafConn struct {
	context.Context
	close context.CancelFunc
}

func (c deafConn) Send(wire.Message) error { <-c.Done(); return c.Err() }
func (c deafConn) Close() error            { c.close(); return nil }

func TestANewerRequestDoesNotWaitForADeadLink(t *testing.T) {
	withCluster(t, "", narrow, 4, func(c *cluster) {
		c.finish()
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		request := &wire.WantProducts{Round: number, Count: 1}
		go c.managers[1].HandleRequest(c.t.Context(), 7, request, deafConn{ctx, cancel})
		if time.Sleep(time.Second); c.ask(request) != 2 {
			c.t.Error("the share did not come")
		}
	})
}

func TestEveryStepHasOneNumber(t *testing.T) {
	for step := range 100 {
		place, k, part, ok := factored.ParseStep(step)
		if ok && factored.CheckStep(place, k, part) != step || ok != strings.Contains(factored.StepName(step), "_check") {
			t.Errorf("step %d is %v, check %d, part %d", step, place, k, part)
		}
	}
}
