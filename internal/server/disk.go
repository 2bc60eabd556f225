package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// roundFiles is the [round.Disk]: a folder for each round, so that deleting it
// really is the end of its secrets.
type roundFiles struct {
	s      *server
	spools sync.Map // by fileName
}

type fileName struct {
	round uint64
	file  string
}

func roundDir(round uint64) string { return filepath.Join("rounds", strconv.FormatUint(round, 10)) }

func (d *roundFiles) path(round uint64, file string) string {
	return filepath.Join(d.s.data, roundDir(round), file)
}

func (d *roundFiles) Load(ctx context.Context, round uint64, file string, size int) (records [][]byte, err error) {
	err = d.s.persist(ctx, func() error {
		opened, all, lost, err := spool.Open(d.path(round, file), d.s.Key.Identity)
		if lost > 0 {
			monitor{d.s}.Damaged(round, fmt.Sprintf("records in the file %s failed their checksums", file))
		}
		d.spools.Store(fileName{round, file}, opened)
		records = slices.DeleteFunc(all, func(b []byte) bool { return len(b) != size })
		return err
	})
	return records, err
}

func (d *roundFiles) Append(ctx context.Context, round uint64, file string, records ...[]byte) error {
	opened, _ := d.spools.Load(fileName{round, file})
	return d.s.persist(ctx, func() error { return opened.(*spool.Spool).Append(records...) })
}

func (d *roundFiles) Write(ctx context.Context, round uint64, file string, data []byte) error {
	return d.s.persist(ctx, func() error {
		if err := durable.MkdirAll(d.path(round, "")); err != nil {
			return err
		}
		return durable.WriteFile(d.path(round, file), data)
	})
}

func (d *roundFiles) Read(round uint64, file string) []byte {
	data, _ := os.ReadFile(d.path(round, file)) // unreadable is as good as absent
	return data
}

func (d *roundFiles) Failing() bool { return d.s.disk.problem() != nil }

func (d *roundFiles) Erase(ctx context.Context, floor uint64) error {
	for name := range d.spools.Range {
		if name.(fileName).round < floor {
			d.spools.Delete(name)
		}
	}
	return d.s.persist(ctx, func() error {
		all := filepath.Dir(d.path(0, ""))
		folders, err := os.ReadDir(all)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, folder := range folders {
			if n, bad := strconv.ParseUint(folder.Name(), 10, 64); bad == nil && n < floor {
				err = errors.Join(err, durable.Remove(filepath.Join(all, folder.Name())))
			}
		}
		return err
	})
}
