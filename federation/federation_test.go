package federation_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var (
	update = flag.Bool("update", false, "rewrite the files in testdata")
	client = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func example() *federationtest.Federation {
	return federationtest.New(federationtest.Options{Seed: "federation", Tables: federation.Whole, MinCrowd: 500})
}

func TestVectors(t *testing.T) {
	type vectors struct {
		ID         string `json:"id"`
		Origin     string `json:"origin"`
		Invitation string `json:"invitation"`
		Client     string `json:"client_seed"`
		Enrolment  string `json:"enrolment"`
	}
	compute := func(f *federation.Federation, i *federation.Invitation) vectors {
		e := i.Enrol(client)
		if err := e.Verify(f); err != nil {
			t.Error(err)
		}
		return vectors{strings.ReplaceAll(f.Fingerprint(), " ", ""), f.Origin(), i.String(), hex.EncodeToString(client.Seed()), hex.EncodeToString(e.Bytes())}
	}
	if f := example(); *update {
		must.Get(0, os.WriteFile("testdata/federation.toml", f.Marshal(), 0o644))
		must.Get(0, os.WriteFile("testdata/vectors.json", must.Get(json.MarshalIndent(compute(f.Federation, f.Invite(6)), "", " ")), 0o644))
	}
	var want vectors
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile("testdata/vectors.json")), &want))
	if got := compute(must.Get(federation.Load("testdata/federation.toml")), must.Get(federation.ParseInvitation(want.Invitation))); got != want {
		t.Errorf("got %+v", got)
	}
}

// Every field is changed in turn, so that one added later cannot be forgotten.
func TestIDCoversAllButAddresses(t *testing.T) {
	f := example().Federation
	id := f.ID()
	var visit func(name string, v reflect.Value)
	visit = func(name string, v reflect.Value) {
		if a, ok := v.Addr().Interface().(*federation.Addresses); ok {
			old := *a
			*a = (federation.Addresses{})
			if f.ID() != id {
				t.Error("addresses change the ID")
			}
			*a = old
			return
		}
		old := reflect.ValueOf(v.Interface())
		switch v.Kind() {
		case reflect.Struct:
			for field, value := range v.Fields() {
				if field.IsExported() { // the rest is the era, which has an ID of its own
					visit(field.Name, value)
				}
			}
			return
		case reflect.Array, reflect.Slice:
			for i := range v.Len() {
				visit(name, v.Index(i))
			}
			return
		case reflect.String:
			v.SetString(v.String() + "x")
		case reflect.Uint8:
			v.SetUint(v.Uint() ^ 1)
		default:
			v.SetInt(v.Int() + int64(time.Millisecond))
		}
		if f.ID() == id {
			t.Errorf("changing %s leaves the ID the same", name)
		}
		v.Set(old)
	}
	visit("", reflect.ValueOf(f).Elem())
}

func TestBadFiles(t *testing.T) {
	f := example()
	good := string(f.Marshal())
	key := func(n int) string {
		_, rest, _ := strings.Cut(string(f.Server(n).Marshal()), "witness_key = ")
		return rest
	}
	for _, c := range []struct{ old, new, want string }{
		{"v1 federation", "v2 federation", "its format is"},
		{"min_crowd", "min_crowds", `unknown field, "min_crowds"`},
		{"min_crowd = 500", "min_crowd = 0", "minimum crowd"},
		{"min_crowd = 500", "min_crowd = ", "is malformed"},
		{"'30s'", "'30'", "like 30s"},
		{"'30s'", "'2h'", "period"},
		{"\ncapacity = 1000", "\ncapacity = 0", "the capacity must"},
		{"quiet_capacity = 1000", "quiet_capacity = 1001", "quiet capacity"},
		{"ceiling = 1000", "ceiling = 999", "ceiling"},
		{"tables = 'whole'", "tables = 'half'", "the tables must"},
		{"tables = 'whole'", "", "the tables must"},
		{"tables = 'whole'", "tables = 'factored'", "only whole tables"},
		{"\ncapacity = 1000", "\ncapacity = 7001", "from 1 to 7000"},
		{"'Server 2'", `"Server \u202e2"`, "server 2: the name"},
		{"127.0.0.1:7431", "127.0.0.1", "server 3: the address"},
		{"http://127.0.0.1:7444", "javascript:alert(1)", "server 4: the URL"},
		{key(5), "'AAAA'\n", "server 5: a key is missing"},
		{key(6), key(1), "server 6 repeats a key of server 1"},
		{"[[newsroom]]", "[[server]]\n[[newsroom]]", "8 servers"},
		{"quota = 1000000", "quota = -1", "newsroom 1: the quota"},
	} {
		if _, err := federation.Parse([]byte(strings.Replace(good, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestAFactoredFederationKeepsItsCapacityInItsID(t *testing.T) {
	ids := map[[32]byte]bool{}
	for _, capacity := range []int{1, 2048, 2049, 32768} {
		made := federationtest.New(federationtest.Options{Tables: federation.Factored, Capacity: capacity})
		if f := must.Get(federation.Parse(made.Marshal())); f.ID() != made.ID() || ids[f.ID()] {
			t.Errorf("capacity %d is lost, from\n%s", capacity, made.Marshal())
		}
		ids[made.ID()] = true
	}
	if _, err := federationtest.Make(federationtest.Options{Tables: federation.Factored, Capacity: 32769}); err == nil {
		t.Error("a capacity was accepted that the widest table cannot carry three times")
	}
}

func TestKeys(t *testing.T) {
	f := example()
	if n, err := f.Number(must.Get(federation.ParseServerKey(f.Key(4).Marshal()))); n != 4 {
		t.Errorf("server 4 is %d: %v", n, err)
	}
	mixed := *f.Key(4)
	mixed.Witness = federation.NewServerKey().Witness
	if _, err := f.Number(&mixed); err == nil {
		t.Error("a card with someone else's witness key was taken for ours")
	}
	if _, err := federation.ParseServerCard(f.Key(4).Marshal()); err == nil {
		t.Error("a secret key was taken for a card")
	}
}

func TestInvitations(t *testing.T) {
	text := example().Invite(1).String()
	if i, err := federation.ParseInvitation(" " + text[:70] + "\r\n" + text[70:] + "\n"); err != nil || i.String() != text {
		t.Errorf("a wrapped invitation: %v", err)
	}
	for _, pasted := range []string{
		text + ".", `"` + text + `"`, "<" + text + ">", "«\u00a0" + text + "\u00a0»", "\ufeffL" + text[1:], "> " + text[:70] + "\u200b\n> " + text[70:],
		"Your link: (https://lanternwall1.example/#" + text + "),",
	} {
		if i, err := federation.ParseInvitation(pasted); err != nil || i.String() != text {
			t.Errorf("%q: %v", pasted, err)
		}
	}
	for i := range text {
		typo := []byte(text)
		typo[i] = 'a'
		if text[i] == 'a' {
			typo[i] = 'b'
		}
		for _, bad := range []string{text[:i], string(typo)} {
			if _, err := federation.ParseInvitation(bad); err == nil {
				t.Fatalf("accepted %q", bad)
			}
		}
	}
}

func TestTrapEntryCannotStealAnInvitation(t *testing.T) {
	f := example()
	e := f.Invite(1).Enrol(client)
	for i := range federation.EnrolmentSize {
		b := e.Bytes()
		b[i] ^= 1
		if must.Get(federation.ParseEnrolment(b)).Verify(f.Federation) == nil {
			t.Fatalf("accepted with byte %d changed", i)
		}
	}
	f.Name = "Another"
	if e.Verify(f.Federation) == nil {
		t.Error("accepted in another federation")
	}
}

// A server that has an invitation, and has seen a client's public key, signs for it
// with a secret of its own.
func TestNobodyEnrolsAnothersKey(t *testing.T) {
	f := example()
	public := client.Public().(ed25519.PublicKey)
	e := f.Invite(2).Enrol(append(bytes.Repeat([]byte{7}, ed25519.SeedSize), public...))
	if !e.Client.Equal(public) || e.Verify(f.Federation) == nil {
		t.Error("enrolled a key without its secret")
	}
}

// stable checks that whatever parses is unchanged by being written and read.
func stable[T any](t *testing.T, data []byte, parse func([]byte) (T, error), marshal func(T) []byte) {
	if v, err := parse(data); err == nil {
		if again, err := parse(marshal(v)); err != nil || !reflect.DeepEqual(v, again) {
			t.Fatalf("%+v came back as %+v: %v", v, again, err)
		}
	}
}

func FuzzFiles(f *testing.F) {
	e := example()
	for _, seed := range [][]byte{e.Marshal(), e.Replaced(1, 9).Marshal(), e.Server(1).Marshal(), e.Key(1).Marshal(), e.Newsrooms[0].Marshal(), federation.MarshalNewsroomKey(e.NewsroomKey)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		stable(t, data, federation.Parse, (*federation.Federation).Marshal)
		stable(t, data, federation.ParseServerCard, federation.ServerCard.Marshal)
		stable(t, data, federation.ParseServerKey, (*federation.ServerKey).Marshal)
		stable(t, data, federation.ParseNewsroom, federation.Newsroom.Marshal)
		stable(t, data, federation.ParseNewsroomKey, federation.MarshalNewsroomKey)
	})
}

func FuzzParseInvitation(f *testing.F) {
	f.Add(example().Invite(1).String())
	f.Add(example().Replaced(1, 9).Invite(1).String())
	f.Fuzz(func(t *testing.T, text string) {
		word := regexp.MustCompile(`[^\pL\p{Nd}]`).ReplaceAllString(strings.ToLower(text), "")
		if i, err := federation.ParseInvitation(text); err == nil && !strings.HasSuffix(word, i.String()) {
			t.Fatal("a second encoding")
		}
	})
}

func FuzzParseEnrolment(f *testing.F) {
	f.Add(example().Invite(1).Enrol(client).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if e, err := federation.ParseEnrolment(b); err == nil && !bytes.Equal(e.Bytes(), b) {
			t.Fatal("a second encoding")
		}
	})
}
