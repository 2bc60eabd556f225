package bulletin_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/transparency-dev/formats/proof"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// The source's round has no end. What it says about the round's length decides how much is read.
func TestAReaderReadsAVeryLongRoundOnlyAsFarAsItIsProved(t *testing.T) {
	slowtest.Mark(t)
	const posts = record.MaxUnprovenPosts + 50_000
	log := recordtest.New(federationtest.New(federationtest.Options{}))
	fed, r := log.Federation.Federation, log.Record()
	r.Posts = slices.Repeat([]record.Post{{Text: "a"}}, posts)
	proofOf := func(round *record.Round) []byte {
		p := proof.TLogProof{Index: round.Number, Checkpoint: round.Checkpoint, ExtraData: round.Leaf(fed)}
		for _, hash := range round.Proof {
			p.Hashes = append(p.Hashes, hash)
		}
		return p.Marshal()
	}
	unsigned, signed := proofOf(log.Sign(r, 1, 2, 3, 4)), proofOf(log.Add(r))
	for name, c := range map[string]struct {
		number byte
		proof  []byte
		posts  int
	}{
		"no proof":        {0, nil, record.MaxUnprovenPosts},
		"junk":            {0, []byte("junk"), record.MaxUnprovenPosts},
		"four signatures": {0, unsigned, record.MaxUnprovenPosts},
		"another round's": {1, signed, record.MaxUnprovenPosts},
		"five signatures": {0, signed, posts},
	} {
		body := &io.LimitedReader{R: io.MultiReader(bytes.NewReader([]byte{1, 0, 0, 0, 0, 0, 0, 0, c.number}), endless{}), N: 1 << 30}
		reader := bulletin.NewReader(fed, "http://liar.example")
		reader.Transport = transport(func(request *http.Request) (*http.Response, error) {
			switch path := request.URL.Path; {
			case strings.HasSuffix(path, ".bin"):
				return respond(http.StatusOK, body)
			case c.proof != nil:
				return respond(http.StatusOK, bytes.NewReader(c.proof))
			}
			response, _ := respond(http.StatusNotFound, http.NoBody)
			response.Header.Set("Lanternwall-Age", "0")
			return response, nil
		})
		_, err := reader.Latest(t.Context())
		if read := int(1<<30 - body.N); err == nil || errors.Is(err, bulletin.ErrNotPublished) || read != record.MaxSize(c.posts)+1 {
			t.Errorf("%s: it read %d bytes: %v", name, read, err)
		} else if strings.Contains(err.Error(), "no proof of its length") != (len(c.proof) < 10) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
