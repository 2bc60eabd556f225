package simulation

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A reveal is one server's part in one reveal of a round.
type reveal struct {
	server int
	round  uint64
	number int
}

// A revealAttack is what a liar does with its product share.
type revealAttack struct {
	hash      string // what it commits to, and when
	withheld  bool   // from some peers
	committed bool   // to the false share, which takes seeing all of the true one
}

func (u *revealAttack) falsifies() bool { return u.hash == "false" || u.hash == "false, last" }

// attackOn returns a liar's plan for a reveal.
func (k *factoredTables) attackOn(at reveal) *revealAttack {
	if k.attacks[at] == nil {
		k.attacks[at] = &revealAttack{hash: "true"}
		if k.liarsCommit != "" {
			k.attacks[at].hash = k.liarsCommit
		} else if k.favourites(at.round) == nil {
			k.attacks[at] = &revealAttack{hash: oneOf(k.testCluster, "true", "true, last", "rubbish", "false", "false", "false, last"), withheld: k.chance(0.3)}
		}
	}
	return k.attacks[at]
}

// favourites returns the three honest servers that the liars help to the end of a round, before they
// fall silent. It returns nil if they have other plans.
func (k *factoredTables) favourites(round uint64) []int {
	if _, chosen := k.favoured[round]; !chosen {
		k.favoured[round] = nil
		if k.liarsCommit == "" && k.chance(0.2) {
			honest := slices.DeleteFunc(k.Perm(len(k.servers)), func(i int) bool { return k.servers[i].fault == lies })
			k.favoured[round] = []int{honest[0] + 1, honest[1] + 1, honest[2] + 1}
		}
	}
	return k.favoured[round]
}

// allowsStatement holds back a liar's hash, to submit what its plan says.
func (k *factoredTables) allowsStatement(r *serverRun, e ledger.Statement) bool {
	switch e := e.(type) {
	case ledger.Commit:
		switch u := k.attackOn(reveal{r.number, e.Round, e.Reveal}); u.hash {
		case "rubbish":
			r.submitUnchecked(ledger.Commit{Round: e.Round, Reveal: e.Reveal})
		case "true", "true, last":
			k.commit(r, u, e)
		}
		return false
	case ledger.Opened:
		if k.favourites(e.Round) != nil && k.reveals[e.Round] != nil && k.reveals[e.Round].widened {
			k.logf("helped three to the end of a widening: server %d, round %d", r.number, e.Round)
		}
		return k.favourites(e.Round) == nil
	case ledger.Close:
		// It commits before anyone has a product share, so as to be among the first five.
		r.spawn(func() {
			for r.view(e.Round).Closed.IsZero() {
				r.sleep(100 * time.Millisecond)
			}
			for n := range r.view(e.Round).MaxReveals {
				if (n == 0 || k.WidenAbove > 0) && k.attackOn(reveal{r.number, e.Round, n}).hash == "rubbish" {
					r.submitUnchecked(ledger.Commit{Round: e.Round, Reveal: n})
				}
			}
		})
	}
	return true
}

func (k *factoredTables) commit(r *serverRun, u *revealAttack, statement ledger.Commit) {
	if u.hash == "true" || u.hash == "false" {
		r.submitUnchecked(statement)
		return
	}
	k.after(k.upTo(2*time.Second), func() {
		k.logf("committed last: server %d", r.number)
		r.submitUnchecked(statement)
	})
}

// attackShare returns what a liar sends of a product share, or of a check's share. That may be nil.
func (k *factoredTables) attackShare(r *serverRun, to *server, round uint64, m wire.Message) wire.Message {
	neglected := k.favourites(round) != nil && to.fault != lies && !slices.Contains(k.favourites(round), to.number)
	p, isProduct := m.(*wire.Product)
	if neglected && k.testCluster.opensTexts(m) {
		return nil
	} else if !isProduct {
		return m
	}
	n, model := int(p.Reveal), k.reveals[round]
	u := k.attackOn(reveal{r.number, round, n})
	if u.falsifies() && !u.committed {
		if whole := k.join(model, n, func(points *share.Shares) []byte { return points[r.number-1] }); whole != nil {
			u.committed = true
			k.commit(r, u, ledger.Commit{Round: round, Reveal: n, Hash: model.all[n].Hash(r.number, k.falsify(r, round, whole, 0))})
			k.logf("committed to a false %v: server %d, round %d", model.place(n), r.number, round)
		}
	}
	switch {
	case u.withheld && (to.number+int(round))%2 == 0:
		k.logf("withheld a %v: server %d, from server %d", model.place(n), r.number, to.number)
		return nil
	case u.falsifies():
		return &wire.Product{Reveal: p.Reveal, Offset: p.Offset, Bytes: k.falsify(r, round, p.Bytes, int(p.Offset))}
	}
	return m
}

// falsify changes one byte of a product share, if that is among these from an offset on. Two liars'
// false product shares lie on one quartic with those of four honest servers.
func (k *factoredTables) falsify(r *serverRun, round uint64, b []byte, offset int) []byte {
	var roots []int
	for _, s := range k.servers {
		if s.fault != lies && len(roots) < 4 {
			roots = append(roots, s.number)
		}
	}
	if at := int(round) - offset; at >= 0 && at < len(b) {
		b = slices.Clone(b)
		b[at] ^= share.Vanishing(r.number, roots...)
	}
	return b
}

// productGoals are the coverage goals for each kind of reveal.
func productGoals() (goals []string) {
	for place := range factored.PlaceSlice + 1 {
		goals = append(goals, "committed to a false "+place.String()+":", "withheld a "+place.String()+":")
	}
	// Servers must be restarted at every step of every kind of reveal.
	for _, step := range factoredSteps[factored.StepTests+1:] {
		goals = append(goals, "restarted at factored "+step+":")
	}
	return goals
}
