package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// stayRounds is for how many rounds a table stays wide after an overfull one.
	// Without it, whoever can overfill the narrow table aborts rounds at will.
	stayRounds = 120
	// quietRounds is how many rounds in a row must be quiet for the table to halve.
	quietRounds = 10
)

// factoredSizer sizes factored tables. Their capacity is their width, and every
// waiting post is sent.
type factoredSizer struct {
	least int
	stay  int // rounds until the table may shrink
	quiet int // rounds in a row under a quarter of the limit, up to quietRounds
}

func limit(width int) int { return federation.PostsPerWidth * width }

func (s *factoredSizer) next(v *record.Verdict, own, newest record.Terms) (capacity int, chance uint32) {
	width := newest.Capacity
	// A wider table than this has room for posts that nobody could send. It only
	// stops growth: a crowd that is thin for one round must not narrow the table.
	most := federation.WidthFor(v.Participants)
	s.stay = max(s.stay-1, 0)
	switch v.Outcome {
	case record.Overfull: // there is no count to go by
		width, s.stay, s.quiet = max(width, most), stayRounds, 0
	case record.GaveUp, record.TooFew: // the width itself may be what was too much
		width, s.stay, s.quiet = width/2, 0, 0
	case record.Published:
		if s.quiet = min(s.quiet+1, quietRounds); v.Count >= limit(width)/4 {
			s.quiet = 0
		}
		if s.quiet == quietRounds && s.stay == 0 {
			width, s.quiet = width/2, 0
		}
		if v.Count > limit(own.Capacity)/2 {
			width = max(width, min(2*own.Capacity, most))
		}
	}
	return max(width, s.least), record.Certain
}

func (s *factoredSizer) walk(c *coder.Coder) {
	coder.Number(c, &s.stay, 1)
	coder.Number(c, &s.quiet, 1)
	c.Require(s.stay <= stayRounds && s.quiet <= quietRounds)
}
