package bulletin

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/transparency-dev/formats/proof"

	"github.com/lanternwall/lanternwall/record"
)

// maxProof is more than any tlog-proof takes.
const maxProof = 128 << 10

// readRound reads an encoded round. Its signatures come last. So before it reads very many posts, it has
// the source prove that five servers have signed a round of that number that lists so many.
func (r *Reader) readRound(ctx context.Context, base string, body io.Reader) ([]byte, error) {
	unproven := record.MaxSize(record.MaxUnprovenPosts)
	b, err := upTo(unproven)(body)
	if err != nil || len(b) <= unproven {
		return b, err
	}
	number := binary.BigEndian.Uint64(b[1:]) // after the version
	posts, err := r.provenPosts(ctx, base, number)
	if err != nil {
		return nil, err
	}
	rest, err := upTo(record.MaxSize(posts) - len(b))(body)
	return append(b, rest...), err
}

// provenPosts returns how many posts a round lists, by its co-signed leaf.
func (r *Reader) provenPosts(ctx context.Context, base string, number uint64) (int, error) {
	b, _, err := r.get(ctx, base, fmt.Sprintf("/api/v1/rounds/%d.tlog-proof", number), upTo(maxProof))
	var p proof.TLogProof
	if err == nil {
		err = p.Unmarshal(b)
	}
	if err != nil { // not wrapped, since a missing proof does not say that the round is missing
		return 0, fmt.Errorf("sent a very long round, and no proof of its length: %v", err)
	}
	var hashes record.Proof
	for _, hash := range p.Hashes {
		hashes = append(hashes, hash)
	}
	if _, err := record.VerifyLeaf(r.Federation(), number, p.ExtraData, hashes, p.Checkpoint); err != nil {
		return 0, maybeOutdatedError{err}
	}
	summary, err := record.Summarize(p.ExtraData)
	return summary.Posts, err
}
