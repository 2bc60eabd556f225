package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file ends a ledger, and begins the next (docs/protocol/federation.md, "Eras"). Five votes
// carry a change. The rounds that have terms run out, the ledger freezes, and five
// signatures on the succession close the era.

const (
	// maxPendingChanges is how many votes for changes one server can have pending.
	maxPendingChanges = 8
	// minKeyWait is the shortest time that an era waits for the last two sealing keys. The
	// era waits a period if that is longer, up to two paces, so that a server has time to restart: a server
	// whose key is not in the first terms holds nothing for two rounds.
	minKeyWait = 5 * time.Second
)

// ChangeVote is a vote for a change to the federation. Five votes that are equal but for
// Expires carry.
type ChangeVote struct {
	federation.Change
	Expires time.Time // when this vote stops counting
}

// SuccessionSignature is a server's signature on the succession. It says that the server has
// the next era's snapshot, and every round of this era, on disk.
type SuccessionSignature struct {
	Signature [ed25519.SignatureSize]byte
}

func (ChangeVote) kind() uint8          { return 20 }
func (SuccessionSignature) kind() uint8 { return 21 }

func (e ChangeVote) serialize(c *coder.Coder) Statement {
	serializeChange(c, &e.Change)
	c.Time(&e.Expires)
	return e
}

func (e SuccessionSignature) serialize(c *coder.Coder) Statement { c.Fixed(e.Signature[:]); return e }

func serializeChange(c *coder.Coder, change *federation.Change) {
	ms := change.Period.Milliseconds()
	coder.Number(c, &ms, 4)
	if c.Reading() {
		change.Period = time.Duration(ms) * time.Millisecond
	}
	coder.Number(c, &change.MinCrowd, 4)
	coder.Number(c, &change.Seat, 1)
	if change.Seat == 0 {
		return
	}
	card := &change.Card
	c.String(&card.Name, federation.MaxName)
	for _, key := range []*ed25519.PublicKey{&card.Identity, &card.Order, &card.Log, &card.Witness} {
		c.Bytes((*[]byte)(key), ed25519.PublicKeySize)
	}
	serializeAddresses(c, &card.Addresses)
}

// eraChange is the ledger's part in changes of era.
type eraChange struct {
	keyQuorumAt time.Time // when five servers first had sealing keys
	unused      [2]byte   // of an era snapshot, in which earlier programs kept the size of a table that had grown
	changeVotes pendingVotes[ChangeVote]
	// succession is nil until a change carries. Its SnapshotHash is set once the ledger is frozen.
	succession *federation.Succession
}

func (h *eraChange) serialize(c *coder.Coder, fed *federation.Federation) {
	c.Time(&h.keyQuorumAt)
	for n := 1; n <= federation.Size; n++ {
		h.changeVotes.serialize(c, n, maxPendingChanges)
	}
	carried := h.succession != nil
	c.Bool(&carried)
	if !carried {
		return
	}
	if c.Reading() {
		h.succession = new(federation.Succession)
	}
	s := h.succession
	serializeChange(c, &s.Change)
	c.Require(!c.Reading() || fed.Allows(s.Change) == nil)
	c.Uint64(&s.First)
	c.Fixed(s.SnapshotHash[:])
	for i := range s.Signatures {
		c.Bytes(&s.Signatures[i], ed25519.SignatureSize)
	}
}

func (e ChangeVote) check(l *Ledger, from int) error {
	switch err := l.changeVotes.check(e, from, l.voteTime()); {
	case l.succession != nil:
		return errors.New("another change has carried: vote again once `lanternwall status` shows the next era")
	case len(l.rounds) == 0:
		return errors.New("the rounds have not begun: vote again once `lanternwall status` shows one")
	case err != nil:
		return err
	case len(l.changeVotes[from-1]) >= maxPendingChanges:
		return errors.New("this server has too many votes for changes pending; wait until one carries or lapses")
	}
	return l.fed.Allows(e.Change)
}

// SameMotion reports whether two votes count together.
func (e ChangeVote) SameMotion(o ChangeVote) bool { return e.Equal(o.Change) }

func (e ChangeVote) expiry() time.Time { return e.Expires }

func (e ChangeVote) apply(l *Ledger, from int) {
	if l.changeVotes.cast(e, from).quorum() {
		l.changeVotes = pendingVotes[ChangeVote]{}
		l.succession = &federation.Succession{Change: e.Change, First: l.firstRound + uint64(len(l.rounds))}
		if last := l.rounds[len(l.rounds)-1]; l.fed.Lag() == 1 && l.numClosed < len(l.rounds) && l.beginning(last).After(l.now) {
			last.closeVotes.abort() // or the change would wait for it
		}
	}
}

// A ChangeMotion is a change that has fewer than five votes so far.
type ChangeMotion struct {
	federation.Change
	Servers []int // ascending
}

// ChangeMotions returns the changes that are pending.
func (l *Ledger) ChangeMotions() (pending []ChangeMotion) {
	for vote, servers := range l.changeVotes.motions() {
		pending = append(pending, ChangeMotion{vote.Change, servers})
	}
	return pending
}

// inNextEra reports whether a round belongs to the next era. It gets no terms, and takes no statement.
func (l *Ledger) inNextEra(round uint64) bool {
	return l.succession != nil && round >= l.succession.First
}

// Frozen reports whether the era's last round is final. From then on the next era's snapshot
// is fixed, and only statements that publish a round, or end the era, have any effect.
func (l *Ledger) Frozen() bool { return l.inNextEra(l.NumFinal()) }

// checkStatement applies the rule for a frozen ledger, and then the statement's own check.
func (l *Ledger) checkStatement(s Signed) error {
	switch s.Statement.(type) {
	case Published, SuccessionSignature, ChangeVote:
		// A ChangeVote is refused too, but its own check gives a better reason.
	default:
		if l.Frozen() {
			return errors.New("the federation is changing: try again in a minute")
		}
	}
	return s.Statement.check(l, s.From)
}

// setSnapshotHash completes the succession, at the end of the block that froze the ledger.
func (l *Ledger) setSnapshotHash() {
	if l.Frozen() && l.succession.SnapshotHash == [32]byte{} {
		hash := sha256.New()
		coder.Write(hash, l.serializeNextEra)
		hash.Sum(l.succession.SnapshotHash[:0])
	}
}

// readyToOpen reports whether the era should open, given that five servers have sealing keys.
func (l *Ledger) readyToOpen(haveKeys serverSet) bool {
	if l.keyQuorumAt.IsZero() {
		l.keyQuorumAt = l.now
	}
	return haveKeys.size() == federation.Size || l.now.Sub(l.keyQuorumAt) >= max(minKeyWait, min(l.fed.Period, 2*l.fed.Pace()))
}

func (e SuccessionSignature) check(l *Ledger, from int) error {
	return effectIf(l.Frozen() && l.succession.Signatures[from-1] == nil &&
		l.fed.VerifySuccession(from, *l.succession, e.Signature[:]))
}

func (e SuccessionSignature) apply(l *Ledger, from int) {
	l.succession.Signatures[from-1] = e.Signature[:]
}

// Succession returns the change that has carried, if any, with the signatures that it has so far.
func (l *Ledger) Succession() (s federation.Succession, carried bool) {
	if l.succession == nil {
		return s, false
	}
	return *l.succession, true
}
