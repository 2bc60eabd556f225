package update

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A client sets memory aside for a message before it can check any of it. So an update with very many
// posts follows a herald: the round's brief alone, which proves that five servers have signed so many.

// Herald returns what must be sent before an update with that detail, or nil.
func (s *Source) Herald(detail wire.Detail) *wire.Update {
	if detail == wire.NoDetail || s.Brief.Listed <= record.MaxUnprovenPosts {
		return nil
	}
	return s.Message(nil, wire.NoDetail)
}

// Heralded returns the length of the longest update that a message proves possible, for a client that
// reads or not. It is zero unless the message is a herald.
func Heralded(fed *federation.Federation, reads bool, m wire.Message) int {
	u, isUpdate := m.(*wire.Update)
	if !isUpdate || u.Detail != wire.NoDetail {
		return 0
	}
	brief, err := record.ParseBrief(fed, u.Brief, nil)
	if err != nil || brief.Listed <= record.MaxUnprovenPosts || brief.Verify(fed) != nil {
		return 0
	}
	return limit(reads, brief.Listed)
}
