package submission

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

var clientKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))

const life = 12

// A fixture is client 1, its last round, and its servers' sealing keys.
type fixture struct {
	Sender
	last    uint64
	secrets [Servers]*SealingSecret
	keys    [Servers][]byte
}

func newFixture() *fixture {
	f := &fixture{Sender: Sender{Federation: [32]byte{1}, Key: clientKey, Life: life}, last: 6}
	for i := range f.keys {
		secret, public := GenerateSealingKey()
		f.secrets[i], f.keys[i] = must.Get(ParseSealingSecret(secret)), public
	}
	return f
}

// plain is an encoder whose claim is always the same, and as long as a factored table's.
type plain struct{ Encoder }

func (plain) Fill(d *Draft, _ *record.Padded) { d.Header.Claim = make([]byte, 600) }

func (f *fixture) deal() *Submission {
	f.last++
	return must.Get(f.Deal(f.last, 1, plain{}, f.keys, nil))
}

func (f *fixture) bare() *Submission {
	f.last++
	return must.Get(f.Bare(f.last, 1, plain{}, nil))
}

// unseal returns a server's roots of a submission's dealing, at a round.
func (f *fixture) unseal(dealt *Submission, server int, round uint64) *ServerRoots {
	roots := must.Get(f.secrets[server-1].Unseal(dealt.Dealing, server, dealt.Packets[server-1]))
	roots.Step(round - dealt.Dealing.First)
	return roots
}

func passes(roots *ServerRoots, h *Header, server int, mac MAC) bool {
	key := roots.MACKey(h, server)
	return key.Upload(h.Hash()).Equal(mac)
}

// fixedDraft is the same in every process, for the vectors, and so that a fuzzer's inputs can be kept.
func fixedDraft() *Draft {
	d := NewDraft([32]byte(bytes.Repeat([]byte{1}, 32)), 5, 9)
	for pair := range d.Roots {
		d.Roots[pair] = Root(bytes.Repeat([]byte{byte(pair)}, 32))
	}
	d.Header.Salt = [SaltSize]byte(bytes.Repeat([]byte{2}, SaltSize))
	d.DeriveSeeds()
	d.Deal(clientKey, life)
	return d
}

func TestNoPairOfServersHasEverySeed(t *testing.T) {
	d := NewDraft([32]byte{}, 1, 1)
	for pair := range Pair(Pairs) {
		for server := 1; server <= Servers; server++ {
			roots := d.Roots.Of(server)
			if slices.Contains(d.Held(server).Seeds[:], d.Seeds[pair]) == pair.Has(server) ||
				slices.Contains(roots[:], d.Roots[pair]) == pair.Has(server) {
				t.Errorf("server %d and the seed of pair %d", server, pair)
			}
		}
	}
	d.Erase()
	if d.Seeds != [Pairs]Seed{} || d.Roots != (Roots{}) {
		t.Error("seeds are left")
	}
}

// spy is [plain], and keeps the seeds.
type spy struct {
	plain
	draft *Draft
}

func (s spy) Fill(d *Draft, post *record.Padded) { s.plain.Fill(d, post); *s.draft = *d }

func TestADealingServesItsRoundsUsedOrNot(t *testing.T) {
	f := newFixture()
	dealt := f.deal()
	first := dealt.Dealing.First
	for _, round := range []uint64{first + 1, first + 5, first + life - 1} {
		var d Draft
		sub := must.Get(f.Bare(round, 1, spy{draft: &d}, nil))
		if sub.Dealing != nil || sub.Packets[0] != nil || sub.Header.Dealing != dealt.Dealing.Hash() || !dealt.Dealing.Context().Covers(round) {
			t.Fatalf("the claim of round %d is not a bare one of that dealing", round)
		}
		for server := 1; server <= Servers; server++ {
			var seeds Seeds
			roots := f.unseal(dealt, server, round)
			if roots.Seeds(sub.Header, server, &seeds); seeds != *d.Held(server).Seeds || !passes(roots, sub.Header, server, sub.MACs[server-1]) {
				t.Errorf("server %d has other seeds, or another MAC, in round %d", server, round)
			}
		}
		if _, err := f.Bare(round, 1, plain{}, nil); err != ErrUndealt {
			t.Errorf("a second claim for round %d: %v", round, err)
		}
	}
	if f.Serves(first+life, 1) || f.roots != (Roots{}) || dealt.Dealing.Context().Covers(first+life) || dealt.Dealing.Context().Covers(first-1) {
		t.Error("the dealing reaches beyond its rounds")
	}
}

func TestASenderRefusesWhatItHasNoRootsFor(t *testing.T) {
	f := newFixture()
	if f.Serves(0, 0) {
		t.Error("it serves before it has dealt")
	}
	f.deal()
	if !f.Serves(f.last+1, 1) || f.Serves(f.last+1, 2) || f.Serves(f.last+life, 1) {
		t.Error("its dealing does not end with its number, or with its life")
	}
	for _, s := range []Sender{{Key: clientKey}, {Key: clientKey, Life: MaxLife + 1}, {Life: 1}} {
		if _, err := s.Deal(1, 1, plain{}, f.keys, nil); err == nil {
			t.Errorf("it deals for %d rounds, with a key of %d bytes", s.Life, len(s.Key))
		}
	}
}

// gives reports whether some roots, or any later ones, give a submission's MAC, and so its seeds.
func gives(roots ServerRoots, sub *Submission) bool {
	for range 3 * life {
		if passes(&roots, sub.Header, 1, sub.MACs[0]) {
			return true
		}
		roots.Step(1)
	}
	return false
}

// A hostile entry has recorded every submission, and then gets the client's memory.
func TestTrapSeizedClient(t *testing.T) {
	f := newFixture()
	sent := []*Submission{f.deal(), f.bare(), f.bare()}
	seized, resting := f.Sender, f.Sender
	resting.StepTo(f.last + 3) // it sits out two rounds, in which a copy takes part
	resting.StepTo(f.last)
	for len(sent) < life {
		sent = append(sent, f.bare())
	}
	// It does read what is left of the dealing's life, which shows that the search works.
	for i, sub := range append(sent, f.deal(), f.bare()) {
		if gives(seized.roots.Of(1), sub) != (3 <= i && i < life) || gives(resting.roots.Of(1), sub) != (5 <= i && i < life) {
			t.Errorf("submission %d is open when it should be shut, or the other way round", i)
		}
	}
}

// Whoever has a server's key, and recorded its packet, has the roots in it. They must be
// of no use once the client has dealt again, even to the same keys.
func TestTrapRootsOutliveADealing(t *testing.T) {
	f := newFixture()
	dealt := f.deal()
	stolen := *f.unseal(dealt, 1, f.last)
	if !gives(stolen, f.bare()) || gives(stolen, f.deal()) || gives(stolen, f.bare()) {
		t.Error("the roots did not end just with their dealing")
	}
}

func TestTrapSeedsLeadToLaterOnes(t *testing.T) {
	f := newFixture()
	first, second := f.deal(), f.bare()
	var seeds Seeds
	f.unseal(first, 1, first.Header.Round).Seeds(first.Header, 1, &seeds)
	var asRoots ServerRoots
	for i := range seeds {
		asRoots[i] = Root(seeds[i])
	}
	if gives(asRoots, second) {
		t.Error("a round's seeds open the next round")
	}
}

// A virtual machine resumed twice from one image uses its roots twice.
func TestTrapClonedClient(t *testing.T) {
	f := newFixture()
	f.Previous = NameOf(f.deal().Header.Hash())
	clone := f.Sender
	a, b := f.BareDraft(f.last+1), clone.BareDraft(f.last+1)
	for pair := range a.Seeds {
		if a.Roots[pair] != b.Roots[pair] || a.Seeds[pair] == b.Seeds[pair] {
			t.Errorf("the seed of pair %d serves two headers", pair)
		}
	}
	if a.Redraw(); !a.Header.MayFollow(f.Previous) || a.Header.MayFollow(NameOf(b.Header.Hash())) || !new(Header).MayFollow(f.Previous) {
		t.Error("the salt does not name the claim before")
	}
	if f.DealDraft(f.last+1, 1).Roots == clone.DealDraft(f.last+1, 1).Roots {
		t.Error("both deal the same roots")
	}
}

// If a thief could submit another's seeds, the audit would open that client's
// masks a second time, over a claim of the thief's choosing.
func TestTrapSeedsCannotBeReused(t *testing.T) {
	f := newFixture()
	sub := f.deal()
	roots := f.unseal(sub, 1, f.last)
	for name, change := range map[string]func(*Dealing){
		"client":     func(d *Dealing) { d.Client++ },
		"round":      func(d *Dealing) { d.First++ },
		"life":       func(d *Dealing) { d.Life++ },
		"federation": func(d *Dealing) { d.Federation[0]++ },
		"key":        func(d *Dealing) { d.Key[0]++ },
		"other end":  func(d *Dealing) { d.Ends[0][0]++ }, // of a pair that server 1 is in
	} {
		d := *sub.Dealing
		change(&d)
		if _, err := f.secrets[0].Unseal(&d, 1, sub.Packets[0]); err == nil {
			t.Errorf("a packet opened under another %s", name)
		}
		if name != "other end" && d.Leads(1, roots) {
			t.Errorf("the ends hold for another %s", name)
		}
	}
	h := sub.Header
	for _, other := range []Header{{Round: h.Round, Client: 1}, {Federation: h.Federation, Client: 1}, {Federation: h.Federation, Round: h.Round}} {
		var own, others Seeds
		other.Salt = h.Salt
		roots.Seeds(h, 1, &own)
		if roots.Seeds(&other, 1, &others); own[0] == others[0] {
			t.Errorf("a seed serves %+v too", other)
		}
	}
}

func TestOnlyServersAreContributors(t *testing.T) {
	for server := -1; server <= Servers+1; server++ {
		if got, ok := ContributorOf(Contributor(server)); ok != (1 <= server && server <= Servers) || ok && got != server {
			t.Errorf("server %d: %d, %v", server, got, ok)
		}
	}
}
