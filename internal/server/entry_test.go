package server

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// asEntry gives a lonely server a clock and an idle log, and its rounds their deadlines.
func asEntry(t *testing.T) (older, newer *round) {
	older, newer = lonely(t)
	s := older.s
	s.Now = time.Now
	config := order.Config{Dir: t.TempDir(), Self: 7, Key: testFed.Key(7).Order, Logger: slog.New(slog.DiscardHandler), Now: time.Now}
	for i, card := range testFed.Servers {
		config.Peers[i].Key = card.Order
	}
	s.log = must.Get(order.New(config, s.chain))
	older.terms.Deadline, newer.terms.Deadline = time.Now().Add(testPeriod), time.Now().Add(2*testPeriod)
	return older, newer
}

// Any one of these is enough, so neither a stalled log nor a slow clock keeps clients out.
func TestARoundsTurnComes(t *testing.T) {
	for name, event := range map[string]func(older *round){
		"at the older one's deadline": func(*round) { time.Sleep(time.Millisecond) },
		"at its close":                (*round).closeNow,
		"when it is published":        func(r *round) { r.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				older, newer := asEntry(t)
				time.Sleep(testPeriod - time.Millisecond)
				if older.premature() || !newer.premature() {
					t.Fatal("it is not the older round's turn")
				}
				if event(older); newer.premature() {
					t.Error("it is still not the newer round's turn")
				}
			})
		})
	}
}

func TestNoUploadIsTakenWhileARoundYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older, newer := asEntry(t)
		older.delayed(lateAfter, 1, 2, 3, 4)
		if older.closeNow(); !newer.s.overloaded(newer, false) {
			t.Error("an upload is taken")
		}
		if older.stop(); newer.s.overloaded(newer, false) {
			t.Error("an upload is declined after the yield")
		}
	})
}

func TestSecondUploadIsDeclinedOnlyForADelayThatExplainsIt(t *testing.T) {
	for name, test := range map[string]struct {
		peers      []int
		delay, ago time.Duration
		declined   bool
	}{
		"a jam":           {[]int{1, 2, 3, 4}, testPeriod / 10, 0, true},
		"a shorter delay": {[]int{1, 2, 3, 4}, testPeriod/10 - time.Millisecond, 0, false},
		"three peers":     {[]int{1, 2, 3}, testPeriod, 0, false},
		"a past jam":      {[]int{1, 2, 3, 4}, testPeriod, maxBacklog, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, _ := asEntry(t)
				r.delayed(test.delay, test.peers...)
				time.Sleep(test.ago)
				if first, second := r.s.overloaded(r, false), r.s.overloaded(r, true); first || second != test.declined {
					t.Errorf("a first upload is declined: %v; a second: %v", first, second)
				}
			})
		})
	}
}

// The entry is slow to connect, and its peer slower to confirm. A slow machine can
// only add to the delays, and to the time that the test has taken.
func TestForwardSaysHowLongItTook(t *testing.T) {
	t.Parallel()
	const connecting, confirming = 100 * time.Millisecond, 400 * time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	listener, came := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan *wire.Forward, 1000)
	receiver := &round{s: &server{self: 1}}
	receiver.linked("", func(c net.Conn) net.Conn { return c })
	running.Go(func() {
		receiver.s.links.Run(ctx, listener, func(_ context.Context, _ int, m wire.Message, _ wire.Conn) error {
			came <- m.(*wire.Forward)
			time.Sleep(confirming)
			return nil
		})
	})
	r, _ := lonely(t)
	r.scheme, r.s.uplink = keyless(t).scheme, newUplink(0)
	r.held = map[uint32]*holding{0: {fragment: field.Vector{0}}} // so it only forwards
	r.s.peers[0].init()
	r.linked(listener.Addr().String(), func(c net.Conn) net.Conn { time.Sleep(connecting); return c })
	running.Go(func() { r.s.links.Run(ctx, must.Get(net.Listen("tcp", "127.0.0.1:0")), nil) })

	start := time.Now()
	expectDelay := func(tag byte, least time.Duration) {
		for time.Since(start) < time.Minute { // a push is not a promise
			body := &submission.Submission{Header: new(submission.Header), Ciphertext: make(field.Vector, r.scheme.Shape.Words())}
			body.Packets[0] = []byte{tag}
			r.forward(body, [32]byte{})
			for again := time.After(5 * time.Second); again != nil; {
				select {
				case <-again:
					again = nil
				case m := <-came:
					if m.Packet[0] != tag {
						continue
					}
					if delay := time.Duration(m.Delay) * time.Millisecond; delay < least || delay > 2*time.Since(start) {
						t.Fatalf("after %v a forward says that it took %v, want at least %v", time.Since(start), delay, least)
					}
					return
				}
			}
		}
		t.Fatal("no forward came")
	}
	expectDelay(1, connecting)
	for ; r.s.links.RoundTrip(1) == 0; time.Sleep(tick) {
		if time.Since(start) > time.Minute {
			t.Fatal("no round trip was measured")
		}
	}
	expectDelay(2, confirming)
}

func TestWhatAPeerHasAnnouncedSparesItOnlyThatForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, next := lonely(t)
		hash := [32]byte{1}
		// Nobody is enrolled here, so 0 is the only number in range.
		r.s.noteHoldings(1, ledger.Holdings{Round: r.number, Members: []receipt.Member{{Client: 0, Header: hash}, {Client: 1, Header: hash}}})
		if r.stillNeeds(1, 0, hash) {
			t.Error("the peer is sent what it holds")
		}
		if !r.stillNeeds(2, 0, hash) || !r.stillNeeds(1, 0, [32]byte{2}) || !next.stillNeeds(1, 0, hash) {
			t.Error("its word counted for another peer, header or round")
		}
		if !r.stillNeeds(1, 1, hash) {
			t.Error("a client that does not exist was remembered")
		}
		go r.serveFeed(t.Context(), 1, nil)
		if synctest.Wait(); !r.stillNeeds(1, 0, hash) {
			t.Error("its word outlasted its restart")
		}
	})
}
