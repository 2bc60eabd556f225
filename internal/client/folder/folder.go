// Package folder encodes the files in which a client keeps itself
// (docs/implementation/client-files.md, "The client's folder"). Their names and sizes are the same
// whether or not it has ever posted.
package folder

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/text/unicode/norm"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

// The files' names.
const (
	FederationFile = "federation.toml" // as published when the client joined
	IdentityFile   = "identity"        // written when joining, and at a change of passphrase or proxy
	OutboxFile     = "outbox"          // written once a round
	ChangesFile    = "changes"         // written every few seconds, by a client that has a page
	KeysFile       = "server-keys"     // written about once an hour
)

const (
	identityVersion = 2 // version 1 has no secrets
	stateVersion    = 3 // of the outbox file, and of the changes that belong to it
	saltSize        = 16
)

var (
	// ErrLocked means that a passphrase is needed.
	ErrLocked = errors.New("the folder is locked: give its passphrase")
	// ErrPassphrase means that the passphrase does not open the folder.
	ErrPassphrase = errors.New("that is not the folder's passphrase: try again")

	errIdentity = errors.New("the file " + IdentityFile + " is damaged, or from a newer Lanternwall: " +
		"restore it from a copy, upgrade, or join in a new folder")
	errOutbox = errors.New("the file " + OutboxFile + " is damaged: " +
		"put back the newest " + IdentityFile + " if you restored an older one, or else delete " + OutboxFile + " to go on without any posts that were waiting in it")
	errChanges = errors.New("the file " + ChangesFile + " is damaged: " +
		"delete it to go on without your newest posts; older ones then wait for your word")
	errNewer = errors.New("the file " + OutboxFile + " is damaged, or from a newer Lanternwall: " +
		"upgrade, or delete it to go on without any posts that were waiting in it")
)

// An Identity is what a client knows from the day it joins.
type Identity struct {
	Federation [32]byte
	Key        ed25519.PrivateKey
	Enrolment  []byte // federation.EnrolmentSize bytes
	Reads      bool   // the client is sent every round's posts
	Proxy      string

	// secret goes into the keys of the outbox and the changes, unless it is zero. Those files may still
	// be sealed with former, which differs only between [Identity.Rekey] and [Identity.EndRekeying].
	secret, former [32]byte
}

// Seal encrypts the identity under a passphrase. With an empty passphrase, the encryption only
// detects corruption. A passphrase is taken in NFC, because keyboards differ in how they write an accent.
func (id *Identity) Seal(passphrase string) []byte {
	var b cryptobyte.Builder
	b.AddBytes(id.Federation[:])
	b.AddBytes(id.Key.Seed())
	b.AddBytes(id.Enrolment)
	var reads uint8
	if id.Reads {
		reads = 1
	}
	b.AddUint8(reads)
	addString(&b, id.Proxy)
	b.AddBytes(id.secret[:])
	b.AddBytes(id.former[:])
	header := make([]byte, 2+saltSize)
	header[0], header[1] = identityVersion, uint8(min(len(passphrase), 1))
	rand.Read(header[2:])
	return identityCipher(header, norm.NFC.String(passphrase)).Seal(slices.Clone(header), nil, b.BytesOrPanic(), header)
}

func addString(b *cryptobyte.Builder, s string) {
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(s)) })
}

// OpenIdentity undoes [Identity.Seal].
func OpenIdentity(file []byte, passphrase string) (*Identity, error) {
	if len(file) < 2+saltSize || file[0] < 1 || file[0] > identityVersion || file[1] > 1 {
		return nil, errIdentity
	}
	header, locked := file[:2+saltSize], file[1] == 1
	if locked && passphrase == "" {
		return nil, ErrLocked
	}
	if !locked && passphrase != "" {
		return nil, errors.New("the folder has no passphrase: leave it out, or set one with lanternwall lock")
	}
	// An earlier release sealed with the passphrase in whichever form it came.
	for _, form := range slices.Compact([]string{norm.NFC.String(passphrase), passphrase, norm.NFD.String(passphrase)}) {
		if plain, err := identityCipher(header, form).Open(nil, nil, file[len(header):], header); err == nil {
			if header[0] == 1 {
				plain = append(plain, make([]byte, 2*len(Identity{}.secret))...)
			}
			return parseIdentity(plain)
		}
	}
	if locked {
		return nil, ErrPassphrase
	}
	return nil, errIdentity
}

func parseIdentity(s cryptobyte.String) (*Identity, error) {
	id := new(Identity)
	var seed []byte
	var reads uint8
	var text cryptobyte.String
	if !s.CopyBytes(id.Federation[:]) || !s.ReadBytes(&seed, ed25519.SeedSize) ||
		!s.ReadBytes(&id.Enrolment, federation.EnrolmentSize) || !s.ReadUint8(&reads) || reads > 1 ||
		!s.ReadUint16LengthPrefixed(&text) || !s.CopyBytes(id.secret[:]) || !s.CopyBytes(id.former[:]) || !s.Empty() {
		return nil, errIdentity
	}
	id.Key, id.Reads, id.Proxy = ed25519.NewKeyFromSeed(seed), reads == 1, string(text)
	return id, nil
}

func identityCipher(header []byte, passphrase string) cipher.AEAD {
	var stretched []byte
	if passphrase != "" {
		// The second recommendation of RFC 9106: three passes over 64 MiB.
		stretched = argon2.IDKey([]byte(passphrase), header[2:], 3, 64<<10, 4, 32)
	}
	return newCipher([]byte("lanternwall/v1 identity file\x00"), header, stretched)
}

// newCipher returns AES-256-GCM with random nonces, keyed by a hash of parts.
func newCipher(parts ...[]byte) cipher.AEAD {
	key := sha256.Sum256(slices.Concat(parts...))
	block, _ := aes.NewCipher(key[:]) // neither call fails for a key of 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (id *Identity) outboxCipher() cipher.AEAD {
	return newCipher([]byte("lanternwall/v1 outbox file\x00"), id.Federation[:], id.outboxSecret())
}

// State is what changes as a client runs.
type State struct {
	// Number is the client's number in the ledger. It is Confirmed once more
	// servers than can lie have said so.
	Number    uint32
	Confirmed bool
	Moves     [federation.Size]Move // zero for a server that has not been heard to move
	Outbox    outbox.Outbox

	// HasChanges means that the folder has a changes file, which may be newer than this state.
	// Without the mark, that file counts for nothing.
	HasChanges bool

	// BegunAnew means that the outbox replaces one that was lost, and has had no header yet.
	BegunAnew bool

	// Proxied means that the client last ran with a proxy. An older copy of the identity may not know that.
	Proxied bool

	// Adrift means that the client has had no record since its start.
	Adrift bool

	// LastHeader names the last header that was made from this folder. It is zero if that is not known.
	LastHeader [4]byte

	// Receipted are the last rounds, by number modulo 2, for which five receipts came, or zeros. The file keeps
	// only those that the client must settle after a restart.
	Receipted [2]uint64

	// Settled is the first round that is not known to be settled. The file keeps none later than the outbox's unused round.
	Settled uint64

	holders [federation.Size]holder // whose the Moves are; zeros in a file from before they were noted

	unremembered bool // only while converting: the outbox is from before servers remembered admissions
	lacksCounts  bool // likewise: its posts have only the time that their missed rounds took
}

// A holder is the start of the hash of a server's identity key.
type holder [16]byte

func holderOf(fed *federation.Federation, seat int) holder {
	hash := sha256.Sum256(fed.Server(seat).Identity)
	return holder(hash[:len(holder{})])
}

// UseFederation forgets each move that was not made by the seat's holder in fed. Such a move would override
// the holder's own address. A move whose holder was not noted is taken for the founder's.
func (s *State) UseFederation(fed *federation.Federation) {
	for i := range s.Moves {
		current := holderOf(fed, i+1)
		if cmp.Or(s.holders[i], holderOf(fed.Eras()[0], i+1)) != current {
			s.Moves[i] = Move{}
		}
		s.holders[i] = current
	}
	s.convertCounts(fed)
}

// A Move is a server's addresses for clients, whose signature has been checked.
type Move struct {
	Version uint64
	Address string
	URL     string
}

const (
	urlOffset     = 8 + 1 + federation.MaxAddress // in a move: each address is padded
	moveSize      = urlOffset + 1 + federation.MaxAddress
	movesOffset   = 5
	outboxOffset  = movesOffset + federation.Size*moveSize
	holdersOffset = outboxOffset + outbox.SnapshotSize
	headerOffset  = holdersOffset + federation.Size*len(holder{})
	waitOffset    = headerOffset + len(State{}.LastHeader)
	adriftOffset  = waitOffset + len(outbox.StoredWait{})
	stateSize     = adriftOffset + 1
)

// SealState encrypts s under a key that only the identity yields. The result
// has one size, and none of it repeats from one call to the next.
func (id *Identity) SealState(s *State) []byte {
	aead := id.outboxCipher()
	file := append(make([]byte, 0, 1+stateSize+aead.Overhead()), stateVersion)
	plain := file[1:][:outboxOffset] // it is encrypted in place, and so leaves no copy of the posts
	if s.Confirmed {
		plain[0] = 1
		binary.BigEndian.PutUint32(plain[1:], s.Number)
	}
	if s.HasChanges {
		plain[0] |= 2
	}
	if s.BegunAnew {
		plain[0] |= 4
	}
	if s.Proxied {
		plain[0] |= 8
	}
	for i := range uint64(len(s.Receipted)) {
		round := s.Outbox.Resume() + i
		if s.Receipted[round%2] == round {
			plain[0] |= 16 << i
		}
		if round < s.Settled {
			plain[0] |= 64 << i
		}
	}
	for i, m := range s.Moves {
		slot := plain[movesOffset+i*moveSize:][:moveSize]
		binary.BigEndian.PutUint64(slot, m.Version)
		slot[8] = uint8(copy(slot[9:], m.Address))
		slot[urlOffset] = uint8(copy(slot[urlOffset+1:], m.URL))
	}
	plain = s.Outbox.AppendSnapshot(plain)
	for _, h := range s.holders {
		plain = append(plain, h[:]...)
	}
	plain = append(plain, s.LastHeader[:]...)
	wait := s.Outbox.StoredWait()
	if plain = append(append(plain, wait[:]...), 0); s.Adrift {
		plain[adriftOffset] = 1
	}
	return aead.Seal(file, nil, plain, []byte{stateVersion})
}

// OpenState undoes [Identity.SealState]. It also converts a file of an earlier version.
func (id *Identity) OpenState(file []byte) (*State, error) {
	if len(file) == 0 {
		return nil, errOutbox
	} else if file[0] > stateVersion {
		return nil, errNewer
	}
	plain, err := id.outboxCipher().Open(nil, nil, file[1:], file[:1])
	if err != nil {
		return nil, errOutbox
	} else if file[0] < stateVersion {
		return convertState(file[0], plain)
	}
	return parseState(plain)
}

func parseState(plain []byte) (*State, error) {
	if len(plain) != stateSize {
		return nil, errOutbox
	}
	box, err := outbox.Parse(plain[outboxOffset:holdersOffset])
	if err != nil {
		return nil, errOutbox
	}
	s := &State{Confirmed: plain[0]&1 != 0, Number: binary.BigEndian.Uint32(plain[1:]), Outbox: *box}
	s.HasChanges, s.BegunAnew, s.Proxied = plain[0]&2 != 0, plain[0]&4 != 0, plain[0]&8 != 0
	for i := range uint64(len(s.Receipted)) {
		round := box.Resume() + i
		if plain[0]&(16<<i) != 0 {
			s.Receipted[round%2] = round
		}
		if plain[0]&(64<<i) != 0 {
			s.Settled = round + 1
		}
	}
	for i := range s.Moves {
		slot := plain[movesOffset+i*moveSize:][:moveSize]
		address, url := slot[9:][:slot[8]], slot[urlOffset+1:][:slot[urlOffset]]
		s.Moves[i] = Move{binary.BigEndian.Uint64(slot), string(address), string(url)}
	}
	for i := range s.holders {
		s.holders[i] = holder(plain[holdersOffset+i*len(holder{}):])
	}
	copy(s.LastHeader[:], plain[headerOffset:])
	s.Outbox.RestoreWait(outbox.StoredWait(plain[waitOffset:]))
	s.Adrift = plain[adriftOffset] != 0
	return s, nil
}
