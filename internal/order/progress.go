package order

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// lostFile is in the log's folder from when a server finds that it has lost votes, until it holds
// every block that they can have been for. So a second restart does not make the folder seem sound.
const lostFile = "lost"

// A progress is what a server knows of its own past: how far it once got, and whether it has lost
// votes since. It belongs to the chain's writer. See docs/protocol.md, "Coming back".
type progress struct {
	cfg  *Config
	lost atomic.Bool // any goroutine may read it
	// forgotten is the last height that lost votes can have been for. It is unknown until enough peers report.
	forgotten int64

	marked     [2]int64 // the heights in the mark's two slots
	markFailed bool
	permitUsed bool
}

// The mark has two slots, each in a sector of its own. The older is overwritten, so a power cut
// cannot tear both.
const (
	slotSpacing = 4096
	slotSize    = 32 + 8 + 4
)

func markSlot(id [32]byte, height int64) []byte {
	slot := binary.BigEndian.AppendUint64(id[:], uint64(height))
	return binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

// reached returns the highest block that the mark says this server has saved.
func (p *progress) reached() int64 { return max(p.marked[0], p.marked[1]) }

// load works out whether votes are lost. The folder reaches the given height.
func (p *progress) load(height int64, empty bool) {
	markDamaged := !p.readMark()
	if markDamaged {
		p.cfg.Logger.Warn("the mark of this server's progress is damaged, and will be written again: check the disk",
			"where", p.cfg.Mark)
	}
	_, err := os.Stat(p.cfg.Permit)
	permitted := err == nil && height == 0
	p.forgotten = math.MaxInt64
	if !permitted && (empty || HasLostVotes(p.cfg.Dir)) || markDamaged || p.reached() > height {
		p.lost.Store(true)
	}
}

// readMark reports whether the mark is intact, or absent. The mark of another log counts as absent.
func (p *progress) readMark() (intact bool) {
	b, err := os.ReadFile(p.cfg.Mark)
	if len(b) == slotSpacing+slotSize {
		for i := range p.marked {
			slot := b[i*slotSpacing:][:slotSize]
			id, height := [32]byte(slot), int64(binary.BigEndian.Uint64(slot[32:]))
			sound := slices.Equal(slot, markSlot(id, height))
			if intact = intact || sound; sound && id == p.cfg.ID {
				p.marked[i] = height
			}
		}
	}
	return intact || errors.Is(err, fs.ErrNotExist)
}

// saveLoss must succeed before anything else is written to a folder that has lost votes.
func (p *progress) saveLoss() error {
	if !p.lost.Load() || HasLostVotes(p.cfg.Dir) {
		return nil
	}
	if err := durable.MkdirAll(p.cfg.Dir); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(p.cfg.Dir, lostFile), nil)
}

// saved records that the blocks up to height are durable.
func (p *progress) saved(height int64) error {
	// An operator may give the permit after a start without it.
	if lost := p.lost.Load(); lost && height >= p.forgotten || !lost && !p.permitUsed {
		if err := durable.Remove(filepath.Join(p.cfg.Dir, lostFile)); err != nil {
			return err
		}
		p.lost.Store(false)
	}
	if !p.permitUsed && p.cfg.Permit != "" {
		if err := durable.Remove(p.cfg.Permit); err != nil {
			return err
		}
	}
	p.permitUsed = true
	if p.cfg.Mark != "" && height > p.reached() {
		err := p.writeMark(height)
		if err != nil && !p.markFailed {
			p.cfg.Logger.Warn("cannot mark this server's progress, so it could not tell if its data were replaced "+
				"by an old copy: let it write that file", "where", p.cfg.Mark, "err", err)
		}
		p.markFailed = err != nil
	}
	return nil
}

func (p *progress) writeMark(height int64) error {
	slot := markSlot(p.cfg.ID, height)
	f, err := os.OpenFile(p.cfg.Mark, os.O_WRONLY, 0)
	if err == nil {
		defer f.Close()
	}
	if err != nil || p.reached() == 0 {
		if err = durable.WriteFile(p.cfg.Mark, slices.Concat(slot, make([]byte, slotSpacing-slotSize), slot)); err == nil {
			p.marked = [2]int64{height, height}
		}
		return err
	}
	older := slices.Index(p.marked[:], min(p.marked[0], p.marked[1]))
	_, err = f.WriteAt(slot, int64(older*slotSpacing))
	if err = errors.Join(err, f.Sync()); err == nil {
		p.marked[older] = height
	}
	return err
}

// HasLostVotes reports whether the log in dir may still lack votes that its server has cast.
func HasLostVotes(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, lostFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// ErrNoLog is returned for a folder that has no intact snapshot.
var ErrNoLog = errors.New("the folder has no log")

// Identify returns the index in ids of the log that is in dir, or -1. It changes nothing.
func Identify(dir string, ids [][32]byte) (index int, err error) {
	var found *snapshot
	err = (&disk{dir: dir}).load(func(body, commit []byte) (err error) {
		found, err = parseSnapshot(body, commit)
		return err
	}, func([]byte) bool { return false }, func(string) {})
	if err != nil {
		return -1, fmt.Errorf("cannot read the log in %s: %w", dir, err)
	} else if found == nil {
		return -1, ErrNoLog
	}
	return slices.IndexFunc(ids, func(id [32]byte) bool { return chainID(id) == found.state.ChainID }), nil
}
