package order

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// The trail has the start of the hash of each block that a server has applied, long after the block is
// pruned. It tells a peer whether a snapshot follows from that peer's last block. A peer that cannot tell
// waits for its operator's word, and sets its state aside first. See docs/protocol/recovery.md, "Two histories".
const (
	trailFile    = "trail"
	trailHash    = 8
	trailEntry   = trailHash + crc32.Size
	trailLength  = 1 << 23 // blocks, after which the oldest entry is overwritten
	trailStretch = 1 << 14 // blocks in the reply to a trailRequest that has an offset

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

// noHash stands for a block that a trail lacks.
var noHash = make([]byte, trailHash)

// trailFrom returns the start of the hash of up to n blocks, from height down. It stops at block 1.
func (c *chain) trailFrom(height, n int64) (hashes []byte) {
	f, state, _ := durable.Open(filepath.Join(c.cfg.Dir, trailFile), os.O_RDONLY)
	if state != durable.Present {
		return nil
	}
	defer f.Close()
	lowest := max(height-n+1, 1)
	entries := make([]byte, max(height-lowest+1, 0)*trailEntry)
	beforeWrap := min(int64(len(entries)), trailLength*trailEntry-trailOffset(lowest))
	f.ReadAt(entries[:beforeWrap], trailOffset(lowest))
	f.ReadAt(entries[beforeWrap:], 0)
	for h := height; h >= lowest; h-- {
		entry := entries[(h-lowest)*trailEntry:][:trailEntry]
		if !bytes.Equal(entry, c.trailEntryOf(h, entry)) {
			entry = noHash
		}
		hashes = append(hashes, entry[:trailHash]...)
	}
	return hashes
}

// hashIn returns the i-th hash of a stretch, or nil.
func hashIn(stretch []byte, i int64) []byte {
	if end := (i + 1) * trailHash; end <= int64(len(stretch)) && !bytes.Equal(stretch[end-trailHash:end], noHash) {
		return stretch[end-trailHash : end]
	}
	return nil
}

// trailAt answers a trailRequest: with the start of a block's hash, or with nothing.
func (c *chain) trailAt(height int64) []byte { return hashIn(c.trailFrom(height, 1), 0) }

// keepTrailWhole fills the gap that a snapshot leaves. Otherwise each rebuilt server would be one fewer
// that remembers the last block of a server that is away.
func (l *Log) keepTrailWhole(ctx context.Context) {
	for wait.Sleep(ctx, retryInterval) {
		if l.Status().Current && !l.trailMended.Swap(true) {
			l.mendTrail(ctx)
		}
	}
}

// mendTrail goes down the trail, and fills each gap on which three peers agree. One of them is honest.
// It counts a peer only below a block that both trails have, since a block has only one past.
func (l *Log) mendTrail(ctx context.Context) {
	c := l.chain
	f, err := os.OpenFile(filepath.Join(c.cfg.Dir, trailFile), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer f.Close()
	defer f.Sync()
	// Stretches overlap by half, so that a gap has blocks above it. The oldest entries are being overwritten.
	for top := c.head().height; top > max(c.head().height-trailLength+2*trailStretch, 0) && ctx.Err() == nil; top -= trailStretch / 2 {
		own, n := c.trailFrom(top, trailStretch), min(top, trailStretch)
		if known := countHashes(own, n); known == n || known == 0 {
			continue
		}
		var stretches [servers][]byte
		var asking sync.WaitGroup
		for _, r := range l.freshReports() {
			asking.Go(func() {
				stretches[r.peer-1], _ = l.sendRequest(ctx, r.peer, request{kind: trailRequest, height: top, offset: 1}, replyTimeout)
			})
		}
		asking.Wait()
		var linked [servers]bool
		for i := range n {
			ours, votes := hashIn(own, i), map[string]int{}
			for peer, stretch := range stretches {
				switch theirs := hashIn(stretch, i); {
				case theirs == nil:
				case ours != nil:
					linked[peer] = bytes.Equal(theirs, ours)
				case linked[peer]:
					if votes[string(theirs)]++; votes[string(theirs)] == faulty+1 {
						f.WriteAt(c.trailEntryOf(top-i, theirs), trailOffset(top-i))
					}
				}
			}
		}
	}
}

func countHashes(stretch []byte, n int64) (known int64) {
	for i := range n {
		if hashIn(stretch, i) != nil {
			known++
		}
	}
	return known
}

// setAside saves the present state where nothing prunes it. The file is a segment without blocks.
func (c *chain) setAside() (path string, err error) {
	aside := disk{dir: filepath.Join(c.cfg.Dir, asideDir)}
	d := draft{path: aside.path(c.state.LastBlockHeight), body: snapshotBody(c.state, c.app.DeferSnapshot()), commit: commitBytes(c.head().commit)}
	return d.path, d.finish()
}

// SetAside moves the whole log in dir to where [Erase] would keep a part of it.
func SetAside(dir string) error { return moveAside(dir, filepath.Dir(dir)) }

// moveAside moves what is at path, if anything, into parent.
func moveAside(path, parent string) error {
	if _, state, err := durable.Lstat(path); state != durable.Present {
		return err
	}
	for n := 1; ; n++ {
		to := filepath.Join(parent, fmt.Sprint(asideDir, "-", n))
		if _, state, err := durable.Lstat(to); err != nil {
			return err
		} else if state == durable.Present {
			continue
		}
		return errors.Join(os.Rename(path, to), durable.SyncDir(parent))
	}
}

// Erase removes the log in dir. What the log has set aside may be the last copy of the true history. So that
// folder first moves next to dir, as "aside-" and the first free number. It holds no secret.
func Erase(dir string) error {
	if err := moveAside(filepath.Join(dir, asideDir), filepath.Dir(dir)); err != nil {
		return err
	}
	// A link goes in one step. The folder that it leads to may have files that are not the log's.
	if _, err := os.Readlink(dir); err == nil {
		return durable.Remove(dir)
	}
	// The note of lost votes goes last. Without it, what a failure leaves would pass for a log with all its votes.
	files, state, err := durable.List(dir)
	if state == durable.Absent {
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

// SetAsideIn lists the folders that [SetAside] and [Erase] have left in parent.
func SetAsideIn(parent string) (dirs []string, err error) {
	files, _, err := durable.List(parent)
	for _, f := range files {
		if !f.Type().IsRegular() && strings.HasPrefix(f.Name(), asideDir+"-") { // the log's folder may have been a link
			dirs = append(dirs, filepath.Join(parent, f.Name()))
		}
	}
	return dirs, err
}

// Replay gives an App all that the folder of a log holds, and takes no part in that log.
func Replay(cfg Config, app App) error {
	l, err := New(cfg, app)
	if err != nil {
		return err
	}
	return l.chain.load()
}
