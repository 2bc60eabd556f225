package session

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/record"
)

// This file works out what became of the client's submission to a round
// (docs/protocol.md, "Settling a round"). It cannot know whether that held a post.

// A Result is a verified record, with what it means for the client's submission.
type Result struct {
	Record *record.Record // with its posts only for a client that reads

	// A post that was sent in the round is published if Included, or if it is
	// among the Digests. Otherwise it certainly is not.
	Included bool
	Digests  record.Digests

	InTime bool   // a missing post may go in the very next round
	Why    string // it would be missing
}

// result returns a round's result, unless it takes digests that v lacks.
func (s *Session) result(v *update.Verified) (res Result, settled bool) {
	r := v.Record
	res = Result{Record: r, Digests: v.Digests, Why: s.whyMissing(r)}
	res.Included = s.hasReceipt(r.Number) && r.Outcome == record.Published && r.Unrecovered == 0 &&
		!slices.Contains(r.Convicted, s.round(r.Number).leaf.Client)
	if next := s.round(r.Number + 1); next != nil {
		res.InTime = s.retriesInNextRound() && s.now.Before(s.cutOffOf(next))
	}
	return res, !s.mayHaveUsed(r.Number) || res.Included || v.Complete()
}

// mayHaveUsed reports whether the client may have made a header for a round.
func (s *Session) mayHaveUsed(number uint64) bool { return number < s.queue.Unused() }

// hasReceipt reports whether a receipt has come for a round, since the client started.
func (s *Session) hasReceipt(number uint64) bool {
	r := s.round(number)
	return r != nil && r.hasReceipt
}

// expectsToNeedDigests reports whether a round will take digests to settle, as
// far as can be told before its record has come.
func (s *Session) expectsToNeedDigests(number uint64) bool {
	r := s.round(number)
	return s.mayHaveUsed(number) && (r == nil || !r.hasReceipt && !s.now.Before(s.deadline(r)))
}

// cutOffOf returns a round's cut-off by this machine's clock.
func (s *Session) cutOffOf(r *pendingRound) time.Time { return s.deadline(r).Add(-s.cutOff) }

// mustHurry reports whether the client may have missed the round that it wants, and has
// just enough time left to settle it for the next. It also reports the first such step.
func (s *Session) mustHurry() (hurry, begins bool) {
	next := s.round(s.want + 1)
	if next == nil || next.urgentWindow == 0 || !s.mayHaveUsed(s.want) || s.hasReceipt(s.want) {
		return false, false
	}
	if cutOff := s.cutOffOf(next); !s.due(cutOff.Add(-next.urgentWindow)) || !s.now.Before(cutOff) {
		return false, false
	}
	begins, next.hurried = !next.hurried, true
	return true, begins
}

// whyMissing says why a post that was sent in a round would not be in its record.
func (s *Session) whyMissing(r *record.Record) string {
	switch own := s.round(r.Number); {
	case r.Outcome != record.Published:
		return r.Outcome.Reason()
	case r.Unrecovered > 0 && (own == nil || own.hasReceipt):
		return "other posts jammed its cells in the table"
	}
	return "it did not reach five servers before the round closed"
}
