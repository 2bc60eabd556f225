package federation_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAFileCarriesItsErasAndKeepsItsID(t *testing.T) {
	founded := example()
	second := founded.Moved(1, federationtest.Addresses{Client: "one.example:1"}).Replaced(3, 10)
	third := second.Succeeded(federation.Succession{Change: federation.Change{Period: time.Minute, MinCrowd: 77}, First: 20}, nil).
		Moved(3, federationtest.Addresses{Client: "three.example:1"}).Moved(2, federationtest.Addresses{Client: "two.example:1"})
	f := must.Get(federation.Parse(third.Marshal()))
	if f.ID() != founded.ID() || f.Origin() != founded.Origin() || f.Era() != 2 || f.EraID() != third.EraID() || f.EraID() == second.EraID() {
		t.Error("the IDs are wrong")
	}
	if f.Period != time.Minute || f.MinCrowd != 77 || !bytes.Equal(f.Marshal(), third.Marshal()) {
		t.Errorf("it came back as\n%s", f.Marshal())
	}
	for n, want := range map[int]string{1: "one.example:1", 2: "two.example:1", 3: "three.example:1"} {
		if got := f.Server(n).ClientAddress; got != want {
			t.Errorf("server %d is at %s", n, got)
		}
	}
	for round, want := range map[uint64]int{0: 0, 9: 0, 10: 1, 19: 1, 20: 2, 1 << 61: 2} {
		if got := f.At(round).Era(); got != want {
			t.Errorf("round %d is in era %d", round, got)
		}
	}
	if _, err := f.Number(founded.Key(3)); err == nil || !f.EverHadSeat(founded.Key(3)) || f.EverHadSeat(federation.NewServerKey()) {
		t.Error("the departed server is misjudged")
	}
}

// The vector is for others to read. Its keys come from a seed, as the founders' do.
func TestSuccessionVector(t *testing.T) {
	f, other := example(), federationtest.New(federationtest.Options{Seed: "newcomer"})
	change := federation.Change{Seat: 3, Card: other.Server(3), Period: time.Minute, MinCrowd: 500}
	next := f.Succeeded(federation.Succession{Change: change, First: 1000, SnapshotHash: [32]byte{1}}, other.Key(3))
	got, path := fmt.Appendf(nil, "# Era 1 has the ID %x.\n%s", next.EraID(), next.Marshal()), "testdata/succession.toml"
	if update := flag.Lookup("update"); update != nil && update.Value.String() == "true" {
		os.WriteFile(path, got, 0o644)
	}
	if want, _ := os.ReadFile(path); !bytes.Equal(got, want) {
		t.Errorf("got\n%s", got)
	}
}

func signedBy(f *federationtest.Federation, s federation.Succession, servers ...int) federation.Succession {
	for _, n := range servers {
		s.Signatures[n-1] = f.SignSuccession(f.Key(n), s)
	}
	return s
}

func TestASuccessionNeedsFiveSignaturesOnAllOfIt(t *testing.T) {
	founded := example()
	f := founded.Replaced(1, 10)
	_, change := f.Newcomer(7, federationtest.Addresses{})
	_, rival := f.Newcomer(7, federationtest.Addresses{})
	blank := federation.Succession{Change: change, First: 20}
	good := signedBy(f, blank, 1, 2, 3, 4, 7)
	if _, err := f.NextEra(good); err != nil {
		t.Fatal(err)
	}
	for name, corrupt := range map[string]func(*federation.Succession){
		"four signers":       func(s *federation.Succession) { s.Signatures[6] = nil },
		"one signer twice":   func(s *federation.Succession) { s.Signatures[6] = s.Signatures[0] },
		"a retired signer":   func(s *federation.Succession) { s.Signatures[0] = f.SignSuccession(founded.Key(1), blank) },
		"another era's":      func(s *federation.Succession) { *s = signedBy(founded, blank, 2, 3, 4, 5, 6) },
		"another card":       func(s *federation.Succession) { s.Card = rival.Card },
		"another name":       func(s *federation.Succession) { s.Card.Name = "Impostor" },
		"another seat":       func(s *federation.Succession) { s.Seat = 6 },
		"another period":     func(s *federation.Succession) { s.Period *= 2 },
		"another crowd":      func(s *federation.Succession) { s.MinCrowd++ },
		"another round":      func(s *federation.Succession) { s.First++ },
		"another snapshot":   func(s *federation.Succession) { s.SnapshotHash[0]++ },
		"altered addresses":  func(s *federation.Succession) { s.Card.ClientAddress = "hostile.example:1" },
		"an era of no round": func(s *federation.Succession) { s.First = 10; *s = signedBy(f, *s, 1, 2, 3, 4, 7) },
		"a round too high":   func(s *federation.Succession) { s.First = 1 << 62; *s = signedBy(f, *s, 1, 2, 3, 4, 7) },
	} {
		s := good
		corrupt(&s)
		if _, err := f.NextEra(s); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestChangesThatAreNotAllowed(t *testing.T) {
	founded := example()
	second := founded.Replaced(1, 10)
	f := second.Replaced(1, 20)
	_, good := f.Newcomer(7, federationtest.Addresses{})
	for name, corrupt := range map[string]func(*federation.Change){
		"no change":             func(c *federation.Change) { c.Seat = 0 },
		"seat 8":                func(c *federation.Change) { c.Seat = 8 },
		"seat -1":               func(c *federation.Change) { c.Seat = -1 },
		"a second seat":         func(c *federation.Change) { c.Card = f.Server(2) },
		"a retired founder":     func(c *federation.Change) { c.Card = founded.Server(1) },
		"a retired newcomer":    func(c *federation.Change) { c.Card = second.Server(1) },
		"a peer's witness key":  func(c *federation.Change) { c.Card.Witness = f.Server(2).Witness },
		"a newsroom's key":      func(c *federation.Change) { c.Card.Log = f.Newsrooms[0].Key },
		"one key for two uses":  func(c *federation.Change) { c.Card.Log = c.Card.Order },
		"a short key":           func(c *federation.Change) { c.Card.Order = make(ed25519.PublicKey, 31) },
		"too short a period":    func(c *federation.Change) { c.Period = 99 * time.Millisecond },
		"no minimum crowd":      func(c *federation.Change) { c.MinCrowd = 0 },
		"an unprintable holder": func(c *federation.Change) { c.Card.Name = "\x1b[2J" },
	} {
		c := good
		corrupt(&c)
		if f.Allows(c) == nil {
			t.Errorf("%s: allowed", name)
		}
	}
	for _, c := range []federation.Change{good, {Period: f.Period, MinCrowd: f.MinCrowd + 1}, {Period: 2 * f.Period, MinCrowd: f.MinCrowd}} {
		if err := f.Allows(c); err != nil {
			t.Error(err)
		}
	}
}

func TestMalformedSuccessionsInAFile(t *testing.T) {
	f := example()
	rules := string(f.Succeeded(federation.Succession{Change: federation.Change{Period: time.Minute, MinCrowd: 9}, First: 5}, nil).Marshal())
	_, card, _ := strings.Cut(string(f.Replaced(1, 5).Marshal()), "[succession.server]")
	for name, file := range map[string]string{
		"a card with no seat": rules + "[succession.server]" + card,
		"a short bequest":     strings.Replace(rules, "bequest = 'AAAA", "bequest = '", 1),
		"eight signatures":    strings.Replace(rules, "  ''\n]", "  '',\n  'AAAA'\n]", 1),
		"a false signature":   strings.Replace(rules, "  ''\n]", "  '?'\n]", 1),
		"another first round": strings.Replace(rules, "first_round = 5", "first_round = 6", 1),
	} {
		if _, err := federation.Parse([]byte(file)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// A change that had carried, and could not be written down, would end the bulletin.
func TestTheLongestFileFits(t *testing.T) {
	f, quotes := example(), strings.Repeat(`'\"`, federation.MaxName/3)
	for len(f.Newsrooms) < federation.MaxNewsrooms {
		f.Newsrooms = append(f.Newsrooms, federation.Newsroom{Name: quotes, Key: federation.NewServerKey().Card().Log, Quota: federation.MaxQuota})
	}
	address := strings.Repeat("a", federation.MaxAddress-len("http://:1")) + ":1"
	for f.Era() < federation.MaxEras {
		key, change := f.Newcomer(7, federationtest.Addresses{Client: "1234567" + address, Peer: "1234567" + address, Order: "1234567" + address, URL: "http://" + address})
		change.Card.Name = quotes
		f = f.Succeeded(signedBy(f, federation.Succession{Change: change, First: 1<<61 + uint64(f.Era())}, 6, 7), key)
	}
	if _, err := federation.Parse(f.Marshal()); err != nil {
		t.Errorf("%d bytes: %v", len(f.Marshal()), err)
	}
	if f.Allows(federation.Change{Period: f.Period, MinCrowd: f.MinCrowd + 1}) == nil {
		t.Error("one more change is allowed")
	}
}

func TestADirectoryFollowsErasAndRefusesForks(t *testing.T) {
	founded := example()
	second := founded.Replaced(1, 10)
	moved := founded.Moved(1, federationtest.Addresses{Client: "old.example:1"}).Moved(2, federationtest.Addresses{Client: "two.example:1"})
	d := federation.NewDirectory(moved.Federation)
	for _, f := range []*federationtest.Federation{second, moved, federationtest.New(federationtest.Options{}).Replaced(1, 1).Replaced(2, 2)} {
		err := d.Merge(f.Federation)
		if now := d.Federation(); err != nil || now.EraID() != second.EraID() || now.Server(1).Addresses != second.Server(1).Addresses || now.Server(2).Version != 2 {
			t.Fatalf("%v, with this file:\n%s", err, now.Marshal())
		}
	}
	rival := founded.Replaced(1, 10)
	for _, fork := range []*federationtest.Federation{rival, rival.Replaced(2, 20)} {
		if err := d.Merge(fork.Federation); !errors.Is(err, federation.ErrForked) || d.Federation().EraID() != second.EraID() {
			t.Errorf("a fork in era %d: %v", fork.Era(), err)
		}
	}
	if founded.Extends(second.Federation) {
		t.Error("an era extends a later one")
	}
}

func TestAnInvitationPinsItsEra(t *testing.T) {
	founded := example()
	second := founded.Replaced(1, 10)
	old, young := founded.Invite(1), must.Get(federation.ParseInvitation(second.Invite(1).String()))
	if later := second.Replaced(2, 20).Federation; !old.Pins(later) || !young.Pins(later) || !young.Pins(second.Federation) {
		t.Error("an invitation does not outlive a change")
	}
	if young.Pins(founded.Federation) || young.Pins(founded.Replaced(1, 10).Replaced(2, 20).Federation) || old.Pins(federationtest.New(federationtest.Options{}).Federation) {
		t.Error("an invitation takes a file that retired keys could have made")
	}
}
