package session

import "time"

// A Time is one reading of the machine's two clocks.
type Time struct {
	Monotonic time.Time // cannot be set, and may stop while the machine sleeps
	Wall      time.Time // the date and time, with no monotonic reading

	// Slept is for how long Monotonic has stood still in all, or less. It is zero if the system does not say.
	Slept time.Duration
}

// A clock knows the time of this step, and works out when the next step is due. Unless they
// say otherwise, the times in this package are monotonic, and need no correcting.
type clock struct {
	*timing

	now       time.Time     // when this step began
	wall      time.Time     // the machine's date and time at now
	offset    time.Duration // the federation's time less the machine's, as clockSync finds it
	slip      time.Duration // how far wall has moved against now, since the offset was last doubted for that
	slept     time.Duration // the most that a Time has said
	wakeAt    time.Time     // the earliest time that a rule of this step waits for
	resumedAt time.Time     // when the client last found that it had slept, or been frozen
}

// advance begins a step. It reports whether the machine has slept, or its clock has been set.
func (c *clock) advance(t Time) (jumped bool) {
	step := t.Wall.Sub(c.wall) - t.Monotonic.Sub(c.now)
	slept := max(t.Slept-c.slept, 0)
	c.slept += slept
	if jumped = max(step.Abs(), slept) > c.longTimeout; jumped {
		c.slip = 0
		if c.long { // the clock was set back by what it lacks of the sleep, and between visits no server can say so
			c.offset -= min(step-slept.Truncate(time.Second), 0)
		}
	} else {
		c.slip += step
	}
	if jumped || t.Monotonic.Sub(c.wakeAt) > c.longTimeout {
		c.resumedAt = t.Monotonic
	}
	c.now, c.wall = t.Monotonic, t.Wall
	return jumped
}

// excuseUntil keeps a step's own work, such as a write to a slow disk, from looking like a sleep.
// More than a period of it is as bad as one.
func (c *clock) excuseUntil(t time.Time) {
	if t.After(c.wakeAt) && t.Sub(c.now) <= c.period {
		c.wakeAt = t
	}
}

// due reports whether t has come. If not, it asks for a step at t.
func (c *clock) due(t time.Time) bool {
	if !c.now.Before(t) {
		return true
	}
	if t.Before(c.wakeAt) {
		c.wakeAt = t
	}
	return false
}

// stepAgain asks for another step at once.
func (c *clock) stepAgain() { c.wakeAt = c.now }

// after returns the time d from now.
func (c *clock) after(d time.Duration) time.Time { return c.now.Add(d) }

// local returns the monotonic time at which the federation's time will be t.
func (c *clock) local(t time.Time) time.Time { return c.now.Add(t.Sub(c.wall.Add(c.offset))) }
