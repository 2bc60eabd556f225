package record_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

func TestARoundWithNoticesIsTheSameRound(t *testing.T) {
	log, whole := sample()
	for _, reason := range []string{"", "by order", strings.Repeat("x", record.MaxReason)} {
		r := log.Without(whole, reason, 2, 4)
		parsed, err := record.ParseRound(r.Bytes())
		if err != nil || !reflect.DeepEqual(parsed.Posts, r.Posts) || bytes.Contains(r.Bytes(), []byte("<vu>")) {
			t.Fatalf("in binary: %v", err)
		}
		b, _ := json.Marshal(r)
		if err := json.Unmarshal(b, parsed); err != nil || !reflect.DeepEqual(parsed.Posts, r.Posts) {
			t.Fatalf("in JSON: %v", err)
		}
		if _, err := parsed.VerifyForLog(fed); err != nil || parsed.Complete() || !bytes.Equal(parsed.Digests(fed), whole.Digests(fed)) {
			t.Errorf("it verifies with %v, and its digests are %x", err, parsed.Digests(fed))
		}
		if _, digests, err := whole.Brief(fed).WithPosts(fed, r.PostBytes()); err != nil || !bytes.Equal(digests, whole.Digests(fed)) {
			t.Errorf("with the brief: %v", err)
		}
	}
}

// This is the test vector of docs/protocol.md.
func TestANoticesEncoding(t *testing.T) {
	r := record.Record{Posts: []record.Post{{Withheld: &record.Notice{Hash: [32]byte{0: 1, 31: 2}, Reason: "why"}}}}
	want := "\x00\x00\x00\x01" + "\x00" + "\x01" + strings.Repeat("\x00", 30) + "\x02" + "\x03why"
	if got := r.PostBytes(); string(got) != want {
		t.Errorf("%x", got)
	}
	r.Posts[0].Withheld.Reason = strings.Repeat("x", record.MaxReason)
	if len(r.PostBytes()) > (&record.Brief{Listed: 1}).MaxPostBytes() {
		t.Error("a notice is longer than the longest post")
	}
}

func TestNothingIsWithheldInSecret(t *testing.T) {
	log, whole := sample()
	for name, change := range map[string]func(*record.Round){
		"no notice":       func(r *record.Round) { r.Posts = r.Posts[:3] },
		"another hash":    func(r *record.Round) { r.Posts[3].Withheld.Hash[31]++ },
		"a text beside":   func(r *record.Round) { r.Posts[3].Text = "z" },
		"a nonce beside":  func(r *record.Round) { r.Posts[3].Nonce = 1 },
		"a long reason":   func(r *record.Round) { r.Posts[3].Withheld.Reason = strings.Repeat("x", record.MaxReason+1) },
		"a broken reason": func(r *record.Round) { r.Posts[3].Withheld.Reason = "\xff" },
	} {
		r := log.Without(whole, "why", 4)
		change(r)
		if _, err := r.Verify(fed); err == nil {
			t.Errorf("it verifies with %s", name)
		}
	}
	unsorted := log.Without(whole, "why", 3)
	unsorted.Posts[0], unsorted.Posts[3] = unsorted.Posts[3], unsorted.Posts[0]
	if _, err := record.ParseRound(unsorted.Bytes()); err == nil || record.CheckReason("") == nil {
		t.Error("posts out of order, or an empty reason, will do")
	}
	good, _ := json.Marshal(log.Without(whole, "why", 4))
	for _, post := range []string{"0", "3", "5"} {
		if json.Unmarshal(bytes.Replace(good, []byte(`"post":4`), []byte(`"post":`+post), 1), new(record.Round)) == nil {
			t.Errorf("a notice for post %s", post)
		}
	}
	posts := log.Without(whole, "why", 4).PostBytes()
	for cut := 1; cut < 37; cut++ {
		if _, _, err := whole.Brief(fed).WithPosts(fed, posts[:len(posts)-cut]); err == nil {
			t.Errorf("a notice that is %d bytes short", cut)
		}
	}
}

func TestFillTakesOnlyTrueTexts(t *testing.T) {
	log, whole := sample()
	r := log.Without(whole, "why", 3, 4)
	before := r.Posts
	forged := slices.Clone(whole.Posts)
	forged[2].Text, forged[3].Nonce = "c", 99
	for _, other := range [][]record.Post{nil, append(forged, forged...), log.Without(whole, "mine", 3, 4).Posts} {
		if r.Fill(fed, other) || !slices.Equal(r.Posts, before) {
			t.Errorf("it took from %v", other)
		}
	}
	if !r.Fill(fed, log.Without(whole, "", 1, 3).Posts) || r.Complete() || !r.Fill(fed, whole.Posts) || !slices.Equal(r.Posts, whole.Posts) || before[3].Withheld == nil {
		t.Errorf("it ends as %v", r.Posts)
	}
}
