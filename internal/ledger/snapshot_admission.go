package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// The parts of a snapshot that grow with the crowd.

// serializeBuckets gives a batch's hash only where it changes.
func serializeBuckets(c *coder.Coder, buckets *[][]submission.Ref) {
	const stands, newBatch = 1 << 14, 1 << 15 // beside the place
	var last [32]byte
	coder.List(c, buckets, maxAdmitted, 1, func(bucket *[]submission.Ref) {
		coder.List(c, bucket, submission.MaxBucketSize, 4+2, func(ref *submission.Ref) {
			place := ref.Place
			if ref.Stands {
				place |= stands
			}
			if ref.Batch != last {
				place |= newBatch
			}
			c.Uint32(&ref.Client)
			coder.Number(c, &place, 2)
			if place&newBatch != 0 {
				c.Fixed(ref.Batch[:])
				c.Require(ref.Batch != last)
				last = ref.Batch
			}
			if c.Reading() {
				ref.Place, ref.Stands, ref.Batch = place&^(stands|newBatch), place&stands != 0, last
			}
			c.Require(ref.Place < batch.MaxItems)
		})
		c.Require(len(*bucket) > 0)
	})
}

func serializeEntry(c *coder.Coder, entry *int) {
	coder.Number(c, entry, 1)
	c.Require(*entry >= 1 && *entry <= federation.Size)
}

// serializeBatches is for a closed round.
func (r *round) serializeBatches(c *coder.Coder) {
	coder.List(c, &r.batches, maxAdmitted, 1+32+2+2, func(b *Batch) {
		serializeEntry(c, &b.Entry)
		c.Fixed(b.Hash[:])
		coder.Number(c, &b.Items, 2)
		coder.Number(c, &b.Dealings, 2)
		c.Require(b.Items <= batch.MaxItems && b.Dealings <= b.Items)
	})
}

// serializeAdmission is for an open round.
func (l *Ledger) serializeAdmission(c *coder.Coder, r *round, number uint64) {
	c.Time(&r.openedAt)
	if l.fed.Long() {
		coder.Number(c, &r.served, 8)
	}
	coder.Enum(c, &r.contributed, allServers)
	for i := range r.spentOnAnswers {
		c.Uint64(&r.spentOnAnswers[i])
	}
	c.Bytes(&r.namedBy, int(l.leases.size))
	tallies := r.tallies
	coder.List(c, &tallies, coder.Any, batch.RosterSize(1, 0), func(p **tally) {
		t := *p
		if c.Reading() {
			t = &tally{Batch: Batch{Roster: new(batch.Roster)}}
		}
		serializeEntry(c, &t.Entry)
		t.Roster.Serialize(c)
		c.Require(t.Roster.Round == number)
		if c.Reading() && !c.Failed() {
			t = r.addTally(l.batchOf(t.Entry, t.Roster))
		}
		for place := range t.passes {
			if coder.Enum(c, &t.passes[place], admittedItem); c.Reading() && t.passes[place] == admittedItem {
				r.markAdmitted(t, place)
			}
		}
		if l.fed.Long() {
			coder.Number(c, &t.servedBefore, 8)
		}
	})
	c.Require(len(r.tallyOf) == len(r.tallies))
}

// serializeRecent has each number's admissions and dealings, without those that no rule will read again.
// It comes after the rounds, which say which those are.
func (l *Ledger) serializeRecent(c *coder.Coder) {
	var r recent
	for number := uint32(1); number <= l.leases.size && !c.Failed(); number++ {
		r = recent{number: number}
		if held := l.recentOf(number); held != &nothingRecent {
			r = l.stillRead(held)
		}
		present := false
		for k := range r.admissions {
			if a := &r.admissions[k]; l.serializeRecentRound(c, &a.round) {
				c.Fixed(a.name[:])
				c.Fixed(a.previous[:])
				present = true
			}
			if d := &r.dealings[k]; l.serializeRecentRound(c, &d.First) {
				c.Fixed(d.Hash[:])
				present = true
			}
		}
		if present && c.Reading() {
			c.Require(r == l.stillRead(&r))
			l.leases.edit(number - 1).recent = l.recents.push(r) + 1
		}
	}
}

// serializeRecentRound gives a round in one byte: how far it lies before the first that cannot be open yet.
// Zero is none, and it reports whether there is one.
func (l *Ledger) serializeRecentRound(c *coder.Coder, round *uint64) bool {
	var age uint64
	end := l.NextToClose() + 2
	if *round != 0 {
		age = end - *round
	}
	coder.Number(c, &age, 1)
	c.Require(age < end)
	if c.Reading() && age != 0 {
		*round = end - age
	}
	return age != 0
}
