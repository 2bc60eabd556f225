package ledger

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// bare returns a bare claim of each of some clients. It may follow any claim.
func bare(first, last uint32, name byte) (items []batch.Item) {
	for id := first; id <= last; id++ {
		items = append(items, batch.Item{Client: id, Name: submission.Name{name, byte(id), 1}})
	}
	return items
}

// dealers is like bare, with a dealing for each.
func dealers(first, last uint32, name byte) []batch.Item {
	items := bare(first, last, name)
	for i := range items {
		items[i].Dealing = dealingHash(items[i].Client, name)
	}
	return items
}

func dealingHash(client uint32, name byte) [32]byte {
	hash := [32]byte{'d', name}
	binary.BigEndian.PutUint32(hash[2:], client)
	return hash
}

func roster(round uint64, items ...[]batch.Item) Roster {
	return Roster{batch.Roster{Round: round, Items: slices.Concat(items...)}}
}

// passAll returns the statement that passes every item of an entry's roster.
func passAll(fed *federation.Federation, entry int, r Roster) Answers {
	a := Answer{Batch: r.Hash(fed.ID(), entry)}
	for place := range r.Items {
		a.Passed.Add(place)
	}
	return Answers{r.Round, []Answer{a}}
}

// passedBy returns an entry's roster, and the passes of some servers.
func passedBy(fed *federation.Federation, entry int, r Roster, servers ...int) []Signed {
	return append(from(r, entry), from(passAll(fed, entry, r), servers...)...)
}

// pass applies passedBy, and returns the statement by which more servers can pass the items.
func (w *testLedger) pass(entry int, r Roster, servers ...int) Answers {
	w.Apply(w.clock, passedBy(w.fed.Federation, entry, r, servers...))
	return passAll(w.fed.Federation, entry, r)
}

func (w *testLedger) wantAdmitted(round uint64, want ...uint32) {
	w.t.Helper()
	var got []uint32
	for _, ref := range w.admitted(round) {
		got = append(got, ref.Client)
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("round %d has admitted %v, want %v", round, got, want)
	}
}

// dealtLedger returns a ledger in which rounds 3 and 4 are open, and each client's dealing of round 2 stands.
func dealtLedger(t testing.TB, o federationtest.Options, clients int) *testLedger {
	w := openedLedger(t, o, clients)
	for part := range slices.Chunk(dealers(1, uint32(clients), 2), batch.MaxItems) {
		w.pass(1, roster(2, part), five...)
	}
	w.finish(2, published)
	return w
}

func TestTrapHowManyPassesAdmit(t *testing.T) {
	for name, c := range map[string]struct {
		options federationtest.Options
		items   []batch.Item
		needs   int
	}{
		"a bare factored claim":   {factored, bare(1, 1, 3), 3},
		"a claim with a dealing":  {factored, dealers(1, 1, 3), 5},
		"a bare whole table":      {whole, bare(1, 1, 3), 5},
		"a whole table's dealing": {whole, dealers(1, 1, 3), 5},
	} {
		w := dealtLedger(t, c.options, 1)
		answers := w.pass(7, roster(3, c.items), seven[:c.needs-1]...)
		w.reload()
		w.refuses(errNoEffect, answers, 1)
		if len(w.admitted(3)) > 0 {
			t.Errorf("%s is admitted by %d passes", name, c.needs-1)
		}
		w.submit(answers, 6)
		w.refuses(errNoEffect, answers, 7)
		if got := w.admitted(3); !slices.Equal(got, []submission.Ref{{Client: 1, Stands: true, Batch: answers.Answers[0].Batch}}) {
			t.Errorf("%s: %d passes admit %v", name, c.needs, got)
		}
	}
}

// A lying entry spoils all MACs but two, and the client sends the same claim to another entry.
func TestTrapPassesCountForEachPlace(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	spoiled := w.pass(7, roster(3, bare(1, 1, 3)), 1, 2)
	retry := w.pass(1, roster(3, bare(1, 1, 3)), 3)
	w.wantAdmitted(3)
	w.submit(retry, 1, 2)
	w.refuses(errNoEffect, spoiled, 7) // the first admitted claim is the only one
	if got := w.admitted(3); len(got) != 1 || got[0].Batch != retry.Answers[0].Batch {
		t.Errorf("admitted %v", got)
	}
}

// A liar has given server 5 the batch without its packets.
func TestTrapALaterAnswerAddsPasses(t *testing.T) {
	w := dealtLedger(t, factored, 2)
	all := w.pass(1, roster(3, bare(1, 1, 3), dealers(2, 2, 3)))
	w.submit(Answers{3, []Answer{{all.Answers[0].Batch, Places{1}}}}, 5)
	w.submit(all, 1, 2, 3, 4)
	w.wantAdmitted(3, 1)
	w.submit(all, 5)
	w.wantAdmitted(3, 1, 2)
}

func TestVoidItems(t *testing.T) {
	for name, void := range map[string][]batch.Item{
		"number zero":              dealers(0, 0, 3),
		"a number that nobody has": dealers(7, 7, 3),
		"an excluded member":       bare(2, 2, 3),
		"an admitted client":       dealers(3, 3, 4),
		"named by this entry":      bare(4, 4, 4),
		"bare, and has not dealt":  bare(6, 6, 3),
		"another's contribution":   contribution(2, 0),
		"a bare contribution":      bare(submission.Contributor(1), submission.Contributor(1), 0),
		"server 8's contribution":  contribution(8, 0),
	} {
		t.Run(name, func(t *testing.T) {
			w := dealtLedger(t, factored, 5)
			w.client(2).ban = federation.Excluded
			w.pass(2, roster(3, bare(3, 3, 3)), five...)
			w.pass(1, roster(3, bare(4, 4, 3)))
			w.addClient(client{key: [32]byte(clientKey(6)), invitation: invitation{0, 6}})
			w.reload()
			w.refuses(errNoEffect, roster(3, void), 1)
			answers := w.pass(1, roster(3, void, bare(1, 1, 3), bare(1, 1, 4)))
			w.reload()
			if got := w.Unpassed(3, answers.Answers[0].Batch, 6); !bytes.Equal(got, Places{0b010}) {
				t.Errorf("the pending places are %b", got)
			}
			w.submit(answers, seven...)
			w.wantAdmitted(3, 3, 1)
		})
	}
}

func TestRostersAndAnswersWithoutEffect(t *testing.T) {
	w := dealtLedger(t, factored, 2)
	w.refuses(errNoEffect, roster(2, dealers(1, 1, 3)), 2) // closed
	w.refuses(errNoEffect, roster(5, dealers(1, 1, 3)), 2) // no terms yet
	w.refuses(errNoEffect, passAll(w.fed.Federation, 1, roster(3, bare(1, 1, 3))), 1)
	answers := w.pass(1, roster(3, bare(1, 1, 3)), 1, 2)
	hash := answers.Answers[0].Batch
	w.refuses(errNoEffect, Answers{4, answers.Answers}, 3)
	w.refuses(errNoEffect, Answers{3, []Answer{{hash, nil}}}, 3)
	w.refuses(errNoEffect, Answers{3, []Answer{{hash, Places{0xfe, 0xff}}}}, 3)
	w.submit(Close{Round: 3}, five...)
	w.refuses(errNoEffect, answers, 3)
}

func TestWhatAServerCanAskOfAnOpenRound(t *testing.T) {
	w := dealtLedger(t, factored, 10)
	unused := w.pass(2, roster(3, bare(1, 1, 3)), 7).Answers[0].Batch
	r := roster(3, bare(1, 8, 3), dealers(9, 10, 3))
	answers := w.pass(1, r, 1, 2, 3)
	hash := answers.Answers[0].Batch
	w.submit(Answers{3, []Answer{{hash, Places{0, 1}}}}, 4)
	w.reload()
	if !bytes.Equal(w.Unpassed(3, hash, 6), Places{0, 3}) || !bytes.Equal(w.Unpassed(3, hash, 4), Places{0, 2}) ||
		w.Unpassed(3, hash, 1) != nil || w.Unpassed(3, unused, 6) != nil || w.Unpassed(4, hash, 6) != nil {
		t.Error("other places are pending")
	}
	if !w.PassedPending(3, 4) || w.PassedPending(3, 5) || w.PassedPending(3, 7) || w.Wants(3, 8) || !w.Wants(3, 9) {
		t.Error("others wait")
	}
	open := w.round(3)
	w.submit(Close{Round: 3}, five...)
	w.reload()
	want := Batch{Entry: 1, Hash: hash, Items: 10, Dealings: 2}
	if got := w.round(3).Batches; !slices.Equal(got, []Batch{want}) || w.Unpassed(3, hash, 6) != nil || w.PassedPending(3, 4) || w.Wants(3, 9) {
		t.Errorf("after the close something waits, or the batches are %v", got)
	}
	if want.Roster = &r.Roster; len(open.Batches) != 2 || open.Batches[0].Hash != unused || !reflect.DeepEqual(open.Batches[1], want) {
		t.Errorf("the view from before the close has %v", open.Batches)
	}
}

func TestBucketsAreOfOneBlock(t *testing.T) {
	w := openedLedger(t, factored, 610)
	w.pass(1, roster(3, dealers(1, 600, 0)), seven...)
	before := w.round(3)
	// The block that closes a round still admits to it, whatever its order.
	w.Apply(w.clock, slices.Concat(from(Close{Round: 3}, five...), from(Close{Round: 2}, five...),
		passedBy(w.fed.Federation, 2, roster(3, dealers(590, 610, 0)), five...)))
	var sizes []int
	for _, b := range w.round(3).Buckets {
		sizes = append(sizes, len(b))
	}
	if !slices.Equal(sizes, []int{256, 256, 88, 10}) || len(before.Buckets) != 3 || w.round(3).Closed.IsZero() {
		t.Errorf("buckets of %v", sizes)
	}
}

// Every member comes to one entry: most at once, and the rest one at a time. The log stands still for the first minute.
func TestTrapAnHonestEntryNeverReachesItsQuota(t *testing.T) {
	const clients, singly = 100_000, 5 * 600
	w := openedLedger(t, factored, clients)
	for part := range slices.Chunk(dealers(singly+1, clients, 0), batch.MaxItems) {
		w.pass(1, roster(2, part), five...)
	}
	for id := uint32(1); id <= singly; id++ {
		if id > 5*60 {
			w.clock = epoch.Add(time.Duration(id) * time.Second / 5)
		}
		w.pass(1, roster(2, dealers(id, id, 0)), 1, 1, 1, 2, 3, 4, 5)
	}
	if got := len(w.admitted(2)); got != clients {
		t.Errorf("%d clients are admitted", got)
	}
}

func TestTrapALiarsRostersRunOut(t *testing.T) {
	for padding, most := range map[int]int{0: 600, batch.MaxItems - 1: 40} {
		w := openedLedger(t, factored, 5000)
		lie := func(id int) Roster { return roster(2, make([]batch.Item, padding), dealers(uint32(id), uint32(id), 0)) }
		for id := range most {
			w.submit(lie(id+1), 7)
		}
		w.reload()
		w.refuses(errRateLimited, lie(most), 7)
		w.pass(1, lie(most+1), five...)
		w.clock = w.clock.Add(5 * time.Second)
		w.pass(7, lie(most), five...)
		w.wantAdmitted(2, uint32(most+1), uint32(most))
	}
}

func TestTrapPaddedAnswersRunOut(t *testing.T) {
	const clients = 400
	w := openedLedger(t, factored, clients)
	var padding []Answer
	for i := range uint32(MaxAnswers - 1) {
		padding = append(padding, Answer{dealingHash(i, 0), make(Places, batch.MaxItems/8)})
	}
	padded := 0
	for id := uint32(1); id <= clients; id++ {
		answers := w.pass(1, roster(2, dealers(id, id, 0)))
		lie := Answers{2, slices.Concat(padding, answers.Answers)}
		if id == clients/2 {
			w.reload()
		}
		if _, err := w.Check(Signed{7, lie}); err == nil {
			padded++
		}
		w.Apply(w.clock, slices.Concat(from(lie, 7), from(answers, 1, 1, 1, 2, 3, 4, 5)))
	}
	if padded > 2 || len(w.admitted(2)) != clients {
		t.Errorf("%d padded statements were valid, and %d clients admitted", padded, len(w.admitted(2)))
	}
}

func TestAnEarlierListOfUnpassedItemsServesWhileItsKindsDo(t *testing.T) {
	w := dealtLedger(t, factored, 10)
	hash := w.pass(1, roster(3, bare(1, 2, 3), dealers(3, 4, 3), bare(5, 6, 3))).Answers[0].Batch
	var earlier Places
	expect := func(when string, serves bool) {
		t.Helper()
		if w.StillUnpassed(3, hash, 6, earlier) != serves {
			t.Errorf("%s, it is not %v that %b serves", when, serves, earlier)
		}
		earlier = w.Unpassed(3, hash, 6)
	}
	admit := func(places byte) { w.submit(Answers{3, []Answer{{hash, Places{places}}}}, five...) }
	expect("at first", false)
	admit(0b000001)
	expect("after a claim", true)
	if w.StillUnpassed(2, hash, 6, earlier) || w.StillUnpassed(3, [32]byte{}, 6, earlier) {
		t.Error("it serves for a closed round, or an unknown batch")
	}
	admit(0b001100)
	expect("after the dealings", false)
	admit(0b100000)
	earlier = w.Unpassed(3, hash, 6)
	expect("with two claims left", true)
	w.submit(Answers{3, []Answer{{hash, earlier}}}, 6)
	expect("after the server's passes", false)
}

func TestWhichItemsAreOnePassShort(t *testing.T) {
	for name, c := range map[string]struct {
		passers []int
		want    []ShortItem
	}{
		"the entry and three": {[]int{1, 2, 3, 4}, []ShortItem{{1, [3]int{1, 3, 4}}}},
		"the entry and two":   {[]int{1, 2, 3}, nil},
		"four others":         {[]int{1, 3, 4, 6}, nil},
		"the asker is one":    {[]int{1, 2, 3, 5}, nil},
	} {
		w := dealtLedger(t, federationtest.Options{}, 2)
		answers := w.pass(2, roster(3, dealers(1, 2, 'x')), c.passers...)
		w.pass(3, roster(3, dealers(1, 1, 'y')), 1, 2, 3, 4, 5) // client 1 gets in elsewhere
		if got := w.OnePassShort(3, answers.Answers[0].Batch, 5); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestPlacesHaveNoneBeyondTheirEnd(t *testing.T) {
	if places := (Places{0xff}); !places.Has(7) || places.Has(8) {
		t.Error("want the places 0 to 7")
	}
}
