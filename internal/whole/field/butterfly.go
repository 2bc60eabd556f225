package field

// Butterflies is one stage of a number-theoretic transform. With x the first half
// of src and y the second, it sets dst[2i] = x[i] + roots[i]·y[i] and
// dst[2i+1] = x[i] − roots[i]·y[i]. The vectors must not overlap.
func Butterflies(dst, src, roots Vector) {
	low, high := src[:len(roots)], src[len(roots):]
	sameLength(high, roots)
	sameLength(dst, src)
	for i := butterfliesSIMD(low, high, dst, roots); i < len(roots); i++ {
		x, y := low[i], Mul(high[i], roots[i])
		dst[2*i], dst[2*i+1] = Add(x, y), Sub(x, y)
	}
}

// UndoButterflies is the inverse of Butterflies, given the inverses of its roots,
// except that every element comes out doubled.
func UndoButterflies(dst, src, inverseRoots Vector) {
	low, high := dst[:len(inverseRoots)], dst[len(inverseRoots):]
	sameLength(high, inverseRoots)
	sameLength(dst, src)
	for i := undoButterfliesSIMD(low, high, src, inverseRoots); i < len(inverseRoots); i++ {
		x, y := src[2*i], src[2*i+1]
		low[i], high[i] = Add(x, y), Mul(Sub(x, y), inverseRoots[i])
	}
}
