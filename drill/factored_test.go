package drill_test

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/report"
)

// These are the demands on factored tables. The checker has already made sure that a
// published round has every post that it saved or admitted, and convicts every malformed
// submission that it admitted. So where no round aborts, nobody has cost anyone a round.

func noAbort(t *testing.T, d outcome) {
	if len(d.report.Aborted) > 0 {
		t.Errorf("the aborted rounds are %v", d.report.Aborted)
	}
}

// hasRoundOf demands that one round carried a burst.
func hasRoundOf(t *testing.T, d outcome, posts int) {
	if !slices.ContainsFunc(d.report.Rounds, func(r report.Round) bool { return r.Posts >= posts }) {
		t.Errorf("no round has %d posts", posts)
	}
}

// admitted counts the attackers of a kind that ever got receipts.
func admitted(d outcome, kind string) int {
	clients := map[uint32]bool{}
	for _, a := range d.history.Attacks {
		if a.Kind == kind && a.Admitted {
			clients[a.Client] = true
		}
	}
	return len(clients)
}

// fewKilobytes counts all that goes over TCP, handshakes and dropouts too. No client reads.
func fewKilobytes(t *testing.T, d outcome) {
	if r := d.report; r.ClientUp == 0 || r.ClientUp > 9000 || r.ClientDown == 0 || r.ClientDown > 5000 {
		t.Errorf("a client sends %v bytes a round, and receives %v", r.ClientUp, r.ClientDown)
	}
}

func bursts(t *testing.T, d outcome) {
	noAbort(t, d)
	hasRoundOf(t, d, 4000)
}

func surge(t *testing.T, d outcome) {
	noAbort(t, d)
	hasRoundOf(t, d, 4500) // the burst less its dropouts, and the colluders
	if colluders, malformed := admitted(d, "collide"), admitted(d, "one-word"); colluders < 600 || malformed < 40 {
		t.Errorf("only %d colluders and %d senders of malformed factors were admitted", colluders, malformed)
	}
}

func everyone(t *testing.T, d outcome) {
	noAbort(t, d)
	hasRoundOf(t, d, 10000)
}

// widening also demands that a server was killed between the close of a widened round and its publication.
func widening(t *testing.T, d outcome) {
	noAbort(t, d)
	widened := slices.DeleteFunc(slices.Clone(d.history.Rounds), func(r history.Event) bool { return len(r.Posts) < 2000 })
	if len(widened) < 6 {
		t.Errorf("only %d rounds had more posts than a sheet holds", len(widened))
	}
	if !slices.ContainsFunc(d.history.Faults, func(f history.FaultSpan) bool {
		return f.Kind == "kill" && slices.ContainsFunc(widened, func(r history.Event) bool { return r.Closed < f.From && f.From < r.T })
	}) {
		t.Error("no server was killed while such a round was being opened")
	}
}

func harmless(t *testing.T, d outcome) {
	attacks(t, d)
	noAbort(t, d)
}

func noJam(t *testing.T, d outcome) {
	if noAbort(t, d); admitted(d, "blanket") == 0 {
		t.Error("no jammer was admitted")
	}
}

// restart demands that server 3 finished the round that was filling when it was killed,
// from what it had on its own disk.
func restart(t *testing.T, d outcome) {
	r, _ := d.history.Round(d.history.Start.Round + 1)
	if r.Status != history.Published || r.Participants != d.workload.Clients || len(r.Posts) == 0 || !slices.Equal(r.Signers, []int{1, 2, 3, 4, 5}) {
		t.Errorf("round %d is %s, with %d participants and %d posts, and signed by %v", r.Round, r.Status, r.Participants, len(r.Posts), r.Signers)
	}
	repaired := 0.0
	for _, m := range d.measurements {
		if m.Server != nil && m.Server.Number == 3 && m.T > d.history.Faults[0].From && m.T < r.T+d.workload.PeriodS/3 {
			repaired += m.Server.Repaired
		}
	}
	if repaired > 0 {
		t.Errorf("server 3 had to fetch %v submissions again", repaired)
	}
}
