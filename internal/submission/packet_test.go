package submission

import (
	"bytes"
	"slices"
	"sync"
	"testing"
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
	return &SealingSecret{key: s.key, known: map[uint32]knownChain{}}
}

// keyless returns a secret that can open only what it remembers.
func (s *SealingSecret) keyless(other *SealingSecret) *SealingSecret {
	return &SealingSecret{key: other.key, known: s.known}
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
	f.keys[0] = nil
	if f.next(t); f.Sealer[0].secret != (ratchet{}) {
		t.Error("a secret outlived its key")
	}
}

// A hostile entry has recorded every packet, and then gets the client's memory.
func TestTrapSeizedClient(t *testing.T) {
	f := newFixture(t)
	sent := []*Submission{f.next(t), f.next(t), f.next(t)}
	seized := f.Sealer[0].secret
	read := func(sub *Submission) bool {
		r := seized
		for range 2 * maxSteps {
			if _, err := r.cipher(sub.Header, 1).Open(nil, zeroNonce[:], sub.Packets[0][encapsulationSize+1:], nil); err == nil {
				return true
			}
			r.advance()
		}
		return false
	}
	// It does read the rest of its own chain, which shows that read works.
	for len(sent) <= maxSteps {
		sent = append(sent, f.next(t))
	}
	for i, sub := range sent {
		if got := read(sub); got != (3 <= i && i < maxSteps) {
			t.Errorf("packet %d read: %v", i, got)
		}
	}
}

// A virtual machine resumed twice from one image uses one step twice.
func TestTrapClonedClient(t *testing.T) {
	f := newFixture(t)
	f.next(t)
	keystream := func(sealer Sealer) []byte {
		d := f.draft(1)
		d.Sealer = &sealer
		stream, sealed := d.Held(1).Seeds.Bytes(), d.Seal(f.keys).Packets[0][encapsulationSize+1:]
		for i := range stream {
			stream[i] ^= sealed[i]
		}
		return stream
	}
	if bytes.Equal(keystream(f.Sealer), keystream(f.Sealer)) {
		t.Error("a key and nonce were used twice")
	}
}

func TestTrapEntryDisplacesAChain(t *testing.T) {
	f := newFixture(t)
	d := f.draft(1)
	sub := d.Seal(f.keys)
	f.opens(f.secrets[0], sub, sub.Packets[0])
	want := f.secrets[0].known[1]

	guess := d.Held(1)
	guess.Seeds[14] = Seed{} // two servers know all but one
	forged := [][]byte{guess.Seal(1, f.keys[0])}
	for _, i := range []int{0, encapsulationSize - 1, encapsulationSize, encapsulationSize + 1, PacketSize - 1} {
		packet := bytes.Clone(sub.Packets[0])
		packet[i] ^= 1
		forged = append(forged, packet)
	}
	for i, packet := range forged {
		if f.opens(f.secrets[0], sub, packet) || f.secrets[0].known[1] != want {
			t.Errorf("forgery %d was taken or remembered", i)
		}
	}
}

// Even the client's own word is not taken for a step beyond the last.
func TestStepsAndMemoryAreBounded(t *testing.T) {
	f := newFixture(t)
	sub := f.next(t)
	d, c := f.draft(1), f.Sealer[0]
	for range maxSteps - 1 {
		c.secret.advance()
	}
	late := c.secret.cipher(d.Header, 1).Seal(append(bytes.Clone(c.encapsulation), maxSteps), zeroNonce[:], d.Held(1).Seeds.Bytes(), nil)
	if f.opens(f.secrets[0], &Submission{Header: d.Header}, late) {
		t.Error("took a step too many")
	}
	for client := range uint32(maxKnown) {
		f.secrets[0].remember(client+2, knownChain{})
	}
	if !f.opens(f.secrets[0], sub, sub.Packets[0]) || len(f.secrets[0].known) != maxKnown {
		t.Error("a full memory must neither refuse nor grow")
	}
}

func TestRepeats(t *testing.T) {
	f := newFixture(t)
	var client, entry Repeats
	for i := range maxSteps + 2 {
		for j, packet := range f.next(t).Packets {
			sent := client.Shorten(j+1, packet)
			if whole := len(sent) == PacketSize; whole != (i%maxSteps == 0) || whole != (new(Repeats).Restore(j+1, sent) != nil) {
				t.Errorf("round %d: %d bytes", i, len(sent))
			}
			if !bytes.Equal(entry.Restore(j+1, sent), packet) {
				t.Errorf("round %d: packet %d changed", i, j+1)
			}
		}
	}
}

func FuzzRepeats(f *testing.F) {
	f.Add(make([]byte, PacketSize), make([]byte, ShortPacketSize))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var in, out, again Repeats
		for _, sent := range [][]byte{a, b} {
			packet := in.Restore(1, sent)
			if packet != nil && (len(packet) != PacketSize || !bytes.Equal(again.Restore(1, out.Shorten(1, packet)), packet)) {
				t.Error("a packet did not survive")
			}
		}
	})
}

// The seeds and the header stay the same, so a part of a packet that was left
// in the clear, or sealed twice with one key, would show as a bit that never changes.
func TestEveryBitOfTheSealedSeedsVaries(t *testing.T) {
	const samples = 128
	f := newFixture(t)
	held := f.draft(1).Held(1)
	for name, key := range map[string][]byte{"sealed": f.keys[0], "filler for a missing key": nil} {
		var ones [8 * SeedsSize]int
		for range samples {
			// The seeds are followed by the cipher's tag of 16 bytes.
			sealed := held.Seal(1, key)[PacketSize-16-SeedsSize:]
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
	own := forged.Held(1).Seal(1, f.keys[0])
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
