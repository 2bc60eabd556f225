package table

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/record"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

// A decodeVector is described in docs/whole-tables.md, "Test vectors for the table".
type decodeVector struct {
	Width, Posts, Empty, Unrecovered int
	Table, TagWords, Texts, Share    string
}

func newDecodeVector(width, posts, empty int) decodeVector {
	s, stream := Shape{Width: width}, field.NewStream([32]byte{})
	items := make([]Item, posts+empty)
	for i := range posts {
		items[i].Text = pack(record.Post{Text: fmt.Sprint("post ", i), Nonce: uint64(i)})
		for lane := range Lanes {
			items[i].Cells[lane] = 1 + stream.Element()%field.Element(width)
		}
	}
	table, share := sum(s, items), make(field.Vector, s.Len())
	stream.Fill(share)
	plan := s.Peel(s.TagElements(table), len(items))
	hash := func(v field.Vector) string { return fmt.Sprintf("%x", sha256.Sum256(v.Bytes())) }
	return decodeVector{width, posts, empty, plan.Unrecovered,
		hash(table), hash(s.TagElements(table)), hash(plan.Solve(table)), hash(plan.Solve(share))}
}

func TestVectors(t *testing.T) {
	type textVector struct {
		Text  string
		Nonce uint64
		Words string
	}
	var vectors struct {
		Shapes  []Shape
		Texts   []textVector
		Decodes []decodeVector
	}
	for _, capacity := range []int{1, 2, 10, 100, 160, 165, 500, 1000, 2000, MaxCapacity} {
		vectors.Shapes = append(vectors.Shapes, ShapeFor(capacity))
	}
	for _, post := range []record.Post{{Text: "a"}, {Text: "Light in the dark ☀", Nonce: 0x01020304}} {
		elements := pack(post)
		vectors.Texts = append(vectors.Texts,
			textVector{post.Text, post.Nonce, fmt.Sprintf("%x", field.Vector(elements[:]).Bytes())})
	}
	for _, v := range [][3]int{{35, 0, 5}, {35, 10, 90}, {2, 9, 0}, {3, 13, 1}, {35, 150, 0}, {287, 1400, 600}, {287, 1430, 0}, {287, 1436, 0}} {
		vectors.Decodes = append(vectors.Decodes, newDecodeVector(v[0], v[1], v[2]))
	}

	got, err := json.MarshalIndent(vectors, "", "  ")
	got = append(got, '\n')
	if err == nil && *update {
		err = os.WriteFile("testdata/vectors.json", got, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if want, err := os.ReadFile("testdata/vectors.json"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("testdata/vectors.json (%v) does not match:\n%s", err, got)
	}
}
