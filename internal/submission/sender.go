package submission

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/lanternwall/lanternwall/record"
)

// A Sender makes one client's submissions. It has the roots of its newest dealing, for the rounds
// after its last submission, so it cannot open what it has made. It must never be written to disk.
type Sender struct {
	Federation [32]byte
	Key        ed25519.PrivateKey
	Life       int  // of the next dealing; see [Life]
	Previous   Name // for the next header; the caller keeps it up to date

	dealing    [32]byte
	client     uint32
	roots      Roots
	round, end uint64 // the roots are at round, and serve the rounds before end
}

// Serves reports whether [Sender.Bare] can make that claim.
func (s *Sender) Serves(round uint64, client uint32) bool {
	return client == s.client && s.round <= round && round < s.end
}

// Erase forgets the dealing.
func (s *Sender) Erase() {
	clear(s.roots[:])
	s.round, s.end = 0, 0
}

// StepTo overwrites the roots of all rounds before that one. A client calls it for the rounds that
// it sits out, in which a copy of it may have taken part.
func (s *Sender) StepTo(round uint64) {
	leaveNoTrace(func() { s.stepTo(round) })
}

func (s *Sender) stepTo(round uint64) {
	if round >= s.end {
		s.Erase()
	} else if round > s.round {
		s.roots.Step(round - s.round)
		s.round = round
	}
}

// Deal makes the submission of a post, or of none, with a new dealing that replaces the last.
func (s *Sender) Deal(
	round uint64, client uint32, encoder Encoder, sealingKeys [Servers][]byte, post *record.Padded,
) (sub *Submission, err error) {
	if len(s.Key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("the client's key has %d bytes, not %d", len(s.Key), ed25519.PrivateKeySize)
	}
	if s.Life < 1 || s.Life > MaxLife {
		return nil, fmt.Errorf("a dealing lasts for 1 to %d rounds, not %d", MaxLife, s.Life)
	}
	leaveNoTrace(func() { sub = s.finish(s.DealDraft(round, client), encoder, sealingKeys, post) })
	return sub, nil
}

// ErrUndealt is the error of [Sender.Bare] if the sender has no roots for that round and number.
var ErrUndealt = errors.New("the client has no dealing for this round")

// Bare makes the submission of a post, or of none, under the newest dealing.
func (s *Sender) Bare(round uint64, client uint32, encoder Encoder, post *record.Padded) (sub *Submission, err error) {
	if !s.Serves(round, client) {
		return nil, ErrUndealt
	}
	leaveNoTrace(func() { sub = s.finish(s.BareDraft(round), encoder, [Servers][]byte{}, post) })
	return sub, nil
}

// DealDraft is the first stage of [Sender.Deal].
func (s *Sender) DealDraft(round uint64, client uint32) *Draft {
	s.roots.generate()
	s.client, s.round, s.end = client, round, round+uint64(s.Life)
	d := s.BareDraft(round)
	d.Deal(s.Key, s.Life)
	s.dealing = d.Header.Dealing
	return d
}

// BareDraft is the first stage of [Sender.Bare]. The sender must serve the round.
func (s *Sender) BareDraft(round uint64) *Draft {
	s.stepTo(round)
	d := &Draft{Header: &Header{Federation: s.Federation, Round: round, Client: s.client, Dealing: s.dealing}, Roots: s.roots}
	copy(d.Header.Salt[:], s.Previous[:])
	d.Redraw()
	return d
}

// finish makes a draft's submission, and overwrites all that could open it.
func (s *Sender) finish(d *Draft, encoder Encoder, sealingKeys [Servers][]byte, post *record.Padded) *Submission {
	defer d.Erase()
	s.stepTo(d.Header.Round + 1)
	encoder.Fill(d, post)
	return d.Seal(sealingKeys)
}
