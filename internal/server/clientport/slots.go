package clientport

import (
	"slices"
	"sync"
)

const (
	maxPerClient = 4   // connections
	maxSpare     = 512 // connections beyond each client's first, of all clients together
)

// A slotTable has a slot for each connection from an enrolled client, at any front. So the same
// members cannot fill one front after another. The zero value is empty.
type slotTable struct {
	mu      sync.Mutex
	clients map[uint32][]*slot // by the client's number; oldest first
	used    int
}

// A slot is one connection's place in the table.
type slot struct {
	client     uint32
	disconnect func()
}

// acquire gives a client's new connection a slot. If the client now has too many, it
// disconnects the oldest, which is most likely dead already. Spare slots are few in all,
// so that filling a server takes as many enrolled clients as the server has seats.
func (t *slotTable) acquire(client uint32, disconnect func()) *slot {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.clients == nil {
		t.clients = map[uint32][]*slot{}
	}
	acquired := &slot{client, disconnect}
	t.clients[client] = append(t.clients[client], acquired)
	t.used++
	allowed := maxPerClient
	if t.used-len(t.clients) > maxSpare {
		allowed = 1
	}
	for len(t.clients[client]) > allowed {
		oldest := t.clients[client][0]
		oldest.disconnect()
		t.remove(oldest)
	}
	return acquired
}

// release frees a slot, unless it is nil or free already.
func (t *slotTable) release(s *slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s != nil {
		t.remove(s)
	}
}

func (t *slotTable) remove(s *slot) {
	slots := t.clients[s.client]
	if i := slices.Index(slots, s); i >= 0 {
		t.used--
		if t.clients[s.client] = slices.Delete(slots, i, i+1); len(slots) == 1 {
			delete(t.clients, s.client)
		}
	}
}

func (t *slotTable) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.used
}
