package submission

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// next builds client 1's submission to the next round.
func (f *fixture) next(t *testing.T) *Submission {
	f.Round++
	return f.build(t, 1)
}

func (f *fixture) opens(secret *SealingSecret, sub *Submission, packet []byte) bool {
	_, err := secret.Unseal(sub.Header, 1, packet)
	return err == nil
}

func (s *SealingSecret) restarted() *SealingSecret {
	return &SealingSecret{key: s.key, chains: map[uint32]cachedChain{}}
}

// keyless returns a secret that can open only what it remembers.
func (s *SealingSecret) keyless(other *SealingSecret) *SealingSecret {
	return &SealingSecret{key: other.key, chains: s.chains}
}

func sameChain(a, b []byte) bool { return bytes.Equal(a[:encapsulationSize], b[:encapsulationSize]) }

func TestAnyPacketOpensWithOrWithoutTheOthers(t *testing.T) {
	f := newFixture(t)
	var subs []*Submission
	for i := range 2*maxSteps + 1 {
		subs = append(subs, f.next(t))
		packet := subs[i].Packets[0]
		if len(packet) != PacketSize || i > 0 && sameChain(packet, subs[i-1].Packets[0]) == (i%maxSteps == 0) {
			t.Errorf("packet %d has %d bytes, or the wrong encapsulation", i, len(packet))
		}
		if f.opens(f.secrets[0].keyless(f.secrets[1]), subs[i], packet) == (i%maxSteps == 0) {
			t.Errorf("packet %d: a decapsulation is needed just when a chain starts", i)
		}
		if !f.opens(f.secrets[0], subs[i], packet) || !f.opens(f.secrets[0].restarted(), subs[i], packet) {
			t.Errorf("packet %d does not open", i)
		}
	}
	var wg sync.WaitGroup
	for i, sub := range subs {
		wg.Go(func() {
			if !f.opens(f.secrets[0], sub, sub.Packets[0]) {
				t.Errorf("packet %d does not open out of turn", i)
			}
		})
	}
	wg.Wait()
}

func TestAChainEndsWithItsPurpose(t *testing.T) {
	f := newFixture(t)
	before := f.next(t)
	f.keys[0], f.secrets[0] = f.keys[1], f.secrets[1] // as a hostile server might
	after := f.next(t)
	if sameChain(before.Packets[0], after.Packets[0]) || !f.opens(f.secrets[0], after, after.Packets[0]) {
		t.Error("a chain outlived its key")
	}
	if !sameChain(before.Packets[1], after.Packets[1]) || sameChain(after.Packets[0], after.Packets[1]) {
		t.Error("one server's key touched another's chain")
	}
	if renumbered := f.build(t, 2); !f.opens(f.secrets[0], renumbered, renumbered.Packets[0]) {
		t.Error("a chain outlived its client's number")
	}
	last := f.Dealer.chains[0].secret
	f.keys[0] = nil
	f.build(t, 2)
	if reaches(last, f.Dealer.chains[0].secret, labelChainStep) {
		t.Error("a secret outlived its key")
	}
}

// reaches reports whether a secret leads to another, in however many steps a thief might try.
func reaches(from, to ratchet, label string) bool {
	for i := 0; from != to && i < 4*maxSteps; i++ {
		from.advance(label)
	}
	return from == to
}

// gives reports whether a pair's root, or a later one, gives a header's seed.
func gives(root ratchet, pair Pair, h *Header) bool {
	for range 4 * maxSteps {
		if h.CheckSeed(pair, h.seed(pair, &root)) {
			return true
		}
		root.advance(labelRoot)
	}
	return false
}

// Whoever has a server's key, and recorded its packet, has the roots in it. They must be
// of no use in any round that does not name that key.
func TestTrapRootsOutliveAKey(t *testing.T) {
	for server := 1; server <= Servers; server++ {
		_, another := GenerateSealingKey()
		for name, key := range map[string][]byte{"replaced": another, "dropped": nil} {
			f := newFixture(t)
			f.next(t)
			stolen := f.Dealer.roots
			under := f.next(t)
			f.keys[server-1] = key
			after := f.next(t)
			for _, pair := range PairsOf(server) {
				if !gives(stolen[pair], pair, under.Header) || gives(stolen[pair], pair, after.Header) {
					t.Errorf("server %d's key was %s, and the root of pair %d did not end just then", server, name,
						pair)
				}
			}
			if other := server % Servers; !f.unseals(other+1, after) || !sameChain(under.Packets[other], after.Packets[other]) {
				t.Errorf("server %d's key was %s, and the next server has no packet on its old chain", server, name)
			}
		}
	}
}

func (f *fixture) unseals(server int, sub *Submission) bool {
	_, err := f.secrets[server-1].restarted().Unseal(sub.Header, server, sub.Packets[server-1])
	return err == nil
}

// A server's seeds are on its disk, and are served for repair. They must not lead to another
// round's.
func TestTrapSeedsLeadToLaterOnes(t *testing.T) {
	f := newFixture(t)
	first, second := f.next(t), f.next(t)
	seeds := must.Get(f.secrets[0].Unseal(first.Header, 1, first.Packets[0]))
	for i, pair := range PairsOf(1) {
		if gives(ratchet(seeds[i]), pair, second.Header) || second.Header.CheckSeed(pair, seeds[i]) {
			t.Errorf("the seed of pair %d opens the next round", pair)
		}
	}
}

// A hostile entry has recorded every submission, and then gets the client's memory.
func TestTrapSeizedClient(t *testing.T) {
	f := newFixture(t)
	sent := []*Submission{f.next(t), f.next(t), f.next(t)}
	seized := f.Dealer
	opens := func(sub *Submission) bool {
		r := seized.chains[0].secret
		for range 2 * maxSteps {
			if _, err := r.cipher().Open(nil, nil, sub.Packets[0][encapsulationSize+1:sealedRootsSize], nil); err == nil {
				return true
			}
			r.advance(labelChainStep)
		}
		return false
	}
	// It does read what is left of the chain's life, which shows that the search works.
	const redealt = 8
	for len(sent) <= maxSteps {
		if len(sent) == redealt {
			_, f.keys[1] = GenerateSealingKey()
		}
		sent = append(sent, f.next(t))
	}
	for i, sub := range sent {
		if got := gives(seized.roots[0], 0, sub.Header); got != (3 <= i && i < redealt) {
			t.Errorf("submission %d read by its root: %v", i, got)
		}
		if got := opens(sub); got != (redealt <= i && i < maxSteps) {
			t.Errorf("submission %d read by its packet: %v", i, got)
		}
	}
}

// A virtual machine resumed twice from one image uses its roots twice, or a step of its chains.
func TestTrapClonedClient(t *testing.T) {
	f := newFixture(t)
	f.next(t)
	draw := func(clone Dealer) (*Draft, []byte) {
		d := clone.startDraft(f.Federation, f.Round+1, 1, Name{}, f.keys)
		return d, clone.finish(d).Packets[0]
	}
	a, _ := draw(f.Dealer)
	b, _ := draw(f.Dealer)
	for pair := range a.Seeds {
		if a.Roots[pair] != b.Roots[pair] || a.Seeds[pair] == b.Seeds[pair] {
			t.Errorf("the seed of pair %d serves two headers", pair)
		}
	}
	_, f.keys[1] = GenerateSealingKey()
	keystream := func(d *Draft, packet []byte) (stream [32]byte) {
		subtle.XORBytes(stream[:], d.Roots[PairsOf(1)[0]][:], packet[sealedRootsSize-16-SeedsSize:])
		return stream
	}
	first := keystream(draw(f.Dealer))
	if keystream(draw(f.Dealer)) == first {
		t.Error("a key and nonce were used twice")
	}
}

func TestTrapEntryDisplacesAChain(t *testing.T) {
	f := newFixture(t)
	d := f.draft(1)
	sub := d.Seal(f.keys)
	f.opens(f.secrets[0], sub, sub.Packets[0])
	want := f.secrets[0].chains[1]

	guess := *d
	guess.Roots[Pairs-1] = ratchet{} // two servers know all but one
	forged := [][]byte{guess.Packet(1, f.keys[0])}
	for _, i := range []int{0, encapsulationSize - 1, encapsulationSize, encapsulationSize + 1, sealedRootsSize - 1, PacketSize - 1} {
		packet := bytes.Clone(sub.Packets[0])
		packet[i] ^= 1
		forged = append(forged, packet)
	}
	for i, packet := range forged {
		if f.opens(f.secrets[0], sub, packet) || f.secrets[0].chains[1] != want {
			t.Errorf("forgery %d was taken or remembered", i)
		}
	}
}

// Even the client's own word is not taken for a step beyond the last.
func TestStepsAndMemoryAreBounded(t *testing.T) {
	f := newFixture(t)
	sub := f.next(t)
	for _, steps := range [][2]uint8{{15, 0}, {0, 15}, {7, 8}, {16, 0}, {0, 16}, {8, 8}, {1, 255}} {
		var k Dealer
		d := k.startDraft(f.Federation, f.Round, 1, Name{}, f.keys)
		for range steps[0] {
			k.finish(d)
		}
		k.deal()
		for range steps[1] {
			k.finish(d)
		}
		d.Roots, d.Header.Step = k.roots, k.step
		d.Redraw()
		if late := k.finish(d); f.unseals(1, late) != (int(steps[0])+int(steps[1]) < maxSteps) {
			t.Errorf("step %d of roots that were dealt at step %d", steps[1], steps[0])
		}
	}
	for client := range uint32(maxCachedChains) {
		f.secrets[0].cacheChain(client+2, cachedChain{})
	}
	if !f.opens(f.secrets[0], sub, sub.Packets[0]) || len(f.secrets[0].chains) != maxCachedChains {
		t.Error("a full memory must neither refuse nor grow")
	}
}

func TestPacketCache(t *testing.T) {
	f := newFixture(t)
	var client, entry PacketCache
	const rekeyed = maxSteps + 2 // server 1's key changes then
	for i := range rekeyed + 2 {
		if i == rekeyed {
			_, f.keys[0] = GenerateSealingKey()
		}
		for j, packet := range f.next(t).Packets {
			want := macSize
			if i%maxSteps == 0 || i == rekeyed && j == 0 {
				want = PacketSize
			} else if i == rekeyed {
				want = PacketSize - encapsulationSize
			}
			sent := client.Shorten(j+1, packet)
			if len(sent) != want || (want == PacketSize) != (new(PacketCache).Restore(j+1, sent) != nil) ||
				entry.Restore(j+1, []byte{1}) != nil {
				t.Errorf("round %d: %d bytes, want %d", i, len(sent), want)
			}
			if !bytes.Equal(entry.Restore(j+1, sent), packet) {
				t.Errorf("round %d: packet %d changed", i, j+1)
			}
		}
	}
}

func FuzzPacketCache(f *testing.F) {
	f.Add(make([]byte, PacketSize), make([]byte, PacketSize-encapsulationSize))
	f.Add(make([]byte, PacketSize), make([]byte, macSize))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var in, out, again PacketCache
		for _, sent := range [][]byte{a, b} {
			packet := in.Restore(1, sent)
			if packet != nil &&
				(len(packet) != PacketSize || !bytes.Equal(again.Restore(1, out.Shorten(1, packet)), packet)) {
				t.Error("a packet did not survive")
			}
		}
	})
}

// The roots and the header stay the same, so a part of a packet that was left
// in the clear, or sealed twice with one key, would show as a bit that never changes.
func TestEveryBitOfTheSealedSeedsVaries(t *testing.T) {
	const samples = 128
	f := newFixture(t)
	d := f.draft(1)
	for name, key := range map[string][]byte{"sealed": f.keys[0], "filler for a missing key": nil} {
		var ones [8 * SeedsSize]int
		for range samples {
			// The roots are followed by the cipher's tag of 16 bytes.
			sealed := d.Packet(1, key)[sealedRootsSize-16-SeedsSize:]
			for bit := range ones {
				ones[bit] += int(sealed[bit/8] >> (bit % 8) & 1)
			}
		}
		if slices.Min(ones[:]) < samples/8 || slices.Max(ones[:]) > samples-samples/8 {
			t.Errorf("%s: a bit hardly changes", name)
		}
	}
}

// A server skips the signature for a packet on a known chain. So nobody but the client
// may be able to start such a chain, or to make a packet that opens on it.
func TestTrapOnlyTheClientCanUseAKnownChain(t *testing.T) {
	f := newFixture(t)
	secret, first := f.secrets[0], f.next(t)
	if secret.Knows(first.Header, 1, first.Packets[0]) || !f.opens(secret, first, first.Packets[0]) {
		t.Fatal("a chain is known before its first packet has opened")
	}
	next := f.next(t)
	for name, change := range map[string]func(*Header){
		"claim":      func(h *Header) { h.Claim = []byte("another") },
		"signature":  func(h *Header) { h.Signature[0]++ },
		"round":      func(h *Header) { h.Round++ },
		"client":     func(h *Header) { h.Client++ },
		"federation": func(h *Header) { h.Federation[0]++ },
	} {
		h := *next.Header
		change(&h)
		if _, err := secret.Unseal(&h, 1, next.Packets[0]); err == nil {
			t.Errorf("the client's packet opens under another %s", name)
		}
	}
	forged := f.draft(1)
	own := forged.Packet(1, f.keys[0])
	if secret.Knows(forged.Header, 1, own) || secret.Knows(forged.Header, 1, nil) {
		t.Error("a forger's chain is known")
	}
	if _, err := secret.Unseal(forged.Header, 1, slices.Concat(next.Packets[0][:encapsulationSize], own[encapsulationSize:])); err == nil {
		t.Error("a forger's packet opens on the client's chain")
	}
	if !secret.Knows(next.Header, 1, next.Packets[0]) || !f.opens(secret, next, next.Packets[0]) {
		t.Error("the client's next packet is not known")
	}
}
