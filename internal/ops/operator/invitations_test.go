package operator

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestTwoLiarsCannotMisleadANewsroom(t *testing.T) {
	lie := &wire.Fates{Quota: 1, Fates: []federation.Fate{federation.Cancelled, federation.Unused}}
	behind := &wire.Fates{Quota: 9, Fates: []federation.Fate{federation.Unused, federation.Unused}}
	truth := &wire.Fates{Quota: 9, Fates: []federation.Fate{federation.Unused, federation.Used}}
	if got, err := agree([]*wire.Fates{lie, lie, behind, truth, truth, truth}); err != nil || got.Quota != 9 || !slices.Equal(got.Fates, truth.Fates) {
		t.Errorf("it believes %+v, %v", got, err)
	}
	for _, few := range [][]*wire.Fates{{lie, lie, truth}, {behind, truth, truth}} {
		if got, err := agree(few); err == nil {
			t.Errorf("it believes %+v", got)
		}
	}
}
