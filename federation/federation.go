// Package federation says who runs a Lanternwall bulletin and on what terms.
//
// A [Federation] is the one thing that servers, sources and readers must all
// have in common. It is kept as a readable file, federation.toml, put together
// from seven public cards with no dealer: each organisation makes its own
// [ServerKey]. Every hash and signature of the protocol is bound to its
// [Federation.ID]. A newsroom lets a source in with an [Invitation].
//
// See docs/protocol/federation.md, "The federation".
package federation

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// Size is the number of servers.
	Size = 7
	// Faulty is how many of them may be down, behind or lying. Of any Faulty+1
	// servers, at least one is honest.
	Faulty = 2
	// Quorum is the number of servers that every decision needs.
	Quorum = Size - Faulty

	// MaxName is the longest name of a federation, server or newsroom, in bytes.
	MaxName = 64
	// MaxNewsrooms is the most newsrooms that a federation can have.
	MaxNewsrooms = 1024
	// MaxQuota is the most invitations that one newsroom can be given.
	MaxQuota = 30_000_000
	// MaxMinCrowd is the largest minimum crowd that a federation can have.
	MaxMinCrowd = 1_000_000
)

// A Federation is seven servers and the rules that they have agreed on.
// It must not be changed once it is in use.
type Federation struct {
	Name   string
	Period time.Duration // between two deadlines

	Tables Tables
	// Capacity is the number of posts that the first rounds are sized for. With
	// demand, a whole table moves between QuietCapacity and Capacity. Factored tables
	// ignore Capacity. Ceiling has no effect, but the fingerprint covers it.
	Capacity, QuietCapacity, Ceiling int
	// MinCrowd is the fewest participants for which a round may be opened.
	MinCrowd int
	// Absence is how long a member may be away before it expires. Zero means [DefaultAbsence].
	Absence time.Duration

	Servers   [Size]ServerCard // server n is at n-1
	Newsrooms []Newsroom       // the newsrooms that have a quota from the start

	era *era // nil until the federation has changed; see [Federation.NextEra]
}

// A ServerCard is one organisation's public card.
type ServerCard struct {
	Name string
	Addresses

	Identity ed25519.PublicKey // TLS, ledger statements and receipts
	Order    ed25519.PublicKey // votes of the ordering log
	Log      ed25519.PublicKey // checkpoints, as the transparency log
	Witness  ed25519.PublicKey // cosignatures
}

// A Newsroom may invite sources, with the serial numbers 1 to Quota.
type Newsroom struct {
	Name  string            `json:"name"`
	Key   ed25519.PublicKey `json:"key"`
	Quota int               `json:"quota"`
}

// Server returns the card of server n, from 1 to [Size].
func (f *Federation) Server(n int) ServerCard { return f.Servers[n-1] }

// ID identifies a valid federation. It covers everything but the servers'
// [Addresses], which each server signs for itself. The ID is that of the founding
// cards and rules, and does not change with them.
func (f *Federation) ID() [32]byte {
	if f.era != nil {
		return f.era.foundingID
	}
	b := cryptobyte.NewBuilder(make([]byte, 0, 2048))
	b.AddBytes([]byte("lanternwall/v1 federation"))
	addString(b, f.Name)
	b.AddUint64(uint64(f.Period.Milliseconds()))
	addString(b, string(f.Tables))
	for _, n := range []int{f.Capacity, f.QuietCapacity, f.Ceiling, f.MinCrowd} {
		b.AddUint32(uint32(n))
	}
	for _, s := range f.Servers {
		s.addTo(b)
	}
	b.AddUint16(uint16(len(f.Newsrooms)))
	for _, n := range f.Newsrooms {
		addString(b, n.Name)
		b.AddBytes(n.Key)
		b.AddUint32(uint32(n.Quota))
	}
	if f.MaxAbsence() != DefaultAbsence {
		b.AddUint64(uint64(f.Absence.Milliseconds()))
	}
	return sha256.Sum256(b.BytesOrPanic())
}

func (s ServerCard) addTo(b *cryptobyte.Builder) {
	addString(b, s.Name)
	for _, key := range s.keys() {
		b.AddBytes(key)
	}
}

func addString(b *cryptobyte.Builder, s string) {
	b.AddUint8(uint8(len(s)))
	b.AddBytes([]byte(s))
}

// Fingerprint is the ID in groups of four digits, for people to compare.
func (f *Federation) Fingerprint() string { return fingerprint(f.ID()) }

func fingerprint(id [32]byte) string {
	var groups []string
	for i := 0; i < len(id); i += 2 {
		groups = append(groups, hex.EncodeToString(id[i:i+2]))
	}
	return strings.Join(groups, " ")
}

// Origin names the federation's transparency log in its checkpoints.
func (f *Federation) Origin() string {
	id := f.ID()
	return "lanternwall/" + hex.EncodeToString(id[:])
}

// Validate reports the first thing that keeps f from being run.
func (f *Federation) Validate() error {
	if err := CheckName(f.Name); err != nil {
		return fmt.Errorf("the federation's %w", err)
	}
	if len(f.Newsrooms) > MaxNewsrooms {
		return fmt.Errorf("there can be at most %d newsrooms", MaxNewsrooms)
	}
	if f.Absence < 0 || f.Absence > 100*DefaultAbsence || f.Absence%time.Millisecond != 0 {
		return errors.New("the absence must be whole milliseconds, up to 216000h")
	}
	return cmp.Or(f.validateRules(f.Period, f.MinCrowd), f.Tables.Validate(), f.validateTables(), f.validateCards())
}

func (f *Federation) validateRules(period time.Duration, minCrowd int) error {
	switch {
	case period < 100*time.Millisecond || period > MaxPeriod || period%time.Millisecond != 0:
		return errors.New("the period must be whole milliseconds, from 100ms to 24h")
	case f.Tables == Whole && period > maxWholePeriod:
		return errors.New("with whole tables the period can be 1h at most: choose a shorter one, or factored tables")
	case minCrowd < 1 || minCrowd > MaxMinCrowd:
		return fmt.Errorf("the minimum crowd must be from 1 to %d", MaxMinCrowd)
	}
	return nil
}

// validateCards refuses a key that appears twice, which would let one
// organisation count as two of the five.
func (f *Federation) validateCards() error {
	owners := make(map[string]string)
	addKeys := func(owner string, keys ...ed25519.PublicKey) error {
		for _, key := range keys {
			if other, ok := owners[string(key)]; ok {
				return fmt.Errorf("%s repeats a key of %s; each must make its own keys", owner, other)
			}
			owners[string(key)] = owner
		}
		return nil
	}
	for i, s := range f.Servers {
		owner := fmt.Sprintf("server %d", i+1)
		if err := s.Validate(); err != nil {
			return fmt.Errorf("%s: %w", owner, err)
		}
		if err := addKeys(owner, s.keys()...); err != nil {
			return err
		}
	}
	for i, n := range f.Newsrooms {
		owner := fmt.Sprintf("newsroom %d", i+1)
		if err := n.Validate(); err != nil {
			return fmt.Errorf("%s: %w", owner, err)
		}
		if err := addKeys(owner, n.Key); err != nil {
			return err
		}
	}
	return nil
}

func (s ServerCard) keys() []ed25519.PublicKey {
	return []ed25519.PublicKey{s.Identity, s.Order, s.Log, s.Witness}
}

// Validate reports the first thing that is wrong with the card.
func (s ServerCard) Validate() error {
	if err := CheckName(s.Name); err != nil {
		return fmt.Errorf("the %w", err)
	}
	for _, key := range s.keys() {
		if len(key) != ed25519.PublicKeySize {
			return errors.New("a key is missing or cut short")
		}
	}
	return s.VerifyAddresses(s.Addresses)
}

// Validate reports the first thing that is wrong with the newsroom.
func (n Newsroom) Validate() error {
	if err := CheckName(n.Name); err != nil {
		return fmt.Errorf("the %w", err)
	}
	if len(n.Key) != ed25519.PublicKeySize {
		return errors.New("the key is missing or cut short")
	}
	if n.Quota < 0 || n.Quota > MaxQuota {
		return fmt.Errorf("the quota must be from 0 to %d", MaxQuota)
	}
	return nil
}

// CheckName reports whether name is fit to be shown in a terminal or a page.
func CheckName(name string) error {
	if name == "" || len(name) > MaxName || !printable(name) {
		return fmt.Errorf("name must be 1 to %d bytes of printable text", MaxName)
	}
	return nil
}

// printable refuses control, direction and line-breaking characters. It lists
// them, because what unicode.IsPrint accepts changes with the version of Go,
// and the ledger must give the same answer on every server.
func printable(s string) bool {
	return utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool {
		return unicode.IsControl(r) || r == 0x061c || r == 0x200e || r == 0x200f ||
			0x2028 <= r && r <= 0x202e || 0x2066 <= r && r <= 0x2069
	})
}
