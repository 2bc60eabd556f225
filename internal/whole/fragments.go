package whole

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An upload's body is the client's encrypted table. The entry cuts it into seven fragments, and
// attaches each server's fragment to its forward. A fragment is ciphertext, and so no secret. It is
// held in memory only. See "Repair" in docs/whole-tables.md.

// fragmentsToRebuild is how many servers' fragments give any other server's. That many honest
// servers hold each admitted submission.
const fragmentsToRebuild = 3

// A heldFragment is this server's fragment of one submission. Its bytes are never changed.
type heldFragment struct {
	header  [32]byte // the hash
	bytes   []byte
	rebuilt bool // it came from repair, so the header may not name it
}

// repairLimits limit how many fragments a second each peer is served for repair, across rounds.
// They are far above what an honest peer needs, and far below what would do harm.
type repairLimits [federation.Size]*rate.Limiter

func newRepairLimits() (limits repairLimits) {
	for i := range limits {
		limits[i] = rate.NewLimiter(3000, 6000)
	}
	return limits
}

// Split cuts a ciphertext into fragments. The body is never recycled, because a fragment is cut again
// if its connection breaks.
func (w *wholeTable) Split(body []byte) (func(server int) []byte, error) {
	ciphertext, err := field.Parse(body, w.scheme.Shape.Len())
	return func(server int) []byte {
		fragment := field.Elements(wire.NewBuffer(field.ElementSize * w.scheme.FragmentLen()))
		share.Fragment(fragment, ciphertext, server)
		return fragment.Bytes()
	}, err
}

// KeepAttachment stores a forwarded fragment.
func (w *wholeTable) KeepAttachment(m receipt.SubmissionID, fragment []byte) {
	w.keepFragment(m, fragment, false)
	if w.IsAdmitted(m.Client) {
		w.inbound.lastLate = w.Now()
	}
}

// keepFragment stores a submission's first fragment. It replaces the fragment of any other
// submission of the same client.
func (w *wholeTable) keepFragment(m receipt.SubmissionID, fragment []byte, rebuilt bool) {
	if !w.hasFragment(m) {
		w.fragments[m.Client] = heldFragment{m.Header, fragment, rebuilt}
	}
}

// Attachment returns this server's fragment of a submission, or nil.
func (w *wholeTable) Attachment(m receipt.SubmissionID) []byte {
	if f := w.fragments[m.Client]; f.header == m.Header {
		return f.bytes
	}
	return nil
}

func (w *wholeTable) hasFragment(m receipt.SubmissionID) bool { return w.Attachment(m) != nil }

// fragmentsOf returns the fragments that the server has of these submissions.
func (w *wholeTable) fragmentsOf(submissions []receipt.SubmissionID) (fragments []field.Vector) {
	for _, m := range submissions {
		if w.hasFragment(m) {
			fragments = append(fragments, field.Elements(w.Attachment(m)))
		}
	}
	return fragments
}

// ReleaseAttachments gives the fragments' memory to the next round.
func (w *wholeTable) ReleaseAttachments() {
	for _, f := range w.fragments {
		wire.Recycle(f.bytes)
	}
	clear(w.fragments)
}

// AttachToRepair serves a fragment, within the peer's rate limit. A rebuilt fragment is served only
// if its header names it. Otherwise the peer would take this server for a liar.
func (w *wholeTable) AttachToRepair(to int, m receipt.SubmissionID, header *submission.Header) func() []byte {
	var fragment []byte
	if w.repairLimits[to-1].AllowN(w.Now(), 1) {
		fragment = slices.Clone(w.Attachment(m)) // the round may end, and reuse its memory
	}
	rebuilt := w.fragments[m.Client].rebuilt
	return func() []byte {
		if rebuilt && w.Check(header, w.Self, fragment) != nil {
			return nil
		}
		return fragment
	}
}

// fragmentsGoal returns the goal of a repair that gets fragments as well as seeds.
func (w *wholeTable) fragmentsGoal() round.RepairGoal {
	return round.RepairGoal{Reached: w.hasFragment, NewCollector: w.newCollector}
}

// newCollector returns a collector that rebuilds this server's fragment from those of three peers.
func (w *wholeTable) newCollector(m receipt.SubmissionID) round.Collector {
	collected := map[int]field.Vector{} // by peer; not changed once there are three
	return func(from int, fragment []byte) bool {
		if len(collected) < fragmentsToRebuild {
			collected[from] = field.Elements(fragment)
		}
		if len(collected) < fragmentsToRebuild {
			return false
		}
		// The result is right because the three are. It must not be checked against the header, in
		// which a hostile client may have put any hash for it.
		var own field.Vector
		w.Unlocked(func() { own = share.Rebuild(collected, w.Self) })
		w.inbound.lastRepair = w.Now()
		w.keepFragment(m, own.Bytes(), true)
		return true
	}
}
