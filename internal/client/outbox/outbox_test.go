package outbox

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

var (
	fed            = federationtest.New(federationtest.Options{Seed: "outbox"}).Federation
	unguarded      = Guards{AnyCrowd, true}
	written, later = time.Unix(1e9, 0), time.Unix(2e9, 0)
)

// anyRound is a round in which any waiting post may go.
func anyRound(round, nonce uint64) NextRound {
	return NextRound{Round: round, CutOff: later, Now: later, Nonces: nonces(nonce)}
}

func nonces(secret uint64) Nonces { return Nonces{[32]byte{byte(secret)}, record.MaxNonce} }

// byDigests is the evidence of a record with its digests.
func byDigests(r *record.Record) Evidence {
	return Evidence{Federation: fed.ID(), Digests: r.Digests(fed)}
}

// Whatever becomes of each round, and wherever the client crashes, every post
// that reached a snapshot is published exactly once.
func TestExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		box, want := new(Outbox), uint64(0)
		snapshot := box.Snapshot()
		records := []record.Record{{Number: 0}, {Number: 1}}
		published, queued := map[string]int{}, map[string]bool{}

		// play takes the client through the next round.
		play := func(cutOff time.Time, outcome record.Outcome, admitted, prompt bool) {
			r := record.Record{Number: uint64(len(records)), Verdict: record.Verdict{Outcome: outcome}}
			for ; want+2 <= r.Number || prompt && want < r.Number; want++ {
				box.Settle(&records[want], byDigests(&records[want]))
				box.SettleCopy(&records[want], byDigests(&records[want]), nonces(0))
			}
			p := box.Take(NextRound{Round: r.Number, CutOff: cutOff, Now: later, Nonces: nonces(0)})
			snapshot = box.Snapshot()
			for _, p := range box.Posts() {
				queued[p.Post().Text] = true
			}
			if p.ID != 0 && admitted && outcome == record.Published {
				r.Posts = []record.Post{p.Post()}
				published[p.Post().Text]++
			}
			records = append(records, r)
		}
		var id uint64
		t.Repeat(map[string]func(*rapid.T){
			"post": func(*rapid.T) { id++; box.Add(id, fmt.Sprint("post ", id), unguarded, written) },
			"round": func(t *rapid.T) {
				play(rapid.SampledFrom([]time.Time{written, later}).Draw(t, "cut-off"),
					rapid.SampledFrom([]record.Outcome{record.Published, record.Overfull, record.GaveUp}).Draw(t, "outcome"),
					rapid.Bool().Draw(t, "admitted"), rapid.Bool().Draw(t, "prompt"))
			},
			"absent": func(*rapid.T) { records = append(records, record.Record{Number: uint64(len(records))}) },
			"crash": func(t *rapid.T) {
				var err error
				if box, err = Parse(snapshot); err != nil || len(snapshot) != SnapshotSize {
					t.Fatal(err, len(snapshot))
				}
				want = box.Resume()
			},
		})
		for range Slots + 3 {
			play(later, record.Published, true, true)
		}
		for text := range queued {
			if published[text] != 1 {
				t.Fatalf("%q was published %d times", text, published[text])
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	var box Outbox
	f.Add(box.Snapshot())
	box.Add(1, "first", unguarded, written)
	box.Add(2, "второй", unguarded, written)
	box.Take(anyRound(9, 5))
	f.Add(box.Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if box, err := Parse(snapshot); err == nil && !bytes.Equal(box.Snapshot(), snapshot) {
			t.Error("the image does not encode back to itself")
		}
	})
}

// Servers see how many posts a round has, and so can see a post come back that
// they have counted and kept from being published. Which round it comes back in
// must not depend on whether its sender's entry handed over the record in time.
func TestTrapRetryDoesNotShowWhoHadTheRecord(t *testing.T) {
	for _, verdict := range []record.Verdict{
		{Outcome: record.Published},
		{Outcome: record.GaveUp},
		{Outcome: record.TooFew},
		{Outcome: record.Overfull},
	} {
		for _, prompt := range []bool{true, false} {
			var box Outbox
			box.Add(1, "watched for", unguarded, written)
			box.Take(anyRound(5, 0))
			lost := &record.Record{Number: 5, Verdict: verdict}
			evidence := byDigests(lost)
			if prompt {
				box.Settle(lost, evidence)
			}
			next := box.Take(anyRound(6, 0))
			box.Settle(lost, evidence) // it carries the terms of round 7
			if after := box.Take(anyRound(7, 0)); next.ID != 0 || after.ID == 0 {
				t.Errorf("%v, record in time %v: sent in round 6 %v, in round 7 %v", verdict.Outcome, prompt, next.ID != 0, after.ID != 0)
			}
		}
	}
}

// A clock that was a year fast when the post was written must not hold it for a year.
func TestAPostFromTheFutureWaitsOneRound(t *testing.T) {
	var box Outbox
	box.Add(1, "early", unguarded, later.AddDate(1, 0, 0))
	next := anyRound(6, 0)
	next.CutOff = later.Add(time.Minute)
	if first, second := box.Take(anyRound(5, 0)), box.Take(next); first.ID != 0 || second.ID == 0 {
		t.Errorf("sent in the first round %v, in the second %v", first.ID != 0, second.ID != 0)
	}
}
