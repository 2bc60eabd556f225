package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// A verdict can convict more clients than one statement can list. Its vote then has the first piece of the
// list, and the hashes of the others. See "What each statement does" in docs/protocol/ledger.md.
const (
	pieceSize = 8192 // clients
	maxPieces = record.MaxConvicted / pieceSize
)

// Convictions is a piece that the server's [VerdictVote] names. Either may reach the log first.
type Convictions struct {
	Round   uint64
	Clients []uint32 // ascending
}

// NewVote returns the statements with which a server votes for a verdict. It must submit them all.
func NewVote(round uint64, v record.Verdict) (vote VerdictVote, pieces []Convictions) {
	first := min(len(v.Convicted), pieceSize)
	for clients := range slices.Chunk(v.Convicted[first:], pieceSize) {
		piece := Convictions{round, clients}
		pieces, vote.Pieces = append(pieces, piece), append(vote.Pieces, piece.hash())
	}
	v.Convicted = v.Convicted[:first]
	vote.Round, vote.Verdict = round, v
	return vote, pieces
}

func (Convictions) kind() uint8 { return 10 }

func (e Convictions) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	serializeClients(c, &e.Clients, pieceSize)
	return e
}

func (e Convictions) hash() [32]byte {
	return sha256.Sum256(coder.Append([]byte("lanternwall/v1 ledger convictions"), func(c *coder.Coder) { e.serialize(c) }))
}

// verdictParts are what a round has of a verdict that is not whole yet.
type verdictParts struct {
	carriedVote *VerdictVote             // the one that five servers have cast
	pieces      [federation.Size][]piece // by the server that was first to send each
}

type piece struct {
	Convictions
	hash [32]byte
}

func (p *verdictParts) piece(hash [32]byte) (clients []uint32, held bool) {
	for _, pieces := range p.pieces {
		if i := slices.IndexFunc(pieces, func(p piece) bool { return p.hash == hash }); i >= 0 {
			return pieces[i].Clients, true
		}
	}
	return nil, false
}

func (e Convictions) check(l *Ledger, from int) error {
	r := l.undecidedRound(e.Round)
	if r == nil || r.agreedVerdict != nil || len(r.pieces[from-1]) >= maxPieces {
		return errNoEffect
	}
	_, held := r.piece(e.hash())
	return effectIf(!held)
}

func (e Convictions) apply(l *Ledger, from int) {
	r := l.undecidedRound(e.Round)
	r.pieces[from-1] = append(r.pieces[from-1], piece{e, e.hash()})
	r.assembleVerdict()
}

// assembleVerdict agrees on a verdict once it has five votes, and all its pieces.
func (r *round) assembleVerdict() {
	if r.carriedVote == nil {
		return
	}
	v := r.carriedVote.Verdict
	lists := [][]uint32{v.Convicted}
	for _, hash := range r.carriedVote.Pieces {
		clients, held := r.piece(hash)
		if !held {
			return
		}
		lists = append(lists, clients)
	}
	v.Convicted = slices.Concat(lists...)
	r.agreedVerdict, r.verdictParts = &v, verdictParts{}
}

func (p *verdictParts) serialize(c *coder.Coder) {
	serializeOptional(c, &p.carriedVote, serializeStatement)
	for i := range p.pieces {
		coder.List(c, &p.pieces[i], maxPieces, 1, func(p *piece) {
			if serializeStatement(c, &p.Convictions); c.Reading() {
				p.hash = p.Convictions.hash()
			}
		})
	}
}
