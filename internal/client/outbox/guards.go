package outbox

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"time"
)

// This file has the ways in which a post is held back or called back
// (docs/protocol.md, "Holding and cancelling a post"). They change only which
// post Take returns, so none of them can show on the wire.

// A Level is the smallest crowd in which a post may go. There are only a few,
// because a number of one's own would mark every post that waited for it.
type Level uint8

// The levels. The zero one is the default.
const (
	Hundred Level = iota
	Thousand
	TenThousand
	AnyCrowd
)

var least = []uint16{Hundred: 100, Thousand: 1000, TenThousand: 10000, AnyCrowd: 0}

// Least returns the number of members that a level asks for.
func (l Level) Least() int { return int(least[l]) }

// LevelOf returns the level that asks for that many members.
func LevelOf(members int) (Level, error) {
	for l, n := range least {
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
	level, _ := LevelOf(int(p.least)) // Add and Parse take no other number
	return Guards{level, p.waits == 0}
}

// A newcomer waits for this many rounds, at least and at most.
const MinWait, MaxWait = 10, 120

// Start draws the newcomer's wait from 64 random bits. It is called once, when
// the client starts. The wait is counted in round numbers from the first turn
// after that, so no lost connection can stretch it or begin it again.
func (o *Outbox) Start(random uint64) {
	o.wait, o.first = MinWait+random%(MaxWait-MinWait+1), 0
}

// Wait returns how many more rounds the newcomer's wait lasts.
func (o *Outbox) Wait() int {
	if o.first == 0 {
		return int(o.wait)
	}
	return int(max(o.first+o.wait, o.unused) - o.unused)
}

// A forecast is the crowd to expect in a round: that of the record that carried
// its terms. Everyone who takes part has that record. Whether they have a newer
// one is for their entry to decide, which could so sort its suspects into two rounds.
type forecast struct{ round, crowd uint64 }

func (o *Outbox) forecast(round uint64) uint64 {
	if f := o.forecasts[round%2]; f.round == round {
		return f.crowd
	}
	return 0
}

// held returns 1 if a guard keeps p out of a round.
func (o *Outbox) held(p *Post, round uint64) int {
	return atMost(o.forecast(round)+1, uint64(p.least)) | int(p.waits)&atMost(round+1, o.first+o.wait)
}

// Errors of [Outbox.Cancel].
var (
	ErrNoSuchPost = errors.New("that post is no longer waiting")
	ErrTooLate    = errors.New("too late: the post has left, and will be published unless its round fails; it will not be sent again")
)

// Cancel keeps a post out of every round whose cut-off is after now. A round
// whose cut-off has passed takes it all the same, even if the client's turn is
// still to come. Otherwise the moment of an upload would show whose post it was.
func (o *Outbox) Cancel(id uint64, now time.Time) error {
	for i := range o.length() {
		if p := &o.slots[i]; p.ID == id {
			if p.sent == 1 {
				p.cancelled = 1 // before every cut-off, however late its round is settled
				return ErrTooLate
			}
			p.cancelled = cmp.Or(p.cancelled, max(milliseconds(now), 1))
			return nil
		}
	}
	return ErrNoSuchPost
}

// Sent reports whether the post is in a round that is not settled.
func (p *Post) Sent() bool { return p.sent == 1 }

// Cancelling reports whether [Outbox.Cancel] has been called for the post.
func (p *Post) Cancelling() bool { return p.cancelled != 0 }

// withdrawn returns 1 if p was cancelled before the cut-off. A time still to come
// counts too, for then the clock has been set back.
func (p *Post) withdrawn(cutOff, now uint64) int {
	return atMost(1, p.cancelled) &^ (atMost(cutOff, p.cancelled) & atMost(p.cancelled, now))
}

// Sweep overwrites the cancelled posts that are in no round, and returns their IDs
// among zeros. They are gone for good once the next image is on disk.
func (o *Outbox) Sweep() (ids [Slots]uint64) {
	var none Post
	var gaps [Slots]int // how far each post must move up
	gone := 0
	for i := range o.slots {
		p := &o.slots[i]
		this := atMost(1, p.cancelled) &^ int(p.sent)
		ids[i] = p.ID & -uint64(this)
		p.setIf(this, &none)
		gaps[i] = gone & -atMost(1, p.ID)
		gone += this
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
