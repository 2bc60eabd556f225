package order

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// formatVersion begins every snapshot and request. It changes with the ledger's rules too, so that no
// program replays blocks that were made under other rules. See package upgrade.
const formatVersion = 3

// maxCommit is more than the size of any commit. Two bytes can stand for a signature that
// takes a hundred once parsed, so sizes are checked first.
const maxCommit = 1 << 10

// Protocol buffers have many encodings of one value, so each parser here
// encodes its result again and compares.

// A decidedBlock is a block with the five or more precommits that decided it.
type decidedBlock struct {
	block  *types.Block
	commit *types.Commit
	parts  *types.PartSet // the block's bytes, as the engine gossips them
}

func (d *decidedBlock) bytes() []byte {
	var b cryptobyte.Builder
	addField(&b, commitBytes(d.commit))
	b.AddBytes(must.Get(must.Get(d.block.ToProto()).Marshal()))
	return b.BytesOrPanic()
}

// parseDecidedBlock checks that the commit names the block, but not its signatures.
func parseDecidedBlock(b []byte) (*decidedBlock, error) {
	s := cryptobyte.String(b)
	var commit []byte
	var pb cmtproto.Block
	if !readField(&s, &commit) || len(s) > MaxScale*maxBlock || pb.Unmarshal(s) != nil {
		return nil, errMalformed
	}
	var d decidedBlock
	var err error
	if d.commit, err = parseCommit(commit); err != nil {
		return nil, err
	}
	if d.block, err = types.BlockFromProto(&pb); err != nil {
		return nil, err
	}
	d.parts = types.NewPartSetFromData(s, types.BlockPartSizeBytes)
	id := types.BlockID{Hash: d.block.Hash(), PartSetHeader: d.parts.Header()}
	if d.commit == nil || d.commit.Height != d.block.Height || !id.Equals(d.commit.BlockID) ||
		!bytes.Equal(d.bytes(), b) {
		return nil, errors.New("the commit is not for this block")
	}
	return &d, nil
}

// commitBytes encodes a commit. Height 0 has none, which is no bytes.
func commitBytes(c *types.Commit) []byte {
	if c == nil {
		return nil
	}
	return must.Get(c.ToProto().Marshal())
}

func parseCommit(b []byte) (*types.Commit, error) {
	if len(b) == 0 {
		return nil, nil
	}
	var pb cmtproto.Commit
	if len(b) > maxCommit || pb.Unmarshal(b) != nil || len(pb.Signatures) != servers || pb.Height < 1 {
		return nil, errMalformed
	}
	c, err := types.CommitFromProto(&pb)
	if err != nil || !bytes.Equal(commitBytes(c), b) {
		return nil, errMalformed
	}
	return c, nil
}

// A snapshot is all that is needed to go on from a height. Its body is the same on every server;
// its commit is whichever precommits this server saw.
type snapshot struct {
	state  sm.State
	app    []byte
	commit *types.Commit
}

// snapshotBody returns what writes the body of a snapshot, given what writes the App's part.
func snapshotBody(state sm.State, writeApp func(io.Writer) error) func(io.Writer) error {
	var b cryptobyte.Builder
	b.AddUint8(formatVersion)
	addField(&b, state.Bytes())
	return func(w io.Writer) error { return errors.Join(writing(b.BytesOrPanic())(w), writeApp(w)) }
}

func (s *snapshot) writeBody(w io.Writer) error { return snapshotBody(s.state, writing(s.app))(w) }

func writing(b []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(b)
		return err
	}
}

// parseSnapshot checks that the commit is for the snapshot's last block, but
// not its signatures. The body must already have matched a trusted hash.
func parseSnapshot(body, commit []byte) (*snapshot, error) {
	in := cryptobyte.String(body)
	var v uint8
	if in.ReadUint8(&v) && v != formatVersion {
		return nil, fmt.Errorf("the snapshot has version %d, and this program reads %d", v, formatVersion)
	}
	var raw []byte
	var pb cmtstate.State
	if !readField(&in, &raw) || pb.Unmarshal(raw) != nil ||
		pb.ConsensusParams.Block == nil || pb.ConsensusParams.Evidence == nil ||
		pb.ConsensusParams.Validator == nil || pb.ConsensusParams.Version == nil {
		return nil, errMalformed
	}
	state, err := sm.FromProto(&pb)
	if err != nil || !bytes.Equal(state.Bytes(), raw) {
		return nil, errMalformed
	}
	s := &snapshot{state: *state, app: in}
	if s.commit, err = parseCommit(commit); err != nil {
		return nil, err
	}
	if s.commit == nil && state.LastBlockHeight == 0 ||
		s.commit != nil && s.commit.Height == state.LastBlockHeight && s.commit.BlockID.Equals(state.LastBlockID) {
		return s, nil
	}
	return nil, errors.New("the commit is not for this snapshot")
}

// A snapshotInfo identifies a snapshot that a server holds.
type snapshotInfo struct {
	height int64
	size   uint32            // of the body
	hash   [sha256.Size]byte // see [storedSnapshot]
}

// A report is a server's reply to a reportRequest: how far its log reaches, and which snapshots it
// holds.
type report struct {
	voting    bool           // its engine is running
	lost      bool           // it is not voting, and knows that it has lost votes
	commit    *types.Commit  // of its newest block, which proves its height
	snapshots []snapshotInfo // oldest first
}

// The first byte of a report is zero or one of these.
const (
	votingFlag = 1 << iota
	lostFlag
)

func (r *report) height() int64 {
	if r.commit == nil {
		return 0
	}
	return r.commit.Height
}

func (r *report) bytes() []byte {
	var b cryptobyte.Builder
	var flags uint8
	if r.lost {
		flags = lostFlag
	}
	if r.voting {
		flags = votingFlag
	}
	b.AddUint8(flags)
	addField(&b, commitBytes(r.commit))
	for _, o := range r.snapshots {
		b.AddBytes(o.bytes())
	}
	return b.BytesOrPanic()
}

func parseReport(b []byte) (r report, err error) {
	s := cryptobyte.String(b)
	var flags uint8
	var commit []byte
	if !s.ReadUint8(&flags) || flags > lostFlag || !readField(&s, &commit) {
		return r, errMalformed
	}
	r.voting, r.lost = flags == votingFlag, flags == lostFlag
	for last := int64(-1); !s.Empty(); {
		var o snapshotInfo
		// Heights must rise, or one liar could count as three sources of a snapshot.
		if !readHeight(&s, &o.height) || o.height <= last ||
			!s.ReadUint32(&o.size) || !s.CopyBytes(o.hash[:]) || len(r.snapshots) == keptSegments {
			return r, errMalformed
		}
		r.snapshots, last = append(r.snapshots, o), o.height
	}
	r.commit, err = parseCommit(commit)
	return r, err
}

// The kinds of request.
const (
	reportRequest       = iota // -> a report
	blocksRequest              // -> fields: the decided blocks after height
	snapshotRequest            // -> a field with the commit, then the body from offset on
	landmarkRequest            // -> a landmark to compare with the block at height, or nothing
	endorsementsRequest        // -> the endorsements of the snapshots that the server holds
	trailRequest               // -> the start of the hash of the block at height, or nothing

	requestKinds
)

// A request is what one server sends another through Config.Request.
type request struct {
	kind   uint8
	height int64
	offset uint32
}

func (r request) bytes() []byte {
	var b cryptobyte.Builder
	b.AddUint8(formatVersion)
	b.AddUint8(r.kind)
	b.AddUint64(uint64(r.height))
	b.AddUint32(r.offset)
	return b.BytesOrPanic()
}

// BlocksRequest returns a request for the blocks after a height. A drill's liars flood their peers with it.
func BlocksRequest(after int64) []byte { return request{kind: blocksRequest, height: after}.bytes() }

func parseRequest(b []byte) (r request, err error) {
	s := cryptobyte.String(b)
	var v uint8
	if !s.ReadUint8(&v) || v != formatVersion || !s.ReadUint8(&r.kind) || r.kind >= requestKinds ||
		!readHeight(&s, &r.height) || !s.ReadUint32(&r.offset) || !s.Empty() {
		return r, errMalformed
	}
	return r, nil
}

// addField adds a field: a byte string after its length in three bytes.
func addField(b *cryptobyte.Builder, field []byte) {
	b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(field) })
}

func readField(s *cryptobyte.String, field *[]byte) bool {
	return s.ReadUint24LengthPrefixed((*cryptobyte.String)(field))
}

func readHeight(s *cryptobyte.String, height *int64) bool {
	var h uint64
	ok := s.ReadUint64(&h) && h < 1<<62
	*height = int64(h)
	return ok
}
