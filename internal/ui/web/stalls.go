package web

import (
	"slices"
	"sync"
	"time"
)

// A reader who has stopped reading holds a deep stack and several buffers.
const (
	stalledAfter = time.Second // in one write
	maxStalled   = 256
)

// A stallList bounds a port's stalled readers. The zero value is empty.
type stallList struct {
	mu      sync.Mutex
	stalled []*stall // oldest first
}

type stall struct {
	subnet any
	drop   func()
	over   bool
}

// watch counts a write from when it has stalled until done is called.
func (l *stallList) watch(subnet any, drop func()) (done func()) {
	s := &stall{subnet: subnet, drop: drop}
	timer := time.AfterFunc(stalledAfter, func() { l.add(s) })
	return func() {
		if !timer.Stop() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.remove(s)
		}
	}
}

// add makes room by dropping the idlest reader of the subnet that has the most.
func (l *stallList) add(s *stall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !s.over {
		l.stalled = append(l.stalled, s)
	}
	if len(l.stalled) > maxStalled {
		counts := map[any]int{}
		for _, other := range l.stalled {
			counts[other.subnet]++
		}
		victim := slices.MaxFunc(l.stalled, func(a, b *stall) int { return counts[a.subnet] - counts[b.subnet] })
		victim.drop()
		l.remove(victim)
	}
}

func (l *stallList) remove(s *stall) {
	s.over = true
	l.stalled = slices.DeleteFunc(l.stalled, func(other *stall) bool { return other == s })
}
