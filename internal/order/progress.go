package order

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// lostFile is in the log's folder from when a server finds that it has lost votes, until it holds
// every block that they can have been for. So a second restart does not make the folder seem sound.
const lostFile = "lost"

// A progress is what a server knows of its own past: how far it once got, and whether it has lost
// votes since. It belongs to the chain's writer. See docs/protocol/recovery.md, "Coming back".
type progress struct {
	cfg  *Config
	lost atomic.Bool // any goroutine may read it
	// forgotten is the last height that lost votes can have been for. It is unknown until the server may sign.
	forgotten int64

	marked     [2]mark // the file's two slots
	permitUsed bool
	// ofEarlier and ofUnknown say that the file is the mark of one of Config.Earlier, or of some other log.
	ofEarlier, ofUnknown bool
}

// The mark has two slots, each in a sector of its own. The older is overwritten, so a power cut
// cannot tear both.
const (
	slotSpacing = 4096
	slotSize    = 32 + 8 + 13 + 4
)

// A mark is how far a server has got. Neither part ever goes back.
type mark struct {
	height int64 // of the last block that it saved
	signed step  // the last at which a signature may have left it
}

func (m mark) merge(n mark) mark {
	return mark{max(m.height, n.height), slices.MaxFunc([]step{m.signed, n.signed}, step.compare)}
}

func (m mark) slot(id [32]byte) []byte {
	slot := binary.BigEndian.AppendUint64(id[:], uint64(m.height))
	slot = binary.BigEndian.AppendUint64(slot, uint64(m.signed.height))
	slot = append(binary.BigEndian.AppendUint32(slot, uint32(m.signed.round)), byte(m.signed.kind))
	return binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

func parseSlot(slot []byte) (id [32]byte, m mark, intact bool) {
	id, m.height = [32]byte(slot), int64(binary.BigEndian.Uint64(slot[32:]))
	m.signed = step{int64(binary.BigEndian.Uint64(slot[40:])), int32(binary.BigEndian.Uint32(slot[48:])), cmtproto.SignedMsgType(slot[52])}
	end := len(slot) - crc32.Size
	return id, m, crc32.ChecksumIEEE(slot[:end]) == binary.BigEndian.Uint32(slot[end:])
}

func (p *progress) newest() mark { return p.marked[0].merge(p.marked[1]) }

// reached returns the highest block that the mark says this server has saved.
func (p *progress) reached() int64 { return p.newest().height }

// load works out whether votes are lost. The folder reaches the given height.
func (p *progress) load(height int64, empty bool) error {
	markDamaged, hasPermit, err := p.read()
	if err != nil {
		return err
	}
	if markDamaged {
		p.cfg.Logger.Warn("the mark of this server's progress is damaged, and will be written again: check the disk",
			"where", p.cfg.Mark)
	}
	noted, err := HasLostVotes(p.cfg.Dir)
	if err != nil && !durable.Lost(err) {
		return err
	}
	permitted := hasPermit && height == 0
	p.forgotten = math.MaxInt64
	if !permitted && (empty || noted) || markDamaged || p.reached() > height {
		p.lost.Store(true)
	}
	return nil
}

// read reads the mark and the permit.
func (p *progress) read() (markDamaged, hasPermit bool, err error) {
	b, state, err := durable.Read(p.cfg.Mark)
	if err != nil && !durable.Lost(err) { // writing it again would forget how far the server has got
		return false, false, err
	}
	markDamaged = !p.parseMark(b) && state != durable.Absent
	permit, state, err := durable.Read(p.cfg.Permit)
	return markDamaged, state == durable.Present && (p.cfg.Permits == nil || p.cfg.Permits(permit)), err
}

// parseMark reports whether the mark is intact. The mark of another log gives no height and no step.
func (p *progress) parseMark(b []byte) (intact bool) {
	if len(b) != slotSpacing+slotSize {
		return false
	}
	for i := range p.marked {
		id, m, sound := parseSlot(b[i*slotSpacing:][:slotSize])
		switch intact = intact || sound; {
		case !sound:
		case id == p.cfg.ID:
			p.marked[i] = m
		case slices.Contains(p.cfg.Earlier, id):
			p.ofEarlier = true
		default:
			p.ofUnknown = true
		}
	}
	return intact
}

// MarkEntered marks that a server has come from an earlier log, and has signed nothing in this one, if its permit and
// its mark both show that. The fact then outlives the permit's folder. It must not be called while the Log runs.
func MarkEntered(cfg Config) error {
	p := progress{cfg: &cfg}
	_, hasPermit, err := p.read()
	if !hasPermit || !p.ofEarlier {
		return err
	}
	if _, votes, err := durable.Stat(walPath(cfg.Dir)); votes != durable.Absent { // whatever the permit says
		return err
	}
	return p.raise(mark{signed: step{kind: cmtproto.PrevoteType}}) // no block has the height 0
}

// saveLoss must succeed before anything else is written to a folder that has lost votes.
func (p *progress) saveLoss() error {
	if !p.lost.Load() {
		return nil
	} else if noted, err := HasLostVotes(p.cfg.Dir); noted {
		return err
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
	// What a server fetches after it has lost its mark says nothing of how far it had got.
	if !p.lost.Load() || p.reached() > 0 {
		return p.raise(mark{height: height})
	}
	return nil
}

// raise marks what is already durable in the folder, so that no crash leaves the mark ahead of it.
// A server must not go on if that fails, or it would later believe a mark that is too low.
func (p *progress) raise(m mark) error {
	if m = m.merge(p.newest()); p.cfg.Mark == "" || m == p.newest() {
		return nil
	}
	return p.writeMark(m)
}

func (p *progress) writeMark(m mark) error {
	slot := m.slot(p.cfg.ID)
	f, err := os.OpenFile(p.cfg.Mark, os.O_WRONLY, 0)
	if err == nil {
		defer f.Close()
	}
	if err != nil || p.newest() == (mark{}) {
		if err = durable.WriteFile(p.cfg.Mark, slices.Concat(slot, make([]byte, slotSpacing-slotSize), slot)); err == nil {
			p.marked = [2]mark{m, m}
		}
		return err
	}
	older := 0
	if p.marked[0] == p.newest() {
		older = 1
	}
	_, err = f.WriteAt(slot, int64(older*slotSpacing))
	if err = errors.Join(err, f.Sync()); err == nil {
		p.marked[older] = m
	}
	return err
}

// HasLostVotes reports whether the log in dir may still lack votes that its server has cast.
func HasLostVotes(dir string) (bool, error) {
	_, state, err := durable.Stat(filepath.Join(dir, lostFile))
	return state != durable.Absent, err
}

// ErrNoLog is returned for a folder that can be read, and has no intact snapshot.
var ErrNoLog = errors.New("the folder has no log")

// Identify returns the index in ids of the log that is in dir, or -1. It changes nothing.
func Identify(dir string, ids [][32]byte) (index int, err error) {
	var found *snapshot
	d := &disk{dir: dir}
	err = d.load(func(body, commit []byte) (err error) {
		found, err = parseSnapshot(body, commit)
		return err
	}, func([]byte) bool { return false }, func(string) {})
	if found == nil {
		err = cmp.Or(err, d.lost) // the sector may come back
	}
	if err != nil {
		return -1, fmt.Errorf("cannot read the log in %s: %w", dir, err)
	} else if found == nil {
		return -1, ErrNoLog
	}
	return slices.IndexFunc(ids, func(id [32]byte) bool { return chainID(id) == found.state.ChainID }), nil
}
