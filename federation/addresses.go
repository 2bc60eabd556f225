package federation

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// FirstVersion is the version of the addresses on a new card.
	FirstVersion = 1
	// MaxAddress is the longest address or URL, in bytes.
	MaxAddress = 255
	// MaxAddresses is the longest result of [Addresses.Bytes].
	MaxAddresses = 8 + 4*(1+MaxAddress) + ed25519.SignatureSize
)

// Addresses are where one server is reached, signed by that server. They are
// outside the federation's ID, so that a server can move. Whoever passes them on
// can withhold them, or pass on an older version, but cannot change them.
type Addresses struct {
	Version uint64 // the highest version wins

	ClientAddress string // host:port that sources connect to
	PeerAddress   string // host:port for the links between servers
	URL           string // where it serves the bulletin over HTTP

	// OrderAddress is signed, but never dialled. New addresses repeat PeerAddress here.
	OrderAddress string

	Signature [ed25519.SignatureSize]byte // by the server's identity key
}

// ErrUnsigned means that a server's addresses lack its signature.
var ErrUnsigned = errors.New("its addresses are not signed by that server, so someone may have altered them")

// Sign returns a with the server's signature, or says what is wrong with a.
func (k *ServerKey) Sign(a Addresses) (Addresses, error) {
	if err := a.check(); err != nil {
		return Addresses{}, err
	}
	copy(a.Signature[:], ed25519.Sign(k.Identity, a.signedMessage()))
	return a, nil
}

// VerifyAddresses returns an error unless a is well formed, and signed by s.
func (s ServerCard) VerifyAddresses(a Addresses) error {
	if err := a.check(); err != nil {
		return err
	}
	if !ed25519.Verify(s.Identity, a.signedMessage(), a.Signature[:]) {
		return ErrUnsigned
	}
	return nil
}

// signedMessage has no federation ID, because a card is made before its federation.
func (a Addresses) signedMessage() []byte {
	return append([]byte("lanternwall/v1 addresses"), a.body()...)
}

func (a Addresses) body() []byte {
	var b cryptobyte.Builder
	b.AddUint64(a.Version)
	for _, s := range []string{a.ClientAddress, a.PeerAddress, a.OrderAddress, a.URL} {
		addString(&b, s)
	}
	return b.BytesOrPanic()
}

// Bytes encodes the addresses and their signature.
func (a Addresses) Bytes() []byte { return append(a.body(), a.Signature[:]...) }

// ParseAddresses decodes addresses without verifying them: see [ServerCard.VerifyAddresses].
func ParseAddresses(b []byte) (a Addresses, err error) {
	s := cryptobyte.String(b)
	ok := s.ReadUint64(&a.Version)
	for _, field := range []*string{&a.ClientAddress, &a.PeerAddress, &a.OrderAddress, &a.URL} {
		var text cryptobyte.String
		ok = ok && s.ReadUint8LengthPrefixed(&text)
		*field = string(text)
	}
	if !ok || !s.CopyBytes(a.Signature[:]) || !s.Empty() {
		return Addresses{}, errors.New("malformed addresses")
	}
	return a, a.check()
}

// The ledger must give the same answer on every server, and what net/url accepts
// changes with the version of Go. So the grammar is spelt out, and without package regexp,
// for which a browser's first load has no room.
const (
	nameBytes = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-"
	ipv6Bytes = "ABCDEFabcdef0123456789:."
)

func madeOf(s, alphabet string) bool { return s != "" && strings.Trim(s, alphabet) == "" }

func wellFormedHost(s string) bool {
	inside := strings.Trim(s, "[]")
	return madeOf(s, nameBytes) || s == "["+inside+"]" && madeOf(inside, ipv6Bytes)
}

func wellFormedAddress(s string) bool {
	port, _ := strconv.ParseUint(s[strings.LastIndexByte(s, ':')+1:], 10, 16)
	host, canonical := strings.CutSuffix(s, fmt.Sprint(":", port))
	return canonical && port > 0 && wellFormedHost(host)
}

func wellFormedURL(s string) bool {
	scheme, rest, _ := strings.Cut(s, "://")
	parts := strings.Split(rest, "/")
	return (scheme == "http" || scheme == "https") && (wellFormedHost(parts[0]) || wellFormedAddress(parts[0])) &&
		!slices.ContainsFunc(parts[1:], func(part string) bool { return !madeOf(part, nameBytes+"~") })
}

func checkURL(s string) error {
	if len(s) > MaxAddress || !wellFormedURL(s) {
		return fmt.Errorf("the URL %.300q must look like https://wall.example.org, with no slash at the end", s)
	}
	return nil
}

func (a Addresses) check() error {
	for _, address := range []string{a.ClientAddress, a.PeerAddress, a.OrderAddress} {
		if len(address) > MaxAddress || !wellFormedAddress(address) {
			return fmt.Errorf("the address %.300q must be a host and port, like wall.example.org:7401", address)
		}
	}
	if a.Version < FirstVersion || a.Version > math.MaxInt64 { // the most that TOML can hold
		return fmt.Errorf("the version of its addresses must be from %d to %d", FirstVersion, int64(math.MaxInt64))
	}
	return checkURL(a.URL)
}

// A Directory is a federation with the newest addresses and the newest era that are known.
// Its methods may be called concurrently.
type Directory struct{ current atomic.Pointer[Federation] }

// NewDirectory starts from the addresses in f.
func NewDirectory(f *Federation) *Directory {
	d := new(Directory)
	d.current.Store(f)
	return d
}

// Federation returns the federation as it is known now. The result never changes.
func (d *Directory) Federation() *Federation { return d.current.Load() }

// Learn takes a as the addresses of server n, if they are newer than those known
// and that server has signed them. It reports whether it did.
func (d *Directory) Learn(n int, a Addresses) (learnt bool, err error) {
	for {
		known := d.current.Load()
		if a.Version <= known.Server(n).Version {
			return false, nil
		}
		if err := known.Server(n).VerifyAddresses(a); err != nil {
			return false, err
		}
		next := *known
		next.Servers[n-1].Addresses = a
		if d.current.CompareAndSwap(known, &next) {
			return true, nil
		}
	}
}

// ErrForked means that two files of one federation have different successions.
var ErrForked = errors.New("two copies of the federation's file contradict each other, so five keys of one era are in the wrong hands: use neither, and tell the operators")

// Merge learns all that it can from another copy of the federation's file: later
// eras, and newer addresses. The file of another federation teaches it nothing.
func (d *Directory) Merge(other *Federation) error {
	for {
		known := d.current.Load()
		longer, shorter := known, other
		if other.Era() > known.Era() {
			longer, shorter = other, known
		}
		if other.ID() != known.ID() {
			return nil
		} else if !longer.Extends(shorter) {
			return ErrForked
		}
		merged := NewDirectory(longer)
		for i, s := range shorter.Servers {
			merged.Learn(i+1, s.Addresses) // addresses of a seat's earlier holder do not verify
		}
		if d.current.CompareAndSwap(known, merged.Federation()) {
			return nil
		}
	}
}
