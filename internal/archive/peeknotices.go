package archive

import (
	"errors"
	"path/filepath"
	"strconv"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// PeekNotices is [Archive.Notices] for the archive in dir, which may be in use. After an error some may be missing.
func PeekNotices(dir string) (Withheld, error) {
	notices := Withheld{}
	files, _, err := durable.List(filepath.Join(dir, separateDir))
	for _, f := range files {
		if n, notARound := strconv.ParseUint(f.Name(), 10, 64); notARound == nil {
			err = errors.Join(err, notices.addOf(dir, n))
		}
	}
	return notices, err
}

func (w Withheld) addOf(dir string, n uint64) error {
	r, _, err := Peek(dir, n)
	if r != nil {
		for _, gap := range gapsIn(r).listed {
			w[Place{n, gap.Post}] = gap.Reason
		}
	}
	return err
}
