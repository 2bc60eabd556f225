package session

import "time"

// A backupSet chooses the servers that are asked for a record that is late
// (docs/implementation/client-timing.md, "Following the bulletin"). It keeps three, so that one of them is honest.
type backupSet struct {
	*timing
	clock    *clock
	jitter   jitter
	schedule *schedule
	servers  *serverPool
	entry    *entryChooser

	isBackup  perLink[bool]
	wasAsked  perServer[bool] // since the backups were last released, though the link may be gone
	cursor    int             // the place in the client's order after which to go on asking
	notBefore time.Time       // a late record causes no new choice before then
	chosenAt  time.Time       // when the backups were last chosen
	gotRecord bool            // a current record has come since the last choice
}

// has reports whether a server is connected as a backup.
func (b *backupSet) has(p *peer) bool { return p.link != nil && *b.isBackup.of(p.link) }

// choose picks new backups if the next record is late. It ignores back-offs, or after
// an outage a lying entry could be the only server that is asked.
// A client without an entry needs no backups, because entryChooser is already trying every server.
func (b *backupSet) choose() {
	if b.servers.entry == nil {
		return
	}
	if b.recordIsLate() {
		b.chooseAnew()
	}
	// One that is of no use is replaced, or the three could be two censors and a dead server.
	peers := b.servers.peers
	for tried := 0; b.wasAsked != (perServer[bool]{}) && tried < len(peers) && b.servers.count(b.mayHelp) < MinAgreeing; tried++ {
		b.cursor = (b.cursor + 1) % len(peers)
		if p := peers[b.cursor]; !*b.wasAsked.of(p) {
			b.add(p)
		}
	}
}

// mayHelp reports whether a backup is as good as any other server. One that is stalled is, if the entry is too.
func (b *backupSet) mayHelp(p *peer) bool {
	return b.has(p) && (!p.link.hasStatus() || !p.link.status.Stalled || b.servers.entry.status.Stalled)
}

// chooseAnew keeps only the entry as a backup, unless no others could do better.
func (b *backupSet) chooseAnew() {
	b.entry.onLateRecord()
	b.notBefore = b.clock.after(b.jitter.between(b.period/2, b.period) + b.longTimeout)
	if b.areAllWaiting() && !b.clock.due(b.chosenAt.Add(3*b.period)) { // a link may have died unnoticed
		return
	}
	isFirst := b.wasAsked == perServer[bool]{}
	b.release()
	b.chosenAt, b.gotRecord = b.clock.now, false
	b.add(b.servers.entry.peer) // so that its link is kept if a liar becomes the entry
	for i, p := range b.servers.peers {
		if isFirst && b.servers.holds(p.link) && b.servers.count(b.has) < MinAgreeing {
			b.add(p) // that costs no handshake
			b.cursor = i
		}
	}
}

// areAllWaiting reports whether the entry and two more backups are connected, healthy, and without the
// next record. Three others would do no better, and would cost handshakes when the servers are slow.
func (b *backupSet) areAllWaiting() bool {
	isWaiting := func(p *peer) bool {
		if b.has(p) && !p.link.hasStatus() {
			return b.servers.holds(p.link)
		}
		return b.has(p) && p.link.isHealthy() && p.link.status.Next <= b.schedule.next
	}
	return isWaiting(b.servers.entry.peer) && b.servers.count(isWaiting) >= MinAgreeing
}

// recordIsLate reports whether it is time to ask other servers for the next record.
func (b *backupSet) recordIsLate() bool {
	if r := b.schedule.nextRound(); r != nil && !b.clock.due(b.schedule.deadlineOf(r).Add(r.grace)) {
		return false
	}
	return b.clock.due(b.notBefore)
}

func (b *backupSet) add(p *peer) {
	l := b.servers.connect(p)
	*b.wasAsked.of(p), *b.isBackup.of(l) = true, true
}

// release ends every server's time as a backup.
func (b *backupSet) release() {
	clear(b.wasAsked[:])
	clear(b.isBackup[:])
}

// postpone leaves the entry a fetchTimeout to bring the next record.
func (b *backupSet) postpone() { b.notBefore = b.clock.after(b.fetchTimeout) }

// onCurrentRecord is called when a link has brought a record whose terms have yet to run out.
// A backup that claims to have more may bring one more, since two records can be current. If its
// claim kept it any longer, a liar could stay, and have each honest entry demoted in turn.
func (b *backupSet) onCurrentRecord(sender *Link) {
	b.postpone()
	if b.schedule.next >= sender.status.Next || b.gotRecord {
		b.release()
	}
	b.gotRecord = true
}
