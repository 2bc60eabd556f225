package outbox

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"time"
)

// This file has the ways in which a post is held back or cancelled
// (docs/protocol/client.md, "Delaying and cancelling a post"). They change only which
// post Take returns, so none of them can show on the wire.

// A Level is the smallest crowd in which a post may go. There are only a few,
// because a number of one's own would mark every post that waited for it.
type Level uint8

// The levels. The zero Level is the default.
const (
	Hundred Level = iota
	Thousand
	TenThousand
	AnyCrowd
)

var minCrowds = []uint16{Hundred: 100, Thousand: 1000, TenThousand: 10000, AnyCrowd: 0}

// Least returns the number of members that a level asks for.
func (l Level) Least() int { return int(minCrowds[l]) }

// LevelOf returns the level that asks for that many members.
func LevelOf(members int) (Level, error) {
	for l, n := range minCrowds {
		if int(n) == members {
			return Level(l), nil
		}
	}
	return 0, errLevel
}

var errLevel = errors.New("the smallest crowd must be 0, 100, 1000 or 10000")

// Guards say what a post waits for. The zero value has both guards on.
type Guards struct {
	Crowd  Level
	NoWait bool // it may go before the newcomer's wait is over
}

// Guards returns what the post waits for.
func (p *Post) Guards() Guards {
	level, _ := LevelOf(int(p.minCrowd)) // Add and Parse take no other number
	return Guards{level, p.hasNewcomerWait == 0}
}

// MarkFound marks the posts that are here now, when the client has started or woken. Their owner
// may want to cancel them, so they stay out of each round that is [NextRound.InGrace].
func (o *Outbox) MarkFound() {
	for i := range o.slots {
		o.slots[i].found = uint8(lessOrEqual(1, o.slots[i].ID))
	}
}

// Found reports whether [Outbox.MarkFound] has marked the post.
func (p *Post) Found() bool { return p.found == 1 }

// A forecast is the crowd to expect in a round. It is the crowd in the newest record that
// everyone who takes part has. A client's entry decides whether
// the client has a newer record, and could use that to sort its suspects into two rounds.
type forecast struct{ round, crowd uint64 }

func (o *Outbox) forecast(round uint64) uint64 {
	if f := o.forecasts[round%2]; f.round == round {
		return f.crowd
	}
	return 0
}

// held returns 1 if a guard keeps p out of a round.
func (o *Outbox) held(p *Post, round uint64) int {
	return lessOrEqual(o.forecast(round)+1, uint64(p.minCrowd)) |
		int(p.hasNewcomerWait)&lessOrEqual(round+1, o.waitEnd(round))
}

// Errors of [Outbox.Cancel].
var (
	ErrNoSuchPost = errors.New("that post is no longer waiting")
	ErrTooLate    = errors.New("too late: the post's round has begun, and it will be published unless that round fails; it will not be sent again")
)

// Cancel keeps a post out of every round whose cut-off is after now. A round
// whose cut-off has passed takes the post all the same, even if the client has yet to build its
// submission. Otherwise the time of an upload would show whose post it was.
func (o *Outbox) Cancel(id uint64, now time.Time) error {
	for i := range o.length() {
		if p := &o.slots[i]; p.ID == id {
			if p.sent == 1 {
				p.cancelledAt = 1 // before every cut-off, however late its round is settled
				return ErrTooLate
			}
			p.cancelledAt = cmp.Or(p.cancelledAt, max(milliseconds(now), 1))
			return nil
		}
	}
	return ErrNoSuchPost
}

// Sent reports whether the post is in a round that is not settled.
func (p *Post) Sent() bool { return p.sent == 1 }

// IsIn reports whether the post was sent in that round.
func (p *Post) IsIn(round uint64) bool { return p.Sent() && p.round == round }

// Cancelling reports whether [Outbox.Cancel] has been called for the post.
func (p *Post) Cancelling() bool { return p.cancelledAt != 0 }

// cancelledBefore returns 1 if p was cancelled before the cut-off. A time still to come
// counts too, for then the clock has been set back.
func (p *Post) cancelledBefore(cutOff, now uint64) int {
	return lessOrEqual(1, p.cancelledAt) &^ (lessOrEqual(cutOff, p.cancelledAt) & lessOrEqual(p.cancelledAt, now))
}

// Sweep overwrites the cancelled posts that are in no round, and returns their IDs, with zeros for
// the other slots. The posts are gone for good once the next snapshot is on disk.
func (o *Outbox) Sweep() (ids [Slots]uint64) {
	var none Post
	var gaps [Slots]int // how far each post must move up
	removed := 0
	for i := range o.slots {
		p := &o.slots[i]
		selected := lessOrEqual(1, p.cancelledAt) &^ int(p.sent)
		ids[i] = p.ID & -uint64(selected)
		p.setIf(selected, &none)
		gaps[i] = removed & -lessOrEqual(1, p.ID)
		removed += selected
	}
	// Each post moves by one bit of its gap at a time, the lowest first. Two posts
	// never meet, because their gaps differ by less than their places do.
	for bit := 0; 1<<bit < Slots; bit++ {
		for from, to := 1<<bit, 0; from < Slots; from, to = from+1, to+1 {
			move := gaps[from] >> bit & 1
			o.slots[to].setIf(move, &o.slots[from])
			o.slots[from].setIf(move, &none)
			gaps[to], gaps[from] = subtle.ConstantTimeSelect(move, gaps[from], gaps[to]), gaps[from]&(move-1)
		}
	}
	return ids
}
