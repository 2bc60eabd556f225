package round

import (
	"encoding/binary"
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// Beside absent servers, a round can admit a header that no honest holder has compared with the round
// before. So auditors compare the two as well. The five auditors of one round and the five of the next
// share an honest server, which has the first round's admissions on disk.
// See "An old or copied folder" in docs/protocol.md.

const (
	// beforeFile has the admissions to the round before. It is in the later round's folder, because the
	// earlier round may be published and erased first.
	beforeFile = "before"
	// admissionSize is that of a client's number, and the name of its header.
	admissionSize = 4 + len(submission.Name{})
)

func encodeAdmissions(buckets [][]receipt.SubmissionID) (b []byte) {
	for _, bucket := range buckets {
		for _, m := range bucket {
			name := submission.NameOf(m.Header)
			b = append(binary.BigEndian.AppendUint32(b, m.Client), name[:]...)
		}
	}
	return b
}

// saveAdmissions writes the closed round's admissions, for the next round to read.
func (r *Round) saveAdmissions() error {
	buckets := r.Buckets
	return r.tryUnlocked(func() error { return r.Disk.Write(r.Alive, r.Number+1, beforeFile, encodeAdmissions(buckets)) })
}

// includesCopy reports whether any of the headers may not follow its client's admission to the round before.
// A contribution does not count. It has no post, and holders that have restarted cannot refuse it.
func (r *Round) includesCopy(held []*Holding) (copied bool) {
	buckets := r.bucketsBefore
	r.Unlocked(func() {
		before := map[uint32]submission.Name{}
		for _, b := range [][]byte{r.Disk.Read(r.Number, beforeFile), encodeAdmissions(buckets)} {
			for ; len(b) >= admissionSize; b = b[admissionSize:] {
				before[binary.BigEndian.Uint32(b)] = submission.Name(b[4:])
			}
		}
		copied = slices.ContainsFunc(held, func(h *Holding) bool {
			name, admitted := before[h.Header.Client]
			_, contribution := receipt.ContributorOf(h.Header.Client)
			return admitted && !contribution && !h.Header.MayFollow(name)
		})
	})
	return copied
}
