// Package update makes and checks the message in which a client is sent a round
// (docs/protocol/links.md, "What a client is sent").
//
// Every update has the round's brief. A client that cannot tell from the brief whether
// it was in the round also gets the digests. A client that reads gets the posts.
package update

import (
	"errors"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Limit returns the length of the longest update that needs no herald, for a client that reads or not.
func Limit(reads bool) int { return limit(reads, record.MaxUnprovenPosts) }

func limit(reads bool, posts int) int {
	if reads {
		return record.MaxSize(posts) + wire.MaxControlMessage
	}
	return record.MaxBrief + posts*record.DigestSize + wire.MaxControlMessage
}

// A Source is a published round, made ready to send. It is safe for concurrent use.
type Source struct {
	Brief           *record.Brief
	digests         record.Digests
	posts, deflated func() []byte
}

// NewSource prepares a round. Deflating its posts is slow, and worth it only for
// a round that goes to many readers.
func NewSource(fed *federation.Federation, r *record.Round, shouldDeflate bool) *Source {
	s := &Source{Brief: r.Brief(fed), digests: r.Digests(fed), posts: sync.OnceValue(r.PostBytes)}
	s.deflated = sync.OnceValue(func() []byte {
		if !shouldDeflate {
			return nil
		}
		return deflate(s.posts())
	})
	return s
}

// Relay returns a source from which a front can pass on an unchained update that its server has made.
// It has no other detail than the update's.
func Relay(fed *federation.Federation, m *wire.Update) (*Source, error) {
	var deflated []byte
	if m.Detail == wire.DeflatedPosts {
		deflated = m.Details
	}
	brief, err := record.ParseBrief(fed, m.Brief, nil)
	return &Source{brief, m.Details, func() []byte { return m.Details }, func() []byte { return deflated }}, err
}

// Message returns the update for a client that has the brief of the round
// before, or, if previous is nil, for any client.
func (s *Source) Message(previous *record.Brief, detail wire.Detail) *wire.Update {
	m := &wire.Update{
		Round: s.Brief.Record.Number, Chained: previous != nil, Brief: s.Brief.Bytes(previous), Detail: detail,
	}
	switch {
	case detail == wire.Digests:
		m.Details = s.digests
	case detail == wire.Posts && s.deflated() != nil:
		m.Detail, m.Details = wire.DeflatedPosts, s.deflated()
	case detail == wire.Posts:
		m.Details = s.posts()
	}
	return m
}

// A Verified is what an update has proved.
type Verified struct {
	Brief   *record.Brief
	Record  *record.Record // with its posts only if the update had them
	Digests record.Digests // empty if the update had neither the digests nor the posts
}

// Complete reports whether v has the digest of every post in the round.
func (v *Verified) Complete() bool { return len(v.Digests) == v.Brief.Listed*record.DigestSize }

// Verify checks all of an update. If the update is chained, previous must be the
// verified brief of the round before.
func Verify(fed *federation.Federation, m *wire.Update, previous *record.Brief) (*Verified, error) {
	if !m.Chained {
		previous = nil
	}
	brief, err := record.ParseBrief(fed, m.Brief, previous)
	if err != nil {
		return nil, err
	}
	if brief.Record.Number != m.Round || m.Detail == wire.NoDetail && len(m.Details) > 0 {
		return nil, errors.New("the update is not what it says it is")
	}
	if err := brief.Verify(fed); err != nil {
		return nil, err
	}
	v := &Verified{Brief: brief, Record: new(brief.Record)}
	switch details := m.Details; m.Detail {
	case wire.Digests:
		v.Digests, err = details, brief.CheckDigests(fed, details)
	case wire.DeflatedPosts:
		if details, err = inflate(details, brief.MaxPostBytes()); err != nil {
			break
		}
		fallthrough
	case wire.Posts:
		v.Record, v.Digests, err = brief.WithPosts(fed, details)
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}
