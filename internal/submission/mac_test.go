package submission

import (
	"slices"
	"testing"
)

// An entry that could flip one bit of the text would see whose post came out changed.
func TestTrapTheMACCoversEveryBit(t *testing.T) {
	f := newFixture()
	dealt := f.deal()
	for _, sub := range []*Submission{dealt, f.bare()} {
		h, roots := sub.Header, f.unseal(dealt, 3, sub.Header.Round)
		if !passes(roots, h, 3, sub.MACs[2]) {
			t.Fatal("the true MAC fails")
		}
		for name, field := range map[string][]byte{"claim": h.Claim, "salt": h.Salt[:], "dealing": h.Dealing[:], "ID": h.Federation[:], "MAC": sub.MACs[2][:]} {
			for bit := range 8 * len(field) {
				field[bit/8] ^= 1 << (bit % 8)
				if passes(roots, h, 3, sub.MACs[2]) {
					t.Errorf("bit %d of the %s can be changed", bit, name)
				}
				field[bit/8] ^= 1 << (bit % 8)
			}
		}
		later, renumbered, foreign := *h, *h, *h
		later.Round++
		renumbered.Client++
		foreign.Federation[0]++
		if slices.Contains([][32]byte{later.Hash(), renumbered.Hash(), foreign.Hash()}, h.Hash()) {
			t.Error("the hash leaves out the round, the number or the federation")
		}
	}
}

func TestTrapTwoServersCannotMakeAThirdOnesMAC(t *testing.T) {
	d := fixedDraft()
	sub := d.Seal([Servers][]byte{})
	for liars := range Pair(Pairs) {
		guess := d.Roots
		guess[liars][0] ^= 1 // they know every other root
		for server := 1; server <= Servers; server++ {
			if roots := guess.Of(server); passes(&roots, d.Header, server, sub.MACs[server-1]) != liars.Has(server) {
				t.Errorf("pair %d and the MAC of server %d", liars, server)
			}
		}
	}
}

// An entry sees the upload's MACs, and every receipt of every claim. It can pass off none of them as another.
func TestTrapAReceiptSaysOneThing(t *testing.T) {
	f := newFixture()
	dealt := f.deal()
	clone := *f
	sub, twin := f.bare(), clone.bare()
	receipt := func(sub *Submission, server int, stands bool) MAC {
		key := f.unseal(dealt, server, sub.Header.Round).MACKey(sub.Header, server)
		return key.Receipt(sub.Header.Hash(), stands)
	}
	for server := 1; server <= Servers; server++ {
		for _, says := range []bool{false, true} {
			if right, stands := sub.Expected.Check(server, receipt(sub, server, says)); !right || stands != says {
				t.Errorf("server %d said %v, and the client heard %v, %v", server, says, right, stands)
			}
			for name, mac := range map[string]MAC{
				"the upload's MAC": sub.MACs[server-1], "another server's": receipt(sub, server%Servers+1, says), "zeros": {},
				"the last round's": receipt(dealt, server, says), "a copy's": receipt(twin, server, says),
			} {
				if right, stands := sub.Expected.Check(server, mac); right || stands {
					t.Errorf("%s passes as the receipt of server %d", name, server)
				}
			}
		}
	}
}
