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

// The engine writes every message of the current height to its write-ahead log,
// syncs its own before they leave, and replays the log when it starts. So the
// one file holds both our lock and the proof of what we have signed, and the
// two cannot disagree.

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

// rescueRolledWALs takes out of the engine's folder the files that it has moved
// the log's beginning to, which it does only if one height takes over 10 MB. Once
// that folder holds a gibibyte the engine deletes them, and our votes with them.
func rescueRolledWALs(dir string) error {
	for _, path := range rolledWALs(filepath.Dir(walPath(dir))) {
		if err := os.Rename(path, filepath.Join(dir, filepath.Base(path))); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return nil
}

// rolledWALs lists the rolled files in a folder, oldest first.
func rolledWALs(dir string) (paths []string) {
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if n, ok := strings.CutPrefix(f.Name(), "wal."); ok && strings.Trim(n, "0123456789") == "" {
			paths = append(paths, filepath.Join(dir, f.Name()))
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return len(a) - len(b) })
	return paths
}

func removeRolledWALs(dir string) error {
	for _, path := range rolledWALs(dir) {
		if err := durable.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// prepareWAL leaves in the log exactly the whole records of the height after
// the given one, and returns the last step at which we signed one of them.
func prepareWAL(dir string, height int64) (step, error) {
	if err := rescueRolledWALs(dir); err != nil {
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
	return signed, removeRolledWALs(dir)
}

// readWAL returns the rolled files, rescued or not, and then the log itself.
func readWAL(dir string) (all []byte, err error) {
	for _, path := range slices.Concat(rolledWALs(dir), rolledWALs(filepath.Dir(walPath(dir))), []string{walPath(dir)}) {
		b, err := os.ReadFile(path)
		if err != nil && !os.IsNotExist(err) {
			return nil, err
		}
		all = append(all, b...)
	}
	return all, nil
}

// checkWAL reports a corrupt record that is not the log's torn end. It also holds
// the log against the height that the segments reach, which shows if they have
// been cut short: the engine ends a height only when the block before is durable.
func checkWAL(dir string, height int64, damaged func(what string)) {
	all, _ := readWAL(dir) // prepareWAL will meet the same error
	decoder := consensus.NewWALDecoder(bytes.NewReader(all))
	for broken := false; ; {
		m, err := decoder.Decode()
		if err == io.EOF {
			return
		} else if err != nil {
			broken = true
		} else if broken {
			damaged("the record of this server's votes, in engine/wal, is corrupt")
			return
		} else if end, ok := m.Msg.(consensus.EndHeightMessage); ok && end.Height-1 > height {
			damaged(fmt.Sprintf("blocks that were saved after block %d are missing", height))
			return
		}
	}
}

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
			if start = -1; end.Height == height {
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

// trimWAL empties a long log under a running engine. The block at height must be
// durable, and the engine's buffer empty, as it is while it applies a block. The
// engine appends to the same file, and syncs it before it next signs.
func trimWAL(dir string, height int64) error {
	if info, err := os.Stat(walPath(dir)); err == nil && info.Size() < walLimit && len(rolledWALs(dir)) == 0 {
		return nil
	}
	if err := removeRolledWALs(dir); err != nil {
		return err
	}
	return os.WriteFile(walPath(dir), endOfHeight(height), 0o600)
}
