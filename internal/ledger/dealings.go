package ledger

import (
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// A dealing stands if five servers passed the admitted item that brought it. Three honest servers then have
// its roots, so three passes admit a bare claim under it. See "Standing dealings" in docs/protocol/ledger.md.

// A Dealing is what the ledger knows of a dealing. The zero Dealing is none.
type Dealing struct {
	Hash  [32]byte
	First uint64 // the round that admitted it
}

// lastDealings are the two newest of a lease, the newest first. The older may count for the earlier open round.
type lastDealings [2]Dealing

// add takes a dealing of an open round. So at most one of the two is newer.
func (last *lastDealings) add(d Dealing) {
	if last[1] = d; d.First > last[0].First {
		last[0], last[1] = d, last[0]
	}
}

// Rootless says that the server lacks a dealing that stands for an open round, and that its peers could not
// repair it. A root has five holders, so three honest servers say so if it is gone. The round then ends every dealing.
type Rootless struct{ Round uint64 }

func (Rootless) kind() uint8 { return 16 }

func (e Rootless) serialize(c *coder.Coder) Statement { c.Uint64(&e.Round); return e }

func (e Rootless) check(l *Ledger, from int) error {
	r := l.unclosedRound(e.Round)
	return effectIf(r != nil && !r.closeVotes.rootless.has(from))
}

func (e Rootless) apply(l *Ledger, from int) {
	l.unclosedRound(e.Round).closeVotes.rootless |= setOf(from)
}

// StandingDealing returns the dealing under which a client may send a bare claim in a round that has not
// closed. For a round without terms it goes by the rounds that are final so far.
func (l *Ledger) StandingDealing(client uint32, round uint64) (d Dealing, stands bool) {
	if !l.isLeased(client) || len(l.rounds) == 0 || round < l.NextToClose() {
		return Dealing{}, false
	}
	return l.standingIn(round, &l.recentOf(client).dealings)
}

func (l *Ledger) standingIn(round uint64, last *lastDealings) (d Dealing, stands bool) {
	if d = last[0]; d.First > round {
		d = last[1]
	}
	r := l.rounds[min(round-l.firstRound, uint64(len(l.rounds)-1))]
	if d.First <= r.dealingsEnded || round-d.First >= uint64(submission.Life(l.fed.Period)) {
		return Dealing{}, false
	}
	return d, true
}

// standingOf returns those of a client's dealings that stand for any round that has not closed.
func (l *Ledger) standingOf(last *lastDealings) (standing lastDealings) {
	for round := range uint64(min(len(standing), len(l.rounds))) {
		if d, stands := l.standingIn(l.NextToClose()+round, last); stands && d != standing[0] {
			standing.add(d)
		}
	}
	return standing
}

// Stands reports whether a dealing stands for any round that has not closed. One that has ceased to never
// does again.
func (l *Ledger) Stands(client uint32, dealing [32]byte) bool {
	if !l.isLeased(client) {
		return false
	}
	standing := l.standingOf(&l.recentOf(client).dealings)
	return dealing != [32]byte{} && (standing[0].Hash == dealing || standing[1].Hash == dealing)
}

// A ClientsDealing is a dealing with its client's number.
type ClientsDealing struct {
	Client uint32
	Dealing
}

// numbersPerScan keeps a caller of [Ledger.StandingDealings] from holding up the log for more than a millisecond or two.
const numbersPerScan = 16 * pageSize

// StandingDealings returns each dealing that [Ledger.Stands], of some of the numbers above after. The
// caller begins with 0, and goes on with next until that is 0 again.
func (l *Ledger) StandingDealings(after uint32) (standing []ClientsDealing, next uint32) {
	for next = after; next < l.leases.size; next++ {
		if next == after+numbersPerScan {
			return standing, next
		}
		if r := l.recentOf(next + 1); r != &nothingRecent {
			for _, d := range l.standingOf(&r.dealings) {
				if d.First != 0 {
					standing = append(standing, ClientsDealing{r.number, d})
				}
			}
		}
	}
	return standing, 0
}
