package outbox

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// Liars have read a post in a voided round, and see it again in the bulletin. Later they seize the client's key.
// Any key has IDs that explain one nonce, but only the sender's has one that explains two.
// The real search takes 2⁶⁴ hashes. This one is shortened by a small ID.
func TestASeizedKeyDoesNotProveWhoSentAVoidedPostAgain(t *testing.T) {
	knownbug.Mark(t, "seized-key")
	var box Outbox
	must.Get(0, box.Add(777, "a post", Guards{Crowd: AnyCrowd, NoWait: true}, time.Time{}))
	read := box.Take(anyRound(4, 1)).Nonce
	box.Settle(&record.Record{Number: 4, Verdict: record.Verdict{Outcome: record.Voided}}, Evidence{})
	must.Get(0, box.Release(777, time.Time{}))
	published := box.Take(anyRound(6, 1)).Nonce

	seized := anyRound(0, 1).Nonces
	for id := range uint64(1 << 10) {
		if seized.of(id, 4) == read && seized.of(id, 6) == published {
			t.Errorf("the key and the ID %d give both nonces", id)
		}
	}
}
