package update

import (
	"math"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// RecentRounds is how many of the newest rounds a server and its fronts keep ready to send.
const RecentRounds = 4

// IsRecent reports whether a round is one of those, given the first round that is not published.
func IsRecent(round, next uint64) bool { return round+RecentRounds >= next }

// A Follower is where one connection has got to in the bulletin.
type Follower struct {
	wire.Follow               // From is the next round to send
	previous    *record.Brief // of the round just sent, if any since the client's Follow
}

// Next returns the update of the follower's next round, which must be published, and
// moves on. find returns a published round.
func (f *Follower) Next(find func(round uint64) (*Source, error)) (*wire.Update, error) {
	if f.Chained && f.previous == nil && f.From > 0 {
		before, err := find(f.From - 1)
		if err != nil {
			return nil, err
		}
		f.previous = before.Brief
	}
	source, err := find(f.From)
	if err != nil {
		return nil, err
	}
	m := source.Message(f.previous, f.Detail)
	f.From, f.previous = f.From+1, source.Brief
	if f.Detail == wire.Digests {
		f.Detail = wire.NoDetail
	}
	if f.Once {
		f.From = math.MaxUint64 // which is never published
	}
	return m, nil
}

// Keys returns the reply to a request for sealing keys. next is the first round that is not published.
func Keys(m *wire.WantKeys, next uint64, find func(round uint64) (*Source, error)) *wire.Keys {
	reply := &wire.Keys{Round: m.Round}
	if m.Round >= max(next, 2) && m.Round-2 < next { // only those rounds can be open
		if source, err := find(m.Round - 2); err == nil {
			reply.SealingKeys = source.Brief.Record.Next.SealingKeys
		}
	}
	return reply
}
