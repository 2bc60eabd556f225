package round

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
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
	// beforeHeader begins the file, and ends in its version. The admissions follow, and then a CRC-32 of both.
	// A file without a version has only admissions. No client has these first bytes for its number, and
	// the header's odd length keeps a file whose header is damaged from passing for such a file.
	beforeHeader = "LWBF\x01"
)

var errDamagedBefore = errors.New("the file " + beforeFile + " fails its checksum")

func encodeBefore(admissions []byte) []byte {
	b := append([]byte(beforeHeader), admissions...)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// parseBefore returns the admissions in the content of a beforeFile.
func parseBefore(file []byte) ([]byte, error) {
	rest, versioned := bytes.CutPrefix(file, []byte(beforeHeader))
	if !versioned && len(file) > 0 && len(file)%admissionSize == 0 {
		return file, nil
	}
	admissions := rest[:max(0, len(rest)-crc32.Size)]
	if !bytes.Equal(file, encodeBefore(admissions)) {
		return nil, errDamagedBefore
	}
	return admissions, nil
}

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
	return r.tryUnlocked(func() error {
		return r.Disk.Write(r.Alive, r.Number+1, beforeFile, encodeBefore(encodeAdmissions(buckets)))
	})
}

// awaitNoCopy returns once the headers are known to include no copy. Otherwise the round could repeat a
// post, so it is left to be given up, unless five others audit it.
func (r *Round) awaitNoCopy(held []*Holding) {
	copied, err := r.includesCopy(held)
	if err != nil {
		r.Monitor.Damaged(r.Number, err.Error())
	}
	for err != nil && r.Sleep(r.Unaudited, rereadInterval) { // an error of the disk may pass
		copied, err = r.includesCopy(held)
	}
	for copied && r.Sleep(r.Unaudited, r.Federation.Period) {
	}
}

// includesCopy reports whether any of the headers may not follow its client's admission to the round before.
// A contribution does not count. It has no post, and holders that have restarted cannot refuse it.
func (r *Round) includesCopy(held []*Holding) (copied bool, err error) {
	buckets := r.bucketsBefore
	err = r.tryUnlocked(func() error {
		saved, err := r.Disk.Read(r.Number, beforeFile)
		if err == nil && saved != nil { // there is none if this server did not audit the round before
			saved, err = parseBefore(saved)
		}
		if err != nil {
			return err
		}
		before := map[uint32]submission.Name{}
		for _, b := range [][]byte{saved, encodeAdmissions(buckets)} {
			for ; len(b) >= admissionSize; b = b[admissionSize:] {
				before[binary.BigEndian.Uint32(b)] = submission.Name(b[4:])
			}
		}
		copied = slices.ContainsFunc(held, func(h *Holding) bool {
			name, admitted := before[h.Header.Client]
			_, contribution := receipt.ContributorOf(h.Header.Client)
			return admitted && !contribution && !h.Header.MayFollow(name)
		})
		return nil
	})
	return copied, err
}
