package datadir

import (
	"strings"
	"syscall"
	"testing"
)

func TestAnUnusableFolderIsGivenUpOnlyLast(t *testing.T) {
	first, last, _ := strings.Cut((&Dir{path: "data"}).Unusable(syscall.EIO).Error(), "move it aside")
	if !strings.Contains(first, "start again") || !strings.Contains(last, "texts") {
		t.Errorf("before the move it says %q, and after it %q", first, last)
	}
}
