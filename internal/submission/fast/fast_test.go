package fast

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// deal returns a dealing, server 1's roots and packet, and that server's sealing secret.
func deal() (d *submission.Dealing, held submission.ServerRoots, packet, secret []byte) {
	var roots submission.Roots
	for i := range roots {
		rand.Read(roots[i][:])
	}
	member, key, _ := ed25519.GenerateKey(nil)
	d = &submission.Dealing{Key: [32]byte(member), Life: submission.MaxLife}
	d.Commit(d.First, &roots)
	d.Sign(key)
	secret, public := submission.GenerateSealingKey()
	held = roots.Of(1)
	return d, held, held.Seal(d.Hash(), 1, public), secret
}

func TestPacketsOpenAsWithTheStandardLibrary(t *testing.T) {
	for at := 0; at < submission.PacketSize; at += 17 {
		d, want, packet, secret := deal()
		s := must.Get(ParseSealingSecret(secret))
		if !bytes.Equal(s.Public(), must.Get(submission.ParseSealingSecret(secret)).Public()) {
			t.Fatal("the secret gives another key")
		}
		if got, err := s.Unseal(d, 1, packet); err != nil || *got != want {
			t.Fatalf("a true packet: %v", err)
		}
		packet[at] ^= 1
		if _, err := s.Unseal(d, 1, packet); err == nil {
			t.Fatalf("a packet opens although byte %d is changed", at)
		}
	}
}

func TestAShortSecretAndAPointOfLowOrderAreRefused(t *testing.T) {
	if _, err := ParseSealingSecret(make([]byte, 31)); err == nil {
		t.Error("31 bytes are a secret")
	}
	if _, err := new(curve).ECDH(must.Get(ecdh.X25519().NewPublicKey(make([]byte, 32)))); err == nil {
		t.Error("zero is a key")
	}
}

// The library's default rules refuse a key of low order, which an entry lets through.
func TestTrapNoSignatureThatAnEntryTakesIsFalse(t *testing.T) {
	d, _, _, _ := deal()
	weak := &submission.Dealing{Key: [32]byte{1}, Signature: [64]byte{1}}
	if !Verify(d) || !weak.Verify() || !Verify(weak) {
		t.Error("a signature is refused")
	}
	if d.Client++; Verify(d) {
		t.Error("another dealing's signature passes")
	}
}

// BenchmarkServer is a server's work on a dealing.
func BenchmarkServer(b *testing.B) {
	d, _, packet, secret := deal()
	run := func(name string, verify func(*submission.Dealing) bool, s *submission.SealingSecret) {
		b.Run(name+"/signature", func(b *testing.B) {
			for b.Loop() {
				verify(d)
			}
		})
		b.Run(name+"/packet and ends", func(b *testing.B) {
			for b.Loop() {
				must.Get(s.Unseal(d, 1, packet))
			}
		})
	}
	run("standard", (*submission.Dealing).Verify, must.Get(submission.ParseSealingSecret(secret)))
	run("fast", Verify, must.Get(ParseSealingSecret(secret)))
}
