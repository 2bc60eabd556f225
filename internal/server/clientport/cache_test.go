package clientport

import (
	"errors"
	"testing"
)

// A flakyArchive fails its first read.
type flakyArchive struct {
	Archive
	reads int
}

func (a *flakyArchive) Bytes(n uint64) ([]byte, error) {
	if a.reads++; a.reads == 1 {
		return nil, errors.New("too many open files")
	}
	return a.Archive.Bytes(n)
}

func TestAFailedReadOfARecentRoundIsNotKept(t *testing.T) {
	p := idlePort(t)
	p.publish()
	cache := &p.cache
	flaky := &flakyArchive{Archive: cache.archive}
	cache.archive = flaky
	for i := range 3 {
		if _, err := cache.get(t.Context(), 0); (err != nil) != (i == 0) {
			t.Errorf("request %d: %v", i, err)
		}
	}
	if flaky.reads != 2 {
		t.Errorf("the round was read %d times", flaky.reads)
	}
}
