package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// Liars have read a post in a voided round, and see it again in the bulletin. Later they seize the client's key,
// and a program has kept the post's ID. A post from before salts has a salt of zeros, which they can guess.
func TestASeizedKeyDoesNotProveWhoSentAVoidedPostAgain(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		var box Outbox
		must.Get(0, box.Add(777, "a post", unguarded, time.Time{}))
		if isOld {
			box.slots[0].salt = [2]uint64{}
		}
		read := box.Take(anyRound(4, 1)).Nonce
		box.Settle(&record.Record{Number: 4, Verdict: record.Verdict{Outcome: record.Voided}}, Evidence{})
		must.Get(0, box.Release(777, time.Time{}))
		published := box.Take(anyRound(6, 1)).Nonce

		seized := anyRound(0, 1).Nonces
		for id := range uint64(1 << 10) {
			if guess := (&Post{ID: id}); seized.of(guess, 6) == published || !isOld && seized.of(guess, 4) == read {
				t.Errorf("old %v: the key and the ID %d give a nonce", isOld, id)
			}
		}
	}
}

func TestEveryBitOfASaltIsRandomSavedAndInTheNonce(t *testing.T) {
	var box Outbox
	before := box.Snapshot()
	var ones, zeros [2]uint64
	for id := range uint64(Slots) {
		must.Get(0, box.Add(id+1, "a post", unguarded, written))
		for i, word := range box.slots[id].salt {
			ones[i], zeros[i] = ones[i]|word, zeros[i]|^word
		}
	}
	if all := [2]uint64{1<<64 - 1, 1<<64 - 1}; ones != all || zeros != all {
		t.Errorf("bits that were ever one: %x; ever zero: %x", ones, zeros)
	}
	for bit := range 128 {
		other := box.slots[0]
		if other.salt[bit/64] ^= 1 << (bit % 64); nonces(1).of(&other, 4) == nonces(1).of(&box.slots[0], 4) {
			t.Errorf("bit %d is not in the nonce", bit)
		}
	}
	changes, _ := box.Changes(Slots)
	fromSnapshot, fromChanges := must.Get(Parse(box.Snapshot())), must.Get(Parse(before))
	must.Get(0, fromChanges.Apply(changes))
	if want := box.Take(anyRound(4, 1)); fromSnapshot.Take(anyRound(4, 1)) != want || fromChanges.Take(anyRound(4, 1)) != want {
		t.Error("copies of the folder give the post different nonces")
	}
}
