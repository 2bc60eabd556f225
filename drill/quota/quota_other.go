//go:build !linux

package quota

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// Stop does nothing here. [run.Prepare] refuses a workload with limits on this system.
func Stop(*localnet.Process, bool) {}

func cpuTime(int) time.Duration { return 0 }
