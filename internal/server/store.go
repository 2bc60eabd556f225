package server

import (
	"context"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
)

// A store is a closed round's buckets, as the audit reads them.
type store struct {
	r       *round
	buckets []*bucket
}

func (s store) members(span tally.Span) (members []receipt.Member, whole bool) {
	all := s.buckets[span.Bucket].members
	return all[span.From:span.To], span.To-span.From == len(all)
}

// Await implements [tally.Store].
func (s store) Await(ctx context.Context, spans []tally.Span, fragments bool) error {
	var parts []receipt.Member
	for _, span := range spans {
		b := s.buckets[span.Bucket]
		select {
		case <-b.summed:
		case <-ctx.Done():
			return ctx.Err()
		}
		if fragments && b.fragment == nil {
			return context.Canceled // the verdict has overtaken the audit
		}
		if members, whole := s.members(span); !whole {
			parts = append(parts, members...)
		}
	}
	_, err := s.r.obtain(ctx, parts, fragments)
	return err
}

// Claims implements [tally.Store].
func (s store) Claims(bucket int) []audit.ClaimShare { return s.buckets[bucket].claims }

// Key implements [tally.Store].
func (s store) Key(span tally.Span) pad.Key {
	members, whole := s.members(span)
	if whole {
		return s.buckets[span.Bucket].key
	}
	held, _ := s.r.lookup(members, false)
	return s.r.addKeys(held)
}

// Fragment implements [tally.Store].
func (s store) Fragment(span tally.Span) field.Vector {
	members, whole := s.members(span)
	if whole {
		return s.buckets[span.Bucket].fragment
	}
	held, _ := s.r.lookup(members, true)
	return s.r.addFragments(held)
}
