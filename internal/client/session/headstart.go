package session

import "time"

// Two censors can put off reading their uploads until the third server has the line. So the third turn of a large upload
// needs room for three, which a head start gives it (docs/implementation/client-timing.md, "Getting into a round").
// A whole crowd must not take one at once, since the spread is there to spare the servers.

const (
	// headStartShare is how many times narrower the spread is for those with a head start.
	headStartShare = 16
	// slowByte is how long a byte takes at 1 Mbit/s. On a faster line, three bodies fit in any third turn.
	slowByte = 8 * time.Microsecond
	// buffered is about how much of a body the kernel takes at once.
	buffered = 64 << 10
)

// An uplink has the best speed at which a body has lately left. The latest would not do: busy servers make every line seem slow.
// A line whose speed cannot be seen counts as slow.
type uplink struct {
	isHidden bool // as in [Config.Proxied]

	perByte    time.Duration
	measuredAt time.Time
}

// measure takes in a body of so many bytes, whose receipts a turn has brought.
func (k *uplink) measure(t *turn, bytes int, now time.Time) {
	if bytes < 2*buffered {
		return
	}
	lastWrite, writing := t.link.socket.Progress()
	perByte := lastWrite.Sub(t.sentAt) / time.Duration(bytes-buffered)
	if k.isHidden || writing || !t.hasBody { // a liar can pass on the receipts for another server's copy
		perByte = 2 * slowByte
	}
	if k.measuredAt.IsZero() || perByte < k.perByte || now.Sub(k.measuredAt) > time.Hour {
		k.perByte, k.measuredAt = perByte, now
	}
}

// onSaved notes that a link has brought an upload's fifth receipt.
func (u *uploader) onSaved(up *upload, l *Link) {
	u.afterSaved = up.round.number + 1
	if t := up.turns.of(l.peer); up.submission != nil && t.link == l {
		u.uplink.measure(t, len(up.submission.Body), u.clock.now)
	}
}

// giveHeadStart moves an upload's time up to the cut-off, if its body will be slow, or it is one of few that deal.
// Renewals are spread over many rounds, and while rounds are published only those deal who have just come.
// A crowd deals all at once only after a round that aborted, or whose claims the servers denied.
func (u *uploader) giveHeadStart(up *upload) {
	r := up.round
	fewDeal := u.afterSaved == r.number || u.afterPublished+1 >= r.number && u.afterDenied != r.number
	if !up.hasHeadStart && u.length == u.period && (fewDeal && u.dealer.isDue(r.number) || u.uplink.perByte > slowByte) {
		cutOff := u.cutOff(r.terms)
		up.hasHeadStart, r.uploadAt = true, cutOff.Add(r.uploadAt.Sub(cutOff)/headStartShare)
	}
}
