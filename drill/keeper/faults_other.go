//go:build !linux

package keeper

import (
	"errors"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

var errNeedsLinux = errors.New("the faults pause, rollback and full-disk need Linux: run this workload there")

func pause(*localnet.Process, bool) error { return errNeedsLinux }

func fillDisk(*localnet.Process, bool) error { return errNeedsLinux }
