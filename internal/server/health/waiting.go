package health

import "fmt"

// Waiting describes a wait that no time ends. Other servers can end it, and so can `lanternwall resume`.
type Waiting struct {
	Cause   WaitCause `json:"cause"`
	Missing []int     `json:"missing"` // the servers that this one does not hear
	// Token names this run of the server and this cause, so that a word that was given for another does not count.
	Token string `json:"token"`
}

// A WaitCause is an order.Hold.
type WaitCause string

const (
	WaitsForMissing WaitCause = "missing"  // it has started, and hears neither all six peers nor three that take part
	WaitsForSound   WaitCause = "lost"     // it has lost its log, and under three peers have kept theirs
	WaitsForVotes   WaitCause = "votes"    // it has lost its votes, and the others decide no block without it
	WaitsForTrails  WaitCause = "snapshot" // under three peers remember its last block, and only a snapshot can bring it up to date
)

// A Word is an operator's word that a waiting server may go on.
type Word struct {
	NextRound uint64 `json:"next_round"` // one more than the newest round, or 0 if there is none
	Signature []byte `json:"signature"`  // by the server's identity key, on [Waiting.Signed]
}

// Signed returns what the operator signs to end this wait.
func (w Waiting) Signed(nextRound uint64) []byte {
	return fmt.Appendf(nil, "lanternwall/v1 resume %s %d", w.Token, nextRound)
}

// NewestRound names the round before nextRound as `lanternwall resume` takes it.
func NewestRound(nextRound uint64) string {
	if nextRound == 0 {
		return "none"
	}
	return fmt.Sprint(nextRound - 1)
}

// RoundsOut returns how many rounds the server knows to be published, even if its archive lacks some.
func (s *Status) RoundsOut() uint64 { return max(s.NextRound, s.FirstUnreplicated) }
