package ledger

import (
	"fmt"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// move returns a server's announcement of a version of its addresses.
func move(fed *federationtest.Federation, server int, version uint64) Move {
	a := fed.Server(server).Addresses
	a.Version, a.ClientAddress = version, fmt.Sprintf("move%d.example.org:7401", version)
	return Move{must.Get(fed.Key(server).Sign(a))}
}

func TestOnlyAServerMovesItselfAndOnlyForward(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	w.refuses(errNoEffect, Move{w.fed.Server(3).Addresses}, 3)
	w.refuses(federation.ErrUnsigned, move(w.fed, 3, 5), 4)
	altered := move(w.fed, 3, 5)
	altered.To.URL = "http://elsewhere.example.org"
	w.refuses(federation.ErrUnsigned, altered, 3) // clients would hang up on whoever passed it on

	w.submit(move(w.fed, 3, 5), 3)
	w.refuses(errNoEffect, move(w.fed, 3, 5), 3)
	w.refuses(errNoEffect, move(w.fed, 3, 4), 3)
	want := [federation.Size]federation.Addresses{2: move(w.fed, 3, 5).To}
	if got := must.Get(Restore(w.fed.Federation, w.Snapshot())).Moves(); got != want {
		t.Errorf("moves: %+v", got)
	}
}

// One server has accepted a newer file than another. Their ledgers must not differ.
func TestTheAddressesInTheFileDoNotCount(t *testing.T) {
	w := newTestLedger(t, federationtest.Options{})
	moved := w.fed.Moved(3, federationtest.Addresses{Client: "new.example.org:7401"})
	other := New(moved.Federation)
	for _, block := range [][]Signed{nil, from(Move{moved.Server(3).Addresses}, 3)} {
		w.Apply(w.clock, block)
		other.Apply(w.clock, block)
		if snapshotHash(other) != snapshotHash(w.Ledger) {
			t.Fatal("the ledgers differ")
		}
	}
}

func TestAServerMovesSeldom(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, 0)
	version := uint64(federation.FirstVersion)
	for _, c := range []struct{ rounds, moves uint64 }{
		{0, moveBurst}, {pacesPerMove - 1, 0}, {1, 1}, {100 * pacesPerMove, moveBurst},
	} {
		w.firstRound += c.rounds
		w.Ledger = must.Get(Restore(w.fed.Federation, w.Snapshot()))
		for range c.moves {
			version++
			w.submit(move(w.fed, 7, version), 7, 7)
			if w.Moves()[6].Version != version {
				t.Fatalf("version %d was refused", version)
			}
		}
		w.refuses(errRateLimited, move(w.fed, 7, version+1), 7)
	}
}
