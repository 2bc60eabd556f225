//go:build !linux || !amd64

package faulttest

import (
	"errors"
	"syscall"
)

func failCall(int, syscall.Errno, func()) (string, error) { return "", errors.ErrUnsupported }
