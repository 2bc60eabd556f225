package session

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A courier takes a submission from server to server, by one timetable (docs/implementation/client-timing.md, "Getting into a round").
// Each server has a turn, which only a refusal or a broken connection cuts short. Near the deadline, all the
// servers that have had none get one together. No reply ends the timetable, because any may be a lie.
type courier struct {
	*timing
	clock    *clock
	jitter   jitter
	schedule *schedule
	servers  *serverPool
	entry    *entryChooser
}

// A delivery is one submission's way through the timetable.
type delivery struct {
	round      *pendingRound
	submission *submission.Submission // nil before it is built, and once it is of no use

	startAt      time.Time     // of the first turn
	span         time.Duration // from then to the deadline
	firstServer  *peer         // had that turn
	hasHeadStart bool          // its turns are as short as any client's, so the third has all the time that is gained
	askedRest    bool
	bodiesSent   int
	turns        perServer[turn] // each server's latest
}

// A turn is one server's chance to take a submission, and to bring its receipts.
type turn struct {
	link     *Link // nil if the server has had no turn
	began    time.Time
	sentAt   time.Time
	stage    stage
	hasBody  bool
	wasAsked bool      // whether it has the submission
	isTaken  bool      // the server has said so, of a submission without a body
	isRepeat bool      // the server has had an earlier turn
	metStall bool      // it was put off by a Status that said so
	againAt  time.Time // if it is putOff: the server has no other turn before then
}

type stage int

const (
	unasked  stage = iota
	dialling       // the server has yet to say that it can serve the client
	offered        // it has yet to ask for the body
	sent           // it has been sent the submission, and has not refused it
	told           // it says that the submission is admitted already
	putOff         // it could not be reached, or could not take the submission just then
	refused
	undealt // it has refused a bare claim, for want of its dealing
)

// count returns how many servers' turns are at a stage.
func (d *delivery) count(s stage) (servers int) {
	for _, t := range d.turns {
		if t.stage == s {
			servers++
		}
	}
	return servers
}

// isLive reports whether the turn may yet bring receipts, even if its time is up.
func (t *turn) isLive() bool { return t.link.isOpen() && t.stage <= told }

// takers returns how many servers have said that they have the submission, and are still well.
func (d *delivery) takers() (servers int) {
	for _, t := range d.turns {
		if t.isTaken && t.link.isHealthy() {
			servers++
		}
	}
	return servers
}

// isOnFirstTurn reports whether only one server has had a turn.
func (d *delivery) isOnFirstTurn() bool { return d.count(unasked) >= len(d.turns)-1 }

// maySend reports whether one more server may have the submission. A body goes to three at most.
func (d *delivery) maySend() bool {
	s := d.submission
	return s != nil && (len(s.Body) == 0 || d.bodiesSent < wire.MaxUploads)
}

// advance begins the turns that are due, and sends to each server that is ready.
func (c *courier) advance(d *delivery) {
	if !c.clock.due(d.startAt) {
		return
	}
	for _, p := range c.servers.peers {
		t := d.turns.of(p)
		if t.stage == dialling || t.stage == offered {
			c.proceed(d, t)
		} else if t.stage == sent && !t.link.isOpen() && c.length > c.period {
			// It may have restarted, and lost the upload. All the others have their turns first.
			t.stage, t.againAt = putOff, c.clock.after(max(c.clock.now.Sub(d.startAt), 4*c.period))
		}
		if t.stage == sent && t.isLive() && !t.hasBody && !t.wasAsked && !d.isOnFirstTurn() {
			t.wasAsked = true // an upload has no reply, so a slow server would seem silent
			t.link.socket.Send(&wire.Offer{Round: d.round.number})
		}
	}
	if !d.maySend() {
		return
	}
	// At a short period the turns do not fit, and the last ones overlap. A client that began late
	// does not hurry, because the servers are probably overloaded.
	deadline, hurries, atOnce := c.schedule.deadlineOf(d.round), d.span >= 2*c.lastTurn, 1
	if hurries && c.clock.due(deadline.Add(-c.lastTurn)) {
		atOnce = MinAgreeing
	}
	live := c.servers.count(func(p *peer) bool { return d.turns.of(p).isLive() })
	running := c.servers.count(func(p *peer) bool { return c.isRunning(d, d.turns.of(p)) })
	isHeld := c.servers.isHolding() && d.takers() >= MinAgreeing // one of them is honest
	if !isHeld && (running == 0 || live < atOnce) {
		if p := c.next(d); p != nil {
			c.begin(d, p)
		}
	}
	if hurries && !d.askedRest && c.clock.due(deadline.Add(-c.restTime(d.span))) {
		c.askTheRest(d)
	}
}

// isRunning reports whether a server still has the client's line to itself.
func (c *courier) isRunning(d *delivery, t *turn) bool {
	length := c.turnTime(d.span)
	if d.hasHeadStart {
		length = c.turnTime(min(d.span, c.reserve))
	}
	if t.isRepeat {
		length = c.minTurn // or a censor that first declined could have the rest of the round
	} else if t.stage < sent && len(d.submission.Body) > 0 {
		length = c.replyTime(d.span)
	} else if c.length > c.period {
		length = min(length, c.longestTurn(d.span, len(d.turns)-d.count(unasked)))
	}
	return t.isLive() && (t.stage == dialling || t.link.isHealthy()) && !c.clock.due(t.began.Add(length))
}

// next returns the server whose turn it is, or nil. Servers with recent trouble come last, and so do those
// that have had a turn. A round's first turn at a server ignores the back-off from transient errors.
func (c *courier) next(d *delivery) (fallback *peer) {
	for _, p := range c.servers.peers {
		t, transient := d.turns.of(p), p.trouble == ErrUnreachable || p.trouble == errStalled
		switch untried := c.isUntried(d, t); {
		case !untried && (t.stage != putOff || !c.clock.due(t.againAt)):
		case p.link != nil && (p.link.hasOffer || p.link.hasStatus() && !c.mayServe(p.link)): // it says when it recovers
		case p.link == nil && c.servers.holdsEnough(heldLinks):
		case p.link == nil && !(c.servers.mayDial(p) && (transient && untried || c.clock.due(p.retryAt))):
		case t.stage == unasked && c.isPromising(p):
			return p
		case fallback == nil || t.began.Before(d.turns.of(fallback).began):
			fallback = p
		}
	}
	return fallback
}

// isUntried reports whether a server has had no turn that counts. Servers vouch only for the last three quarters of a pace.
// So a turn that failed before then ceases to count, at about the time at which the client would upload in a round of one pace.
func (c *courier) isUntried(d *delivery, t *turn) bool {
	deadline, vouched := c.schedule.deadlineOf(d.round), c.period*3/4
	return t.stage == unasked || t.stage == putOff && t.began.Before(deadline.Add(-vouched)) &&
		c.clock.due(deadline.Add(-min(max(d.span-c.length+c.period, c.period/2), vouched)))
}

func (c *courier) mayServe(l *Link) bool { return c.entry.isUsable(l) || c.entry.isStarting(l) }

// isPromising reports whether nothing is known against a server.
func (c *courier) isPromising(p *peer) bool {
	return c.entry.isUsable(p.link) || c.servers.recentTrouble(p) == nil && (p.link == nil || c.entry.isStarting(p.link))
}

// askTheRest gives a turn to every server that has had none. A server whose port has gone silent cannot
// know that, and so it vouches for the round. What came of asking in earlier rounds does not count, or
// one outage would leave the whole crowd without this defence.
func (c *courier) askTheRest(d *delivery) {
	d.askedRest = true
	if c.servers.count(c.servers.isBusy) > MinAgreeing {
		return // they are not silent, but overloaded
	}
	for _, p := range c.servers.peers {
		if p.link == nil && d.takers() > 0 && c.servers.holdsEnough(heldLinks) {
			continue
		}
		if c.isUntried(d, d.turns.of(p)) && !c.servers.isBusy(p) && (p.link == nil || !p.link.hasOffer) {
			c.begin(d, p)
		}
	}
}

func (c *courier) begin(d *delivery, p *peer) {
	if d.firstServer == nil {
		d.firstServer = p
	}
	*d.turns.of(p) = turn{link: c.servers.connect(p), began: c.clock.now, stage: dialling, isRepeat: d.turns.of(p).stage != unasked}
	c.proceed(d, d.turns.of(p))
	c.clock.stepAgain() // to wait for what has begun here
}

// proceed sends the submission, or offers one that has a body, once the server says that it is well.
// So a server that never answers, or is stalled, uses up none of the client's uploads.
func (c *courier) proceed(d *delivery, t *turn) {
	switch l := t.link; {
	case !l.isOpen():
		c.putOff(d, t)
	case t.stage == offered || !l.hasStatus():
	case !c.mayServe(l):
		c.putOff(d, t)
		t.metStall, l.peer.busyUntil = l.status.Stalled, c.clock.after(c.busyTime(d))
	case !c.entry.isUsable(l) || !d.maySend():
	case len(d.submission.Body) == 0:
		c.send(d, t)
	default:
		t.stage, l.hasOffer = offered, true
		l.owesReply, l.replyBy = true, c.clock.after(c.replyTime(d.span))
		l.socket.Send(&wire.Offer{Round: d.round.number, Again: d.count(sent) > 0})
	}
}

// send leaves the link until the round's record is late to show that it is alive. When the log is
// slow an honest server has nothing to say, and a crowd that hung up would bury it in handshakes.
func (c *courier) send(d *delivery, t *turn) {
	messages := []wire.Message{wire.NewUpload(d.submission)}
	if body := d.submission.Body; len(body) > 0 {
		messages = append(messages, &wire.Body{Bytes: body})
		d.bodiesSent, t.hasBody = d.bodiesSent+1, true
	} else {
		t.link.oweReplyBy(c.clock.after(c.timeLeft(d) + d.round.grace))
	}
	t.stage, t.sentAt, t.link.askedAt = sent, c.clock.now, c.clock.now
	t.link.socket.Send(messages...)
}

// putOff ends a turn, and lets the server have another after a while.
func (c *courier) putOff(d *delivery, t *turn) {
	t.stage, t.againAt = putOff, c.clock.after(min(c.jitter.between(c.shortTimeout, c.longTimeout), c.busyTime(d)))
}

// busyTime returns how long not to dial a server that has declined. Even a brief backlog makes a server
// decline, and liars can choose that time to drop their copies. So once a copy is out, there must be time to ask again.
// Before that, one last try must remain, since servers vouch for a round in spite of a brief stall.
func (c *courier) busyTime(d *delivery) time.Duration {
	if d.count(sent) > 0 {
		return max(c.minTurn, c.timeLeft(d)/2)
	}
	if untilLastTry := c.timeLeft(d) - 2*c.restTime(min(d.span, c.period)); untilLastTry >= c.minTurn {
		return min(untilLastTry, c.period/2)
	}
	return c.period / 2
}

// awaitsRecovery reports whether to keep a link that was stalled at its turn. The server will say when it recovers,
// whereas each new dial could meet another stall. Two such links are kept, so with the entry one is to a sound server.
func (c *courier) awaitsRecovery(d *delivery, l *Link) bool {
	wasStalled := func(p *peer) bool {
		t := d.turns.of(p)
		return t.metStall && t.link.isOpen() && t.link != c.servers.entry
	}
	isPreferred := func(p *peer) bool {
		return wasStalled(p) && slices.Index(c.servers.peers, p) < slices.Index(c.servers.peers, l.peer)
	}
	return d.maySend() && wasStalled(l.peer) && c.servers.count(isPreferred) < federation.Faulty
}

// timeLeft returns the time to the deadline, up to a pace.
func (c *courier) timeLeft(d *delivery) time.Duration {
	return min(c.schedule.deadlineOf(d.round).Sub(c.clock.now), c.period)
}

// onReply handles the reply to an offer, or the refusal of an upload. d is nil if the round is not pending.
func (c *courier) onReply(d *delivery, l *Link, reply wire.Reply) {
	t := new(turn)
	if d != nil && d.turns.of(l.peer).link == l {
		t = d.turns.of(l.peer)
	}
	l.hasOffer, l.owesReply = false, false
	switch {
	case reply == wire.Send && t.stage == offered && d.maySend():
		c.send(d, t) // even after its turn, since every server may be as slow
	case reply == wire.Send:
		c.servers.drop(l) // the only way to decline
	case t.stage != offered && t.stage != sent:
	case reply == wire.Admitted && t.stage == offered:
		t.stage = told
	case reply == wire.Admitted && t.wasAsked:
		t.isTaken = true
	case (reply == wire.Stalled || reply == wire.Early) && !t.hasBody: // or one liar could take all three bodies
		t.stage = putOff // first, since this copy is not out
		c.putOff(d, t)
		l.peer.busyUntil = c.clock.after(c.busyTime(d))
	case reply == wire.Undealt:
		t.stage = undealt
	default:
		t.stage = refused
	}
}

// onMissed notes that the deadline has come before the receipts.
func (c *courier) onMissed(d *delivery) {
	if d.takers() > 0 { // so the servers are slow, and not out of reach
		c.servers.holdUntil = c.clock.after(holdPeriods * c.period)
	}
}

// onReceipts notes that a submission has its receipts. Every honest server that has it now has them too,
// so a link that stays silent is dead.
func (c *courier) onReceipts(d *delivery) {
	if d.isOnFirstTurn() {
		c.servers.holdUntil = time.Time{}
	}
	for _, t := range d.turns {
		if t.isLive() && t.link.owesReply {
			t.link.oweReplyBy(c.clock.after(c.shortTimeout))
		}
	}
}
