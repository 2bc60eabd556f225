//go:build !purego

package bulk

import "iter"

// paths takes each path that this processor has, in turn.
func paths() iter.Seq[string] {
	return func(yield func(string) bool) {
		avx2, gfni := useAVX2, useGFNI
		defer func() { useAVX2, useGFNI = avx2, gfni }()
		if useGFNI && !yield("GFNI") {
			return
		}
		if useGFNI = false; useAVX2 && !yield("AVX2") {
			return
		}
		useAVX2 = false
		yield("plain")
	}
}
