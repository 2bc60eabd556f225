package round

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An entry lists what it has forwarded, a batch at a time, to the log and to its
// peers at once. Each server then marks the members that it holds. A client whose
// entry lists nothing, or tells its peers other batches than the log, goes to another.

type batching struct {
	own      map[uint32]bool // the clients that this server has forwarded
	unlisted []receipt.Member
	durable  map[receipt.Member]bool // held, and on disk

	heard    map[ledger.BatchID][]receipt.Member
	count    [federation.Size]int             // of each server's batches
	listed   [federation.Size]map[uint32]bool // the clients in them
	unmarked []spot
}

// A spot is where a member stands in a batch.
type spot struct {
	member   receipt.Member
	batch    *ledger.BatchID
	position int
}

func newBatching() batching {
	b := batching{own: map[uint32]bool{}, durable: map[receipt.Member]bool{}, heard: map[ledger.BatchID][]receipt.Member{}}
	for i := range b.listed {
		b.listed[i] = map[uint32]bool{}
	}
	return b
}

// willList puts a client's first submission in the next batch.
func (r *Round) willList(m receipt.Member) {
	if b := &r.batching; r.layout.Batches && !b.own[m.Client] {
		b.own[m.Client], b.unlisted = true, append(b.unlisted, m)
	}
}

// list tells the log and the peers what this server has forwarded.
func (r *Round) list() {
	for index := uint32(0); r.layout.Batches && r.Sleep(r.Undecided, Tick) && !r.closed(); {
		members := r.batching.unlisted
		r.batching.unlisted = nil
		for chunk := range slices.Chunk(members, ledger.MaxBatch) {
			m := &wire.Batch{Index: index, Members: chunk}
			index++
			r.say(m)
			r.hearBatch(r.Self, m)
			r.Post(ledger.Batch{Round: r.Number, Members: chunk})
		}
	}
}

// hearBatch notes a batch. Each server may list a client once, which bounds the
// marks that it can make this one post.
func (r *Round) hearBatch(from int, m *wire.Batch) error {
	b := &r.batching
	if !r.layout.Batches || len(m.Members) == 0 || m.Index >= ledger.MaxBatches {
		return errUnexpected
	}
	id, enrolled := ledger.Batch{Round: r.Number, Members: m.Members}.ID(from), r.enrolled()
	if b.heard[id] != nil || b.count[from-1] == ledger.MaxBatches {
		return nil
	}
	b.heard[id] = m.Members
	b.count[from-1]++
	for i, member := range m.Members {
		_, contributor := receipt.ContributorOf(member.Client)
		// The entry may be a block ahead, and know of clients that this server does not.
		if (contributor || int64(member.Client) <= int64(enrolled)+4096) && !b.listed[from-1][member.Client] {
			b.listed[from-1][member.Client] = true
			b.unmarked = append(b.unmarked, spot{member, &id, i})
		}
	}
	return nil
}

// mark announces the listed members that are on disk, now that these are too.
func (r *Round) mark(saved []receipt.Member) {
	b := &r.batching
	for _, m := range saved {
		b.durable[m] = true
	}
	var marks []ledger.Mark
	b.unmarked = slices.DeleteFunc(b.unmarked, func(s spot) bool {
		if _, in := r.admitted[s.member.Client]; in || r.closed() {
			return true
		}
		if !b.durable[s.member] {
			return false
		}
		if len(marks) == 0 || marks[len(marks)-1].Batch != *s.batch {
			marks = append(marks, ledger.Mark{Batch: *s.batch})
		}
		marks[len(marks)-1].Held.Set(s.position)
		return true
	})
	for chunk := range slices.Chunk(marks, ledger.MaxMarks) {
		r.Post(ledger.Marks{Round: r.Number, Marks: chunk})
	}
}

// noteMarks is noteHoldings, for marks.
func (r *Round) noteMarks(from int, e ledger.Marks) {
	for _, m := range e.Marks {
		r.noteHoldings(from, ledger.Holdings{Members: m.Held.Of(r.batching.heard[m.Batch])})
	}
}
