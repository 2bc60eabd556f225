package submission

import (
	"cmp"
	"slices"
)

// No server keeps a dealing's ends. Any three servers have all the roots between them, so they can
// make the ends again, and the dealing's hash shows whether they did (docs/protocol/round.md, "Roots").

// Kept is what a server keeps of a dealing.
type Kept struct {
	Dealing Context
	Roots   ServerRoots
}

// Shared is what one server may send to another of a dealing. The other learns nothing that it was not dealt.
type Shared struct {
	Dealing Context
	Roots   SharedRoots
}

// SharedRoots are the sender's roots at one round. But each pair that has the receiver has its end in place of its root.
type SharedRoots [heldPairs]Root

// Share returns what a server (from) may send to another (to) of some dealings. The roots are at a round that each covers.
func Share(federation [32]byte, kept []Kept, round uint64, from, to int) []Shared {
	const hiddenPairs = Servers - 2
	pairs := &pairsOf[from-1]
	var hidden []int
	for i, pair := range pairs {
		if pair.Has(to) {
			hidden = append(hidden, i)
		}
	}
	shared, queue := make([]Shared, len(kept)), make([]*Shared, len(kept))
	for i := range kept {
		shared[i], queue[i] = Shared{kept[i].Dealing, SharedRoots(kept[i].Roots)}, &shared[i]
	}
	// Dealings that end together are stepped together, since fifteen chains cost no more than five.
	slices.SortFunc(queue, func(a, b *Shared) int { return cmp.Compare(a.Dealing.End(), b.Dealing.End()) })
	var chains ServerRoots
	for len(queue) > 0 {
		end, n := queue[0].Dealing.End(), 0
		for ; n < min(len(queue), len(chains)/hiddenPairs) && queue[n].Dealing.End() == end; n++ {
			for k, i := range hidden {
				chains[n*hiddenPairs+k] = queue[n].Roots[i]
			}
		}
		step(chains[:n*hiddenPairs], end-round)
		for j, s := range queue[:n] {
			d := s.Dealing.dealing(federation)
			for k, i := range hidden {
				s.Roots[i] = d.end(pairs[i], &chains[j*hiddenPairs+k])
			}
		}
		queue = queue[n:]
	}
	return shared
}

// A RootCollector gathers a server's roots of one dealing, at one round, from its peers. Any three
// that tell the truth are enough, whatever the others send.
type RootCollector struct {
	Federation, Hash [32]byte
	Round            uint64
	Self             int

	replies [Servers]*Shared // until there is a truth
	truth   *account
}

// An account is what some peers, who agree, say of a dealing.
type account struct {
	dealing Context
	values  Roots // as in [SharedRoots]
	known   [Pairs]bool
}

// add takes in a peer's reply, and reports whether it agrees with those before. It changes nothing that is known.
func (a *account) add(from int, s *Shared) bool {
	if s.Dealing != a.dealing {
		return false
	}
	for i, pair := range &pairsOf[from-1] {
		if !a.known[pair] {
			a.values[pair], a.known[pair] = s.Roots[i], true
		} else if !a.values[pair].equal(&s.Roots[i]) {
			return false
		}
	}
	return true
}

// Add takes in a peer's reply, which it overwrites when it needs it no more. If that completes the dealing, it
// returns it. It also returns the peers that it has just found to have lied.
func (c *RootCollector) Add(from int, s *Shared) (complete *Kept, liars []int) {
	if c.replies[from-1] = s; c.truth == nil {
		if c.truth = c.search(from); c.truth == nil {
			return nil, nil
		}
		complete = &Kept{c.truth.dealing, c.truth.values.Of(c.Self)}
	}
	for i, reply := range c.replies {
		if reply == nil {
			continue
		}
		if !c.truth.add(i+1, reply) {
			liars = append(liars, i+1)
		}
		*reply, c.replies[i] = Shared{}, nil
	}
	return complete, liars
}

// search tries a peer's reply with each two others. It returns the account that has the dealing's hash, or nil.
func (c *RootCollector) search(from int) *account {
	s := c.replies[from-1]
	if !s.Dealing.Covers(c.Round) {
		return nil
	}
	for _, others := range &pairsOf[from-1] {
		second, third := others.Servers()
		if c.replies[second-1] == nil || c.replies[third-1] == nil {
			continue
		}
		a := &account{dealing: s.Dealing}
		agree := a.add(from, s) && a.add(second, c.replies[second-1]) && a.add(third, c.replies[third-1])
		if !agree || c.hashOf(a) != c.Hash {
			continue
		}
		return a
	}
	return nil
}

func (c *RootCollector) hashOf(a *account) [32]byte {
	d := a.dealing.dealing(c.Federation)
	for pair, end := range &a.values {
		d.Ends[pair] = end
	}
	d.commitHeld(c.Self, c.Round, a.values.Of(c.Self)) // where the values are roots
	return d.Hash()
}
