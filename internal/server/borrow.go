package server

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A server that comes back in the middle of a round lacks every fragment, and
// repairing them one by one would move three times the round's bytes. But sums of
// fragments lie on quadratics too. If five peers agree on a bucket's, this
// server's own follows, for a hundredth of that. Two liars can deny it the five,
// which is why this is only a short cut. Fragments are ciphertext, so it opens
// nothing secret.

// mayBorrow reports whether borrowing is worth a try. It is not before five have
// signed the bucket, nor soon after a failure: the others may be waiting for this
// server's repair.
func (r *round) mayBorrow(b *bucket) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return b.signed >= federation.Quorum && time.Since(r.borrowFailed) >= repairTimeout
}

// borrowSum returns this server's fragment sum of a bucket from those of five
// peers, or nil.
func (r *round) borrowSum(b *bucket) field.Vector {
	select {
	case r.s.repairs <- struct{}{}:
		defer func() { <-r.s.repairs }()
	case <-r.undecided.Done():
		return nil
	}
	if !r.mayBorrow(b) {
		return nil
	}
	sum := r.openPeersSums(b)
	if sum == nil {
		r.change(func() { r.borrowFailed = time.Now() })
	}
	return sum
}

func (r *round) openPeersSums(b *bucket) field.Vector {
	ctx, cancel := context.WithTimeout(r.undecided, repairTimeout)
	defer time.AfterFunc(repairHedge, cancel) // not at once: a finished call leaves its connection warm
	type reply struct {
		from int
		sum  field.Vector
	}
	others, size := r.s.links.Others(), r.scheme.FragmentLen()
	replies := make(chan reply, len(others))
	for _, from := range others {
		go func() {
			var sum field.Vector
			request := &wire.WantBucket{Round: r.number, Bucket: uint32(b.index)}
			if held, _ := callOnce[*wire.Held](ctx, r.s, from, request, wire.Small+field.WordSize*size); held != nil {
				sum = held.Fragment
			}
			replies <- reply{from, sum}
		}()
	}
	var sums [federation.Size]field.Vector
	began := time.Now()
	for i := range others {
		reply := <-replies
		if i+1 == len(others)-federation.Faulty {
			// The last two may never answer. How long these took is the measure of our own link.
			time.AfterFunc(max(time.Since(began), repairHedge), cancel)
		}
		sums[reply.from-1] = reply.sum
		if opened, ok := share.Open(sums, size); ok {
			for i, sum := range sums {
				if len(sum) > 0 && !opened.Agrees(i+1, sum) {
					r.s.caught(i+1, lieRepair, r.number)
				}
			}
			own := make(field.Vector, size)
			share.Fragment(own, slices.Concat(opened.Coefficients[:]...), r.s.self)
			return own
		}
	}
	return nil
}

// serveBucket gives a peer this server's fragment sum of a bucket, if it has one.
func (r *round) serveBucket(to int, index uint32, conn wire.Conn) error {
	r.mu.Lock()
	buckets := r.buckets
	r.mu.Unlock()
	if uint64(index) >= uint64(len(buckets)) {
		return nil
	}
	select {
	case <-buckets[index].summed:
		sum := buckets[index].fragment
		return r.sendFragment(to, conn, &wire.Held{Fragment: sum}, sum)
	default:
		return nil
	}
}
