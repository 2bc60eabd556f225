package update

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestOnlyACoSignedBriefOfALargeRoundMakesRoom(t *testing.T) {
	log := recordtest.New(secrets)
	small := NewSource(fed, log.Publish("a post"), false)
	r := log.Record()
	r.Posts = slices.Repeat([]record.Post{{Text: "a"}}, record.MaxUnprovenPosts+1)
	large := NewSource(fed, log.Add(r), false)
	if small.Herald(wire.Posts) != nil || large.Herald(wire.NoDetail) != nil {
		t.Error("a short update has a herald")
	}
	for reads, detail := range map[bool]wire.Detail{false: wire.Digests, true: wire.Posts} {
		if got := Heralded(fed, reads, large.Herald(detail)); got <= Limit(reads) || got > Limit(reads)+200 {
			t.Errorf("one more post makes room for %d bytes, and none for %d", got, Limit(reads))
		}
	}
	boast := *small.Brief
	boast.Listed = record.MaxPosts
	for name, m := range map[string]wire.Message{
		"another message": &wire.Status{},
		"no brief":        &wire.Update{},
		"a small round":   small.Message(nil, wire.NoDetail),
		"a false count":   &wire.Update{Brief: boast.Bytes(nil)},
		"the posts":       large.Message(nil, wire.Posts),
	} {
		if got := Heralded(fed, true, m); got != 0 {
			t.Errorf("%s makes room for %d bytes", name, got)
		}
	}
}
