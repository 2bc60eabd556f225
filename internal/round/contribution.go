package round

import (
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// contribute gets seeds of this server's own admitted, if the round wants them. Each attempt has a
// fresh dealing, so there is nothing to remember across a restart.
func (r *Round) contribute() {
	me := submission.Contributor(r.Self)
	for r.layout.Contributions && r.Wants(me) {
		var sub *submission.Submission
		r.Unlocked(func() { // Deal fails only for a key of the wrong size
			sender := submission.Sender{Federation: r.format.Federation, Key: r.Key.Identity, Life: r.format.Life}
			sub, _ = sender.Deal(r.Number, me, zeroClaim(r.layout.Claim), r.newKeys.Load().Replace(r.Number, r.Terms.SealingKeys), nil)
			sender.Erase()
		})
		r.entry.queue(sub)
		r.Sleep(r.Open, max(r.Federation.Period/8, HedgeDelay))
		if r.awaitBlocks(r.Open, 1) != nil { // or they would pile up while the log stands still
			return
		}
	}
}

// A zeroClaim is a [submission.Encoder] whose claim is so many zeros.
type zeroClaim int

func (n zeroClaim) Sizes() (claim, body int)                   { return int(n), 0 }
func (n zeroClaim) MaxNonce() uint64                           { return 0 }
func (n zeroClaim) Fill(d *submission.Draft, _ *record.Padded) { d.Header.Claim = make([]byte, n) }
