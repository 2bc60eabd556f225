package federation

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// This file is how a federation changes and stays the same bulletin. Its life is a
// series of eras, each with one set of cards and rules. See docs/protocol/federation.md, "Eras".

// MaxEras is how many times a federation can change. It keeps the file under [MaxFile].
const MaxEras = 256

// A Change is what the operators vote on. It names all that can differ between eras.
type Change struct {
	Seat int        // the server to replace, from 1 to 7, or 0 for none
	Card ServerCard // of that seat's new holder

	Period   time.Duration
	MinCrowd int
}

// A Succession ends one era and begins the next.
type Succession struct {
	Change
	First        uint64   // the new era's first round
	SnapshotHash [32]byte // the hash of the new era's first ledger snapshot

	// Signatures are by the identity keys of the era that ends. They are indexed by
	// server-1, and nil where absent.
	Signatures [Size][]byte
}

// An era is what a federation knows of itself once it has changed.
type era struct {
	Succession
	previous       *Federation
	number         int
	id, foundingID [32]byte // this era's ID, and the founding era's
}

// Era returns how many times f has changed.
func (f *Federation) Era() int {
	if f.era == nil {
		return 0
	}
	return f.era.number
}

// EraID identifies f's present cards and rules, and every change that led to them.
// Until the first change it is the ID.
func (f *Federation) EraID() [32]byte {
	if f.era == nil {
		return f.ID()
	}
	return f.era.id
}

// EraFingerprint is the era's ID, for people to compare.
func (f *Federation) EraFingerprint() string { return fingerprint(f.EraID()) }

// LastSuccession returns the succession that began f's era. It is zero for the founding era.
func (f *Federation) LastSuccession() Succession {
	if f.era == nil {
		return Succession{}
	}
	return f.era.Succession
}

// At returns the federation as it was in a round. That is f itself for any round
// from its era's first on.
func (f *Federation) At(round uint64) *Federation {
	for round < f.LastSuccession().First {
		f = f.era.previous
	}
	return f
}

// Eras returns the federation as it was in each era, from the founding one to f.
func (f *Federation) Eras() []*Federation {
	if f.era == nil {
		return []*Federation{f}
	}
	return append(f.era.previous.Eras(), f)
}

// Extends reports whether f is in the same era as earlier, or in one that follows from it.
func (f *Federation) Extends(earlier *Federation) bool {
	return f.Era() >= earlier.Era() && f.Eras()[earlier.Era()].EraID() == earlier.EraID()
}

// EverHadSeat reports whether the server with that key has a seat, or has ever had one.
func (f *Federation) EverHadSeat(key *ServerKey) bool {
	return slices.ContainsFunc(f.Eras(), func(f *Federation) bool { _, err := f.Number(key); return err == nil })
}

// Fingerprint identifies a card by its name and keys, for people to compare.
func (s ServerCard) Fingerprint() string {
	b := cryptobyte.NewBuilder([]byte("lanternwall/v1 card"))
	s.addTo(b)
	return fingerprint(sha256.Sum256(b.BytesOrPanic()))
}

// ID identifies a change, with the addresses on its card.
func (c Change) ID() [32]byte {
	b := cryptobyte.NewBuilder([]byte("lanternwall/v1 change"))
	c.addTo(b)
	b.AddBytes(c.Card.Addresses.Bytes())
	return sha256.Sum256(b.BytesOrPanic())
}

// Equal reports whether c and o are the same change, so that votes for them count together.
func (c Change) Equal(o Change) bool { return c.ID() == o.ID() }

func (c Change) addTo(b *cryptobyte.Builder) {
	b.AddUint64(uint64(c.Period.Milliseconds()))
	b.AddUint32(uint32(c.MinCrowd))
	b.AddUint8(uint8(c.Seat))
	if c.Seat != 0 {
		c.Card.addTo(b)
	}
}

// Allows reports the first thing that keeps f from making a change.
func (f *Federation) Allows(c Change) error {
	switch {
	case f.Era() >= MaxEras:
		return errors.New("the federation has changed as often as it can: found a new one")
	case c.Seat < 0 || c.Seat > Size:
		return fmt.Errorf("there is no server %d: name a seat from 1 to %d", c.Seat, Size)
	case c.Seat == 0 && c.Period == f.Period && c.MinCrowd == f.MinCrowd:
		return errors.New("that would change nothing: name a new card, period or minimum crowd")
	case c.Seat != 0:
		if err := f.checkNewCard(c.Card); err != nil {
			return err
		}
	}
	return f.validateRules(c.Period, c.MinCrowd)
}

// checkNewCard refuses a key that the federation has ever had. A retired key may have leaked.
func (f *Federation) checkNewCard(card ServerCard) error {
	if err := card.Validate(); err != nil {
		return fmt.Errorf("the new card is not valid (%w): ask for the card.toml that `lanternwall init` made", err)
	}
	var known []ed25519.PublicKey
	for _, n := range f.Newsrooms {
		known = append(known, n.Key)
	}
	for ; f.era != nil; f = f.era.previous {
		known = append(known, f.era.Card.keys()...)
	}
	for _, s := range f.Servers {
		known = append(known, s.keys()...)
	}
	for _, key := range card.keys() {
		if slices.ContainsFunc(known, func(k ed25519.PublicKey) bool { return bytes.Equal(k, key) }) {
			return errors.New("the new card repeats a key that is or was in use: make fresh ones with `lanternwall init`, in a new folder")
		}
		known = append(known, key)
	}
	return nil
}

// nextID returns the ID of the era that s would begin. Like [Federation.ID], it leaves out
// addresses.
func (f *Federation) nextID(s Succession) [32]byte {
	b, id := cryptobyte.NewBuilder([]byte("lanternwall/v1 era")), f.EraID()
	b.AddBytes(id[:])
	b.AddUint64(s.First)
	b.AddBytes(s.SnapshotHash[:])
	s.addTo(b)
	return sha256.Sum256(b.BytesOrPanic())
}

// NextEraFingerprint returns the [Federation.EraFingerprint] of the era that s would begin.
func (f *Federation) NextEraFingerprint(s Succession) string { return fingerprint(f.nextID(s)) }

func (f *Federation) successionMessage(s Succession) []byte {
	id := f.nextID(s)
	return append([]byte("lanternwall/v1 succession"), id[:]...)
}

// SignSuccession returns a server's signature on a succession to f. A server must sign
// only the succession that its log has fixed.
func (f *Federation) SignSuccession(key *ServerKey, s Succession) []byte {
	return ed25519.Sign(key.Identity, f.successionMessage(s))
}

// VerifySuccession reports whether signature is that server's, on a succession to f.
func (f *Federation) VerifySuccession(server int, s Succession, signature []byte) bool {
	return ed25519.Verify(f.Server(server).Identity, f.successionMessage(s), signature)
}

// NextEra returns the federation in its next era, if five of f's servers have signed s.
func (f *Federation) NextEra(s Succession) (*Federation, error) {
	if err := f.Allows(s.Change); err != nil {
		return nil, err
	}
	if s.First <= f.LastSuccession().First || s.First >= 1<<62 {
		return nil, errors.New("its first round is out of range")
	}
	signers := 0
	for i, signature := range s.Signatures {
		if signature == nil {
			continue
		}
		signers++
		if !f.VerifySuccession(i+1, s, signature) {
			return nil, fmt.Errorf("the signature of server %d is false", i+1)
		}
	}
	if signers < Quorum {
		return nil, fmt.Errorf("%d servers have signed it, and it needs %d", signers, Quorum)
	}
	next := *f
	next.Period, next.MinCrowd = s.Period, s.MinCrowd
	next.era = &era{Succession: s, previous: f, number: f.Era() + 1, id: f.nextID(s), foundingID: f.ID()}
	if s.Seat != 0 {
		next.Servers[s.Seat-1] = s.Card
	}
	return &next, nil
}

// currentCard returns a card of any era, with its present addresses if it still has its seat.
func (f *Federation) currentCard(seat int, card ServerCard) ServerCard {
	if current := f.Server(seat); current.Identity.Equal(card.Identity) {
		return current
	}
	return card
}

type successionFile struct {
	First        uint64      `toml:"first_round"`
	Period       string      `toml:"period"`
	MinCrowd     int         `toml:"min_crowd"`
	SnapshotHash base64Key   `toml:"bequest"`
	Signatures   []string    `toml:"signatures,multiline"`
	Seat         int         `toml:"seat,omitempty"`
	Card         *serverFile `toml:"server,omitempty"`
}

func (f *Federation) successionFiles() (files []successionFile) {
	for _, inEra := range f.Eras()[1:] {
		s := inEra.LastSuccession()
		file := successionFile{First: s.First, Period: s.Period.String(), MinCrowd: s.MinCrowd,
			SnapshotHash: encodeKey(s.SnapshotHash[:]), Seat: s.Seat}
		for _, signature := range s.Signatures {
			file.Signatures = append(file.Signatures, strictBase64.EncodeToString(signature))
		}
		if s.Seat != 0 {
			file.Card = new(f.currentCard(s.Seat, s.Card).file())
		}
		files = append(files, file)
	}
	return files
}

func (file successionFile) nextEra(f *Federation) (*Federation, error) {
	period, err := time.ParseDuration(file.Period)
	if err != nil || file.SnapshotHash.bytes() == nil || len(file.Signatures) != Size ||
		(file.Seat == 0) != (file.Card == nil) {
		return nil, errors.New("it is malformed")
	}
	s := Succession{Change: Change{Seat: file.Seat, Period: period, MinCrowd: file.MinCrowd},
		First: file.First, SnapshotHash: [32]byte(file.SnapshotHash.bytes())}
	if file.Card != nil {
		s.Card = file.Card.server()
	}
	for i, text := range file.Signatures {
		if text != "" {
			s.Signatures[i], _ = strictBase64.DecodeString(text) // if malformed, it fails to verify
		}
	}
	return f.NextEra(s)
}
