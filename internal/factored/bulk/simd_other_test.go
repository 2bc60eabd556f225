//go:build !amd64 || purego

package bulk

import (
	"iter"
	"slices"
)

func paths() iter.Seq[string] { return slices.Values([]string{"plain"}) }
