package record_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/transparency-dev/formats/witness"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

var secrets = federationtest.New(federationtest.Options{Seed: "record", Tables: federation.Whole})
var fed = secrets.Federation

// sample is a log whose last round uses every field.
func sample() (*recordtest.Log, *record.Round) {
	log := recordtest.New(secrets)
	for range 2 {
		log.Add(record.Record{Number: uint64(len(log.Rounds)), Verdict: record.Verdict{Outcome: record.Opening}, Next: log.Record().Next})
	}
	log.Publish()
	r := log.Record("b", "a", "a", "déjà <vu>\n")
	r.Count, r.Unrecovered, r.Convicted, r.Sum = 5, 1, []uint32{3, 70000}, [32]byte{1, 2, 3}
	r.Next.SealingKeys = [7][]byte{0: []byte("first key"), 6: []byte("last key")}
	return log, log.Add(r, 1, 3, 4, 6, 7)
}

func TestCheckText(t *testing.T) {
	for text, want := range map[string]bool{
		"": false, "a": true, "\x00": true, strings.Repeat("é", 80): true, strings.Repeat("a", 161): false,
		"\xc3": false, "\xed\xa0\x80": false, "\xc0\xaf": false,
	} {
		if err := record.CheckText(text); (err == nil) != want {
			t.Errorf("CheckText(%q) = %v", text, err)
		}
	}
}

func TestHasNeedsTheNonce(t *testing.T) {
	_, r := sample()
	if !r.Has(record.Post{Text: "a", Nonce: 3}) || r.Has(record.Post{Text: "a", Nonce: 1}) {
		t.Error("a post is its text and its nonce")
	}
}

func TestQuorum(t *testing.T) {
	policy, err := witness.ParsePolicy(record.Policy(fed))
	if err != nil {
		t.Fatal(err)
	}
	log := recordtest.New(secrets)
	for set := 1; set < 1<<7; set++ {
		var signers []int
		for server := 1; server <= 7; server++ {
			if set>>(server-1)&1 == 1 {
				signers = append(signers, server)
			}
		}
		r := log.Sign(log.Record("x"), signers...)
		got, err := r.VerifyForLog(fed)
		if want := len(signers) >= 5; (err == nil) != want || want && !slices.Equal(got, signers) || policy.Satisfied(r.Checkpoint) != want {
			t.Errorf("signed by %v: Verify = %v, %v; policy: %v", signers, got, err, policy.Satisfied(r.Checkpoint))
		}
	}
}

func TestEveryByteIsSigned(t *testing.T) {
	_, r := sample()
	b := r.Bytes()
	for i := range b {
		b[i] ^= 1 << (i % 8)
		if changed, err := record.ParseRound(b); err == nil {
			if _, err := changed.VerifyForLog(fed); err == nil {
				t.Errorf("byte %d of %d can be changed", i, len(b))
			}
		}
		b[i] ^= 1 << (i % 8)
		if _, err := record.ParseRound(b[:i]); err == nil {
			t.Errorf("the first %d bytes parse", i)
		}
	}
}

// A client sends a post again if a verified round lacks it. An entry that could
// drop one post from one client's copy would learn which text is that client's.
func TestTrapPostWithheldFromVerifiedRound(t *testing.T) {
	_, r := sample()
	for i := range r.Posts {
		swapped := *r
		swapped.Posts = slices.Clone(r.Posts)
		swapped.Posts[i].Text += "!"
		record.Sort(swapped.Posts)
		dropped := *r
		dropped.Posts = slices.Delete(slices.Clone(r.Posts), i, i+1)
		for _, forged := range []record.Round{swapped, dropped} {
			if _, err := forged.Verify(fed); err == nil {
				t.Errorf("a round without post %d verifies", i)
			}
		}
	}
}

func TestForgedCheckpoints(t *testing.T) {
	log, r := sample()
	body, _, _ := record.Draft(fed, log.Rounds[2], &r.Record)
	otherBody, _, _ := record.Draft(fed, log.Rounds[1], &log.Rounds[2].Record)
	sign := func(server int, body []byte) []byte {
		lines, err := record.Cosign(fed, secrets.Key(server), body, time.Unix(1e9, 0))
		if err != nil {
			t.Fatal(err)
		}
		return lines
	}
	four := func(fifth []byte) [7][]byte {
		return [7][]byte{sign(1, body), sign(2, body), sign(3, body), sign(4, body), fifth}
	}
	for name, lines := range map[string][7][]byte{
		"a signer twice":         four(sign(4, body)),
		"a signer renamed":       four(bytes.ReplaceAll(sign(4, body), []byte("server-4"), []byte("server-5"))),
		"a signature of another": four(sign(5, otherBody)),
		"a stranger's line":      four(append(sign(5, body), "— stranger AAAAAAAA\n"...)),
		"no last newline":        four(bytes.TrimSpace(sign(5, body))),
		"a false sixth":          four(append(sign(5, body), sign(6, otherBody)...)),
	} {
		r.Checkpoint = record.Assemble(body, lines)
		if _, err := r.Verify(fed); err == nil {
			t.Errorf("%s: verifies", name)
		}
	}
	r.Checkpoint = record.Assemble(body, four(sign(5, body)))
	if _, err := r.Verify(fed); err != nil {
		t.Error(err)
	}
	other := *fed
	other.MinCrowd++
	if _, err := r.Verify(&other); !errors.Is(err, record.ErrOtherFederation) {
		t.Errorf("the same keys under other rules: %v", err)
	}

	// A liar's good cosignature beside a bad log signature would make generic
	// clients refuse the whole checkpoint.
	badLog, _, _ := bytes.Cut(sign(5, otherBody), []byte("\n"))
	_, goodWitness, _ := bytes.Cut(sign(5, body), []byte("\n"))
	mixed := slices.Concat(badLog, []byte("\n"), goodWitness)
	r.Checkpoint = record.Assemble(body, four(mixed))
	if _, err := r.VerifyForLog(fed); err == nil || record.VerifyCosignature(fed, 5, body, mixed) == nil {
		t.Error("a false log signature is accepted")
	}
	for server := -1; server <= 8; server++ {
		if err := record.VerifyCosignature(fed, server, body, sign(5, body)); (err == nil) != (server == 5) {
			t.Errorf("server 5's lines as server %d's: %v", server, err)
		}
	}
}

// The tree that is grown from each round's proof is the one that tlog builds
// from all the leaves.
func TestTreeAgainstTlog(t *testing.T) {
	log := recordtest.New(secrets)
	var stored []tlog.Hash
	hashes := tlog.HashReaderFunc(func(indexes []int64) (out []tlog.Hash, _ error) {
		for _, i := range indexes {
			out = append(out, stored[i])
		}
		return out, nil
	})
	for n := range int64(140) {
		r := log.Publish(fmt.Sprint(n))
		more, _ := tlog.StoredHashes(n, r.Leaf(fed), hashes)
		stored = append(stored, more...)
		root, _ := tlog.TreeHash(n+1, hashes)
		proof, _ := tlog.ProveRecord(n+1, n, hashes)
		if !slices.Equal(proof, r.Proof) || !bytes.HasPrefix(r.Checkpoint, fmt.Appendf(nil, "%s\n%d\n%s\n\n", fed.Origin(), n+1, root)) {
			t.Fatalf("round %d: wrong proof or root", n)
		}
		if n > 0 {
			fork := log.Rounds[n-1].Record
			fork.Participants++
			if !r.Follows(fed, log.Rounds[n-1]) || r.Follows(fed, log.Sign(fork)) {
				t.Fatalf("round %d follows the wrong round", n)
			}
		}
	}
}

func TestDraftRefusesBadRecords(t *testing.T) {
	log, _ := sample()
	for name, corrupt := range map[string]func(*record.Record){
		"a gap":            func(r *record.Record) { r.Number++ },
		"no outcome":       func(r *record.Record) { r.Outcome = 0 },
		"aborted, posts":   func(r *record.Record) { r.Outcome = record.Overfull },
		"unsorted":         func(r *record.Record) { slices.Reverse(r.Posts) },
		"a long post":      func(r *record.Record) { r.Posts[1].Text = strings.Repeat("z", 300) },
		"convicted twice":  func(r *record.Record) { r.Convicted = []uint32{4, 4} },
		"a negative count": func(r *record.Record) { r.Count = -1 },
		"beyond certain":   func(r *record.Record) { r.Next.Chance++ },
	} {
		r := log.Record("a", "b")
		corrupt(&r)
		if _, _, err := record.Draft(fed, log.Rounds[3], &r); err == nil {
			t.Errorf("%s: drafted", name)
		}
	}
}

func TestJSONShowsOnlyWhatWasSigned(t *testing.T) {
	_, r := sample()
	b, _ := json.Marshal(r)
	for from, to := range map[string]string{
		`"status":"published"`:        `"status":"aborted"`,
		`"outcome":"published"`:       `"outcome":""`,
		`"signers":[1,3,4,6,7]`:       `"signers":[1,2,3,4,5,6,7]`,
		`"posts":[`:                   `"posts":["a lie"],"Posts":[`,
		`"count":5`:                   `"count":5,"note":"endorsed"`,
		`"nonces":["00000000000002",`: `"nonces":[`,
		`"version":1`:                 `"version":2`,
		`09:01:30Z`:                   `09:01:30.0001Z`,
	} {
		if !bytes.Contains(b, []byte(from)) {
			t.Fatalf("no %s in %s", from, b)
		}
		if json.Unmarshal(bytes.Replace(b, []byte(from), []byte(to), 1), new(record.Round)) == nil {
			t.Errorf("accepted %s", to)
		}
	}
}

func TestVectors(t *testing.T) {
	type vector struct {
		Round                       *record.Round
		Binary, Leaf, Digest        string
		Brief, Chained, PostDigests string
	}
	type file struct {
		Federation, Policy string
		Rounds             []vector
	}
	log, _ := sample()
	want := file{Federation: string(fed.Marshal()), Policy: string(record.Policy(fed))}
	var previous *record.Brief
	for _, r := range log.Rounds {
		brief := r.Brief(fed)
		want.Rounds = append(want.Rounds, vector{r, hex.EncodeToString(r.Bytes()), hex.EncodeToString(r.Leaf(fed)), r.Digest(fed),
			hex.EncodeToString(brief.Bytes(nil)), hex.EncodeToString(brief.Bytes(previous)), hex.EncodeToString(r.Digests(fed))})
		previous = brief
		summary, err := record.Summarize(r.Leaf(fed))
		if err != nil || summary != (record.Summary{Number: r.Number, Outcome: r.Outcome, Closed: r.Closed,
			Participants: r.Participants, Convicted: len(r.Convicted), Posts: len(r.Posts)}) {
			t.Errorf("summary of round %d: %+v, %v", r.Number, summary, err)
		}
	}
	const path = "testdata/rounds.json"
	if *update {
		b, _ := json.MarshalIndent(want, "", "\t")
		os.WriteFile(path, append(b, '\n'), 0o644)
	}
	var got file
	b, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(b, &got)
	}
	if err != nil || got.Policy != want.Policy || !reflect.DeepEqual(got.Rounds, want.Rounds) {
		t.Errorf("the encoding no longer matches %s (%v)", path, err)
	}
}

func FuzzParseRound(f *testing.F) {
	log, _ := sample()
	for _, r := range log.Rounds {
		f.Add(r.Bytes())
	}
	f.Add(log.Without(log.Rounds[3], "why", 2).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := record.ParseRound(b)
		if err != nil {
			return
		}
		if !bytes.Equal(r.Bytes(), b) {
			t.Fatal("two encodings of one round")
		}
		if _, err := r.Verify(fed); err == nil && r.Digest(fed) != log.Rounds[r.Number].Digest(fed) {
			t.Fatal("a forgery")
		}
		if _, err := r.VerifyForLog(fed); err == nil && r.Digest(fed) != log.Rounds[r.Number].Digest(fed) {
			t.Fatal("a forgery that a server would pass on")
		}
	})
}

func FuzzParseRecord(f *testing.F) {
	log, _ := sample()
	for _, r := range log.Rounds {
		f.Add(r.Marshal())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := record.ParseRecord(b); err == nil && !bytes.Equal(r.Marshal(), b) {
			t.Fatal("two encodings of one record")
		}
	})
}

func TestOnlyAValidRecordIsParsed(t *testing.T) {
	_, round := sample()
	valid, unsorted, notText := round.Marshal(), round.Record, round.Record
	bare := (&record.Record{Verdict: round.Verdict}).Marshal()
	notText.Posts = []record.Post{{Text: "\xff"}}
	unsorted.Posts = []record.Post{{Text: "b"}, {Text: "a"}}
	if r, err := record.ParseRecord(valid); err != nil || !bytes.Equal(r.Marshal(), valid) {
		t.Fatalf("a valid record came back changed: %v", err)
	}
	for name, b := range map[string][]byte{
		"empty": nil, "a whole round": round.Bytes(), "another version": append([]byte{2}, valid[1:]...),
		"only a version": valid[:1], "unsorted": unsorted.Marshal(), "not UTF-8": notText.Marshal(),
		"no count of posts": bare[:len(bare)-4],
	} {
		if _, err := record.ParseRecord(b); err == nil {
			t.Errorf("%s: it was parsed", name)
		}
	}
}

func FuzzRoundJSON(f *testing.F) {
	log, _ := sample()
	for _, r := range append(log.Rounds, log.Without(log.Rounds[3], "why", 2)) {
		b, _ := json.Marshal(r)
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var r record.Round
		if r.UnmarshalJSON(b) != nil {
			return
		}
		if again, err := record.ParseRound(r.Bytes()); err != nil || again.Digest(fed) != r.Digest(fed) {
			t.Fatalf("JSON and binary disagree: %v", err)
		}
	})
}

func FuzzSummarize(f *testing.F) {
	_, r := sample()
	f.Add(r.Leaf(fed))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := record.Summarize(b); err == nil && (len(b) != record.LeafSize || s.Posts < 0) {
			t.Fatalf("accepted %+v", s)
		}
	})
}

func FuzzVerifyCosignature(f *testing.F) {
	_, r := sample()
	body, _, _ := record.Draft(fed, nil, &record.Record{Verdict: r.Verdict})
	lines, _ := record.Cosign(fed, secrets.Key(2), body, r.Closed)
	f.Add(lines)
	f.Fuzz(func(t *testing.T, b []byte) {
		if (record.VerifyCosignature(fed, 2, body, b) == nil) != bytes.Equal(b, lines) {
			t.Fatal("two spellings of one cosignature")
		}
	})
}

// What every reader does every round: parse and verify 1,000 full posts.
func BenchmarkParseAndVerify(b *testing.B) {
	var texts []string
	for i := range 1000 {
		texts = append(texts, fmt.Sprintf("%0160d", i))
	}
	encoded := recordtest.New(secrets).Publish(texts...).Bytes()
	for name, verify := range map[string]func(*record.Round) ([]int, error){
		"cosignatures": func(r *record.Round) ([]int, error) { return r.Verify(fed) },
		"both lines":   func(r *record.Round) ([]int, error) { return r.VerifyForLog(fed) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r, _ := record.ParseRound(encoded)
				if _, err := verify(r); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
