package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/transparency-dev/formats/proof"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A file is never accepted with no round in it, or with one that was not signed.
func FuzzSavedRounds(f *testing.F) {
	fed := federationtest.New(federationtest.Options{Seed: "saved rounds"})
	signed := recordtest.New(fed).Publish("a post", "another")
	line, _ := signed.MarshalJSON()
	f.Add(signed.Bytes())
	f.Add(tlogProof(fed, signed))
	f.Add(slices.Concat(line, []byte("\n"), line))
	path := filepath.Join(f.TempDir(), "saved")
	f.Fuzz(func(t *testing.T, file []byte) {
		os.WriteFile(path, file, 0o600)
		rounds := 0
		err := eachSavedRound(path, func(r *record.Round) error {
			rounds++
			_, err := r.Verify(fed.Federation)
			if err == nil && r.Digest(fed.Federation) != signed.Digest(fed.Federation) {
				t.Error("a forgery")
			}
			return err
		}, func(p *proof.TLogProof) error {
			rounds++
			err := verifyProof(io.Discard, fed.Federation, history{}, p)
			if err == nil && !slices.Equal(p.ExtraData, signed.Leaf(fed.Federation)) {
				t.Error("a forged leaf")
			}
			return err
		})
		if err == nil && rounds == 0 {
			t.Error("a file with no round passed")
		}
	})
}
