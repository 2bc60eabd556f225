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
	if detail != wire.Posts || s.Brief.Listed <= record.MaxUnprovenPosts {
		return nil
	}
	return s.Message(nil, wire.NoDetail)
}

// Heralded returns the length of the longest update that a message proves possible. It is zero unless
// the message is a herald, and the client reads.
func Heralded(fed *federation.Federation, reads bool, m wire.Message) int {
	u, isUpdate := m.(*wire.Update)
	if !reads || !isUpdate || u.Detail != wire.NoDetail {
		return 0
	}
	v, err := Verify(fed, u, nil)
	if err != nil || v.Brief.Listed <= record.MaxUnprovenPosts {
		return 0
	}
	return record.MaxSize(v.Brief.Listed) + wire.MaxControlMessage
}
