package update

import (
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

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
	return m, nil
}
