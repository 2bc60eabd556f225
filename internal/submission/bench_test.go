package submission

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/mlkem"
	"crypto/sha256"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func bench(b *testing.B, name string, f func()) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			f()
		}
	})
}

// BenchmarkClient is a client's work on a submission, less its table.
func BenchmarkClient(b *testing.B) {
	f := newFixture()
	f.Life = MaxLife
	bench(b, "dealing", func() { f.deal() })
	f.deal()
	bench(b, "bare", func() { f.bare(); f.end++ })
	bench(b, "clearing the stack", func() { leaveNoTrace(func() {}) })
}

// BenchmarkServer is a server's work on a dealing. Package roots times its work on a bare claim.
func BenchmarkServer(b *testing.B) {
	f := newFixture()
	f.Life = MaxLife
	sub := f.deal()
	roots := f.unseal(sub, 1, f.last)
	bench(b, "signature", func() { sub.Dealing.Verify() })
	bench(b, "packet and ends", func() { must.Get(f.secrets[0].Unseal(sub.Dealing, 1, sub.Packets[0])) })
	bench(b, "ends", func() { sub.Dealing.Leads(1, roots) })
}

// BenchmarkPrimitives gives the least that the others can cost.
func BenchmarkPrimitives(b *testing.B) {
	blocks := make([]byte, 1000*sha256.BlockSize)
	bench(b, "SHA-256 of 1000 blocks", func() { sha256.Sum256(blocks) })
	secret := must.Get(mlkem.GenerateKey768())
	public := secret.EncapsulationKey().Bytes()
	_, sealed := secret.EncapsulationKey().Encapsulate()
	bench(b, "encapsulation", func() { must.Get(mlkem.NewEncapsulationKey768(public)).Encapsulate() })
	bench(b, "decapsulation", func() { secret.Decapsulate(sealed) })
	curve := must.Get(ecdh.X25519().GenerateKey(nil))
	bench(b, "X25519", func() { curve.ECDH(curve.PublicKey()) })
	bench(b, "signing", func() { ed25519.Sign(clientKey, blocks[:64]) })
}
