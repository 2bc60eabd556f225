package order

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// The trail has the start of the hash of each block that a server has applied, long after the block is
// pruned. It tells a peer whether a snapshot follows from that peer's last block. A peer that cannot tell
// sets its state aside first. See docs/protocol.md, "Two histories".
const (
	trailFile   = "trail"
	trailHash   = 8
	trailEntry  = trailHash + crc32.Size
	trailLength = 1 << 23 // blocks, after which the oldest entry is overwritten

	asideDir = "aside"
)

func trailOffset(height int64) int64 { return height % trailLength * trailEntry }

// trailEntryOf has the chain and the height under its checksum. So a gap is no entry, nor is
// an overwritten one, or one from another era.
func (c *chain) trailEntryOf(height int64, hash []byte) []byte {
	place := binary.BigEndian.AppendUint64([]byte(c.chainID), uint64(height))
	b := append(place, hash[:trailHash]...)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))[len(place):]
}

// extendTrail notes a block. A failure only leaves a gap, and the peers have trails too. The entries
// since the last snapshot need no sync, because a start replays those blocks.
func (c *chain) extendTrail(commit *types.Commit) {
	f, err := os.OpenFile(filepath.Join(c.cfg.Dir, trailFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer f.Close()
	f.WriteAt(c.trailEntryOf(commit.Height, commit.BlockID.Hash), trailOffset(commit.Height))
	if commit.Height%c.cfg.SnapshotEvery == 0 {
		f.Sync()
	}
}

// trailAt answers a trailRequest: with the start of a block's hash, or with nothing.
func (c *chain) trailAt(height int64) []byte {
	entry := make([]byte, trailEntry)
	if f, err := os.Open(filepath.Join(c.cfg.Dir, trailFile)); err == nil {
		defer f.Close()
		f.ReadAt(entry, trailOffset(height))
	}
	if string(entry) != string(c.trailEntryOf(height, entry)) {
		return nil
	}
	return entry[:trailHash]
}

// setAside saves the present state where nothing prunes it. The file is a segment without blocks.
func (c *chain) setAside() (path string, err error) {
	aside, s := disk{dir: filepath.Join(c.cfg.Dir, asideDir)}, snapshot{state: c.state, app: c.app.Snapshot()}
	if err := durable.MkdirAll(aside.dir); err != nil {
		return "", err
	}
	path = aside.path(c.state.LastBlockHeight)
	return path, durable.WriteFile(path, spool.Plain.Frame(nil, s.body(), commitBytes(c.head().commit)))
}

// Erase removes the log in dir. What the log has set aside may be the last copy of the true history. So that
// folder first moves next to dir, as "aside-" and the first free number. It holds no secret.
func Erase(dir string) error {
	aside, parent := filepath.Join(dir, asideDir), filepath.Dir(dir)
	if _, err := os.Lstat(aside); !errors.Is(err, fs.ErrNotExist) {
		for n := 1; ; n++ {
			if err = os.Rename(aside, filepath.Join(parent, fmt.Sprint(asideDir, "-", n))); !errors.Is(err, fs.ErrExist) {
				break
			}
		}
		if err = errors.Join(err, durable.SyncDir(parent)); err != nil {
			return err
		}
	}
	// A link goes in one step. The folder that it leads to may have files that are not the log's.
	if _, err := os.Readlink(dir); err == nil {
		return durable.Remove(dir)
	}
	// The note of lost votes goes last. Without it, what a failure leaves would pass for a log with all its votes.
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, f := range files {
		if f.Name() != lostFile {
			err = errors.Join(err, durable.Remove(filepath.Join(dir, f.Name())))
		}
	}
	if err != nil {
		return err
	}
	return durable.Remove(dir)
}
