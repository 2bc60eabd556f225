package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// timing is every wait of a client (docs/protocol.md, "The client"). It follows
// from the period and the kind of table, and no other rule asks which kind that is.
type timing struct {
	period       time.Duration
	longTimeout  time.Duration // for a record that is due, or a receipt after the deadline
	shortTimeout time.Duration // for a greeting or an answer, before asking another server
	minOfferGap  time.Duration // the least between offers, once a server has had the body
	buildLead    time.Duration // to build a submission and sync the outbox

	cutOff time.Duration // before the deadline: a post written later waits for the next round
	spread time.Duration // after the cut-off, within which the first offer is made

	// A server that has the body gets resend to bring receipts, counted from when
	// the upload last moved. One that keeps it moving gets longestTurn at most.
	resendAfter, maxUploadTime time.Duration
}

func timingFor(period time.Duration, tables federation.Tables) timing {
	const least = 2 * time.Second // that admission may take
	patience := max(period/7, least)
	t := timing{
		period: period, longTimeout: patience, shortTimeout: patience / 2, minOfferGap: max(patience/2, least),
		buildLead: min(max(period/100, 100*time.Millisecond), period/10),
	}
	if tables == federation.Whole {
		// Large uploads are spread widely and repeated reluctantly, or they flood the links.
		t.cutOff, t.spread, t.resendAfter, t.maxUploadTime = period*9/10, period/2, patience, period
	} else {
		resend := max(period*7/60, least)
		t.cutOff, t.spread, t.resendAfter, t.maxUploadTime = period*6/10, period*3/10, resend, resend
	}
	return t
}

// retriesInNextRound reports whether a post that missed a round may go in the very
// next. That takes a patience for the record to come, and another to get it from
// two more servers, both before the next cut-off. With less time an entry could
// decide who has the record by then, and so sort its suspects into two rounds.
func (t timing) retriesInNextRound() bool { return t.period-t.cutOff >= 2*t.longTimeout }
