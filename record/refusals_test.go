package record_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// Each input here is right in everything but one thing.

// A round that breaks one of these rules could share its leaf with another. So
// Verify must refuse it for that, before it looks at any signature.
func TestRoundsOutsideTheRules(t *testing.T) {
	distant := time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		want    string
		corrupt func(*record.Round)
	}{
		"outcome zero":       {"unknown outcome", func(r *record.Round) { r.Outcome, r.Posts = 0, nil }},
		"a new outcome":      {"unknown outcome", func(r *record.Round) { r.Outcome, r.Posts = 99, nil }},
		"a huge number":      {"out of range", func(r *record.Round) { r.Number = 3 << 62 }},
		"a distant close":    {"out of range", func(r *record.Round) { r.Closed = distant }},
		"a distant deadline": {"out of range", func(r *record.Round) { r.Next.Deadline = distant }},
		"a wide nonce":       {"out of range", func(r *record.Round) { r.Posts[3].Nonce += record.MaxNonce + 1 }},
		"too many posts":     {"out of range", func(r *record.Round) { r.Posts = make([]record.Post, record.MaxPosts+1) }},
		"too many convicted": {"out of range", func(r *record.Round) { r.Convicted = make([]uint32, record.MaxConvicted+1) }},
		"a long key":         {"out of range", func(r *record.Round) { r.Next.SealingKeys[0] = make([]byte, 1<<16) }},
		"a long post":        {"bytes of UTF-8", func(r *record.Round) { r.Posts[3].Text += strings.Repeat("a", 256) }},
		"a short proof":      {"wrong length", func(r *record.Round) { r.Proof = r.Proof[1:] }},
		"a long checkpoint":  {"wrong length", func(r *record.Round) { r.Checkpoint = make([]byte, 1<<16) }},
		"no signatures":      {"not signed", func(r *record.Round) { r.Checkpoint, _, _ = bytes.Cut(r.Checkpoint, []byte("\n\n")) }},
		"a stranger's line":  {"unknown, repeated", func(r *record.Round) { r.Checkpoint = append(r.Checkpoint, "— a AAAA\n"...) }},
	} {
		_, r := sample()
		test.corrupt(r)
		if _, err := r.Verify(fed); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: %v", name, err)
		}
		if name == "a stranger's line" && r.Signers() != nil {
			t.Errorf("%s: it still names signers", name)
		}
	}
}

func TestMalformedRounds(t *testing.T) {
	for name, corrupt := range map[string]func(*record.Round){
		"unsorted posts": func(r *record.Round) { slices.Reverse(r.Posts) },
		"an empty post":  func(r *record.Round) { r.Posts[0].Text = "" },
	} {
		_, r := sample()
		corrupt(r)
		if _, err := record.ParseRound(r.Bytes()); err == nil {
			t.Errorf("%s: the bytes parse", name)
		}
		if new(record.Round).UnmarshalJSON(must.Get(r.MarshalJSON())) == nil {
			t.Errorf("%s: the JSON parses", name)
		}
	}
	_, r := sample()
	if _, err := record.ParseRound(append(r.Bytes(), 0)); err == nil {
		t.Error("a round with a byte after it parses")
	}
	file := string(must.Get(r.MarshalJSON()))
	if err := new(record.Round).UnmarshalJSON([]byte(strings.Replace(file, `"version":1`, `"version":2`, 1))); err == nil || !strings.Contains(err.Error(), "version") {
		t.Errorf("a file of a later version: %v", err)
	}
	if err := new(record.Round).UnmarshalJSON([]byte(file[:len(file)-1])); err == nil || !strings.Contains(err.Error(), "JSON") {
		t.Errorf("a file that is cut short: %v", err)
	}
}

func TestAClaimOfManyPostsCostsNoMemory(t *testing.T) {
	log, _ := sample()
	r := log.Publish("marker")
	b := r.Bytes()
	binary.BigEndian.PutUint32(b[bytes.Index(b, []byte("marker"))-5:], 1<<24)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := record.ParseRound(b)
	runtime.ReadMemStats(&after)
	if err == nil || after.TotalAlloc-before.TotalAlloc > 1<<24 {
		t.Errorf("%d bytes were allocated: %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}

func TestMalformedLeaves(t *testing.T) {
	_, r := sample()
	leaf := r.Leaf(fed)
	r.Count = math.MinInt32
	for name, leaf := range map[string][]byte{
		"a byte more":      append(slices.Clone(leaf), 0),
		"another label":    append([]byte("L"), leaf[1:]...),
		"a negative count": r.Leaf(fed),
	} {
		if _, err := record.Summarize(leaf); err == nil {
			t.Errorf("%s: summarized", name)
		}
	}
}

// A hostile server signs what it likes. Lines that other readers of the log would
// refuse must not get into a checkpoint.
func TestCosignaturesThatOthersWouldRefuse(t *testing.T) {
	log, r := sample()
	body, _, _ := record.Draft(fed, log.Rounds[2], &r.Record)
	good := bytes.SplitAfter(must.Get(record.Cosign(fed, secrets.Key(1), body, time.Unix(1e9, 0))), []byte("\n"))
	// withSignature keeps a line's name and key ID.
	withSignature := func(line, signature []byte) []byte {
		cut := bytes.LastIndexByte(line, ' ') + 1
		id := must.Get(base64.StdEncoding.DecodeString(string(line[cut:])))[:4]
		return fmt.Appendf(nil, "%s%s\n", line[:cut], base64.StdEncoding.EncodeToString(slices.Concat(id, signature)))
	}
	at := func(seconds uint64) []byte {
		signature := ed25519.Sign(secrets.Key(1).Witness, fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", seconds, body))
		return withSignature(good[1], append(binary.BigEndian.AppendUint64(nil, seconds), signature...))
	}
	signed := r.Checkpoint
	for name, lines := range map[string][]byte{
		"":                    slices.Concat(good[0], at(1)),
		"at time zero":        slices.Concat(good[0], at(0)),
		"too late":            slices.Concat(good[0], at(1<<63)),
		"a short cosignature": slices.Concat(good[0], withSignature(good[1], nil)),
		"a short log line":    slices.Concat(withSignature(good[0], nil), good[1]),
	} {
		own := bytes.SplitAfterN(signed[len(body)+1:], []byte("\n"), 3)
		r.Checkpoint = slices.Concat(body, []byte("\n"), lines, own[2])
		if _, err := r.Verify(fed); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}

	other := federationtest.New(federationtest.Options{Seed: "record", Name: "The same keys"}).Federation
	if _, err := record.Cosign(other, secrets.Key(1), body, r.Closed); !errors.Is(err, record.ErrOtherFederation) {
		t.Errorf("signing for another log: %v", err)
	}
	if err := record.VerifyCosignature(other, 1, body, slices.Concat(good...)); !errors.Is(err, record.ErrOtherFederation) {
		t.Errorf("a cosignature of another log: %v", err)
	}
}

func TestMalformedBriefs(t *testing.T) {
	log, _ := sample()
	for name, test := range map[string]struct {
		previous *record.Brief
		corrupt  func(*record.Brief)
		more     []byte
	}{
		"a byte more": {nil, func(*record.Brief) {}, []byte{0}},
		"no hash of the keys": {nil, func(b *record.Brief) {
			r := b.Record
			b.Record = record.Record{Number: r.Number, Verdict: r.Verdict, Closed: r.Closed, Next: r.Next}
		}, nil},
		"too many posts":           {nil, func(b *record.Brief) { b.Listed = record.MaxPosts + 1 }, nil},
		"fewer than no posts":      {nil, func(b *record.Brief) { b.Listed = -1 }, nil},
		"convictions out of order": {nil, func(b *record.Brief) { b.Record.Convicted = []uint32{2, 1} }, nil},
		"no outcome":               {nil, func(b *record.Brief) { b.Record.Outcome = 0 }, nil},
		"too long a proof":         {nil, func(b *record.Brief) { b.Record.Number = 4 }, nil},
		"not the next round":       {log.Rounds[2].Brief(fed), func(b *record.Brief) { b.Record.Number = 5 }, nil},
	} {
		b := log.Rounds[3].Brief(fed)
		test.corrupt(b)
		if _, err := record.ParseBrief(fed, append(b.Bytes(test.previous), test.more...), test.previous); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}

// Each list here has the hash that its brief names.
func TestPostsThatDoNotFitTheirBrief(t *testing.T) {
	for name, corrupt := range map[string]func(*record.Round){
		"unsorted":      func(r *record.Round) { slices.Reverse(r.Posts) },
		"an empty post": func(r *record.Round) { r.Posts[0].Text = "" },
		"not UTF-8":     func(r *record.Round) { r.Posts[len(r.Posts)-1].Text += "\xff" },
	} {
		_, r := sample()
		corrupt(r)
		if _, _, err := r.Brief(fed).WithPosts(fed, r.PostBytes()); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	log, r := sample()
	if _, _, err := log.Rounds[2].Brief(fed).WithPosts(fed, nil); err == nil {
		t.Error("no bytes are accepted as no posts")
	}
	b := r.Brief(fed)
	if _, _, err := b.WithPosts(fed, append(r.PostBytes(), 0)); err == nil {
		t.Error("a byte more is accepted")
	}
	b.Listed++
	if _, _, err := b.WithPosts(fed, r.PostBytes()); err == nil || b.CheckDigests(fed, r.Digests(fed)) == nil {
		t.Error("fewer posts or digests than are listed are accepted")
	}
}
