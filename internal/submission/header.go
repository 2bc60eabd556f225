package submission

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Labels end in a zero byte, so that none is the start of another.
const (
	labelHeader    = "lanternwall/v1 header\x00"
	labelSignature = "lanternwall/v1 header signature\x00"
	labelSeedHash  = "lanternwall/v1 seed hash\x00"
	labelSeed      = "lanternwall/v1 seed\x00"
	labelRoot      = "lanternwall/v1 root\x00"
	labelMAC       = "lanternwall/v1 stamp\x00"
	labelPacket    = "lanternwall/v1 packet\x00"

	labelChain      = "lanternwall/v1 chain\x00"
	labelChainStart = "lanternwall/v1 chain start\x00"
	labelChainStep  = "lanternwall/v1 chain step\x00"
)

const (
	version  = 1
	saltSize = 16

	// BaseHeaderSize is the length of a header's encoding, less its claim.
	BaseHeaderSize = 1 + 32 + 8 + 4 + 1 + saltSize + Pairs*sha256.Size + ed25519.SignatureSize
	// MaxClaim is more than any table's claim: a bit for each of the most cells, and a post.
	MaxClaim = 17 << 10
)

// A Header is a client's signed commitment to one submission. It is public
// (docs/protocol.md, "The header").
type Header struct {
	Federation [32]byte
	Round      uint64
	Client     uint32
	Step       uint8          // how many submissions the client has made since it dealt its roots
	Salt       [saltSize]byte // [Header.Previous], then fresh bytes, so that a copy of a client makes other seeds of the same roots
	SeedHashes [Pairs][32]byte
	Claim      []byte // what the client says of its table, masked; see [Encoder]
	Signature  [ed25519.SignatureSize]byte
}

// A Name is the start of a header's hash. The zero Name stands for any header.
type Name [4]byte

// NameOf returns the name of the header with that hash.
func NameOf(hash [32]byte) Name { return Name(hash[:]) }

// Previous names the last header that the client's folder made before this one.
func (h *Header) Previous() Name { return Name(h.Salt[:]) }

// MayFollow reports whether one folder can have made h just after the named header.
func (h *Header) MayFollow(previous Name) bool {
	return h.Previous() == Name{} || h.Previous() == previous
}

// Bytes returns the header's encoding.
func (h *Header) Bytes() []byte { return h.encode(nil, "", true) }

func (h *Header) encode(b []byte, label string, signed bool) []byte {
	b = append(slices.Grow(b, len(label)+BaseHeaderSize+len(h.Claim)), label...)
	b = append(append(b, version), h.Federation[:]...)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, h.Round), h.Client)
	b = append(append(b, h.Step), h.Salt[:]...)
	for i := range h.SeedHashes {
		b = append(b, h.SeedHashes[i][:]...)
	}
	b = append(b, h.Claim...)
	if signed {
		b = append(b, h.Signature[:]...)
	}
	return b
}

// ParseHeader decodes a header. It checks neither the signature nor the claim.
func ParseHeader(b []byte) (*Header, error) {
	if len(b) < BaseHeaderSize || len(b) > BaseHeaderSize+MaxClaim || b[0] != version {
		return nil, fmt.Errorf("a header must be of version %d and %d to %d bytes long",
			version, BaseHeaderSize, BaseHeaderSize+MaxClaim)
	}
	h := &Header{Federation: [32]byte(b[1:])}
	h.Round, h.Client = binary.BigEndian.Uint64(b[33:]), binary.BigEndian.Uint32(b[41:])
	h.Step, h.Salt = b[45], [saltSize]byte(b[46:])
	b = b[46+saltSize:]
	for i := range h.SeedHashes {
		b = b[copy(h.SeedHashes[i][:], b):]
	}
	claim := len(b) - len(h.Signature)
	h.Claim = slices.Clone(b[:claim])
	copy(h.Signature[:], b[claim:])
	return h, nil
}

// Hash identifies the submission, in the log and in receipts. It covers the
// signature, so a header fetched by its hash is right in every byte.
func (h *Header) Hash() [32]byte {
	var buffer [2200]byte // spares the heap, unless the table has grown
	return sha256.Sum256(h.encode(buffer[:0], labelHeader, true))
}

// Verify reports whether key signed the header.
func (h *Header) Verify(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize &&
		ed25519.Verify(key, h.encode(nil, labelSignature, false), h.Signature[:])
}

// Sign finishes the header.
func (h *Header) Sign(key ed25519.PrivateKey) {
	copy(h.Signature[:], ed25519.Sign(key, h.encode(nil, labelSignature, false)))
}
