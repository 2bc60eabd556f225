package order

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// walLimit is how many bytes the file may hold that are no longer needed.
const walLimit = 1 << 20

// walVersion is in the file's first record.
const walVersion = "lanternwall votes 1"

// A wal is our write-ahead log (WAL): what we have signed at the heights that are not yet decided.
// The signer saves to it before a signature leaves, and [engine.resume] starts an engine from it.
//
// CometBFT's own WAL is switched off. That one records every input, junk too, and finds its lock
// again only if a replay takes the path that the live engine took. This one records results.
// It uses the same kinds of record.
//
// A second file with the same bytes is beside the mark, so that the votes outlive the folder: see [loss].
// The copy in memory is authoritative while the process lives. It belongs to the chain's writer.
type wal struct {
	dir     string
	files   []string         // the one in dir, and then its copy
	mark    func(mark) error // is told of each step that has been saved, before its signature leaves
	self    int32            // our place among the validators
	decided int64            // the newest height whose block is durable
	ballots map[int64]*ballot
	size    int64 // of each file
	slack   int   // how much of that may be needless
}

// A ballot is what we keep of one height.
type ballot struct {
	last  step                 // at which we signed
	lock  *types.Vote          // our last precommit for a block, or nil
	parts *types.PartSet       // of that block
	votes map[slot]*types.Vote // ours, and those that the engine counted at steps before last

	proposal *cmtproto.Proposal // our last, or nil
}

// A slot has room for one server's vote at one step, so a liar cannot fill a ballot.
type slot struct {
	step
	validator int32
}

func slotOf(v *types.Vote) slot { return slot{step{v.Height, v.Round, v.Type}, v.ValidatorIndex} }

func walPath(dir string) string { return filepath.Join(dir, "engine", "wal") }

// ballot returns a height's ballot, which it adds if need be.
func (w *wal) ballot(height int64) *ballot {
	if w.ballots[height] == nil {
		w.ballots[height] = &ballot{votes: map[slot]*types.Vote{}}
	}
	return w.ballots[height]
}

// addOwn adds a vote of ours, and reports whether it needs another block than the last lock did.
func (b *ballot) addOwn(v *types.Vote) (newBlock bool) {
	at := slotOf(v)
	b.votes[at] = v
	if b.last.before(at.step) {
		b.last = at.step
	}
	if v.Type != cmtproto.PrecommitType || v.BlockID.IsZero() || b.lock != nil && b.lock.Round > v.Round {
		return false
	}
	newBlock = b.lock == nil || !b.lock.BlockID.Equals(v.BlockID)
	b.lock = v
	return newBlock
}

func (b *ballot) addProposal(p *cmtproto.Proposal) {
	if at := (step{p.Height, p.Round, 0}); b.last.before(at) {
		b.last, b.proposal = at, p
	}
}

// saveVote makes a vote of ours durable. locked is the engine's locked block, and counted the
// peers' votes that it has counted at earlier steps.
func (w *wal) saveVote(v *types.Vote, locked *types.PartSet, counted []*types.Vote) error {
	b := w.ballot(v.Height)
	records := b.addCounted(counted)
	if before := b.parts; b.addOwn(v) {
		b.parts = locked
		records = append(records, b.partRecords()...)
		w.slack += int(before.ByteSize())
	}
	return w.saveStep(slotOf(v).step, append(records, voteRecord(v, ownID)...))
}

// saveProposal is saveVote for a proposal. Its block is not kept: losing that costs one round.
func (w *wal) saveProposal(p *cmtproto.Proposal, counted []*types.Vote) error {
	b := w.ballot(p.Height)
	b.addProposal(p)
	return w.saveStep(step{p.Height, p.Round, 0}, append(b.addCounted(counted), proposalRecord(p)...))
}

// saveStep saves the records of a step, which are already in the ballots. The files stay in the order of their
// steps, even if the server has gone back a block. The mark has only the highest, and must show any cut.
func (w *wal) saveStep(at step, records []byte) error {
	if at.before(w.lastSigned()) {
		return w.rewrite(w.decided)
	}
	return w.append(records)
}

// addCounted adds peers' votes, and returns the records of those that are new. The engine replaces
// a liar's vote at most once, by the one that is part of a majority.
func (b *ballot) addCounted(votes []*types.Vote) (records []byte) {
	for _, v := range votes {
		if at := slotOf(v); b.votes[at] != v {
			b.votes[at] = v
			records = append(records, voteRecord(v, peerID)...)
		}
	}
	return records
}

// endHeight forgets a height, whose block must be durable.
func (w *wal) endHeight(height int64) error {
	w.decided = height
	delete(w.ballots, height)
	err := w.append(nil)
	w.slack = int(w.size) // only now, so that the files keep our votes while they are on their way to the peers
	return err
}

// append adds records that are already in the ballots. Each write ends with the newest decided height,
// so that a vote is never the last record, where damage looks like a torn end.
func (w *wal) append(records []byte) error {
	records = append(records, endOfHeight(w.decided)...)
	if slices.ContainsFunc(w.files, w.changedUnderUs) || w.slack > walLimit {
		return w.rewrite(w.decided)
	}
	offset := w.size
	w.size += int64(len(records))
	return w.write(func(path string) error { return durable.WriteTail(path, offset, records) })
}

func (w *wal) changedUnderUs(path string) bool {
	info, state, _ := durable.Stat(path)
	return state != durable.Present || info.Size() != w.size
}

// write writes the files side by side, and then marks their last step.
func (w *wal) write(to func(path string) error) error {
	var wg sync.WaitGroup
	errs := make([]error, len(w.files))
	for i, path := range w.files {
		wg.Go(func() { errs[i] = to(path) })
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return w.mark(mark{signed: w.lastSigned()})
}

// lastSigned returns the last step at which we have signed, among the undecided heights.
func (w *wal) lastSigned() step { return lastSigned(w.ballots) }

func lastSigned(ballots map[int64]*ballot) (last step) {
	for _, b := range ballots {
		if last.before(b.last) {
			last = b.last
		}
	}
	return last
}

// rewrite replaces the file with the ballots after a height, whose block must be durable. Each
// engine begins with that, since a failed write or a kill may have left a vote that is not synced.
func (w *wal) rewrite(decided int64) error {
	w.decided = decided
	maps.DeleteFunc(w.ballots, func(height int64, _ *ballot) bool { return height <= decided })
	records := append(walRecord(types.EventDataRoundState{Step: walVersion}), endOfHeight(decided)...)
	for _, height := range slices.Sorted(maps.Keys(w.ballots)) {
		records = append(records, w.ballots[height].records(w.self)...)
	}
	records = append(records, endOfHeight(decided)...)
	if err := durable.MkdirAll(filepath.Dir(walPath(w.dir))); err != nil {
		return err
	}
	if err := w.write(func(path string) error { return durable.WriteFile(path, records) }); err != nil {
		return err
	}
	w.size, w.slack = int64(len(records)), 0
	return nil
}

// records encodes a ballot in the order of its steps, with the locked block first.
func (b *ballot) records(self int32) []byte {
	records, proposal := b.partRecords(), b.proposal
	for _, at := range slices.SortedFunc(maps.Keys(b.votes), func(s, t slot) int {
		return cmp.Or(s.compare(t.step), cmp.Compare(s.validator, t.validator))
	}) {
		if proposal != nil && at.round >= proposal.Round {
			records, proposal = append(records, proposalRecord(proposal)...), nil
		}
		from := peerID
		if at.validator == self {
			from = ownID
		}
		records = append(records, voteRecord(b.votes[at], from)...)
	}
	if proposal != nil {
		records = append(records, proposalRecord(proposal)...)
	}
	return records
}

func (b *ballot) partRecords() (records []byte) {
	for i := range int(b.parts.Total()) {
		if part := b.parts.GetPart(i); part != nil {
			message := &cmtcons.BlockPart{Height: b.lock.Height, Round: b.lock.Round, Part: *must.Get(part.ToProto())}
			records = append(records, messageRecord(message, peerID)...)
		}
	}
	return records
}

// A record names where its message came from.
const (
	ownID  = ""
	peerID = "peer"
)

func voteRecord(v *types.Vote, from string) []byte {
	return messageRecord(&cmtcons.Vote{Vote: v.ToProto()}, from)
}

func proposalRecord(p *cmtproto.Proposal) []byte {
	return messageRecord(&cmtcons.Proposal{Proposal: *p}, ownID)
}

func messageRecord(message p2p.Wrapper, from string) []byte {
	info := &cmtcons.MsgInfo{Msg: *message.Wrap().(*cmtcons.Message), PeerID: from}
	return walRecord(must.Get(consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}})))
}

func endOfHeight(height int64) []byte { return walRecord(consensus.EndHeightMessage{Height: height}) }

func walRecord(m consensus.WALMessage) []byte {
	var b bytes.Buffer
	return must.Get(&b, consensus.NewWALEncoder(&b).Encode(&consensus.TimedWALMessage{Msg: m})).Bytes()
}

// loadWAL reads the ballots after the chain's head.
//
// It also compares the WAL with the height that the segments reach, which shows if the segments
// have been cut short: a height is ended only when the block before is durable.
func (c *chain) loadWAL() error {
	height := c.state.LastBlockHeight
	w := &wal{dir: c.cfg.Dir, files: []string{walPath(c.cfg.Dir)}, mark: c.progress.raise,
		self: c.validatorIndex(c.cfg.Self), decided: height}
	if c.cfg.Mark != "" {
		w.files = append(w.files, VotesCopy(c.cfg.Mark))
	}
	found, err := c.readBallots(walPath(w.dir), height)
	if err != nil {
		return err
	}
	if found.corrupt {
		c.damaged("the record of this server's votes, in engine/wal, is corrupt")
	} else if found.ended-1 > height {
		c.damaged(fmt.Sprintf("blocks that were saved after block %d are missing", height))
	}
	w.ballots, c.wal = found.ballots, w
	return nil
}

// walContents is what a file holds, up to the first record that is not intact.
type walContents struct {
	ballots map[int64]*ballot
	version string
	since   int64 // the height that was decided when the file was begun
	ended   int64 // the newest decided height
	corrupt bool
}

// readBallots reads the ballots after a height.
func (c *chain) readBallots(path string, height int64) (found walContents, err error) {
	w := &wal{self: c.validatorIndex(c.cfg.Self), ballots: map[int64]*ballot{}}
	found.since = math.MaxInt64
	// Our own messages come first, because they say which of the others matter.
	corrupt, err := readWAL(path, func(m *cmtcons.WALMessage) {
		found.version = cmp.Or(found.version, m.GetEventDataRoundState().GetStep())
		if end := m.GetEndHeight(); end != nil {
			found.since, found.ended = min(found.since, end.Height), max(found.ended, end.Height)
		}
		if info := m.GetMsgInfo(); info == nil || info.PeerID != ownID {
			return
		} else if p := info.Msg.GetProposal(); p != nil && p.Proposal.Height > height && c.isOwnProposal(&p.Proposal) {
			w.ballot(p.Proposal.Height).addProposal(&p.Proposal)
		} else if v := info.Msg.GetVote().GetVote(); v.GetHeight() > height && v.ValidatorIndex == w.self {
			if vote := c.verifiedVote(v); vote != nil && w.ballot(v.Height).addOwn(vote) {
				w.ballot(v.Height).parts = types.NewPartSetFromHeader(vote.BlockID.PartSetHeader)
			}
		}
	})
	if err != nil {
		return found, err
	}
	corruptNow, err := readWAL(path, func(m *cmtcons.WALMessage) {
		if info := m.GetMsgInfo(); info == nil {
			return
		} else if p := info.Msg.GetBlockPart(); p != nil && w.ballots[p.Height] != nil {
			// AddPart refuses the parts of other blocks.
			w.ballots[p.Height].parts.AddPart(must.Get(types.PartFromProto(&p.Part)))
		} else if v := info.Msg.GetVote().GetVote(); v != nil && w.ballots[v.Height] != nil &&
			v.ValidatorIndex != w.self && voteStep(v).before(w.ballots[v.Height].last) {
			if vote := c.verifiedVote(v); vote != nil {
				w.ballots[v.Height].votes[slotOf(vote)] = vote
			}
		}
	})
	found.ballots, found.corrupt = w.ballots, corrupt || corruptNow
	return found, err
}

// dropLocksWithoutBlocks is for a server that has lost votes. Damage that hides a lock can uncover an
// older one, whose block is no longer kept. The engine could not prevote for that, nor for anything else.
func (w *wal) dropLocksWithoutBlocks() {
	for _, b := range w.ballots {
		if b.lock != nil && !b.parts.IsComplete() {
			b.lock, b.parts = nil, nil
		}
	}
}

func (c *chain) isOwnProposal(p *cmtproto.Proposal) bool {
	return ed25519.Verify(c.cfg.Keys[c.cfg.Self-1], types.ProposalSignBytes(c.chainID, p), p.Signature)
}

// verifiedVote returns nil unless the vote is signed for this log by the server that it names.
func (c *chain) verifiedVote(pb *cmtproto.Vote) *types.Vote {
	v, err := types.VoteFromProto(pb)
	if err != nil || v.ValidateBasic() != nil || v.ValidatorIndex >= servers || len(v.Extension)+len(v.ExtensionSignature) > 0 ||
		v.Verify(c.chainID, c.validators.Validators[v.ValidatorIndex].PubKey) != nil {
		return nil
	}
	return v
}

// readWAL passes to f the records of a file, up to the first that is not intact. It reports
// whether it met more than the torn end of an append. A bad sector counts as corruption.
func readWAL(path string, f func(*cmtcons.WALMessage)) (corrupt bool, err error) {
	file, state, err := durable.Open(path, os.O_RDONLY)
	if state == durable.Absent {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	r, torn := &stickyReader{r: bufio.NewReader(file)}, false
	for decoder := consensus.NewWALDecoder(r); !torn; {
		start := r.offset
		m, err := decoder.Decode()
		if err == io.EOF {
			break
		} else if err == nil {
			f(must.Get(consensus.WALToProto(m.Msg)))
			continue
		}
		torn = true
		if r.err == nil || r.err == io.EOF {
			r = &stickyReader{r: io.NewSectionReader(file, start, math.MaxInt64)}
		}
	}
	if torn && holdsRecord(r) || errors.Is(r.err, syscall.EIO) {
		return true, nil
	} else if r.err != io.EOF {
		return false, r.err
	}
	return false, nil
}

// holdsRecord reports whether a short, intact record begins at any byte. A damaged length does not
// lead to the next record.
func holdsRecord(r io.Reader) bool {
	const header, short = 8, 256
	for b := bufio.NewReader(r); ; b.Discard(1) {
		next, _ := b.Peek(short)
		if len(next) < header {
			return false
		} else if length := binary.BigEndian.Uint32(next[4:]); length > 0 && length < short {
			if _, err := consensus.NewWALDecoder(bytes.NewReader(next)).Decode(); err == nil {
				return true
			}
		}
	}
}

// A stickyReader stops at its first error and keeps it. The decoder would report a corrupt record.
type stickyReader struct {
	r      io.Reader
	offset int64
	err    error
}

func (s *stickyReader) Read(p []byte) (n int, err error) {
	if s.err == nil {
		n, s.err = s.r.Read(p)
		s.offset += int64(n)
	}
	return n, s.err
}
