package field

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
)

func TestEncoding(t *testing.T) {
	v := sample(newRand(), 100)
	var want []byte
	for _, x := range v {
		want = binary.LittleEndian.AppendUint64(want, uint64(x))
	}
	if !bytes.Equal(v.Bytes(), want) {
		t.Fatal("Bytes is not the elements in little-endian order")
	}
	if parsed, err := Parse(want, len(v)); err != nil || !slices.Equal(parsed, v) {
		t.Fatalf("Parse does not undo Bytes: %v", err)
	}
	if odd := append([]byte{0}, want...)[1:]; !slices.Equal(Elements(odd), v) {
		t.Fatal("Words does not undo Bytes at an odd address")
	}
}

// x and x + Q have the same sketch, and a hostile client hashes whichever
// it likes. Only the parser can keep the second out of the sums.
func TestTrapElementNotBelowQ(t *testing.T) {
	for n := 1; n < 70; n++ {
		for i := range n {
			for _, bad := range []uint64{Q, Q + 1, 1<<64 - 1} {
				b := slices.Repeat(Vector{Q - 1}, n).Bytes()
				binary.LittleEndian.PutUint64(b[i*ElementSize:], bad)
				if _, err := Parse(b, n); !errors.Is(err, ErrRange) {
					t.Fatalf("Parse with %#x as element %d of %d: got %v", bad, i, n, err)
				}
			}
		}
	}
}

func TestTrapWrongLength(t *testing.T) {
	for _, size := range []int{0, 8, 15, 17, 24} {
		if _, err := Parse(make([]byte, size), 2); err == nil {
			t.Errorf("Parse took %d bytes for two elements", size)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(edges.Bytes(), len(edges))
	f.Add(Vector{1, Q}.Bytes(), 2)
	f.Add([]byte{}, -1)
	f.Fuzz(func(t *testing.T, b []byte, n int) {
		valid := len(b)%ElementSize == 0 && len(b)/ElementSize == n
		for i := 0; valid && i < n; i++ {
			valid = binary.LittleEndian.Uint64(b[i*ElementSize:]) < Q
		}
		v, err := Parse(b, n)
		if (err == nil) != valid || valid && !bytes.Equal(v.Bytes(), b) {
			t.Fatalf("Parse(%x, %d) = %#x, %v", b, n, v, err)
		}
	})
}

// script is a keystream given in advance: no known key has an early rejection.
type script struct{ *bytes.Reader }

func (s script) XORKeyStream(dst, _ []byte) { s.Read(dst) }

func TestStreamSkipsLargeElements(t *testing.T) {
	s := &Stream{script{bytes.NewReader(Vector{Q, 1, Q - 1, 1<<64 - 1, Q, 2, 3, Q, 4}.Bytes())}}
	got := make(Vector, 4)
	s.Fill(got)
	if got = append(got, s.Element()); !slices.Equal(got, Vector{1, Q - 1, 2, 3, 4}) {
		t.Errorf("got %#x", got)
	}
}

func TestStreamVectors(t *testing.T) {
	data, err := os.ReadFile("testdata/streams.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Key, SHA256  string
		Words        int
		First        Vector
		Point, Value Element
	}
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors) == 0 {
		t.Fatal("no vectors:", err)
	}
	for _, want := range vectors {
		key, _ := hex.DecodeString(want.Key)
		stream, v := NewStream([32]byte(key)), make(Vector, want.Words)
		v[0] = stream.Element() // how a stream is read makes no difference
		stream.Fill(v[1:4])
		stream.Fill(v[4:])
		sum := sha256.Sum256(v.Bytes())
		if !slices.Equal(v[:len(want.First)], want.First) || hex.EncodeToString(sum[:]) != want.SHA256 {
			t.Errorf("key %s: wrong stream", want.Key)
		}
		if got := Evaluate(v, want.Point); got != want.Value {
			t.Errorf("key %s: value %d, want %d", want.Key, got, want.Value)
		}
	}
}
