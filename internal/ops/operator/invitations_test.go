package operator

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestTwoLiarsCannotMisleadANewsroom(t *testing.T) {
	lie := &wire.InvitationStates{Quota: 1, States: []federation.InvitationState{federation.InvitationCancelled, federation.InvitationUnused}}
	behind := &wire.InvitationStates{Quota: 9, States: []federation.InvitationState{federation.InvitationUnused, federation.InvitationUnused}}
	truth := &wire.InvitationStates{Quota: 9, States: []federation.InvitationState{federation.InvitationUnused, federation.InvitationUsed}}
	if got, err := agreedStates([]*wire.InvitationStates{lie, lie, behind, truth, truth, truth}); err != nil || got.Quota != 9 || !slices.Equal(got.States, truth.States) {
		t.Errorf("it believes %+v, %v", got, err)
	}
	for _, few := range [][]*wire.InvitationStates{{lie, lie, truth}, {behind, truth, truth}} {
		if got, err := agreedStates(few); err == nil {
			t.Errorf("it believes %+v", got)
		}
	}
}
