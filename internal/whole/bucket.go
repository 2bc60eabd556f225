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

// A bucket is the sums of up to 256 clients.
type bucket struct {
	fragment field.Vector // nil if the verdict came first
	key      pad.Key
	claims   []audit.ClaimShare
}

// Prepare adds up a bucket. Only the fragment sum is saved: the rest comes from the
// seeds, which are on disk already.
func (s *sums) Prepare(admitted *round.Bucket) bool {
	if s.Await(s.Alive, func() bool { return s.saved != nil }) != nil {
		return false
	}
	b := &bucket{fragment: s.saved[admitted.Index]}
	saved := b.fragment != nil
	if !saved {
		b.fragment = s.fragmentSum(admitted)
	}
	held, err := s.GetOrRepair(s.Alive, admitted.Members)
	if err != nil {
		return false
	}
	s.Unlocked(func() {
		b.key = s.addKeys(held)
		b.claims = make([]audit.ClaimShare, len(held))
		for i, h := range held {
			b.claims[i] = upload.ClaimShare(s.Self, h.Held)
		}
	})
	s.buckets[admitted.Index] = b
	s.Changed.Broadcast()
	if saved || b.fragment == nil {
		return saved
	}
	return s.Save(s.Alive, sumsFile, binary.BigEndian.AppendUint32(slices.Clip(b.fragment.Bytes()), uint32(admitted.Index))) == nil
}

func (s *sums) load() {
	size := field.ElementSize * s.scheme.FragmentLen()
	records, err := s.Load(sumsFile, size+4)
	if err != nil {
		return
	}
	s.saved = map[int]field.Vector{}
	for _, record := range records {
		if sum, err := field.Parse(record[:size], s.scheme.FragmentLen()); err == nil {
			s.saved[int(binary.BigEndian.Uint32(record[size:]))] = sum
		}
	}
	s.Changed.Broadcast()
}

// fragmentSum returns a bucket's fragment sum, or nil if the verdict came first.
// It gets what it lacks in the cheapest way that is open: by borrowing the sum,
// by waiting for forwards, or by repair.
func (s *sums) fragmentSum(b *round.Bucket) (sum field.Vector) {
	began, goal := s.Now(), s.fragmentsGoal()
	for {
		missing := goal.Missing(b.Members)
		// Six sums are as many bytes as the repair of two submissions.
		borrow := func() bool { return len(missing) > 2 && s.mayBorrow(b) }
		repair := func() bool { return !borrow() && !s.forwardsComing(began) && !s.yields() }
		switch {
		case len(missing) == 0:
			fragments := s.fragmentsOf(b.Members)
			s.Unlocked(func() { sum = s.addFragments(fragments) })
			return sum
		case s.Since(began) < repairGrace || s.yields():
		case repair():
			s.Repair(s.Undecided, missing, goal, repair)
		case borrow():
			if sum := s.borrowSum(b); sum != nil {
				return sum
			}
		}
		if len(goal.Missing(missing)) > 0 && !s.Sleep(s.Undecided, round.Tick) {
			return nil
		}
	}
}

func (s *sums) addFragments(fragments []field.Vector) field.Vector {
	sum := make(field.Vector, s.scheme.FragmentLen())
	for _, fragment := range fragments {
		sum.Add(fragment)
	}
	return sum
}

func (s *sums) addKeys(held []*round.Holding) pad.Key {
	seeds := make([]submission.Held, len(held))
	for i, h := range held {
		seeds[i] = h.Held
	}
	return s.scheme.KeyShare(s.Self, seeds)
}
