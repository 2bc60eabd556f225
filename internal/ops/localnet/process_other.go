//go:build !linux

package localnet

import "syscall"

// childAttributes has nothing to set: only Linux can tie a child's life to its parent's.
func childAttributes() *syscall.SysProcAttr { return nil }
