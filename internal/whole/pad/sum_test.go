package pad

import (
	"crypto/aes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// slowExpand is the reference of Sum.Add: one block and one coefficient at a time.
func slowExpand(elements int, streamKey [32]byte) (coefficients field.Vector) {
	cipher, _ := aes.NewCipher(streamKey[:])
	for counter := uint64(0); len(coefficients) < Degree+elements; counter++ {
		var block [aes.BlockSize]byte
		binary.BigEndian.PutUint64(block[8:], counter)
		cipher.Encrypt(block[:], block[:])
		for _, b := range block {
			coefficients = append(coefficients, field.Element(b%16), field.Element(b/16))
		}
	}
	return coefficients[:Degree+elements]
}

func checkSum(t *testing.T, sum *Sum, elements, terms int, seed [32]byte, weight field.Element) {
	t.Helper()
	k := randomKey(elements)
	want := slices.Concat(k.S, k.E)
	for range terms {
		seed[31]++
		sum.Add(seed)
		want.AddScaled(slowExpand(elements, seed), weight)
	}
	sum.AddTo(k, weight)
	if !slices.Equal(slices.Concat(k.S, k.E), want) {
		t.Fatalf("the sum of %d keys of %d elements is wrong", terms, elements)
	}
}

func TestSumAgainstSlowExpansion(t *testing.T) {
	for _, elements := range []int{0, 1, 15, 16, 17, 125, 511, 512, 513, 1024, 1025} {
		sum := NewSum(elements) // reused: AddTo must leave it empty
		for _, terms := range []int{1, 0, 16, 17, 18, 21, 35} {
			checkSum(t, sum, elements, terms, [32]byte(randomKey(4).E.Bytes()), stream.Element())
		}
	}
	// The largest table has over 8,000 blocks of keystream.
	for _, elements := range []int{fullElements, 5 * (1 + 24*2351)} {
		checkSum(t, NewSum(elements), elements, 2, [32]byte{1}, 1)
	}
}

// One key over and over drives some counters as high as they can go.
func TestFullSumDoesNotOverflow(t *testing.T) {
	const elements = 100
	sum, k, want := NewSum(elements), NewKey(elements), make(field.Vector, Degree+elements)
	fill := func() {
		for range maxTerms {
			sum.Add([32]byte{7})
		}
	}
	fill()
	sum.AddTo(k, 1)
	want.AddScaled(slowExpand(elements, [32]byte{7}), maxTerms)
	if !slices.Equal(slices.Concat(k.S, k.E), want) {
		t.Error("a full sum is wrong")
	}
	fill()
	defer func() {
		if recover() == nil {
			t.Error("a full sum took another term")
		}
	}()
	sum.Add([32]byte{7})
}

func FuzzSum(f *testing.F) {
	f.Add([]byte("a stream key"), uint16(700), uint8(19), uint64(field.Q-1))
	f.Fuzz(func(t *testing.T, key []byte, elements uint16, terms uint8, weight uint64) {
		var seed [32]byte
		copy(seed[:], key)
		n := int(elements % 2048)
		checkSum(t, NewSum(n), n, int(terms%40), seed, field.Element(weight%field.Q))
	})
}

// BenchmarkSum reports what a server pays for each client, in buckets of two
// sizes, and what a client pays for its own key.
func BenchmarkSum(b *testing.B) {
	for _, c := range []struct {
		name                 string
		sums, terms, clients int
	}{{"Bucket256", 15, 256, 256}, {"Bucket16", 15, 16, 16}, {"Single", 15, 1, 1}, {"Client", 1, 21, 1}} {
		b.Run(c.name, func(b *testing.B) {
			sum, k := NewSum(fullElements), NewKey(fullElements)
			for b.Loop() {
				for range c.sums {
					for i := range c.terms {
						sum.Add([32]byte{byte(i)})
					}
					sum.AddTo(k, field.Q-2)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*c.clients), "µs/client")
		})
	}
}
