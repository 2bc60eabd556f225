package round

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Shares from two ledgers can name every sender. So a server's own ledger is not enough to release
// a share: five servers must say that their ledgers have the same fact. Three of those are honest,
// so if the log ever forks, at most one side goes on. See "Witnessing" in docs/protocol/round.md.

// witness tells the peers of the close, the audit and the verdict, as this server's ledger has them.
// It does so whether or not this server has any use for the fact.
func (r *Round) witness() {
	if r.Await(r.Alive, func() bool { return r.closed() }) != nil {
		return
	}
	// The shares come from the terms and buckets that the round began work on. If a snapshot has since
	// taken the ledger off a fork, those are no longer the ledger's.
	worked := ledger.View{Number: r.Number, Terms: r.Terms, Closed: r.Closed}
	for _, b := range r.buckets {
		worked.Buckets = append(worked.Buckets, b.Refs)
	}
	var closeHash [32]byte
	r.Unlocked(func() { closeHash, _ = worked.HashFact(ledger.FactClose, ledger.Basis{Shape: r.layout.Shape}) })
	r.say(ledger.FactClose, closeHash)
	r.Await(r.Alive, func() bool {
		r.Witness(ledger.FactAudit, ledger.Basis{})
		return r.Witness(ledger.FactVerdict, ledger.Basis{})
	})
}

// Witness tells the peers of a fact, if the ledger has it and that was not done before. It reports
// whether the fact has been told. The table does this for its checks, since only it has their basis.
func (r *Round) Witness(fact ledger.Fact, basis ledger.Basis) bool {
	if _, said := r.peerStates[r.Self-1].facts[fact]; said {
		return true
	}
	hash, known := r.HashFact(fact, basis)
	if known {
		r.say(fact, hash)
	}
	return known
}

func (r *Round) say(fact ledger.Fact, hash [32]byte) {
	r.peerStates[r.Self-1].facts[fact] = hash
	r.appendToFeed(&wire.Witness{Fact: uint32(fact), Hash: hash})
}

func (r *Round) handleWitness(from int, m *wire.Witness) error {
	if ledger.Fact(m.Fact) >= ledger.CheckFact(r.layout.Reveals(r.mostClients()), federation.Quorum) {
		return errUnexpected
	}
	r.peerStates[from-1].facts[ledger.Fact(m.Fact)] = m.Hash
	r.Changed.Broadcast()
	return nil
}

// Witnessed reports whether this server's ledger has a fact, and four peers have said the same
// of that fact and of the close.
func (r *Round) Witnessed(fact ledger.Fact) bool {
	own, alike := r.peerStates[r.Self-1].facts, 0
	for i := range r.peerStates {
		if said := r.peerStates[i].facts; said[fact] == own[fact] && said[ledger.FactClose] == own[ledger.FactClose] {
			alike++
		}
	}
	return own[fact] != [32]byte{} && alike >= federation.Quorum
}
