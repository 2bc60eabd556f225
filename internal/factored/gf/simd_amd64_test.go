//go:build !purego

package gf

import (
	"fmt"
	"iter"
)

// paths takes each path that this processor has, in turn.
func paths() iter.Seq[string] {
	return func(yield func(string) bool) {
		blocks, clmul := aesBlocks, useCLMUL
		defer func() { aesBlocks, useCLMUL = blocks, clmul }()
		for ; aesBlocks > 0; aesBlocks /= 2 {
			if !yield(fmt.Sprint(128*aesBlocks, "bits")) {
				return
			}
		}
		useCLMUL = false
		yield(plain)
	}
}
