package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A SerialRange is the serial numbers from First to Last. It is empty if First is greater.
type SerialRange struct {
	First int `json:"first"`
	Last  int `json:"last"`
}

// Serials is a set of invitations' serial numbers: ascending ranges, none of them
// empty, with a gap between any two. A Serials is never changed in place.
type Serials []SerialRange

// With returns the set with a range added.
func (s Serials) With(added SerialRange) (union Serials) {
	if added.First > added.Last {
		return s
	}
	for _, span := range s {
		if span.Last+1 < added.First || added.Last+1 < span.First {
			union = append(union, span)
		} else {
			added = SerialRange{min(span.First, added.First), max(span.Last, added.Last)}
		}
	}
	union = append(union, added)
	slices.SortFunc(union, func(a, b SerialRange) int { return cmp.Compare(a.First, b.First) })
	return union
}

func (s Serials) has(serial int) bool {
	i, _ := slices.BinarySearchFunc(s, serial, func(span SerialRange, serial int) int {
		return cmp.Compare(span.Last, serial)
	})
	return i < len(s) && s[i].First <= serial
}

// String is like "101 to 500, 601 to 700".
func (s Serials) String() string {
	var spans []string
	for _, span := range s {
		spans = append(spans, fmt.Sprintf("%d to %d", span.First, span.Last))
	}
	return strings.Join(spans, ", ")
}

func (s *Serials) walk(c *coder.Coder) {
	least := 1
	coder.List(c, (*[]SerialRange)(s), federation.MaxQuota/2, 8, func(span *SerialRange) {
		coder.Number(c, &span.First, 4)
		coder.Number(c, &span.Last, 4)
		c.Require(least <= span.First && span.First <= span.Last && span.Last <= federation.MaxQuota)
		least = span.Last + 2
	})
}
