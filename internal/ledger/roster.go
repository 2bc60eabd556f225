package ledger

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// Roster says that its sender, the entry, has packed these items into a batch.
type Roster struct{ batch.Roster }

// A Batch is what the ledger knows of a batch.
type Batch struct {
	Entry           int
	Hash            [32]byte
	Items, Dealings int           // how many it has
	Roster          *batch.Roster // nil once the round has closed
}

func (l *Ledger) batchOf(entry int, roster *batch.Roster) Batch {
	b := Batch{Entry: entry, Hash: roster.Hash(l.fed.ID(), entry), Items: len(roster.Items), Roster: roster}
	for i := range roster.Items {
		if !roster.Items[i].Bare() {
			b.Dealings++
		}
	}
	return b
}

// An entry's quota for a round is counted in items. An honest entry names each number once, and sends
// five rosters a second beside its full ones.
const (
	rosterCharge     = 64 // is added to each roster's items, and pays for seven answers
	rostersPerSecond = 8
	// quotaSlack is for how long the log can stand still, with the ledger's time, while an entry goes on packing.
	quotaSlack = time.Minute
)

// rosterQuota returns how much each entry may have spent on r by now.
func (l *Ledger) rosterQuota(r *round) uint64 {
	seconds := max(l.now.Unix()-r.openedAt.Unix(), 0) + int64(quotaSlack/time.Second)
	crowd := uint64(min(l.leases.size, record.MaxCrowd))
	rosters := uint64(seconds)*rostersPerSecond + crowd/(batch.MaxItems/2)
	if l.fed.Long() { // each roster has a client, or a contribution
		rosters = min(rosters, crowd+uint64(2*quotaSlack/time.Second)*rostersPerSecond)
	}
	return crowd + rosters*rosterCharge
}

func (Roster) kind() uint8 { return 1 }

func (e Roster) serialize(c *coder.Coder) Statement { e.Serialize(c); return e }

func (e Roster) check(l *Ledger, from int) error {
	r := l.unclosedRound(e.Round)
	isLive := func(item batch.Item) bool { return l.isLive(r, e.Round, from, &item) }
	switch named, allowed := l.Allowance(e.Round, from); {
	case r == nil || !slices.ContainsFunc(e.Items, isLive) || r.tallyOf[e.Hash(l.fed.ID(), from)] != nil:
		return errNoEffect
	case r.spentOnRosters[from-1] >= l.rosterQuota(r) || named >= allowed:
		return errRateLimited
	}
	return nil
}

// isLive reports whether an item that entry names now could be admitted. Otherwise it is void, for good.
func (l *Ledger) isLive(r *round, number uint64, entry int, item *batch.Item) bool {
	if !l.wants(r, number, item.Client) {
		return false
	}
	if server, ok := submission.ContributorOf(item.Client); ok {
		return server == entry && !item.Bare()
	}
	if int(item.Client) <= len(r.namedBy) && serverSet(r.namedBy[item.Client-1]).has(entry) {
		return false
	}
	_, stands := l.StandingDealing(item.Client, number)
	return stands || !item.Bare()
}

func (e Roster) apply(l *Ledger, from int) {
	r := l.unclosedRound(e.Round)
	r.namedBy = append(r.namedBy, make([]byte, max(int(l.leases.size)-len(r.namedBy), 0))...)
	t := r.addTally(l.batchOf(from, &e.Roster))
	t.servedBefore = l.served
	contributes := false
	for place := range e.Items {
		switch item := &e.Items[place]; {
		case !l.isLive(r, e.Round, from, item):
			t.passes[place] = voidItem
		case l.isLeased(item.Client):
			r.namedBy[item.Client-1] |= byte(setOf(from))
		case contributes: // it may be named again, but only at the price of a roster
			t.passes[place] = voidItem
		default:
			contributes = true
		}
	}
}
