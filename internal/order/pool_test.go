package order

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

type checkFunc struct {
	App
	check func([]byte) (bool, error)
}

func (f checkFunc) Check(statement []byte) (bool, error) { return f.check(statement) }

func acceptAll(statement []byte) (bool, error) { return statement[0] == '!', nil }

// withPool runs server 1's pool. In it, synctest.Wait lets the checks finish.
func withPool(t *testing.T, check func([]byte) (bool, error), test func(*testing.T, *pool)) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(1, checkFunc{check: check})
		go p.run(t.Context())
		test(t, p)
	})
}

func fill(p *pool, server int, prefix string, count, size int) {
	for n := range count {
		statement := fmt.Append(nil, prefix, server, "/", n)
		p.receive(server, 0, append(statement, make([]byte, max(0, size-len(statement)))...))
	}
	if server != p.self {
		time.Sleep(time.Minute) // for checkRate
	}
	synctest.Wait()
}

func TestVotesGatherIntoOneBlock(t *testing.T) {
	const gather, apart = 150 * time.Millisecond, 20 * time.Millisecond
	for voters, want := range map[int]time.Duration{1: gather, quorum - 1: gather, quorum: (quorum - 1) * apart} {
		withPool(t, acceptAll, func(t *testing.T, p *pool) {
			p.gather = gather
			p.committed(1, nil)
			began := time.Now()
			for i := range voters {
				time.AfterFunc(time.Duration(i)*apart, func() { p.receive(i+1, 0, fmt.Append(nil, "!", i)) })
			}
			if <-p.available; time.Since(began) != want {
				t.Errorf("the votes of %d servers began a block after %v, not %v", voters, time.Since(began), want)
			}
		})
	}
}

func TestSpamCrowdsOutNobody(t *testing.T) {
	withPool(t, acceptAll, func(t *testing.T, p *pool) {
		for range 3 {
			fill(p, 2, "!", 3000, 0)
			fill(p, 3, "!", 100, MaxStatement)
		}
		fill(p, 1, "bulk", 160, MaxStatement)
		fill(p, 1, "!", 1, 200)
		fill(p, 4, "bulk", 20, 10000)
		for _, s := range p.senders[1:] {
			if s.urgent.cost > 2*sendWindow || s.unchecked.cost > 0 {
				t.Errorf("a peer has %d bytes pending and %d unchecked", s.urgent.cost, s.unchecked.cost)
			}
		}
		block := p.propose(maxBlock)
		count := func(prefix string) int {
			return len(slices.DeleteFunc(slices.Clone(block), func(e []byte) bool { return !bytes.HasPrefix(e, []byte(prefix)) }))
		}
		if count("!1/") != 1 || count("bulk1/") < 3 || count("bulk4/") != 20 || len(block) > MaxStatements || len(slices.Concat(block...)) > maxBlock {
			t.Errorf("of %d statements, %d are the vote, and %d and %d the honest bulk", len(block), count("!1/"), count("bulk1/"), count("bulk4/"))
		}
		if block[0][0] == '!' || block[len(block)-1][0] != '!' {
			t.Error("urgent statements are not last in the block")
		}
	})
}

// A hostile server that sends our statement first, at the back of its own long
// queue, does not hold it there.
func TestReplayedStatementIsNeitherDelayedNorDoubled(t *testing.T) {
	withPool(t, acceptAll, func(t *testing.T, p *pool) {
		fill(p, 2, "!", 1000, 0)
		vote := []byte("!vote")
		for _, server := range []int{2, 3, 4} {
			p.receive(server, 0, vote)
			synctest.Wait()
		}
		isVote := func(e []byte) bool { return bytes.Equal(e, vote) }
		block := p.propose(maxBlock)
		if n := len(block) - len(slices.DeleteFunc(slices.Clone(block), isVote)); n != 1 {
			t.Errorf("proposed %d times", n)
		}
		for height := range int64(3) {
			p.committed(height+1, block)
			if block = p.propose(maxBlock); slices.ContainsFunc(block, isVote) {
				t.Error("proposed again after its commit")
			}
		}
	})
}

func TestVoteIsCheckedBeforeBulk(t *testing.T) {
	checking := make(chan []byte)
	slow := func(statement []byte) (bool, error) { checking <- statement; return acceptAll(statement) }
	withPool(t, slow, func(t *testing.T, p *pool) {
		checking = make(chan []byte) // in the bubble
		fill(p, 1, "bulk", 10, MaxStatement)
		fill(p, 1, "!", 1, 200)
		for n := range 11 {
			if statement := <-checking; (statement[0] == '!') != (n == 1) {
				t.Errorf("check %d was of %.7s", n, statement)
			}
		}
	})
}

func TestRefusalsFollowTheLog(t *testing.T) {
	var valid atomic.Bool
	check := func([]byte) (bool, error) {
		if !valid.Load() {
			return false, errors.New("no effect now")
		}
		return false, nil
	}
	withPool(t, check, func(t *testing.T, p *pool) {
		proposed := func() string { synctest.Wait(); return fmt.Sprintf("%s", p.propose(maxBlock)) }
		p.receive(2, 0, []byte("stale"))
		p.receive(2, 1, []byte("early"))
		if got := proposed(); got != "[]" {
			t.Errorf("proposed %s while nothing is valid", got)
		}
		valid.Store(true)
		p.committed(1, nil)
		p.receive(1, 0, []byte("own"))
		if got := proposed(); got != "[own early]" {
			t.Errorf("proposed %s once caught up with the sender", got)
		}
		valid.Store(false)
		p.committed(1+resendAfterBlocks, [][]byte{[]byte("early")})
		if got := proposed(); got != "[]" {
			t.Errorf("proposed %s after it lost its effect", got)
		}
	})
}

func TestHostileProposalsAreRejected(t *testing.T) {
	for name, c := range map[string]struct {
		height int64
		txs    [][]byte
		accept bool
	}{
		"full":                {2, make([][]byte, MaxStatements), true},
		"too many statements": {2, make([][]byte, MaxStatements+1), false},
		"too large":           {2, [][]byte{make([]byte, MaxStatement+1)}, false},
		"before any clock":    {1, make([][]byte, 1), false},
	} {
		r := must.Get(application{scale: 1}.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: c.height, Txs: c.txs}))
		if r.IsAccepted() != c.accept {
			t.Errorf("%s: accepted = %v", name, r.IsAccepted())
		}
	}
}
