package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// The client has the terms of rounds 3 and 4, and then loses its line.
func TestAPostHasNotLeftWhileNoServerCanBeReached(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]serverBehaviour{"refused": {dead: true}, "no handshake": {paused: true}} {
		var traces [][]string
		for _, do := range []string{"nothing", "post", "cancel early", "cancel late"} {
			withPage.simulate(t, period, 1, func(w *testFederation) {
				w.run()
				w.until(3, 0.05)
				w.set(serverBehaviour{dead: true}, everyone...)
				w.until(3, 0.1)
				w.set(line, everyone...)
				var id client.PostID
				if do != "nothing" {
					id = w.post("text")
				}
				w.until(3, 0.7)
				if do == "cancel early" && w.client.Cancel(id) != client.ErrTooLate {
					t.Errorf("%s: Cancel promises too much while the line could still come back", name)
				}
				w.until(3, 0.99)
				if w.eventCount(client.Withdrawn, id) > 0 {
					t.Errorf("%s: a post that may yet leave is withdrawn", name)
				}
				w.until(7, 0.9)
				if do == "post" || do == "cancel late" {
					w.wantEvents(" accepted queued")
				}
				if do == "cancel late" && w.client.Cancel(id) != nil {
					t.Errorf("%s: it cannot be cancelled, though it never left", name)
				}
				w.set(serverBehaviour{}, everyone...)
				w.until(12, 0.05)
				if rounds := w.published("text"); len(rounds) != 0 && do != "post" || len(rounds) != 1 && do == "post" {
					t.Errorf("%s, %s: the post is in the rounds %v:%s", name, do, rounds, w.eventLog())
				}
				w.do(func() { traces = append(traces, slices.Sorted(slices.Values(w.traced))) })
			})
		}
		for _, trace := range traces {
			if !slices.Equal(trace, traces[0]) {
				t.Errorf("%s: the post shows", name)
			}
		}
	}
}

// The entry's link falls silent, and no other server can be reached. The offer may have arrived.
func TestASilentEntryDoesNotCountAsConnected(t *testing.T) {
	t.Parallel()
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(3, 0.05)
		entry := w.client.Status().Entry
		w.set(serverBehaviour{dead: true}, allBut([]int{entry})...)
		w.set(serverBehaviour{ignoresOffers: true, sendsNoRecords: true}, entry)
		w.post("text")
		w.until(3, 0.95)
		if s := w.client.Status(); s.Entry != 0 || s.Problem != client.ErrUnreachable {
			t.Errorf("entry %d, problem %v", s.Entry, s.Problem)
		}
		w.until(9, 0.05)
		w.wantEvents(" accepted queued sent3")
	})
}

func TestJoinSaysSoonThatTheFederationIsStalled(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		servers int
		stall   time.Duration
		want    error
	}{{7, time.Hour, client.ErrStalled}, {7, 10 * time.Second, nil}, {2, time.Hour, nil}} {
		simulateJoining(t, func(j *joinNetwork) {
			for n := 1; n <= 7; n++ {
				j.at[j.port(n)] = j.serveAs(n, func(conn wire.Conn) {
					conn.Send(&wire.Status{Stalled: n <= c.servers})
					conn.Receive(wire.MaxControlMessage)
					if n > c.servers || sleep(j.ctx, c.stall) {
						conn.Send(&wire.Status{})
						sleep(j.ctx, 20*time.Second) // a slow enrolment is no stall
						conn.Send(&wire.Status{Standing: federation.Enrolled, Client: clientNumber})
					}
				})
			}
			began := time.Now()
			err := client.Join(j.ctx, client.Config{Folder: new(client.Memory), Dial: j.dial}, j.founded.Invite(1).String())
			if err != c.want || err != nil && time.Since(began) > 30*time.Second {
				t.Errorf("%+v: after %v, %v", c, time.Since(began), err)
			}
		})
	}
}

// A client whose terms have run out uploads nothing, so no missing reply shows that its entry's link has died.
func TestALineThatIsLostInAStallIsNoticed(t *testing.T) {
	t.Parallel()
	for _, kind := range []testConfig{factored, whole} {
		for _, stall := range []serverBehaviour{{}, {stalled: true}} {
			kind.simulate(t, period, 1, func(w *testFederation) {
				w.run()
				w.until(3, 0.05)
				w.do(func() { w.halted = true })
				w.set(stall, everyone...)
				w.until(12, 0.05)
				entry := w.client.Status().Entry
				w.set(serverBehaviour{dead: true}, allBut([]int{entry})...)
				for range 10 * period / time.Second {
					time.Sleep(time.Second)
					if s := w.client.Status(); s.Entry != entry || !s.Stalled || s.Problem != nil {
						t.Errorf("while server %d still answers: %+v", entry, s)
						return
					}
				}
				w.set(serverBehaviour{paused: true}, entry)
				time.Sleep(5 * period)
				if s := w.client.Status(); s.Entry != 0 || s.Problem != client.ErrUnreachable {
					t.Errorf("with no line: entry %d, stalled %v, problem %v", s.Entry, s.Stalled, s.Problem)
				}
			})
		}
	}
}
