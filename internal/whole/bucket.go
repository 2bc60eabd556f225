package whole

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

const (
	sumsFile = "sums"
	// repairGrace is how long a missing submission is given to turn out merely
	// late. Repair moves three times the bytes of a forward.
	repairGrace = 200 * time.Millisecond
)

// bucketSums are this server's sums over one bucket of up to 256 clients.
type bucketSums struct {
	fragment field.Vector // nil if five servers audited the round first
	key      pad.Key
	claims   []audit.ClaimShare
}

// Prepare adds up a bucket. Only the fragment sum is saved: the rest comes from the
// seeds, which are on disk already.
func (w *wholeTable) Prepare(admitted *round.Bucket) bool {
	if w.Await(w.Alive, func() bool { return w.savedSums != nil }) != nil {
		return false
	}
	b := &bucketSums{fragment: w.savedSums[admitted.Index]}
	saved := b.fragment != nil
	if !saved {
		b.fragment = w.fragmentSum(admitted)
	}
	held, err := w.GetOrRepair(w.Alive, admitted.Submissions)
	if err != nil {
		return false
	}
	w.Unlocked(func() {
		b.key = w.addKeys(held)
		b.claims = make([]audit.ClaimShare, len(held))
		for i, h := range held {
			b.claims[i] = upload.ClaimShare(w.Self, h.Held)
		}
	})
	w.buckets[admitted.Index] = b
	w.Changed.Broadcast()
	if saved || b.fragment == nil {
		return saved
	}
	record := binary.BigEndian.AppendUint32(slices.Clip(b.fragment.Bytes()), uint32(admitted.Index))
	return w.Save(w.Alive, sumsFile, record) == nil
}

func (w *wholeTable) loadSums() {
	size := field.ElementSize * w.scheme.FragmentLen()
	records, err := w.Load(sumsFile, size+4)
	if err != nil {
		return
	}
	w.savedSums = map[int]field.Vector{}
	for _, record := range records {
		if sum, err := field.Parse(record[:size], w.scheme.FragmentLen()); err == nil {
			w.savedSums[int(binary.BigEndian.Uint32(record[size:]))] = sum
		}
	}
	w.Changed.Broadcast()
}

// fragmentSum returns a bucket's fragment sum, or nil if five servers audited the round first.
// It gets missing fragments in the cheapest way that is open: by fetching the peers' sums,
// by waiting for forwards, or by repair.
func (w *wholeTable) fragmentSum(b *round.Bucket) (sum field.Vector) {
	began, goal := w.Now(), w.fragmentsGoal()
	for {
		missing := goal.Missing(b.Submissions)
		// Six sums are as many bytes as the repair of two submissions.
		shouldFetchSum := func() bool { return len(missing) > 2 && w.mayFetchSum(b) }
		shouldRepair := func() bool { return !shouldFetchSum() && !w.expectsForwards(began) && !w.yields() }
		switch {
		case len(missing) == 0:
			fragments := w.fragmentsOf(b.Submissions)
			w.Unlocked(func() { sum = w.addFragments(fragments) })
			return sum
		case w.Since(began) < repairGrace || w.yields():
		case shouldRepair():
			w.Repair(w.Unaudited, missing, goal, shouldRepair)
		case shouldFetchSum():
			if sum := w.fetchBucketSum(b); sum != nil {
				return sum
			}
		}
		if len(goal.Missing(missing)) > 0 && !w.Sleep(w.Unaudited, round.Tick) {
			return nil
		}
	}
}

func (w *wholeTable) addFragments(fragments []field.Vector) field.Vector {
	sum := make(field.Vector, w.scheme.FragmentLen())
	for _, fragment := range fragments {
		sum.Add(fragment)
	}
	return sum
}

func (w *wholeTable) addKeys(held []*round.Holding) pad.Key {
	seeds := make([]submission.Held, len(held))
	for i, h := range held {
		seeds[i] = h.Held
	}
	return w.scheme.KeyShare(w.Self, seeds)
}
