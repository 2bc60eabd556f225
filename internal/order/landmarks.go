package order

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// A snapshot does not show which blocks led to it, and those are soon pruned. But servers with old
// disks begin a second history only after a pause, and later than the true history's last block.
// So each server keeps the headers that follow a pause, and shows one to a peer that is about to
// take a snapshot. See docs/protocol/recovery.md, "Two histories".
const (
	landmarksFile = "landmarks"
	minPause      = 5 * time.Second
	keptLandmarks = 256
	maxLandmark   = 2 * maxCommit
)

// A landmark is a block's header, with the commit that decided it. It has no statements.
type landmark struct {
	header types.Header
	commit *types.Commit
}

func (m landmark) bytes() []byte {
	var b cryptobyte.Builder
	addField(&b, commitBytes(m.commit))
	b.AddBytes(must.Get(m.header.ToProto().Marshal()))
	return b.BytesOrPanic()
}

// parseLandmark checks that the commit names the header, but not its signatures.
func parseLandmark(b []byte) (m landmark, err error) {
	s := cryptobyte.String(b)
	var commit []byte
	var pb cmtproto.Header
	if !readField(&s, &commit) || pb.Unmarshal(s) != nil {
		return m, errMalformed
	}
	m.commit, _ = parseCommit(commit)
	m.header, err = types.HeaderFromProto(&pb)
	if err != nil || m.commit == nil || !bytes.Equal(m.header.Hash(), m.commit.BlockID.Hash) || !bytes.Equal(m.bytes(), b) {
		return m, errMalformed
	}
	return m, nil
}

// contradicts reports whether no one history can have both m and the block that ends at h.
func (m landmark) contradicts(h head) bool {
	if m.header.Height == h.height+1 {
		return !m.header.LastBlockID.Equals(h.commit.BlockID)
	}
	return m.header.Height <= h.height && m.header.Time.After(h.time) // along one history, time only grows
}

// landmarks are those that a server keeps. Only the chain's writer changes them.
type landmarks struct {
	mu      sync.Mutex
	kept    []landmark // oldest first
	unsaved bool
}

func (ls *landmarks) add(m landmark) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.kept = append(slices.DeleteFunc(ls.kept, func(k landmark) bool { return k.header.Height >= m.header.Height }), m)
	ls.kept, ls.unsaved = ls.kept[max(0, len(ls.kept)-keptLandmarks):], true
}

// load reads as many as are intact. The peers have them too.
func (ls *landmarks) load(cfg *Config) error {
	path := filepath.Join(cfg.Dir, landmarksFile)
	s, err := spool.NewReader(path)
	if os.IsNotExist(err) {
		return nil
	} else if err == nil {
		defer s.Close()
	} else if !durable.Lost(err) {
		return err
	}
	for err == nil && s.Offset < s.Size {
		record, _ := s.Next()
		var m landmark
		if m, err = parseLandmark(record); err == nil {
			ls.add(m)
		}
	}
	if ls.unsaved = err != nil; ls.unsaved {
		cfg.Logger.Warn("a file of the log is damaged, and will be written again: check the disk", "where", path)
	}
	return nil
}

func (ls *landmarks) save(dir string) error {
	if !ls.unsaved {
		return nil
	}
	var records []byte
	for _, m := range ls.kept {
		records = spool.Plain.Frame(records, m.bytes())
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	err := durable.WriteFile(filepath.Join(dir, landmarksFile), records)
	ls.unsaved = err != nil
	return err
}

// landmarkFor answers a landmarkRequest: with the block after height if that is still stored, or
// else with the last landmark that is no higher, or else with nothing.
func (c *chain) landmarkFor(height int64) []byte {
	blocks, _ := c.disk.readBlocks(height, 1)
	var record []byte
	if readField((*cryptobyte.String)(&blocks), &record) {
		if d, err := parseDecidedBlock(record); err == nil {
			return landmark{d.block.Header, d.commit}.bytes()
		}
	}
	c.landmarks.mu.Lock()
	defer c.landmarks.mu.Unlock()
	for _, m := range slices.Backward(c.landmarks.kept) {
		if m.header.Height <= height+1 {
			return m.bytes()
		}
	}
	return nil
}

// compareHistories must come before a snapshot replaces our blocks. It returns the peers that have
// answered, and those whose trail has our last block. If a landmark or three trails prove a second
// history, it ends Run and returns none.
func (l *Log) compareHistories(ctx context.Context, own head, peers []int) (answered, agreed []int) {
	if own.height == 0 {
		return peers, nil
	}
	type answer struct {
		landmark, trail       []byte
		landmarkErr, trailErr error
	}
	answers := make([]answer, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		a := &answers[i]
		ask := func(kind uint8) ([]byte, error) {
			return l.sendRequest(ctx, peer, request{kind: kind, height: own.height}, reportTimeout)
		}
		asking.Go(func() { a.landmark, a.landmarkErr = ask(landmarkRequest) })
		asking.Go(func() { a.trail, a.trailErr = ask(trailRequest) })
	}
	asking.Wait()
	differing := 0
	for i, a := range answers {
		if m, err := parseLandmark(a.landmark); err == nil && m.contradicts(own) && l.chain.verify(m.commit) == nil {
			l.forked(m.header.Height)
			return nil, nil
		}
		if bytes.Equal(a.trail, own.commit.BlockID.Hash[:trailHash]) {
			agreed = append(agreed, peers[i])
		} else if len(a.trail) > 0 {
			differing++
		}
		if a.landmarkErr == nil && a.trailErr == nil {
			answered = append(answered, peers[i])
		}
	}
	if differing > faulty {
		l.forked(own.height)
		return nil, nil
	}
	return answered, agreed
}
