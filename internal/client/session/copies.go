package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A copyFinder finds out whether the client's key has been used without its folder knowing
// (docs/protocol/client.md, "An old or copied folder"). A folder is written before each header leaves, so no
// crash can bring that about. Only another copy of the folder can.
type copyFinder struct {
	*timing
	clock      *clock
	jitter     jitter
	schedule   *schedule
	membership *membership
	servers    *serverPool
	dealer     *dealer
	fed        *federation.Federation
	queue      Queue

	reports  perServer[*wire.Status] // the latest
	askAt    perServer[time.Time]    // a server that has been asked is not asked again before then
	own      [2]submission.Admission // the last headers made, by round modulo 2
	hasBuilt bool                    // in this session
	keptTo   uint64                  // the round after the copy's last admission for which the posts have been kept
	unseen   uint64                  // the round after the last that was settled by its brief alone, with no receipt

	// named is the admission in each server's latest Status. Unlike the reports, it outlasts a visit.
	named perServer[submission.Admission]
	// keptFor is named, as it was when the posts were last kept. Those reports do not count again.
	keptFor perServer[submission.Admission]

	// afterAborts is the round after a run of unopened rounds that the client has not used.
	afterAborts uint64

	// These end with the first header.
	emptyAt   time.Time       // when a lost outbox was begun anew, or zero
	earlier   perServer[bool] // the report's admission is from before emptyAt
	notBefore time.Time       // no header is made before then
}

// onStatus believes in a copy once three servers report it. Even a stalled server counts,
// because it can only be too far behind to know.
func (c *copyFinder) onStatus(l *Link) {
	*c.reports.of(l.peer), *c.named.of(l.peer) = l.status, l.status.Last
	*c.earlier.of(l.peer) = c.predatesOutbox(l.status)
	var foreign []submission.Admission
	for _, p := range c.servers.peers {
		if c.reportsCopy(p) {
			foreign = append(foreign, *c.named.of(p))
		}
	}
	if len(foreign) >= MinAgreeing {
		// The earliest is no later than an honest server's, so liars cannot excuse a copy that is yet to come.
		found := slices.MinFunc(foreign, func(a, b submission.Admission) int { return cmp.Compare(a.Round, b.Round) })
		c.keptTo, c.keptFor = found.Round+1, c.named
		c.dealer.onCopyFound()
		agreed, _, _ := c.admissionTo(found.Round) // or a liar would choose the header
		c.queue.CopyFound(agreed.Header)
	}
}

// forgetReports is called between visits, since much can happen in one long round.
func (c *copyFinder) forgetReports() { c.reports = perServer[*wire.Status]{} }

// admissionTo returns the key's admission to a round, if three servers agree on it, and whether three
// of those take it for the lost outbox's.
func (c *copyFinder) admissionTo(round uint64) (a submission.Admission, lostOutbox, agreed bool) {
	for _, a := range c.named {
		names := func(p *peer) bool { return *c.named.of(p) == a }
		if a.Round == round && c.servers.count(names) >= MinAgreeing {
			return a, c.servers.count(func(p *peer) bool { return names(p) && *c.earlier.of(p) }) >= MinAgreeing, true
		}
	}
	return submission.Admission{}, false, false
}

// yield leaves a round to another folder's admission. Like a first header, it ends the excuse of a lost outbox.
func (c *copyFinder) yield(to submission.Admission, lostOutbox bool) {
	c.queue.Yield(to, lostOutbox)
	c.emptyAt, c.earlier = time.Time{}, perServer[bool]{}
}

// predatesOutbox reports whether a Status names a round that was already open when a lost outbox was begun
// anew. The lost outbox accounts for such an admission. Two rounds are open at once.
// It counts paces, and not rounds, because that is how long a copy waits: see [copyFinder.hasWaited].
func (c *copyFinder) predatesOutbox(s *wire.Status) bool {
	return !c.emptyAt.IsZero() && s.Last.Round+uint64(c.clock.now.Sub(c.emptyAt)/c.period) <= s.Next+1
}

// onBuild notes the header that the client has made for a round, if it made one.
func (c *copyFinder) onBuild(round uint64, claim [32]byte) {
	if c.queue.Unsent() > round {
		c.own[round%2], c.hasBuilt = submission.Admission{Round: round, Header: submission.NameOf(claim)}, true
		c.emptyAt = time.Time{}
	}
}

// mayMiss reports whether a report is from before a round was published. It may lack a copy's admission to that
// round, and still clear the next. So the client must look for its posts among the round's digests.
func (c *copyFinder) mayMiss(round uint64) bool {
	return c.servers.count(func(p *peer) bool { return *c.reports.of(p) != nil && (*c.reports.of(p)).Next == round }) > 0
}

// isUnpublished reports whether three servers that are not stalled have said, in this visit, that a round is not out.
func (c *copyFinder) isUnpublished(round uint64) bool {
	return c.servers.count(func(p *peer) bool {
		report := *c.reports.of(p)
		return report != nil && !report.Stalled && report.Next <= round
	}) >= MinAgreeing
}

// onUnseen notes a round in which a copy's post could be, unseen. Only later reports can rule that out.
func (c *copyFinder) onUnseen(round uint64) { c.unseen = round + 1 }

// onRecord passes over a round that the client had no chance to use, if it was aborted unopened.
// No copy has published a post there. After a stall the whole crowd would otherwise ask three servers.
func (c *copyFinder) onRecord(r *record.Record) {
	if r.Number == c.nextInTurn() && (r.Outcome == record.Stalled || r.Outcome == record.TooFew || r.Outcome == record.RootsLost) {
		c.afterAborts = r.Number + 1
	}
}

// nextInTurn returns the last round that follows on from the client's last header.
func (c *copyFinder) nextInTurn() uint64 { return max(c.queue.Unsent(), c.afterAborts) }

// hasWaited reports whether it is late enough for a header. An outbox that an earlier run began anew may be a
// copy, whose original still runs. That one disregards rounds that close within three paces of its start.
func (c *copyFinder) hasWaited() bool { return c.clock.due(c.notBefore) }

// reportsCopy reports whether a server names an admission that was not this folder's, and for which no posts have been kept.
func (c *copyFinder) reportsCopy(p *peer) bool {
	report := *c.reports.of(p)
	if report == nil || report.Last.Round < max(c.keptTo, 1) || report.Last == *c.keptFor.of(p) || *c.earlier.of(p) {
		return false
	}
	own := c.own[report.Last.Round%2]
	return report.Last.Round >= c.queue.Unsent() || own.Round == report.Last.Round && own != report.Last
}

// clears reports whether a server knows of no copy, and is recent enough to speak for the time before a round.
// A round in which a lost outbox took part gets no second header.
// The server must agree with the client's number too, or the round's one header could go out under a lost number.
func (c *copyFinder) clears(p *peer, round uint64) bool {
	report := *c.reports.of(p)
	return report != nil && !report.Stalled && report.Next >= max(round+1-c.lag, c.unseen) && report.Last.Round < round &&
		!c.reportsCopy(p) && c.membership.mayStandIn(report)
}

func (c *copyFinder) countClearing(round uint64) int {
	return c.servers.count(func(p *peer) bool { return c.clears(p, round) })
}

// allows reports whether the client may make a header for a round. It must not before it knows,
// because its own admission would replace the copy's in the ledger.
func (c *copyFinder) allows(round uint64) bool {
	unsent, eraBegan := c.queue.Unsent(), c.fed.LastSuccession().First
	followsOn := c.hasBuilt && round <= c.nextInTurn()
	opensEra := round == eraBegan+2 && unsent >= eraBegan // the two rounds before it admit nobody
	needsKeys := c.long && c.dealer.isDue(round)          // of three servers, one passes on every new key
	return (followsOn || opensEra && c.membership.confirmed) && !needsKeys && round >= c.keptTo || c.countClearing(round) >= MinAgreeing
}

// awaited returns the next round that the client could take part in, if that must wait for more reports.
func (c *copyFinder) awaited() (round uint64, waiting bool) {
	for round = max(c.schedule.next, c.queue.Unused()); round <= c.schedule.next+1; round++ {
		if r := c.schedule.round(round); r != nil && !c.clock.due(c.schedule.deadlineOf(r)) {
			isLost := round < c.keptTo && !c.long // a visitor asks on, until it can yield the round
			return round, c.schedule.isReady(r) && !c.allows(round) && !isLost
		}
	}
	return 0, false
}

// ask dials as many servers as could settle the question, in the client's order.
// A client without an entry asks none, because entryChooser is already trying every server.
func (c *copyFinder) ask() {
	round, waiting := c.awaited()
	if !waiting || c.servers.entry == nil {
		return
	}
	if c.hasBuilt && c.schedule.next == c.nextInTurn() && !c.clock.due(c.clock.local(c.schedule.round(round).uploadAt)) {
		return // the one round that the client has missed may be about to abort
	}
	isAwaited := func(p *peer) bool {
		return p.link != nil && !p.link.hasStatus() && !c.clock.due(p.link.openedAt.Add(c.shortTimeout))
	}
	agreeing := max(c.countClearing(round), c.servers.count(c.reportsCopy))
	// The entry is asked last, and not while others may yet answer. A busy server is slow to take a client back.
	entry := c.servers.entry.peer
	others := slices.DeleteFunc(slices.Clone(c.servers.peers), func(p *peer) bool { return p == entry })
	for _, p := range append(others, entry) {
		if agreeing+c.servers.count(isAwaited) >= MinAgreeing {
			return
		}
		if c.clears(p, round) || c.reportsCopy(p) || !c.mayAsk(p) || p == entry && c.servers.count(c.servers.isQueuedAt) > 0 {
			continue
		}
		if p.link != nil {
			c.servers.hangUp(p.link) // a server sends no new Status for a new round
		}
		*c.askAt.of(p) = c.clock.after(c.jitter.between(c.longTimeout, 2*c.longTimeout))
		c.servers.dial(p, false) // no round is open to the client without it
	}
}

// mayAsk leaves alone a link that will bring a Status anyway, as a stalled server's does, or has just brought one.
func (c *copyFinder) mayAsk(p *peer) bool {
	if l := p.link; l != nil && !(l.isHealthy() && c.clock.due(l.openedAt.Add(c.shortTimeout))) {
		return false
	}
	return c.clock.due(*c.askAt.of(p)) && c.servers.mayDial(p)
}
