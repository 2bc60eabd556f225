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
	for _, serialRange := range s {
		if serialRange.Last+1 < added.First || added.Last+1 < serialRange.First {
			union = append(union, serialRange)
		} else {
			added = SerialRange{min(serialRange.First, added.First), max(serialRange.Last, added.Last)}
		}
	}
	union = append(union, added)
	slices.SortFunc(union, func(a, b SerialRange) int { return cmp.Compare(a.First, b.First) })
	return union
}

func (s Serials) has(serial int) bool {
	i, _ := slices.BinarySearchFunc(s, serial, func(serialRange SerialRange, serial int) int {
		return cmp.Compare(serialRange.Last, serial)
	})
	return i < len(s) && s[i].First <= serial
}

// String is like "101 to 500, 601 to 700".
func (s Serials) String() string {
	var ranges []string
	for _, serialRange := range s {
		ranges = append(ranges, fmt.Sprintf("%d to %d", serialRange.First, serialRange.Last))
	}
	return strings.Join(ranges, ", ")
}

func (s *Serials) serialize(c *coder.Coder) {
	least := 1
	coder.List(c, (*[]SerialRange)(s), federation.MaxQuota/2, 8, func(serialRange *SerialRange) {
		coder.Number(c, &serialRange.First, 4)
		coder.Number(c, &serialRange.Last, 4)
		c.Require(least <= serialRange.First && serialRange.First <= serialRange.Last && serialRange.Last <= federation.MaxQuota)
		least = serialRange.Last + 2
	})
}
