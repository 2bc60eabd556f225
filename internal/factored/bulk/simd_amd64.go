//go:build !purego

//lint:file-ignore U1000 the linter does not see that the assembly reads the tables

package bulk

import (
	"golang.org/x/sys/cpu"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

var (
	useAVX2 = cpu.X86.HasAVX2
	// useGFNI holds from Intel's Ice Lake and AMD's Zen 4 on.
	useGFNI = useAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512GFNI
)

// matrix returns a map that is linear over bits, in the form that GF2P8AFFINEQB takes: byte 7−i
// says which bits add up to bit i.
func matrix(f func(byte) byte) (m uint64) {
	for from := range 8 {
		image := f(1 << from)
		for to := range 8 {
			m |= uint64(image>>to&1) << (8*(7-to) + from)
		}
	}
	return m
}

// shuffle returns a map of nibbles, in the form that PSHUFB takes.
func shuffle(f func(byte) byte) (images [16]byte) {
	for n := range images {
		images[n] = f(byte(n))
	}
	return images
}

// forEachFactor returns, for each byte c, the form of the map from b to c·f(b).
func forEachFactor[T any](form func(func(byte) byte) T, f func(byte) byte) (forms [256]T) {
	for c := range forms {
		forms[c] = form(func(b byte) byte { return gf.Mul(byte(c), f(b)) })
	}
	return forms
}

var (
	matrices     = forEachFactor(matrix, func(b byte) byte { return b })
	lowShuffles  = forEachFactor(shuffle, func(n byte) byte { return n })
	highShuffles = forEachFactor(shuffle, func(n byte) byte { return n << 4 })
)

// toAES maps a byte into the field of AES, in which GF2P8MULB multiplies. It puts x + 1, which is a
// root of our modulus there, for x. So it is its own inverse.
func toAES(b byte) (image byte) {
	for bit := 7; bit >= 0; bit-- {
		image ^= image<<1 ^ b>>bit&1
	}
	return image
}

var toAESMatrix = matrix(toAES)

func addWeightedSIMD(dst []byte, lists [][]byte, weights []byte) (done bool) {
	switch {
	case !useAVX2 || len(dst) < 64 || len(lists) == 0:
		return false
	case useGFNI:
		addWeightedGFNI(dst, lists, &weights[0])
	default:
		addWeightedAVX2(dst, lists, &weights[0])
	}
	return true
}

// spreadSIMD does the work of Spread for the first done bytes of each plane.
func spreadSIMD(dst []byte, planes *[4][]byte, weights *[4]byte) (done int) {
	switch done = len(dst) / 64 * 8; {
	case !useAVX2 || done == 0:
		return 0
	case useGFNI:
		spreadAVX512(&dst[0], planes, weights, done)
	default:
		spreadAVX2(&dst[0], planes, weights, done)
	}
	return done
}

func shiftBitsSIMD(dst, src []byte, by int) (done bool) {
	if !useAVX2 || len(dst) < 16 {
		return false
	}
	shiftBitsAVX2(dst, &src[0], by>>3, &shiftShuffles[by&7])
	return true
}

// shiftShuffles has what shifted has, for low nibbles and for high ones.
var shiftShuffles = func() (shuffles [8][2][16]byte) {
	for by := range shuffles {
		for half := range 2 {
			shuffles[by][half] = shuffle(func(n byte) byte { return shifted[by][n<<(4*half)] })
		}
	}
	return shuffles
}()

// dotSIMD does the work of Dot for the first done bytes.
func dotSIMD(elements []gf.Element, bytes []byte) (done int, sum gf.Element) {
	switch done = len(bytes) &^ 7; {
	case !useAVX2 || done == 0:
		return 0, 0
	case useGFNI:
		return done, dotGFNI(&elements[0], &bytes[0], done)
	}
	low, high := dotAVX2(&elements[0], &bytes[0], done)
	return done, low ^ high.Scale(16)
}

// These need a list, and 64 bytes of dst.
//
//go:noescape
func addWeightedGFNI(dst []byte, lists [][]byte, weights *byte)

//go:noescape
func addWeightedAVX2(dst []byte, lists [][]byte, weights *byte)

// These take n bytes of each plane, a positive multiple of 8.
//
//go:noescape
func spreadAVX512(dst *byte, planes *[4][]byte, weights *[4]byte, n int)

//go:noescape
func spreadAVX2(dst *byte, planes *[4][]byte, weights *[4]byte, n int)

// shiftBitsAVX2 needs 16 bytes of dst. It moves whole bytes, and changes each by the shuffles.
//
//go:noescape
func shiftBitsAVX2(dst []byte, src *byte, by int, shuffles *[2][16]byte)

// dotGFNI needs n to be a positive multiple of 8.
//
//go:noescape
func dotGFNI(elements *gf.Element, bytes *byte, n int) gf.Element

// dotAVX2 needs the same. It returns one sum for the low nibbles of the elements' bytes, and one
// for the high nibbles.
//
//go:noescape
func dotAVX2(elements *gf.Element, bytes *byte, n int) (low, high gf.Element)
