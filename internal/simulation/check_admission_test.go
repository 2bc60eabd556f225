package simulation

import (
	"bytes"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A claimID names one claim of a client, in whatever batch.
type claimID struct {
	Client uint32
	Header [32]byte
}

// An item is what a pass is for.
type item struct {
	batch [32]byte
	place int
}

func itemOf(ref submission.Ref) item { return item{ref.Batch, int(ref.Place)} }

func isContributor(client uint32) bool {
	_, is := submission.ContributorOf(client)
	return is
}

func (w *testCluster) format(round uint64) batch.Format {
	claim, _ := w.kind.encoder(round, w.rounds[round].Terms).Sizes()
	return batch.Format{Federation: w.fed.ID(), Round: round, Life: submission.Life(w.fed.Period), Claim: claim}
}

// noteBatch learns a batch from a record on its way to a disk.
func (w *testCluster) noteBatch(round uint64, record []byte) {
	b, err := w.format(round).Parse(int(record[0]), slices.Clone(record[1:]))
	w.require(err == nil, "holding: a malformed batch is saved")
	w.batches[b.Hash] = b
	w.awaitingBatches = slices.DeleteFunc(w.awaitingBatches, func(check func() bool) bool { return check() })
}

// uploadAt returns the upload that an item has. It is nil for a contribution, and for what no client has made.
func (w *testCluster) uploadAt(i item) *upload {
	if b := w.batches[i.batch]; b != nil && i.place < b.Len() {
		return w.uploads[b.ClaimHash(i.place)]
	}
	return nil
}

// isAuthentic reports whether an item is a claim that its client made, or its entry's own contribution.
func (w *testCluster) isAuthentic(i item) bool {
	b := w.batches[i.batch]
	return w.uploadAt(i) != nil || b != nil && b.Client(i.place) == submission.Contributor(b.Entry)
}

func (w *testCluster) admits(round uint64, u *upload) bool {
	return u != nil && w.round(round).admitted[u.member.Client] == u.member
}

// holds reports whether an item's batch, and the roots of the very dealing that it names, are on a disk.
func (w *testCluster) holds(d *disk, round uint64, i item) bool {
	b := w.batches[i.batch]
	return b != nil && d.hasRoots(b.DealingHash(i.place), round) &&
		slices.ContainsFunc(d.files[fileName{round, batchFile}], func(record []byte) bool { return bytes.Equal(record[1:], b.Body) })
}

// passesNeeded returns how many passes admit an item of a batch that the checker knows.
func (w *testCluster) passesNeeded(i item) int {
	if w.fed.Tables == federation.Factored && w.batches[i.batch].Bare(i.place) {
		return federation.Faulty + 1
	}
	return federation.Quorum
}

// isCopy reports whether the rounds next to an upload's have admitted a claim of another copy of its folder.
func (w *testCluster) isCopy(u *upload) bool {
	before := w.uploads[w.round(u.Header.Round - 1).admitted[u.member.Client].Header]
	after := w.uploads[w.round(u.Header.Round + 1).admitted[u.member.Client].Header]
	return before != nil && !u.Header.MayFollow(submission.NameOf(before.member.Header)) ||
		after != nil && !after.Header.MayFollow(submission.NameOf(u.member.Header))
}

// checkAdmission checks that a bucket, which is what a receipt vouches for, is rightly formed and final.
func (w *testCluster) checkAdmission(was, r ledger.View) {
	kept, t := len(was.Buckets), w.round(r.Number)
	w.require(len(r.Buckets) >= kept && slices.EqualFunc(r.Buckets[:kept], was.Buckets, slices.Equal),
		"invariant 4: a bucket of round %d has changed", r.Number)
	w.require(was.Closed.IsZero() || len(r.Buckets) == kept,
		"invariant 1: round %d has admitted clients after its close", r.Number)
	for _, ref := range slices.Concat(r.Buckets[kept:]...) {
		i, b := itemOf(ref), w.batches[ref.Batch]
		require := func(ok bool, rule, why string) {
			w.require(ok, "%s: round %d has admitted client %d%s", rule, r.Number, ref.Client, why)
		}
		require(w.isAuthentic(i) && b.Client(i.place) == ref.Client, "invariant 4", " with a claim that it did not make")
		needed, dealing := w.passesNeeded(i), b.DealingHash(i.place)
		var absent []int
		if !r.Closed.IsZero() && needed == federation.Quorum && !t.five(i) {
			absent = slices.DeleteFunc(t.absent(), func(server int) bool { return t.voters[i][server] })
			absent = absent[:min(len(absent), federation.Faulty)]
			w.logf("admitted beside absent servers: client %d, round %d", ref.Client, r.Number)
		}
		require(len(t.voters[i])+len(absent) >= needed, "invariant 4", " without enough passes of its item")
		require(w.disks(func(d *disk) bool { return w.holds(d, r.Number, i) }, absent...) >= needed,
			"invariant 4", ", which is on too few honest disks")
		require(!w.excluded[ref.Client], "promise 5", ", which is excluded")
		require(t.admitted[ref.Client] == claimID{}, "invariant 4", " twice")
		t.admitted[ref.Client] = claimID{ref.Client, b.ClaimHash(i.place)}
		if isContributor(ref.Client) {
			continue
		}
		require(!w.isCopy(w.uploadAt(i)), "invariant 4", " beside another copy of its folder")
		if b.Bare(i.place) {
			require(w.stood[dealing], "invariant 4", " under a dealing that five servers have not passed")
			w.logf("admitted bare: client %d, round %d", ref.Client, r.Number)
		} else if ref.Stands {
			require(t.five(i), "invariant 4", ", and its dealing stands without five passes")
			w.stood[dealing] = true
		}
	}
}

// checkNobodyIsLeftOut checks a round that has just closed.
func (w *testCluster) checkNobodyIsLeftOut(round uint64) {
	t := w.round(round)
	for what, voters := range t.voters {
		i, _ := what.(item)
		u, passes := w.uploadAt(i), 0
		for server := range voters {
			if s := w.servers[server-1]; s.fault == honest && !w.now.Before(s.excused) {
				passes++
			}
		}
		w.require(u == nil || passes < w.passesNeeded(i) || w.excluded[u.member.Client] || t.admitted[u.member.Client] != claimID{} || w.isCopy(u),
			"invariant 4: round %d has closed without a client that enough honest servers have passed", round)
	}
}

// checkPasses checks what a server's own code passes.
func (w *testCluster) checkPasses(s *server, e ledger.Answers) {
	for _, i := range passedIn(e) {
		w.require(w.holds(s.disk, e.Round, i), "holding: server %d passes an item of round %d before it is on disk", s.number, e.Round)
		w.require(w.isAuthentic(i), "invariant 2: server %d passes a claim that its client did not make, in round %d", s.number, e.Round)
	}
}

func passedIn(e ledger.Answers) (items []item) {
	for _, answer := range e.Answers {
		for place := range 8 * len(answer.Passed) {
			if answer.Passed.Has(place) {
				items = append(items, item{answer.Batch, place})
			}
		}
	}
	return items
}

// checkReceipts checks a server's receipts for a bucket.
func (w *testCluster) checkReceipts(r *serverRun, round uint64, m *wire.Receipts) {
	buckets := w.rounds[round].Buckets
	w.require(int(m.Bucket) < len(buckets) && len(m.MACs) == len(buckets[m.Bucket]),
		"invariant 4: server %d gives receipts for a bucket that the log does not have", r.number)
	for k, ref := range buckets[m.Bucket] {
		w.require(round < w.known(r.server) || w.holds(r.disk, round, itemOf(ref)),
			"holding: server %d gives a receipt in round %d before it is on disk", r.number, round)
		if u := w.uploadAt(itemOf(ref)); u != nil {
			right, stands := u.Expected.Check(r.number, m.MACs[k])
			w.require(right && stands == ref.Stands, "invariant 4: server %d has other roots than client %d, or another claim", r.number, ref.Client)
		}
	}
	if round >= r.erased {
		w.kind.checkReceipts(r, round, m.Bucket)
	}
}

// checkRootsSent checks that a peer is served only roots that the client dealt to it too, and public ends.
func (w *testCluster) checkRootsSent(from, to int, request *wire.WantRoots, m *wire.Roots) {
	for _, sent := range m.Dealings {
		hash, first, round := request.Dealings[sent.Place], sent.Dealing.First, request.Round
		var values submission.Roots
		for i, pair := range submission.PairsOf(from) {
			values[pair] = sent.Roots[i]
		}
		check := func() (done bool) {
			d := w.dealing(hash, first)
			if d == nil {
				return false // a pending contribution, whose batch is on no disk yet
			}
			made := *d
			made.Commit(round, &values)
			for _, pair := range submission.PairsOf(from) {
				if pair.Has(to) {
					made.Ends[pair] = values[pair]
				}
				w.require(made.Ends[pair] == d.Ends[pair], "repair: server %d serves server %d a root that is not its own", from, to)
			}
			return true
		}
		if !check() {
			w.require(isContributor(sent.Dealing.Client), "repair: server %d serves roots of a dealing that no client made", from)
			w.awaitingBatches = append(w.awaitingBatches, check)
		}
	}
}

// dealing returns a dealing from the batch or the upload that had it. Its roots can be saved, and served, before the batch is.
func (w *testCluster) dealing(hash [32]byte, round uint64) *submission.Dealing {
	for _, b := range w.batches {
		for place := 0; b.Header(0).Round == round && place < b.Len(); place++ {
			if !b.Bare(place) && b.DealingHash(place) == hash {
				return b.Dealing(place)
			}
		}
	}
	for _, u := range w.uploads {
		if u.Dealing != nil && u.Header.Dealing == hash {
			return u.Dealing
		}
	}
	return nil
}

// checkBatchSent checks that a peer is sent only its own packets.
func (w *testCluster) checkBatchSent(from, to int, round uint64, m *wire.Batch) {
	for _, u := range w.round(round).uploads {
		for i, packet := range u.Packets {
			w.require(packet == nil || i+1 == to || !bytes.Contains(m.Packets, packet[:32]),
				"repair: server %d serves server %d a packet that is not its own", from, to)
		}
	}
}
