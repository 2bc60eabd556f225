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
	uploader *uploader
}

// result returns a round's result. The round is not settled if that takes digests that v lacks.
func (s *settler) result(v *update.Verified) (res Result, settled bool) {
	r := v.Record
	res = Result{Record: r, Digests: v.Digests, Why: s.whyMissing(r)}
	res.Included = s.uploader.hasReceipt(r.Number) && r.Outcome == record.Published && r.Unrecovered == 0 &&
		!slices.Contains(r.Convicted, s.uploader.uploadTo(r.Number).submissionID.Client)
	if following := s.schedule.round(r.Number + 1); following != nil {
		res.InTime = s.retriesInNextRound() && s.clock.now.Before(s.schedule.cutOffOf(following))
	}
	return res, !s.uploader.mayHaveBuilt(r.Number) || res.Included || v.Complete()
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

// isUrgent reports whether the client may have missed the round of the next record, and has
// just enough time left to settle that round before the cut-off of the round that follows.
func (s *settler) isUrgent() bool {
	next := s.schedule.next
	following := s.schedule.round(next + 1)
	if following == nil || following.urgentWindow == 0 || s.maySkip() || s.uploader.hasReceipt(next) {
		return false
	}
	cutOff := s.schedule.cutOffOf(following)
	return s.clock.due(cutOff.Add(-following.urgentWindow)) && s.clock.now.Before(cutOff)
}
