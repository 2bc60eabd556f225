// Package recordtest makes co-signed rounds for tests, without running servers.
package recordtest

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

// A Log is a sequence of rounds. Its methods panic on an invalid record.
type Log struct {
	Federation *federationtest.Federation
	Rounds     []*record.Round
}

// New returns an empty log.
func New(fed *federationtest.Federation) *Log { return &Log{Federation: fed} }

// Record returns a plausible next record that publishes texts, for the caller
// to adjust and pass to Add.
func (l *Log) Record(texts ...string) record.Record {
	fed, number := l.Federation, len(l.Rounds)
	closed := time.Date(2027, time.January, 4, 9, 0, 0, 0, time.UTC).Add(time.Duration(number) * fed.Period)
	capacity := fed.Capacity
	if fed.Tables == federation.Factored {
		capacity = 0
	}
	r := record.Record{
		Number:  uint64(number),
		Verdict: record.Verdict{Outcome: record.Published, Participants: len(texts) + 20, Count: len(texts)},
		Closed:  closed,
		Next:    record.Terms{Deadline: closed.Add(2 * fed.Period), Capacity: capacity, Chance: record.Certain},
	}
	for i, text := range texts {
		r.Posts = append(r.Posts, record.Post{Text: text, Nonce: uint64(i + 1)})
	}
	record.Sort(r.Posts)
	return r
}

// Publish adds a round with these texts, co-signed by servers 1 to 5.
func (l *Log) Publish(texts ...string) *record.Round { return l.Add(l.Record(texts...)) }

// Add appends r, co-signed by the given servers, or by 1 to 5 if none is given.
func (l *Log) Add(r record.Record, signers ...int) *record.Round {
	round := l.Sign(r, signers...)
	l.Rounds = append(l.Rounds, round)
	return round
}

// Sign is Add without the appending. The record may have any number up to the
// next, so Sign can also make forks, and forgeries with too few signers.
func (l *Log) Sign(r record.Record, signers ...int) *record.Round {
	var previous *record.Round
	if r.Number > 0 {
		previous = l.Rounds[r.Number-1]
	}
	body, proof, err := record.Draft(l.Federation.Federation, previous, &r)
	if err != nil {
		panic(err)
	}
	if len(signers) == 0 {
		signers = []int{1, 2, 3, 4, 5}
	}
	var lines [federation.Size][]byte
	for _, server := range signers {
		lines[server-1], err = record.Cosign(l.Federation.Federation, l.Federation.Key(server), body, r.Closed)
		if err != nil {
			panic(err)
		}
	}
	return &record.Round{Record: r, Proof: proof, Checkpoint: record.Assemble(body, lines)}
}

// Without returns a copy of a round that has notices, with that reason, in the place of
// those posts. They count from 1.
func (l *Log) Without(r *record.Round, reason string, posts ...int) *record.Round {
	redacted := *r
	redacted.Posts = slices.Clone(r.Posts)
	for _, i := range posts {
		redacted.Posts[i-1] = r.Notice(l.Federation.Federation, i-1, reason)
	}
	return &redacted
}
