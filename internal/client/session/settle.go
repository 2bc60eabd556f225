package session

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/record"
)

// A settler works out what became of the client's submission to a round
// (docs/protocol.md, "Settling a round"). It cannot know whether the submission held a post.
type settler struct {
	*timing
	clock    *clock
	schedule *schedule
	copies   *copyFinder
	uploader *uploader
}

// result returns a round's result. The round is not settled if that takes digests that v lacks.
func (s *settler) result(v *update.Verified) (res Result, settled bool) {
	r := v.Record
	res = Result{Record: r, Digests: v.Digests, Why: s.whyMissing(r)}
	res.Missed = r.Outcome == record.Published && !s.uploader.hasReceipt(r.Number)
	res.Included = s.uploader.hasReceipt(r.Number) && r.Outcome == record.Published && r.Unrecovered == 0 &&
		!slices.Contains(r.Convicted, s.uploader.uploadTo(r.Number).submissionID.Client)
	if settled = res.Included || v.Complete() || !s.uploader.mayHaveBuilt(r.Number) && !s.copies.mayMiss(r.Number); settled {
		s.copies.onSettled(v, res.Included)
	}
	return res, settled
}

// whyMissing says why a post that was sent in a round would not be in the round's record.
func (s *settler) whyMissing(r *record.Record) string {
	switch up := s.uploader.uploadTo(r.Number); {
	case r.Outcome != record.Published:
		return r.Outcome.Reason()
	case r.Unrecovered > 0 && (up == nil || up.hasReceipt):
		return "other posts jammed its cells in the table"
	}
	return "it did not reach five servers before the round closed"
}

// maySkip reports whether the client may skip records. It may not skip the record of a round
// in which it made a header, with a post or without.
func (s *settler) maySkip() bool { return !s.uploader.mayHaveBuilt(s.schedule.next) }

// expectsToNeedDigests reports whether a round will take digests to settle, as far as can be
// told before its record has come.
func (s *settler) expectsToNeedDigests(number uint64) bool {
	up := s.uploader.uploadTo(number)
	return s.uploader.mayHaveBuilt(number) &&
		(up == nil || !up.hasReceipt && !s.clock.now.Before(s.schedule.deadlineOf(up.round)))
}
