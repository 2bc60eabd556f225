package outbox

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

// queued is a post that is put together without running any code under test.
func queued(id uint64, text string) Post {
	p := Post{ID: id, Padded: table.Padded{Length: uint8(len(text))}}
	copy(p.Text[:], text)
	return p
}

// The test plays one round with each of some queues, in a process that counts how
// often each block of the outbox and the table runs. The counts must not differ.
func TestTrapQueueSteersNoBranch(t *testing.T) {
	long := strings.Repeat("z", record.MaxText)
	queues := map[string][Slots]Post{
		"empty":     {},
		"published": {queued(1, long), queued(2, "b")},
		"lost":      {queued(1, "b")},
	}
	if name := os.Getenv("LANTERNWALL_QUEUE"); name != "" {
		box := Outbox{slots: queues[name]}
		p := box.Take(5, record.Certain, 0, 9)
		shape := table.ShapeFor(10)
		shape.Add(make(field.Vector, shape.Words()), shape.Place(&p.Padded, rand.Reader))
		box.Image()
		posts := []record.Post{{Text: "a", Nonce: 9}, {Text: long, Nonce: 9}}
		box.Settle(&record.Record{Number: 5, Verdict: record.Verdict{Outcome: record.Published}, Posts: posts})
		return
	}
	if testing.Short() {
		t.Skip("compiles the package again")
	}
	var first []string
	for name := range queues {
		profile := filepath.Join(t.TempDir(), "counts")
		play := exec.CommandContext(t.Context(), "go", "test", "-run=^"+t.Name()+"$", "-covermode=count", "-coverpkg=.,../../whole/table", "-coverprofile="+profile, "-count=1")
		play.Env = append(os.Environ(), "LANTERNWALL_QUEUE="+name)
		if out, err := play.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		data, _ := os.ReadFile(profile)
		counts := strings.Split(string(data), "\n")
		if len(counts) < 100 {
			t.Fatal("nothing was counted")
		} else if first == nil {
			first = counts
		}
		for _, count := range counts {
			if !slices.Contains(first, count) {
				t.Errorf("only with the queue %q: %s", name, count)
			}
		}
	}
}

func TestPublishedTextIsOverwritten(t *testing.T) {
	var box Outbox
	box.Add(1, "mine")
	p := box.Take(5, record.Certain, 0, 9)
	box.Settle(&record.Record{Number: 5, Verdict: record.Verdict{Outcome: record.Published}, Posts: []record.Post{p.Post()}})
	if box.slots != [Slots]Post{} {
		t.Error("the outbox keeps something of a published post")
	}
}

func BenchmarkRound(b *testing.B) {
	r := &record.Record{Posts: slices.Repeat([]record.Post{{Text: strings.Repeat("z", record.MaxText)}}, 1000)}
	var box Outbox
	for ; b.Loop(); r.Number++ {
		box.Take(r.Number, record.Certain, 0, 0)
		box.Settle(r)
	}
}
