package client

import (
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// askedRounds are the rounds whose details a connection has been asked for, and has yet to bring. Only
// their heralds count (docs/protocol/links.md, "What a client is sent"). Any server has every older herald.
type askedRounds struct {
	mu      sync.Mutex
	follows bool
	from    uint64
	texts   []uint64
}

func (a *askedRounds) onSend(m wire.Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch m := m.(type) {
	case *wire.Follow:
		a.follows, a.from = m.Detail != wire.NoDetail, m.From
	case *wire.WantTexts:
		a.texts = append(a.texts, m.Round)
	}
}

// onDetails notes that a round's details have come.
func (a *askedRounds) onDetails(round uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := slices.Index(a.texts, round); i >= 0 {
		a.texts = slices.Delete(a.texts, i, i+1)
	} else {
		a.from = max(a.from, round+1)
	}
}

func (a *askedRounds) has(round uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.follows && round >= a.from || slices.Contains(a.texts, round)
}
