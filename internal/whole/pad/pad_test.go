package pad

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// fullElements is the size of the table for a capacity of 1,000.
const fullElements = 35285

var (
	federation = [32]byte{'f'}
	stream     = field.NewStream([32]byte{'p'})
)

func randomKey(elements int) Key {
	k := NewKey(elements)
	stream.Fill(k.S)
	stream.Fill(k.E)
	return k
}

func smallKey(elements int, streamKey [32]byte) Key {
	k, sum := NewKey(elements), NewSum(elements)
	sum.Add(streamKey)
	sum.AddTo(k, 1)
	return k
}

// slowPadElement is the reference of Pad: one element of a schoolbook product, in which
// X^Degree is −1.
func slowPadElement(a field.Vector, k Key, element int) field.Element {
	a, n, sum := a[element/Degree*Degree:], element%Degree, k.E[element]
	for i, s := range k.S {
		if i <= n {
			sum = field.Add(sum, field.Mul(s, a[n-i]))
		} else {
			sum = field.Sub(sum, field.Mul(s, a[n-i+Degree]))
		}
	}
	return sum
}

func TestPadAgainstSchoolbook(t *testing.T) {
	a := make(field.Vector, 2*Degree)
	field.NewStream(sha256.Sum256([]byte("lanternwall/v1 pad polynomials" + string(federation[:])))).Fill(a)
	step := 1
	if testing.Short() {
		step = 37
	}
	for _, elements := range []int{1, 125, Degree, Degree + 131} {
		k := randomKey(elements)
		before := Key{slices.Clone(k.S), slices.Clone(k.E)}
		pad := For(federation, elements).Pad(k)
		if len(pad) != elements || !slices.Equal(k.S, before.S) || !slices.Equal(k.E, before.E) {
			t.Fatalf("%d elements: the pad has %d, or the key was changed", elements, len(pad))
		}
		for i := 0; i < elements; i += step {
			if want := slowPadElement(a, k, i); pad[i] != want {
				t.Fatalf("element %d of %d is %#x, want %#x", i, elements, pad[i], want)
			}
		}
	}
}

func TestPadsAddUpExactly(t *testing.T) {
	p, a, b, c := For(federation,
		fullElements), randomKey(fullElements), randomKey(fullElements), randomKey(fullElements)
	want := p.Pad(a)
	want.Add(p.Pad(b))
	want.Sub(p.Pad(c))
	a.Add(b)
	a.Sub(c)
	if !slices.Equal(p.Pad(a), want) {
		t.Error("the pad of a + b − c is not that sum of their pads")
	}
}

func TestTranspose(t *testing.T) {
	for _, elements := range []int{1, Degree - 1, Degree, Degree + 1, fullElements} {
		p, k, r := For(federation, elements), randomKey(elements), randomKey(elements).E
		if got, want := p.Transpose(r).Dot(k), field.Dot(r, p.Pad(k)); got != want {
			t.Errorf("%d elements: got %#x, want %#x", elements, got, want)
		}
	}
}

// A pad that covers only its first block, or repeats a block, still decrypts
// perfectly. So look at every byte of every element, over many small keys.
func TestEveryByteOfThePadVaries(t *testing.T) {
	const keys = 16
	p, seen := For(federation, fullElements), map[field.Element]bool{}
	var pads [keys][]byte
	for k := range pads {
		pad := p.Pad(smallKey(fullElements, [32]byte{byte(k)}))
		pads[k] = pad.Bytes()
		for i := 0; k == 0 && i < len(pad); i++ {
			if seen[pad[i]>>8] { // without the noise, which would hide a repeat
				t.Fatalf("element %d repeats an earlier one", i)
			}
			seen[pad[i]>>8] = true
		}
	}
	var counts [field.ElementSize][256]float64
	for i := range pads[0] {
		var values [keys]byte
		for k := range pads {
			values[k] = pads[k][i]
			counts[i%field.ElementSize][values[k]]++
		}
		slices.Sort(values[:])
		if len(slices.Compact(values[:])) < keys/2 {
			t.Fatalf("byte %d takes too few values", i)
		}
	}
	for position, count := range counts {
		const mean = keys * fullElements / 256.0
		var chi2 float64
		for _, c := range count {
			chi2 += (c - mean) * (c - mean) / mean
		}
		if chi2 > 400 { // 255 degrees of freedom: once in 10^8
			t.Errorf("byte %d of the elements is not uniform: χ² = %.0f", position, chi2)
		}
	}
}

func TestCacheIsBoundedAndShared(t *testing.T) {
	if first := For(federation, 7); For(federation, 7) != first || For([32]byte{'g'}, 7).a[0] == first.a[0] {
		t.Error("want one Params for a federation, and different polynomials for another")
	}
	var wg sync.WaitGroup
	for elements := 1; elements <= 3*maxCached; elements++ {
		wg.Go(func() { For(federation, elements/2).Pad(NewKey(elements / 2)) })
	}
	wg.Wait()
	if len(cache.params) > maxCached {
		t.Errorf("the cache holds %d", len(cache.params))
	}
}

func TestVectors(t *testing.T) {
	data, err := os.ReadFile("testdata/pads.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Federation, StreamKey, PadSHA256 string
		Words                            int
		FirstOfS, FirstOfE, FirstOfPad   field.Vector
	}
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors) == 0 {
		t.Fatal("no vectors:", err)
	}
	for _, want := range vectors {
		id, _ := hex.DecodeString(want.Federation)
		streamKey, _ := hex.DecodeString(want.StreamKey)
		k := smallKey(want.Words, [32]byte(streamKey))
		if !slices.Equal(k.S[:8], want.FirstOfS) || !slices.Equal(k.E[:8], want.FirstOfE) {
			t.Errorf("%d elements: wrong key", want.Words)
		}
		pad := For([32]byte(id), want.Words).Pad(k)
		if sum := sha256.Sum256(pad.Bytes()); !slices.Equal(pad[:2], want.FirstOfPad) || hex.EncodeToString(sum[:]) != want.PadSHA256 {
			t.Errorf("%d elements: wrong pad", want.Words)
		}
	}
}

func BenchmarkPad(b *testing.B) {
	p, k := For(federation, fullElements), randomKey(fullElements)
	for b.Loop() {
		p.Pad(k)
	}
}

func BenchmarkTransform(b *testing.B) {
	p := polynomial(randomKey(0).S)
	for b.Loop() {
		p.transform()
	}
}
