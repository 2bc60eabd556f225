package order

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/consensus"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The engine writes every message of the current height to its write-ahead log (WAL), syncs its own
// messages before they leave, and replays the WAL when it starts. So one file holds both our lock
// and the record of what we have signed, and the two cannot disagree.

// walLimit is the size at which the messages of past heights are dropped. Left
// alone, the engine keeps a gibibyte of them.
const walLimit = 1 << 20

func walPath(dir string) string { return filepath.Join(dir, "engine", "wal") }

// endOfHeight is the record after which the engine expects the next height's.
func endOfHeight(height int64) []byte {
	var b bytes.Buffer
	end := &consensus.TimedWALMessage{Time: time.Now().UTC(), Msg: consensus.EndHeightMessage{Height: height}}
	return must.Get(&b, consensus.NewWALEncoder(&b).Encode(end)).Bytes()
}

// moveRotatedWALs takes the WAL's rotated files out of the engine's folder. The engine rotates the
// WAL only if one height takes over 10 MB. Once that folder holds a gibibyte the engine deletes the
// rotated files, and our votes with them.
func moveRotatedWALs(dir string) error {
	for _, path := range rotatedWALs(filepath.Dir(walPath(dir))) {
		if err := os.Rename(path, filepath.Join(dir, filepath.Base(path))); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return nil
}

// rotatedWALs lists the rotated files in a folder, oldest first.
func rotatedWALs(dir string) (paths []string) {
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if n, ok := strings.CutPrefix(f.Name(), "wal."); ok && strings.Trim(n, "0123456789") == "" {
			paths = append(paths, filepath.Join(dir, f.Name()))
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return len(a) - len(b) })
	return paths
}

func removeRotatedWALs(dir string) error {
	for _, path := range rotatedWALs(dir) {
		if err := durable.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// prepareWAL leaves in the WAL exactly the intact records of the height after the given one, and
// returns the last step at which those records show us signing.
func prepareWAL(dir string, height int64) (step, error) {
	if err := moveRotatedWALs(dir); err != nil {
		return step{}, err
	}
	all, err := readWAL(dir)
	if err != nil {
		return step{}, err
	}
	records, signed := scanWAL(all, height)
	if err := durable.MkdirAll(filepath.Dir(walPath(dir))); err != nil {
		return step{}, err
	}
	if err := durable.WriteFile(walPath(dir), append(endOfHeight(height), records...)); err != nil {
		return step{}, err
	}
	return signed, removeRotatedWALs(dir)
}

// readWAL returns the rotated files, moved or not, and then the current file.
func readWAL(dir string) (all []byte, err error) {
	current := walPath(dir)
	for _, path := range slices.Concat(rotatedWALs(dir), rotatedWALs(filepath.Dir(current)), []string{current}) {
		b, err := os.ReadFile(path)
		if err != nil && !os.IsNotExist(err) {
			return nil, err
		}
		all = append(all, b...)
	}
	return all, nil
}

// checkWAL reports a corrupt record that is not the WAL's torn end. It also compares the WAL with
// the height that the segments reach, which shows if the segments have been cut short: the engine
// ends a height only when the block before is durable.
func checkWAL(dir string, height int64, reportCorruption func(what string)) {
	all, _ := readWAL(dir) // prepareWAL will meet the same error
	decoder := consensus.NewWALDecoder(bytes.NewReader(all))
	for sawCorrupt := false; ; {
		m, err := decoder.Decode()
		if err == io.EOF {
			return
		} else if err != nil {
			sawCorrupt = true
		} else if sawCorrupt {
			reportCorruption("the record of this server's votes, in engine/wal, is corrupt")
			return
		} else if end, ok := m.Msg.(consensus.EndHeightMessage); ok && end.Height-1 > height {
			reportCorruption(fmt.Sprintf("blocks that were saved after block %d are missing", height))
			return
		}
	}
}

// scanWAL returns the records of the height after the given one, and our last step among them.
func scanWAL(all []byte, height int64) (records []byte, signed step) {
	r := bytes.NewReader(all)
	decoder := consensus.NewWALDecoder(r)
	for start := -1; ; {
		m, err := decoder.Decode()
		if err != nil {
			return records, signed
		}
		offset := len(all) - r.Len()
		if end, ok := m.Msg.(consensus.EndHeightMessage); ok {
			start = -1
			if end.Height == height {
				start = offset
			}
		} else if start >= 0 {
			records = all[start:offset]
			if s := ownStep(m.Msg); signed.before(s) {
				signed = s
			}
		}
	}
}

// ownStep returns the step of a proposal or vote of ours, or the zero step.
func ownStep(m consensus.WALMessage) step {
	pb, err := consensus.WALToProto(m)
	if info := pb.GetMsgInfo(); err == nil && info != nil && info.PeerID == "" {
		if v := info.Msg.GetVote().GetVote(); v != nil {
			return voteStep(v)
		} else if p := info.Msg.GetProposal(); p != nil {
			return step{p.Proposal.Height, p.Proposal.Round, 0}
		}
	}
	return step{}
}

// trimWAL empties a long WAL under a running engine. The block at height must be durable, and the
// engine's write buffer empty, as it is while the engine applies a block. The engine appends to the
// same file, and syncs the file before it next signs.
func trimWAL(dir string, height int64) error {
	if info, err := os.Stat(walPath(dir)); err == nil && info.Size() < walLimit && len(rotatedWALs(dir)) == 0 {
		return nil
	}
	if err := removeRotatedWALs(dir); err != nil {
		return err
	}
	return os.WriteFile(walPath(dir), endOfHeight(height), 0o600)
}
