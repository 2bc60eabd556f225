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
