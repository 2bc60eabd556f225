package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// largest fills a record with 2 MB of posts.
func largest(r *record.Record) {
	r.Posts = make([]record.Post, 12_000)
	for i := range r.Posts {
		r.Posts[i] = record.Post{Text: strings.Repeat("a", record.MaxText), Nonce: uint64(i)}
	}
	r.Count = len(r.Posts)
}

// A client's first two choices serve it, and fill the time between with waste.
// They hang up before any one connection has cost much.
func TestHostileEntriesWasteFewBytes(t *testing.T) {
	t.Parallel()
	const rounds = 20
	bad := firstChoices(t, 1)
	log := recordtest.New(federationtest.New(federationtest.Options{}))
	first := log.Record()
	largest(&first)
	old := update.NewSource(log.Federation.Federation, log.Add(first), false).Message(nil, wire.Posts)
	for name, flood := range map[string]serverBehaviour{
		"plain rounds":        {floods: old, hangsUpAfter: 15 << 20},
		"stray receipts":      {floods: &wire.Attendance{Proof: make([]byte, 1<<20)}, hangsUpAfter: 100 << 20},
		"unfinished messages": {floods: &wire.Update{Details: make([]byte, update.Limit(false)-wire.MaxControlMessage)}, hangsUpAfter: 3 << 20},
	} {
		simulate(t, period, 1, func(w *testFederation) {
			w.set(flood, bad...)
			w.run()
			w.until(2+rounds, 0.05)
			if s := w.client.Status(); s.Received > 2*17<<20 || slices.Contains(bad, s.Entry) {
				t.Errorf("%s: %d MiB received in %d rounds, and the entry is %d; the liars are %v", name, s.Received>>20, rounds, s.Entry, bad)
			}
			for round := range uint64(rounds) {
				if _, _, admitted := w.traffic(2 + round); !admitted {
					t.Errorf("%s: round %d was missed", name, 2+round)
				}
			}
		})
	}
}

// The entry has far more to send than any server may waste.
func TestCatchingUpOnLargeRecordsIsNoWaste(t *testing.T) {
	t.Parallel()
	reading.simulate(t, period, 1, func(w *testFederation) {
		w.do(func() { w.edit = largest })
		w.set(serverBehaviour{status: func(s *wire.Status) { s.Next = 0 }}, everyone...) // so that it skips none
		w.until(28, 0.05)
		w.run()
		time.Sleep(2 * time.Second)
		// The others are dialled only to hear their Status.
		s, dials, othersFollowed := w.client.Status(), 0, false
		w.do(func() {
			for _, step := range w.traced {
				if strings.HasSuffix(step, fmt.Sprint(" dial ", s.Entry)) {
					dials++
				}
				othersFollowed = othersFollowed || strings.Contains(step, " follow ") && !strings.HasSuffix(step, fmt.Sprint(" at ", s.Entry))
			}
		})
		if s.Round != 28 || s.Received < 48<<20 || dials != 1 || othersFollowed {
			t.Errorf("after %d dials of its entry and %d MiB, the client is at round %d; it followed others: %v",
				dials, s.Received>>20, s.Round, othersFollowed)
		}
	})
}
