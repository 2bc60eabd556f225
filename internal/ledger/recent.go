package ledger

// Most members are away, so only those that were admitted lately have a [recent].

// A recent has a lease's latest admissions and dealings. They end with the lease, and with the era.
type recent struct {
	admissions lastAdmissions
	number     uint32
	dealings   lastDealings
}

var nothingRecent recent

// recentOf returns what the caller must not change.
func (n *numberPool) recentOf(number uint32) *recent {
	if at := n.leases.at(number - 1).recent; at != 0 {
		return n.recents.at(at - 1)
	}
	return &nothingRecent
}

// attend notes that a number's holder is present, and returns its recent for the caller to change.
func (n *numberPool) attend(number uint32) *recent {
	lease := n.leases.edit(number - 1)
	if lease.idleSweeps = 0; lease.recent == 0 {
		lease.recent = n.recents.push(recent{number: number}) + 1
	}
	return n.recents.edit(lease.recent - 1)
}

// dropRecent moves the last recent into the place of a number's.
func (n *numberPool) dropRecent(number uint32) {
	if at := n.leases.at(number - 1).recent; at != 0 {
		last := *n.recents.at(n.recents.size - 1)
		*n.recents.edit(at - 1) = last
		n.leases.edit(last.number - 1).recent = at
		n.leases.edit(number - 1).recent = 0
		n.recents.pop()
	}
}

// pruneRecents looks at the next page of recents, and drops those that no rule will read again. A snapshot
// lacks those too, so servers need not do this in step.
func (l *Ledger) pruneRecents() {
	for range min(l.recents.size, pageSize) {
		l.nextToPrune %= l.recents.size
		r := l.recents.at(l.nextToPrune)
		if l.stillRead(r) == (recent{number: r.number}) {
			l.dropRecent(r.number)
		} else {
			l.nextToPrune++
		}
	}
}

// stillRead returns r with only the admissions to the open rounds and the one before, and the dealings that stand.
func (l *Ledger) stillRead(r *recent) recent {
	kept := recent{number: r.number, dealings: l.standingOf(&r.dealings)}
	for _, a := range r.admissions {
		if a.round+1 >= l.NextToClose() {
			kept.admissions.add(a)
		}
	}
	return kept
}
