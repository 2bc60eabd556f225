package submission_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A client builds submissions as the real one does, to a new federation's terms.
type client struct {
	submission.Sender
	fed     *federation.Federation
	terms   record.Terms
	round   uint64
	secrets [submission.Servers]*submission.SealingSecret
}

func forEachKind(t *testing.T, capacity int, test func(*testing.T, *client)) {
	for _, tables := range []federation.Tables{federation.Whole, federation.Factored} {
		t.Run(string(tables), func(t *testing.T) {
			c := &client{fed: federationtest.New(federationtest.Options{Tables: tables, Capacity: capacity}).Federation}
			c.Sender = submission.Sender{Federation: c.fed.ID(), Life: submission.MaxLife,
				Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))}
			var keys [submission.Servers][]byte
			var block []ledger.Signed
			for i := range keys {
				secret, public := submission.GenerateSealingKey()
				c.secrets[i], keys[i] = must.Get(submission.ParseSealingSecret(secret)), public
				block = append(block, ledger.Signed{From: i + 1, Statement: ledger.SealingKey{Serial: 1, Key: public}})
			}
			l := ledger.New(c.fed)
			l.Apply(time.Now(), block)
			c.terms = l.Rounds()[2].Terms
			c.terms.SealingKeys = keys
			test(t, c)
		})
	}
}

// next builds the next round's submission, which is empty if text is. It deals only if it must.
func (c *client) next(text string) *submission.Submission {
	c.round++
	post := record.Padded{Length: uint8(len(text))}
	copy(post.Text[:], text)
	if c.Serves(c.round, 1) {
		return must.Get(c.Bare(c.round, 1, encoder.For(c.fed, c.round, c.terms), &post))
	}
	return must.Get(c.Deal(c.round, 1, encoder.For(c.fed, c.round, c.terms), c.terms.SealingKeys, &post))
}

func TestUploadIsTheSameSizeAndUnder300KB(t *testing.T) {
	forEachKind(t, 1000, func(t *testing.T, c *client) {
		size := func(text string, deal bool) int {
			if deal {
				c.Erase()
			}
			sub := c.next(text)
			if claim, body := encoder.For(c.fed, c.round, c.terms).Sizes(); len(sub.Header.Claim) != claim || len(sub.Body) != body || claim > submission.MaxClaim {
				t.Errorf("a claim of %d bytes and a body of %d, want %d and %d", len(sub.Header.Claim), len(sub.Body),
					claim, body)
			}
			var sent bytes.Buffer
			wire.Write(&sent, wire.NewUpload(sub))
			return sent.Len() + len(sub.Body)
		}
		for _, deal := range []bool{true, false} {
			if real, empty := size("a post", deal), size("", deal); real != empty || c.fed.Tables == federation.Whole && real > 300_000 {
				t.Errorf("%d bytes with a post, %d without", real, empty)
			} else {
				t.Logf("%d bytes", real)
			}
		}
	})
}
