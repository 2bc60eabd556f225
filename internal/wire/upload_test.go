package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAnEntryMakesTheSubmissionWholeAgain(t *testing.T) {
	_, key := newKey()
	d := submission.NewDraft([32]byte{1}, 7, 9)
	d.Deal(key, 5)
	d.Header.Claim = make([]byte, 600)
	for _, size := range []int{12_757, 681} {
		sub := d.Seal([7][]byte{})
		sent := encode(t, NewUpload(sub))
		var standing [32]byte
		if sub.Expected = nil; sub.Dealing == nil {
			standing = d.Header.Dealing
		}
		m := must.Get(Read(bytes.NewReader(sent), MaxUpload)).(*Upload)
		if got := m.Submission([32]byte{1}, 9, 5, standing); !reflect.DeepEqual(got, sub) || len(sent) != size || m.Dealing != submission.NameOf(standing) {
			t.Errorf("an upload of %d bytes gives %+v", len(sent), got.Header)
		}
		d.Dealing = nil
	}
}

func TestTheLongestMessagesFitTheirLimits(t *testing.T) {
	for name, c := range map[string]struct {
		limit int
		make  func(over int) Message
	}{
		"Upload":        {MaxUpload, func(over int) Message { return &Upload{Deal: new(Deal), Claim: make([]byte, submission.MaxClaim+over)} }},
		"WantBatches":   {MaxControlMessage, func(over int) Message { return &WantBatches{Hashes: make([][32]byte, MaxWanted+over)} }},
		"WantRoots":     {MaxPeerRequest, func(over int) Message { return &WantRoots{Dealings: make([][32]byte, MaxRepaired+over)} }},
		"WantFragments": {MaxControlMessage, func(over int) Message { return &WantFragments{Claims: make([]ClaimID, MaxFragments+over)} }},
		"Receipts":      {MaxControlMessage, func(over int) Message { return &Receipts{MACs: make([]submission.MAC, submission.MaxBucketSize+over)} }},
		"Roots":         {MaxRoots, func(over int) Message { return &Roots{make([]DealtRoots, RootsPerReply+over)} }},
		"Keys": {MaxKeys, func(over int) Message {
			k := make([]byte, submission.SealingKeySize+over)
			return &Keys{SealingKeys: [7][]byte{k, k, k, k, k, k, k}}
		}},
		"Receipt": {MaxControlMessage, func(over int) Message { return &Receipt{From: uint8(127 + over)} }},
	} {
		if _, err := Read(bytes.NewReader(encode(t, c.make(0))), c.limit); err != nil {
			t.Errorf("the longest %s: %v", name, err)
		}
		if _, err := Read(bytes.NewReader(encode(t, c.make(1))), 1<<20); err == nil {
			t.Errorf("a %s that is too long passes", name)
		}
	}
}
