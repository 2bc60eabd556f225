package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// move takes servers to new addresses, and returns the news of it. Nothing answers
// at the old ones, which the test federation calls server 0.
func (w *testFederation) move(servers ...int) (news []wire.Message) {
	w.do(func() {
		w.behaviour[0].dead = true
		for _, n := range servers {
			w.fed = w.fed.Moved(n, federationtest.Addresses{Client: strings.Repeat("w", 30*n) + ".example:1"})
			news = append(news, wire.NewMoved(n, w.fed.Server(n).Addresses))
		}
	})
	return news
}

// saved returns what the client's folder says of moves.
func (w *testFederation) saved() [7]folder.Move {
	id := must.Get(folder.OpenIdentity(must.Get(w.folder.ReadFile(folder.IdentityFile)), ""))
	return must.Get(id.OpenState(must.Get(w.folder.ReadFile(folder.OutboxFile)))).Moves
}

func TestAMoveIsRememberedAndShowsNothingOfAPost(t *testing.T) {
	t.Parallel()
	var seen [2][]string
	for posts := range 2 {
		simulate(t, period, 1, func(w *testFederation) {
			size := len(must.Get(w.folder.ReadFile(folder.OutboxFile)))
			w.set(serverBehaviour{moves: w.move(1, 2, 3, 4, 5, 6)}, 7)
			w.run()
			if posts > 0 {
				w.post("a secret")
			}
			w.until(4, 0.99)
			w.crash()
			w.set(serverBehaviour{dead: true}, 7) // the only one that knew
			w.run()
			w.until(7, 0.01)
			if _, _, admitted := w.traffic(6); !admitted {
				t.Error("after a crash, the client did not find the servers that had moved")
			}
			if url := w.saved()[0].URL; url != w.fed.Server(1).URL {
				t.Errorf("a client that uses WebSockets would look for server 1 at %q", url)
			}
			w.do(func() { seen[posts] = slices.Sorted(slices.Values(w.traced)) })
			if now := len(must.Get(w.folder.ReadFile(folder.OutboxFile))); now != size {
				t.Errorf("the outbox went from %d bytes to %d", size, now)
			}
		})
	}
	if !slices.Equal(seen[0], seen[1]) {
		t.Errorf("without a post:\n%s\nwith one:\n%s", strings.Join(seen[0], "\n"), strings.Join(seen[1], "\n"))
	}
}

// The only server that has not moved serves the client well, and says nothing.
func TestAnEntryCannotHideAMoveForGood(t *testing.T) {
	t.Parallel()
	const seed, looks = 253, 9 // with this seed, the client checks for moves in this round
	simulate(t, period, seed, func(w *testFederation) {
		w.run()
		w.until(3, 0.01)
		entry := w.client.Status().Entry
		others := slices.DeleteFunc(slices.Clone(everyone), func(n int) bool { return n == entry })
		w.set(serverBehaviour{moves: w.move(others[1:]...)}, others...)
		var before, after int
		w.do(func() { before = w.dials })
		w.until(looks-2, 0.01)
		w.do(func() { after = w.dials })
		if after != before || w.saved() != [7]folder.Move{} {
			t.Errorf("%d connections in ordinary rounds", after-before)
		}
		w.until(looks+2, 0.01)
		w.do(func() { after = w.dials })
		if after != before+7 {
			t.Errorf("%d connections to look around once", after-before)
		}
		w.set(serverBehaviour{dead: true}, entry, others[0])
		w.until(looks+5, 0.01)
		if _, _, admitted := w.traffic(looks + 4); !admitted {
			t.Error("five servers are well, but the entry has switched this client off")
		}
	})
}

// After a check for drift, the check for moves asks only the three other servers. Between them the two checks reach all.
func TestTheTwoChecksShareOutTheServers(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const seed, looks = 236, 174 // with this seed, the client checks for moves in this round
	factored.simulate(t, period, seed, func(w *testFederation) {
		dialled := func() (servers []int) {
			w.do(func() {
				servers = slices.DeleteFunc(slices.Clone(everyone), func(n int) bool {
					return !slices.ContainsFunc(w.traced, func(s string) bool { return strings.HasSuffix(s, fmt.Sprint("dial ", n)) })
				})
			})
			return servers
		}
		w.do(func() { w.rotates = true }) // which is quicker
		w.run()
		w.until(looks-2, 0.01)
		w.do(func() { w.traced = nil })
		if w.until(looks+2, 0.01); len(dialled()) != 3 {
			t.Errorf("it asked %v for moves", dialled())
		}
		if w.until(305, 0.01); !slices.Equal(dialled(), allBut([]int{w.client.Status().Entry})) {
			t.Errorf("with the next check for drift, it has asked only %v", dialled())
		}
	})
}

func TestAServerCannotMoveAnotherOrTalkOfMovesForEver(t *testing.T) {
	t.Parallel()
	for name, news := range map[string]func(*federationtest.Federation) []wire.Message{
		"another's signature": func(fed *federationtest.Federation) []wire.Message {
			return []wire.Message{wire.NewMoved(1, fed.Moved(7, federationtest.Addresses{Client: "relay.example:1"}).Server(7).Addresses)}
		},
		"too many": func(fed *federationtest.Federation) []wire.Message {
			return slices.Repeat([]wire.Message{wire.NewMoved(7, fed.Server(7).Addresses)}, 100)
		},
	} {
		simulate(t, period, 1, func(w *testFederation) {
			w.set(serverBehaviour{dead: true}, everyone...)
			w.set(serverBehaviour{moves: news(w.fed)}, 7)
			w.run()
			w.until(4, 0.01)
			if w.client.Status().Entry != 0 {
				t.Errorf("%s: the client did not hang up", name)
			}
			w.stop()
			if w.saved() != [7]folder.Move{} {
				t.Errorf("%s: the client believes %v", name, w.saved())
			}
		})
	}
}

// The server's old address still leads to it, perhaps through a relay, and its new
// one does not answer. So a client that has no entry has left the old.
func TestAClientLeavesAnAddressThatItsServerHasLeft(t *testing.T) {
	t.Parallel()
	simulate(t, period, 1, func(w *testFederation) {
		w.set(serverBehaviour{dead: true}, 0, 1, 2, 3, 4, 5, 6)
		w.run()
		w.until(3, 0.9)
		before := w.client.Status().Entry
		moved := w.fed.Moved(7, federationtest.Addresses{Client: "new.example:1"})
		w.set(serverBehaviour{moves: []wire.Message{wire.NewMoved(7, moved.Server(7).Addresses)}}, 7)
		w.until(5, 0.01)
		if after := w.client.Status().Entry; before != 7 || after != 0 {
			t.Errorf("its entry was %d, and is %d", before, after)
		}
	})
}
