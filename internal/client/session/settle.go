package session

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/attendance"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/record"
)

// A settler works out what became of the client's submission to a round
// (docs/protocol/client.md, "Settling a round"). It cannot know whether the submission held a post.
type settler struct {
	schedule   *schedule
	membership *membership
	copies     *copyFinder
	uploader   *uploader
	fed        *federation.Federation

	// These are what earlier sessions knew. See Config.
	settled     uint64
	receipted   []uint64
	receiptedAs uint32
}

// result returns a round's result. The round is not settled if that takes digests that v lacks.
// proof is an attendance proof, or nil.
func (s *settler) result(v *update.Verified, proof []byte) (res Result, settled bool) {
	r, up := v.Record, s.uploader.uploadTo(v.Record.Number)
	admitted, absent := s.hasReceipt(r.Number), false
	if proof != nil {
		round := attendance.Round{Federation: s.fed.At(r.Number), Leaf: v.Brief.LeafHash(s.fed)}
		if claim, attended, err := round.Check(proof, s.membership.publicKey()); err == nil {
			admitted, absent = admitted || attended && up != nil && claim == up.claim, !attended
		}
	}
	convicted := slices.ContainsFunc(r.Convicted, func(n uint32) bool { return s.mayHaveUsed(n, r.Number) })
	published := r.Outcome == record.Published
	res = Result{Record: r, Digests: v.Digests, Why: s.whyMissing(r), Missed: published && !admitted}
	res.Included = admitted && published && r.Unrecovered == 0 && !convicted

	seen := res.Included || absent || v.Complete() || r.Number < s.settled
	if settled = seen || !s.uploader.mayHaveBuilt(r.Number) && !s.copies.mayMiss(r.Number); settled && !seen {
		s.copies.onUnseen(r.Number)
	}
	return res, settled
}

// mayHaveUsed reports whether the client may have had that number in a round. After a restart, only a receipt tells.
func (s *settler) mayHaveUsed(number uint32, round uint64) bool {
	if up := s.uploader.uploadTo(round); up != nil && up.expected != nil {
		return number == up.client
	}
	return number == s.receiptedAs || !slices.Contains(s.receipted, round)
}

func (s *settler) hasReceipt(round uint64) bool {
	return s.uploader.hasReceipt(round) || slices.Contains(s.receipted, round)
}

// wantsAttendance reports whether a proof could settle a round that its brief does not, in fewer bytes than the digests.
func (s *settler) wantsAttendance(b *record.Brief) bool {
	return b.Listed*record.DigestSize > attendance.MaxProof && b.Record.Unrecovered == 0 && !s.hasReceipt(b.Record.Number)
}

// whyMissing says why a post that was sent in a round would not be in the round's record.
func (s *settler) whyMissing(r *record.Record) string {
	switch up := s.uploader.uploadTo(r.Number); {
	case r.Outcome != record.Published:
		return r.Outcome.Reason()
	case r.Unrecovered > 0 && (up == nil || up.hasReceipt):
		return "the round could not be read in full"
	}
	return "it did not reach five servers before the round closed"
}

// skipTowards returns the furthest record, up to a round's, that the client may skip to. It may not skip the
// record of an unsettled round in which it made a header, with a post or without.
func (s *settler) skipTowards(round uint64) uint64 {
	if unsettled := max(s.schedule.next, s.settled); s.uploader.mayHaveBuilt(unsettled) {
		return min(round, unsettled)
	}
	return round
}
