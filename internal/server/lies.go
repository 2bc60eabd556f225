package server

import (
	"errors"
	"slices"
	"strconv"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/record"
)

// A lie is something that no honest server sends, whatever it has been sent.
type lie string

const (
	lieShare       lie = "share"       // a share that is not on the opened quadratics
	lieVerdict     lie = "verdict"     // a vote for another verdict than the audit's
	lieReceipt     lie = "receipt"     // a bad signature on a bucket
	lieCosignature lie = "cosignature" // a bad signature on a checkpoint, or one on another record
	lieRepair      lie = "repair"      // a header, seed or fragment other than the admitted one
	lieSum         lie = "sum"         // a ciphertext sum other than the verdict's
	lieRound       lie = "round"       // a round that five servers did not sign
	lieRequest     lie = "request"     // a request that the protocol does not have, or a reply said twice
	lieLog         lie = "log"         // a height or block of the log that five servers did not sign
)

// SignedTwice is the lie of two different votes or proposals at one step of the log.
// It is the only one that an honest server can tell: once, on coming back with a
// lost or an old disk. Its name says so wherever an operator reads it.
const SignedTwice = "signed-twice-or-lost-disk"

var allLies = []lie{lieShare, lieVerdict, lieReceipt, lieCosignature, lieRepair, lieSum, lieRound, lieRequest, lieLog, SignedTwice}

var errLied = errors.New("the peer lied")

// caught names a lying server in the log, the metrics and the status, and
// returns errLied. Nothing else follows: whom to trust is for people to decide.
func (s *server) caught(server int, about lie, round uint64) error {
	s.metrics.lies.WithLabelValues(strconv.Itoa(server), string(about)).Inc()
	p := &s.peers[server-1]
	p.mu.Lock()
	defer p.mu.Unlock()
	record := p.lies[about]
	if record == nil {
		record = &Lie{About: string(about)}
		p.lies[about] = record
	}
	if record.Count == 0 || round > record.Round { // once a round, so that it cannot fill the log
		record.Round = round
		s.logger.Warn("a server lied", "liar", server, "name", s.fed.Server(server).Name, "about", string(about), "round", round)
	}
	record.Count++
	return errLied
}

// noteVote records a peer's committed vote, for checkVotes.
func (s *server) noteVote(from int, vote ledger.Vote) {
	if r := s.round(vote.Round); r != nil {
		r.change(func() { r.heard[from-1].vote = &vote.Verdict })
	}
}

// checkVotes names the servers that voted for another verdict than the one that
// five agreed on. Honest servers all reach the same.
func (r *round) checkVotes(decided record.Verdict) {
	r.mu.Lock()
	heard := r.heard
	r.mu.Unlock()
	for i, h := range heard {
		if h.vote != nil && decided.Outcome != record.GaveUp && !sameVerdict(*h.vote, decided) {
			r.s.caught(i+1, lieVerdict, r.number)
		}
	}
}

func sameVerdict(a, b record.Verdict) bool {
	return a.Outcome == b.Outcome && a.Participants == b.Participants && a.Count == b.Count &&
		a.Unrecovered == b.Unrecovered && a.Sum == b.Sum && slices.Equal(a.Convicted, b.Convicted)
}
