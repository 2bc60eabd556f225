package recent

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

func TestALateTextTakesItsNoticesPlace(t *testing.T) {
	notice, a, b := record.Post{Withheld: new(record.Notice)}, record.Post{Text: "a"}, record.Post{Text: "b"}
	var g Ring
	g.Add(&record.Record{Number: 1, Posts: []record.Post{a, notice, notice}})
	g.Add(&record.Record{Number: 2, Posts: []record.Post{b}})
	for range 2 {
		g.Fill(&record.Record{Number: 1, Posts: []record.Post{a, a, notice}})
		g.Fill(&record.Record{Number: 0, Posts: []record.Post{b, b, b}})
	}
	var again Ring
	again.Load(0, g.Snapshot(0))
	if got := again.Since(0); len(got) != 2 || !slices.Equal(got[0].Texts, []string{"a", "a", ""}) || !slices.Equal(got[1].Texts, []string{"b"}) {
		t.Error(got)
	}
}
