package operator

import (
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/server/health"
)

func TestAChangeIsNotSaidToGoOnByItselfWhileTheServerWaits(t *testing.T) {
	s := &health.Status{State: health.CatchingUp, Changes: []health.ChangeStatus{{FirstRound: 9}}}
	s.Waiting = &health.Waiting{Cause: health.WaitsForMissing, Missing: []int{2}}
	if advice := strings.Join(Assess(s).Advice, "\n"); strings.Contains(advice, "by itself at round") || !strings.Contains(advice, "round 9") {
		t.Error(advice)
	}
}
