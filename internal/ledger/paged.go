package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

const pageSize = 1024

// A paged is a list that may have millions of items. It grows without moving them, and [paged.share]
// copies none of them: a page is copied when it is next changed.
type paged[T any] struct {
	pages  []*[pageSize]T
	shared []bool // for each page: a copy may be reading it
	size   uint32
}

// at returns an item, which the caller must not change.
func (p *paged[T]) at(i uint32) *T { return &p.pages[i/pageSize][i%pageSize] }

// edit returns an item for the caller to change.
func (p *paged[T]) edit(i uint32) *T {
	if page := i / pageSize; p.shared[page] {
		p.pages[page], p.shared[page] = new(*p.pages[page]), false
	}
	return p.at(i)
}

// push appends an item, and returns its index.
func (p *paged[T]) push(item T) uint32 {
	if p.size%pageSize == 0 {
		p.pages, p.shared = append(p.pages, new([pageSize]T)), append(p.shared, false)
	}
	*p.edit(p.size) = item
	p.size++
	return p.size - 1
}

// pop removes the last item.
func (p *paged[T]) pop() {
	if p.size--; p.size%pageSize == 0 {
		last := len(p.pages) - 1
		p.pages, p.shared = slices.Delete(p.pages, last, last+1), p.shared[:last]
	}
}

// share returns the list as it is now, for reading only. It may run beside readers of p.
func (p *paged[T]) share() paged[T] {
	for page := range p.shared {
		p.shared[page] = true
	}
	return paged[T]{pages: slices.Clone(p.pages), size: p.size}
}

// serialize is [coder.List].
func (p *paged[T]) serialize(c *coder.Coder, limit int, item func(uint32, *T)) {
	for i := range max(p.size, uint32(c.Count(int(p.size), limit, 1))) {
		if c.Failed() {
			return
		}
		if c.Reading() {
			p.push(*new(T))
		}
		item(i, p.at(i))
	}
}
