package federation

import (
	"fmt"
	"net/netip"
	"strings"
	"time"
)

// LeastPeriod is the shortest period that is safe beside two lying servers. They can hold up the
// log for seconds, and a client needs seconds to try a third server, however short the period.
const LeastPeriod = 20 * time.Second

// CheckPeriod refuses a period under [LeastPeriod], unless the servers are all on one machine, as
// in a rehearsal. It is for those who choose a period. A federation that has a shorter one is still valid.
func CheckPeriod(period time.Duration, servers ...ServerCard) error {
	for _, s := range servers {
		if period < LeastPeriod && !isLoopback(s.ClientAddress) {
			return fmt.Errorf("at a period of %v, two lying servers could abort rounds and keep sources out of them: choose %v or more",
				period, LeastPeriod)
		}
	}
	return nil
}

func isLoopback(address string) bool {
	a, _ := netip.ParseAddrPort(address) // a name gives the zero address, which is not a loopback one
	return a.Addr().IsLoopback() || strings.HasPrefix(address, "localhost:")
}

// The longest periods, with factored tables and with whole ones.
const MaxPeriod, maxWholePeriod = 24 * time.Hour, time.Hour

// MaxPace is the longest [Federation.Pace] with factored tables.
const MaxPace = 30 * time.Second

// Pace returns the time of which each wait of a client or a server is a share. So a longer period makes nobody wait longer.
// A whole table needs much of its round to upload, so its pace is the period.
func (f *Federation) Pace() time.Duration {
	if f.Tables == Whole {
		return f.Period
	}
	return min(f.Period, MaxPace)
}

// Long reports whether rounds are so long that a client visits each, and hangs up in between.
func (f *Federation) Long() bool { return f.Period > 2*f.Pace() }

// Patience returns how long servers wait for each other after a deadline, before they let the round go.
func (f *Federation) Patience() time.Duration { return max(min(f.Period, 2*f.Pace()), f.Period/128) }

// WithinAnHour cuts a number of rounds down to those of an hour, or to one, unless the pace is the period.
func (f *Federation) WithinAnHour(rounds uint64) uint64 {
	if f.Pace() == f.Period {
		return rounds
	}
	return min(rounds, uint64(max(time.Hour/f.Period, 1)))
}

// Lag returns 1 or 2. Every client that takes part in round N has the record of round N less that.
func (f *Federation) Lag() uint64 { return f.WithinAnHour(2) }
