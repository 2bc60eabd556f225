package submission

import (
	"crypto/sha256"
	"encoding/binary"
)

// Labels end in a zero byte, so that none is the start of another.
const (
	labelHeader    = "lanternwall/v1 claim\x00"
	labelDealing   = "lanternwall/v1 dealing\x00"
	labelSignature = "lanternwall/v1 dealing signature\x00"
	labelRoot      = "lanternwall/v1 root\x00"
	labelEnd       = "lanternwall/v1 end\x00"
	labelPacket    = "lanternwall/v1 packet\x00"
	labelSeed      = "lanternwall/v1 seed\x00"
	labelMACKey    = "lanternwall/v1 MAC key\x00"
	labelUpload    = "lanternwall/v1 upload\x00"
	labelReceipt   = "lanternwall/v1 receipt\x00"
)

const (
	// SaltSize is the length of a header's salt.
	SaltSize = 16
	// MaxClaim is more than any table's claim.
	MaxClaim = 1280
)

// A Header is a client's claim for one round, with all that the claim is bound to. It is public
// (docs/protocol/submissions.md, "The header").
type Header struct {
	Federation [32]byte
	Round      uint64
	Client     uint32
	Dealing    [32]byte       // the hash of the dealing whose roots give the seeds
	Salt       [SaltSize]byte // [Header.Previous], then fresh bytes, so that a copy of a client makes other seeds of the same roots
	Claim      []byte         // what the client says of its table, masked; see [Encoder]
}

// A Name is the start of a hash. As a header's [Header.Previous], the zero Name stands for any header.
type Name [4]byte

// NameOf returns the name of the header or the dealing with that hash.
func NameOf(hash [32]byte) Name { return Name(hash[:]) }

// Previous names the last header that the client's folder made before this one.
func (h *Header) Previous() Name { return Name(h.Salt[:]) }

// MayFollow reports whether one folder can have made h just after the named header.
func (h *Header) MayFollow(before Name) bool { return MayFollow(h.Previous(), before) }

// MayFollow is [Header.MayFollow] for a header of which only [Header.Previous] is known.
func MayFollow(previous, before Name) bool { return previous == Name{} || previous == before }

// Hash returns the claim's hash, which MACs and receipts cover.
func (h *Header) Hash() [32]byte {
	var buffer [128 + MaxClaim]byte
	b := append(append(buffer[:0], labelHeader...), h.Federation[:]...)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, h.Round), h.Client)
	return sha256.Sum256(append(append(append(b, h.Dealing[:]...), h.Salt[:]...), h.Claim...))
}
