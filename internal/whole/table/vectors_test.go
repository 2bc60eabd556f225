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

// A decodeVector is described in docs/protocol.md, "Test vectors for the table".
type decodeVector struct {
	Width, Posts, Empty, Unrecovered int
	Table, TagWords, Texts, Share    string
}

func newDecodeVector(width, posts, empty int) decodeVector {
	s, stream := Shape{Width: width}, field.NewStream([32]byte{})
	slips := make([]Item, posts+empty)
	for i := range posts {
		slips[i].Text = pack(record.Post{Text: fmt.Sprint("post ", i), Nonce: uint64(i)})
		for lane := range Lanes {
			slips[i].Cells[lane] = 1 + stream.Element()%field.Element(width)
		}
	}
	table, share := sum(s, slips), make(field.Vector, s.Len())
	stream.Fill(share)
	plan := s.Peel(s.TagElements(table), len(slips))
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
		words := pack(post)
		vectors.Texts = append(vectors.Texts, textVector{post.Text, post.Nonce, fmt.Sprintf("%x", field.Vector(words[:]).Bytes())})
	}
	for _, v := range [][3]int{{35, 0, 5}, {35, 10, 90}, {2, 9, 0}, {3, 13, 1}, {35, 150, 0}, {287, 1400, 600}, {287, 1430, 0}, {287, 1436, 0}} {
		vectors.Decodes = append(vectors.Decodes, newDecodeVector(v[0], v[1], v[2]))
	}

	got, err := json.MarshalIndent(vectors, "", "  ")
	if got = append(got, '\n'); err == nil && *update {
		err = os.WriteFile("testdata/vectors.json", got, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if want, err := os.ReadFile("testdata/vectors.json"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("testdata/vectors.json (%v) does not match:\n%s", err, got)
	}
}
