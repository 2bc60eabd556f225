package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// What a server's metrics can accuse another of.
const (
	falseShare  = "share"
	signedTwice = "signed-twice-or-lost-disk"
)

// namesOnlyLiars: a server that has not been hostile is never named as a liar, whatever else
// happens to it or its clients do. The exception is signing twice, after it lost its disk.
func (c *checker) namesOnlyLiars() {
	for _, m := range c.measurements {
		if m.Server == nil {
			continue
		}
		for _, lie := range m.Server.Accusations {
			causes := workload.Hostile
			if lie.About == signedTwice {
				causes = []string{"obstruct", "bloat", "wipe", "rollback"}
			}
			if !slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
				return f.Server == lie.Server && f.From < m.T+clockSlack && slices.Contains(causes, f.Kind)
			}) {
				c.fail("server %d named server %d, which was honest, for its %s",
					m.Server.Number, lie.Server, lie.About)
			}
		}
	}
}

// namesLiars: a server that lies through the end of a round is named, for its shares, by every
// server that is well. So is one that obstructs for long, for signing twice.
func (c *checker) namesLiars() {
	named := map[int][]history.Accusation{} // by accuser, for each that was sampled
	for _, m := range c.measurements {
		if s := m.Server; s != nil {
			named[s.Number] = append(named[s.Number], s.Accusations...)
		}
	}
	for _, f := range c.Faults {
		since := f.From - c.Start.T
		for accuser, lies := range inKeyOrder(named) {
			namedFor := func(about string) bool {
				return slices.Contains(lies, history.Accusation{Server: f.Server, About: about})
			}
			if c.sawObstruct(f, accuser) && !namedFor(signedTwice) {
				c.fail("server %d did not name server %d, which obstructed from %.1f s of the run",
					accuser, f.Server, since)
			}
			sawLie := func(r history.Event) bool { return c.sawLie(f, accuser, r) }
			if slices.ContainsFunc(c.runRounds, sawLie) && !namedFor(falseShare) {
				c.fail("server %d did not name server %d, which lied from %.1f s of the run", accuser, f.Server, since)
			}
		}
	}
}

// sawObstruct reports whether the accuser must have seen the faulty server sign twice: the
// server obstructed for 30 s, which is several turns as proposer, and neither had another fault.
func (c *checker) sawObstruct(fault history.FaultSpan, accuser int) bool {
	from, to := fault.From-RecoveryGrace, fault.From+30
	return fault.Kind == "obstruct" && accuser != fault.Server && to < min(fault.To, c.End.T) &&
		!slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
			return from < f.To && f.From < to && (f.Server == accuser || f.Server == fault.Server && f != fault)
		})
}

// sawLie reports whether the faulty server's false shares of a round must have reached the
// accuser: neither had another fault, and the run went on for long enough to tell.
// A drill's liar never lies to a server with which it colludes at any time.
func (c *checker) sawLie(fault history.FaultSpan, accuser int, r history.Event) bool {
	from, to := c.windowStart(r)-RecoveryGrace, r.T+c.w.PeriodS/2
	lied := fault.Kind == "lie" && fault.From < r.Closed-clockSlack && r.T < fault.To &&
		!slices.Contains(c.w.Colluders(fault.Server), accuser)
	return lied && r.Status == history.Published && to < c.End.T &&
		!slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
			ofAccuser, ofLiar := f.Server == accuser, f.Server == fault.Server && f != fault
			return from < f.To && (ofAccuser && f.From < to || ofLiar && f.From < r.T)
		})
}
