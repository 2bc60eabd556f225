package cputime_test

import (
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/cputime"
)

func TestTheTimeIsKnownWithNoFilesLeft(t *testing.T) {
	before := cputime.Seconds()
	for before == 0 {
		before = cputime.Seconds()
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	if after := cputime.Seconds(); after < before {
		t.Errorf("it fell from %v to %v", before, after)
	}
}
