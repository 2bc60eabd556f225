package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// minWideRounds is for how many rounds a table stays wide after an overfull round.
	// Without that delay, whoever can overfill the narrow table aborts rounds at will.
	minWideRounds = 120
	// quietRounds is how many rounds in a row must be quiet for the table to halve.
	quietRounds = 10
)

// factoredSizer sizes factored tables. Their capacity is their width, and every
// waiting post is sent.
type factoredSizer struct {
	minWidth       int
	wideRoundsLeft int // rounds until the table may shrink
	quietStreak    int // rounds in a row under a quarter of the limit, up to quietRounds
}

// postLimit returns the most posts that a table of that width is sure to carry.
func postLimit(width int) int { return federation.PostsPerWidth * width }

func (s *factoredSizer) next(v *record.Verdict, own, newest record.Terms) (capacity int, chance uint32) {
	width := newest.Capacity
	// A table wider than usefulWidth has room for posts that nobody could send. That bound
	// only stops growth: a crowd that is thin for one round must not narrow the table.
	usefulWidth := federation.WidthFor(v.Participants)
	s.wideRoundsLeft = max(s.wideRoundsLeft-1, 0)
	switch v.Outcome {
	case record.Overfull: // there is no count to go by
		width, s.wideRoundsLeft, s.quietStreak = max(width, usefulWidth), minWideRounds, 0
	case record.GaveUp, record.TooFew: // the width itself may be what was too much
		width, s.wideRoundsLeft, s.quietStreak = width/2, 0, 0
	case record.Published:
		s.quietStreak = min(s.quietStreak+1, quietRounds)
		if v.Count >= postLimit(width)/4 {
			s.quietStreak = 0
		}
		if s.quietStreak == quietRounds && s.wideRoundsLeft == 0 {
			width, s.quietStreak = width/2, 0
		}
		if v.Count > postLimit(own.Capacity)/2 {
			width = max(width, min(2*own.Capacity, usefulWidth))
		}
	}
	return max(width, s.minWidth), record.Certain
}

func (s *factoredSizer) serialize(c *coder.Coder) {
	coder.Number(c, &s.wideRoundsLeft, 1)
	coder.Number(c, &s.quietStreak, 1)
	c.Require(s.wideRoundsLeft <= minWideRounds && s.quietStreak <= quietRounds)
}
