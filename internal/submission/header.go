package submission

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/zeebo/blake3"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
)

// Labels end in a zero byte, so that none is the start of another.
const (
	labelHeader    = "lanternwall/v1 header\x00"
	labelSignature = "lanternwall/v1 header signature\x00"
	labelPoints    = "lanternwall/v1 fingerprint points\x00"
	labelFragment  = "lanternwall/v1 fragment\x00"
	labelSeedHash  = "lanternwall/v1 seed hash\x00"
	labelKey       = "lanternwall/v1 seed key\x00"
	labelWords     = "lanternwall/v1 seed words\x00"
	labelPacket    = "lanternwall/v1 packet\x00"

	labelChain      = "lanternwall/v1 chain\x00"
	labelChainStart = "lanternwall/v1 chain start\x00"
	labelChainStep  = "lanternwall/v1 chain step\x00"
)

const (
	version = 1
	points  = 2 // at which a fingerprint is taken

	// A header's first committedSize bytes fix the fingerprints' points, and
	// its first signedSize bytes are signed.
	committedSize = 1 + 32 + 8 + 4 + (share.Pairs+share.Servers)*sha256.Size + ClaimWords*field.WordSize
	signedSize    = committedSize + points*3*field.WordSize

	// HeaderSize is the length of a header's encoding.
	HeaderSize = signedSize + ed25519.SignatureSize
)

// A Header is a client's signed commitment to one submission. It is public
// (docs/protocol.md, "The header").
type Header struct {
	Federation     [32]byte
	Round          uint64
	Client         uint32
	SeedHashes     [share.Pairs][32]byte
	FragmentHashes [share.Servers][32]byte
	Claim          [ClaimWords]field.Word // masked
	Fingerprints   [points][3]field.Word  // each third of the ciphertext, at each point
	Signature      [ed25519.SignatureSize]byte
}

// Bytes returns the header's encoding.
func (h *Header) Bytes() []byte {
	b := cryptobyte.NewFixedBuilder(make([]byte, 0, HeaderSize))
	b.AddUint8(version)
	b.AddBytes(h.Federation[:])
	b.AddUint64(h.Round)
	b.AddUint32(h.Client)
	for i := range h.SeedHashes {
		b.AddBytes(h.SeedHashes[i][:])
	}
	for i := range h.FragmentHashes {
		b.AddBytes(h.FragmentHashes[i][:])
	}
	b.AddBytes(field.Vector(h.Claim[:]).Bytes())
	for i := range h.Fingerprints {
		b.AddBytes(field.Vector(h.Fingerprints[i][:]).Bytes())
	}
	b.AddBytes(h.Signature[:])
	return b.BytesOrPanic()
}

// ParseHeader decodes a header. It does not check the signature.
func ParseHeader(b []byte) (*Header, error) {
	if len(b) != HeaderSize || b[0] != version {
		return nil, fmt.Errorf("a header must be of version %d and %d bytes long", version, HeaderSize)
	}
	// With the length right, no read below can fall short.
	h, s := new(Header), cryptobyte.String(b[1:])
	s.CopyBytes(h.Federation[:])
	s.ReadUint64(&h.Round)
	s.ReadUint32(&h.Client)
	for i := range h.SeedHashes {
		s.CopyBytes(h.SeedHashes[i][:])
	}
	for i := range h.FragmentHashes {
		s.CopyBytes(h.FragmentHashes[i][:])
	}
	words, err := field.Parse(s[:len(s)-len(h.Signature)], ClaimWords+points*3)
	if err != nil {
		return nil, fmt.Errorf("reading a header: %w", err)
	}
	words = words[copy(h.Claim[:], words):]
	for i := range h.Fingerprints {
		words = words[copy(h.Fingerprints[i][:], words):]
	}
	copy(h.Signature[:], b[signedSize:])
	return h, nil
}

// Hash identifies the submission, in the log and in receipts. It covers the
// signature, so a header fetched by its hash is right in every byte.
func (h *Header) Hash() [32]byte {
	return sha256.Sum256(append([]byte(labelHeader), h.Bytes()...))
}

// Verify reports whether key signed the header. Scheme.Unseal checks that it
// belongs to the federation and the round.
func (h *Header) Verify(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, h.signed(), h.Signature[:])
}

func (h *Header) signed() []byte {
	return append([]byte(labelSignature), h.Bytes()[:signedSize]...)
}

// HashFragment returns the hash by which the header names a server's fragment.
// It is the one use of BLAKE3, because it is the one long input.
func (h *Header) HashFragment(server int, fragment field.Vector) [32]byte {
	d := blake3.New()
	d.Write(h.bind(nil, labelFragment, server))
	d.Write(fragment.Bytes())
	return [32]byte(d.Sum(nil))
}

// CheckFragment checks that fragment is the one that the header names for
// server, and that it lies on the same quadratic as every other that passes.
// The caller has checked its length and its words, with field.Parse or Read.
//
// It must not be used on a fragment rebuilt from three that passed: that one is
// right, whatever hash a hostile client gave for it.
func (h *Header) CheckFragment(server int, fragment field.Vector) error {
	if h.HashFragment(server, fragment) != h.FragmentHashes[server-1] {
		return errors.New("the fragment is not the one that its header names")
	}
	for i, point := range h.points() {
		if field.Evaluate(fragment, point) != field.Evaluate(h.Fingerprints[i][:], field.Word(server)) {
			return errors.New("the fragment does not match its header's fingerprints")
		}
	}
	return nil
}

// points returns where fingerprints are taken. The points depend on the hashes
// of all seven fragments, so no fragment can be chosen to suit them.
func (h *Header) points() field.Vector {
	at := make(field.Vector, points)
	field.NewStream(sha256.Sum256(append([]byte(labelPoints), h.Bytes()[:committedSize]...))).Fill(at)
	return at
}
