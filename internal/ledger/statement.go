package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// These limits keep every statement within MaxStatement.
const (
	MaxStatement  = 64 << 10
	MaxEnrolments = 224  // enrolments in one [Enrol]
	MaxSealingKey = 1216 // bytes: ML-KEM-768 and X25519
)

// These limits keep a snapshot within 4 GiB.
const (
	// MaxClients is how many members can have a number at once.
	MaxClients = 10_000_000
	// MaxEnrolled is how many invitations can ever be used.
	MaxEnrolled = federation.MaxQuota
)

// A Statement is something that one server says to all, through the log. It is a
// value of one of the types in statementKinds, never a pointer.
type Statement interface {
	kind() uint8
	// serialize writes the statement, or reads a statement of the same type, and returns it.
	serialize(*coder.Coder) Statement
	// check returns an error unless the statement would change the ledger. It
	// changes nothing itself.
	check(l *Ledger, from int) error
	// apply makes the change, right after check has passed.
	apply(l *Ledger, from int)
}

// VerdictVote gives the result of the server's audit of a round. See [NewVote].
type VerdictVote struct {
	Round   uint64
	Verdict record.Verdict // with only the first piece of the convicted
	Pieces  [][32]byte     // the hashes of the [Convictions] that have the rest
}

// GiveUp says that a round has waited too long for its verdict.
type GiveUp struct{ Round uint64 }

// Published says that the server has every round up to this one, co-signed, on disk.
type Published struct{ Round uint64 }

// SealingKey replaces the key that clients seal the server's seeds to. Its
// Serial is one more than that of the key it replaces; the first is 1.
type SealingKey struct {
	Serial uint64
	Key    []byte
}

// Enrol passes on clients' enrolments. The server must have verified each:
// an invalid enrolment bars the server from enrolling anyone until the next close.
type Enrol struct{ Enrolments []federation.Enrolment }

// A NewsroomVote is a vote on a newsroom. Five votes that are equal but for Expires carry.
type NewsroomVote struct {
	Newsroom  ed25519.PublicKey `json:"newsroom"`
	Name      string            `json:"name"`
	Quota     int               `json:"quota"`
	Suspended bool              `json:"suspended"`
	Version   uint64            `json:"version"` // one more than the newsroom's; 1 for a new newsroom
	Expires   time.Time         `json:"expires"` // when this vote stops counting
}

// statementKinds has a zero value of each type of statement, at the index of its kind.
var statementKinds = []Statement{
	1: Roster{}, Close{}, VerdictVote{}, GiveUp{}, Published{}, SealingKey{}, Enrol{}, NewsroomVote{},
	Commit{}, Convictions{}, Move{}, Answers{}, Opened{}, VoidVote{}, Audited{}, Rootless{}, Able{},
	19: ClockVote{},
	20: ChangeVote{}, SuccessionSignature{}, Rejoin{}, Cancel{}, RemovalVote{},
	27: Withholding{},
}

func (VerdictVote) kind() uint8  { return 3 }
func (GiveUp) kind() uint8       { return 4 }
func (Published) kind() uint8    { return 5 }
func (SealingKey) kind() uint8   { return 6 }
func (Enrol) kind() uint8        { return 7 }
func (NewsroomVote) kind() uint8 { return 8 }

func (e GiveUp) serialize(c *coder.Coder) Statement    { coder.Number(c, &e.Round, 8); return e }
func (e Published) serialize(c *coder.Coder) Statement { coder.Number(c, &e.Round, 8); return e }

func (e VerdictVote) serialize(c *coder.Coder) Statement {
	coder.Number(c, &e.Round, 8)
	serializeVerdict(c, &e.Verdict)
	coder.List(c, &e.Pieces, maxPieces, 32, func(hash *[32]byte) { c.Fixed(hash[:]) })
	c.Require(!decidedByLedger(e.Verdict.Outcome))
	return e
}

func (e SealingKey) serialize(c *coder.Coder) Statement {
	coder.Number(c, &e.Serial, 8)
	c.Bytes(&e.Key, MaxSealingKey)
	c.Require(len(e.Key) > 0)
	return e
}

func (e Enrol) serialize(c *coder.Coder) Statement {
	coder.List(c, &e.Enrolments, MaxEnrolments, 1, func(p *federation.Enrolment) {
		if !c.Reading() {
			c.Fixed(p.Bytes())
			return
		}
		var b [federation.EnrolmentSize]byte
		var err error
		c.Fixed(b[:])
		*p, err = federation.ParseEnrolment(b[:])
		c.Require(err == nil)
	})
	return e
}

func (e NewsroomVote) serialize(c *coder.Coder) Statement {
	c.Bytes((*[]byte)(&e.Newsroom), ed25519.PublicKeySize)
	c.String(&e.Name, federation.MaxName)
	coder.Number(c, &e.Quota, 4)
	c.Bool(&e.Suspended)
	coder.Number(c, &e.Version, 8)
	c.Time(&e.Expires)
	c.Require(e.newsroom().Validate() == nil)
	return e
}

// Signed is a statement whose signature has been checked.
type Signed struct {
	From      int
	Statement Statement
}

const version = 2 // of statements

// Sign encodes and signs a statement. The key must be one of the federation's.
func Sign(fed *federation.Federation, key *federation.ServerKey, e Statement) []byte {
	from, err := fed.Number(key)
	if err != nil {
		panic(err)
	}
	body := coder.Append([]byte{version, uint8(from), e.kind()}, func(c *coder.Coder) { e.serialize(c) })
	return append(body, ed25519.Sign(key.Identity, signedBytes(fed, body))...)
}

// signedBytes hashes the body first: SHA-256 is in hardware where Ed25519's
// SHA-512 is not, and a round has megabytes of rosters. It names the era, or an
// old sealing key could be replayed into a new ledger.
func signedBytes(fed *federation.Federation, body []byte) []byte {
	id := fed.EraID()
	h := sha256.New()
	h.Write([]byte("lanternwall/v1 ledger entry body"))
	h.Write(id[:])
	h.Write(body)
	return h.Sum(slices.Concat([]byte("lanternwall/v1 ledger entry signature"), id[:]))
}

var errMalformed = errors.New("malformed ledger statement")

// Parse checks a statement's signature and decodes it. It needs no ledger, is
// safe for concurrent use, and keeps no reference to raw.
func Parse(fed *federation.Federation, raw []byte) (Signed, error) {
	if len(raw) < 3+ed25519.SignatureSize || len(raw) > MaxStatement || raw[0] != version {
		return Signed{}, errMalformed
	}
	from, kind := int(raw[1]), int(raw[2])
	if from < 1 || from > federation.Size || kind >= len(statementKinds) || statementKinds[kind] == nil {
		return Signed{}, errMalformed
	}
	body, signature := raw[:len(raw)-ed25519.SignatureSize], raw[len(raw)-ed25519.SignatureSize:]
	if !ed25519.Verify(fed.Server(from).Identity, signedBytes(fed, body), signature) {
		return Signed{}, errors.New("the statement is not signed by a server of this federation")
	}
	var e Statement
	if !coder.Parse(body[3:], func(c *coder.Coder) { e = statementKinds[kind].serialize(c) }) {
		return Signed{}, errMalformed
	}
	return Signed{from, e}, nil
}

// decidedByLedger reports whether an outcome comes from the ledger's own rules, and not from an audit.
func decidedByLedger(o record.Outcome) bool {
	return o == record.Opening || o == record.GaveUp || o == record.Stalled || o == record.Voided || o == record.RootsLost
}
