package federation_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Each input here is right in everything but one thing.

func TestValidateRefuses(t *testing.T) {
	type fed = federation.Federation
	factored := func(f *fed) { f.Tables, f.QuietCapacity, f.Ceiling = federation.Factored, 0, 0 }
	for name, corrupt := range map[string]func(*fed){
		"no name":                func(f *fed) { f.Name = "" },
		"a long name":            func(f *fed) { f.Name = strings.Repeat("a", federation.MaxName+1) },
		"a name not in UTF-8":    func(f *fed) { f.Name = "\xff" },
		"a short period":         func(f *fed) { f.Period = 99 * time.Millisecond },
		"part of a millisecond":  func(f *fed) { f.Period++ },
		"a crowd too large":      func(f *fed) { f.MinCrowd = federation.MaxMinCrowd + 1 },
		"unknown tables":         func(f *fed) { factored(f); f.Tables = "round" },
		"factored, and quiet":    func(f *fed) { factored(f); f.QuietCapacity = 1 },
		"factored, and a limit":  func(f *fed) { factored(f); f.Ceiling = 1 },
		"no quiet capacity":      func(f *fed) { f.QuietCapacity = 0 },
		"a ceiling too high":     func(f *fed) { f.Ceiling = federation.MaxCapacity + 1 },
		"a nameless server":      func(f *fed) { f.Servers[0].Name = "" },
		"a nameless newsroom":    func(f *fed) { f.Newsrooms[0].Name = "" },
		"a newsroom's short key": func(f *fed) { f.Newsrooms[0].Key = f.Newsrooms[0].Key[1:] },
		"a quota too large":      func(f *fed) { f.Newsrooms[0].Quota = federation.MaxQuota + 1 },
		"too many newsrooms": func(f *fed) {
			for i := range federation.MaxNewsrooms {
				f.Newsrooms = append(f.Newsrooms, federation.Newsroom{Name: "More", Key: fmt.Appendf(nil, "%032d", i)})
			}
		},
	} {
		f := federationtest.New(federationtest.Options{Tables: federation.Whole}).Federation
		corrupt(f)
		if f.Validate() == nil {
			t.Errorf("%s: valid", name)
		}
	}
}

func errorOf[T any](parse func([]byte) (T, error)) func([]byte) error {
	return func(b []byte) error { _, err := parse(b); return err }
}

func TestEveryKindOfFileIsReadStrictly(t *testing.T) {
	f := example()
	load := func(b []byte) (*federation.Federation, error) {
		path := filepath.Join(t.TempDir(), "federation.toml")
		os.WriteFile(path, b, 0o600)
		return federation.Load(path)
	}
	for name, test := range map[string]struct {
		file  []byte
		parse func([]byte) error
	}{
		"federation":     {f.Marshal(), errorOf(load)},
		"server's card":  {f.Server(1).Marshal(), errorOf(federation.ParseServerCard)},
		"server's key":   {f.Key(1).Marshal(), errorOf(federation.ParseServerKey)},
		"newsroom":       {f.Newsrooms[0].Marshal(), errorOf(federation.ParseNewsroom)},
		"newsroom's key": {federation.MarshalNewsroomKey(f.NewsroomKey), errorOf(federation.ParseNewsroomKey)},
	} {
		if err := test.parse(test.file); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if test.parse(slices.Concat(test.file, []byte("note = 'trust me'\n"))) == nil {
			t.Errorf("%s: an unknown field is accepted", name)
		}
		if test.parse(slices.Concat(test.file, bytes.Repeat([]byte("\n"), federation.MaxFile))) == nil {
			t.Errorf("%s: a huge file is accepted", name)
		}
		if err := test.parse(slices.Concat([]byte("[\n"), test.file)); err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%s: for a mistake in line 1: %v", name, err)
		}
		for _, key := range regexp.MustCompile(`'[A-Za-z0-9+/]{43}='`).FindAll(test.file, -1) {
			if test.parse(bytes.Replace(test.file, key, []byte("'AAAA'"), 1)) == nil {
				t.Errorf("%s: a short key is accepted in place of %s", name, key)
			}
		}
	}
}

func TestMalformedInvitations(t *testing.T) {
	f := example()
	with := func(urls ...string) string {
		inv := f.Invite(1)
		inv.URLs = urls
		return inv.String()
	}
	good := with("https://example.org")
	must.Get(federation.ParseInvitation(good))
	for name, test := range map[string]struct{ text, want string }{
		"something else":    {"https://example.org", "not an invitation"},
		"half of it":        {good[:12+40], "cut short"},
		"no URL":            {with(), "cut short"},
		"too many URLs":     {with(slices.Repeat([]string{"https://example.org"}, federation.Size+1)...), "cut short"},
		"not a web address": {with("file:///etc/passwd"), "cut short"},
	} {
		if _, err := federation.ParseInvitation(test.text); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestMalformedEnrolments(t *testing.T) {
	f := example()
	good := f.Invite(1).Enrol(federation.NewNewsroomKey())
	for _, b := range [][]byte{nil, append(good.Bytes(), 0)} {
		if _, err := federation.ParseEnrolment(b); err == nil {
			t.Errorf("%d bytes parse", len(b))
		}
	}
	// Package ed25519 panics on a key of the wrong length.
	short := good
	short.Newsroom = good.Newsroom[1:]
	if short.Verify(f.Federation) == nil {
		t.Error("a newsroom's short key verifies")
	}
}

func TestMalformedAddresses(t *testing.T) {
	f := example()
	good := f.Server(1).Addresses
	unnumbered, unfit := good, good
	unnumbered.Version, unfit.URL = 0, "file:///etc/passwd"
	for name, b := range map[string][]byte{
		"no signature": good.Bytes()[:len(good.Bytes())-ed25519.SignatureSize],
		"a byte more":  append(good.Bytes(), 0),
		"no version":   unnumbered.Bytes(),
		"an unfit URL": unfit.Bytes(),
	} {
		if _, err := federation.ParseAddresses(b); err == nil {
			t.Errorf("%s: they parse", name)
		}
	}
	// A hostile server can sign what it likes.
	body := unfit.Bytes()[:len(unfit.Bytes())-ed25519.SignatureSize]
	copy(unfit.Signature[:], ed25519.Sign(f.Key(1).Identity, append([]byte("lanternwall/v1 addresses"), body...)))
	if err := f.Server(1).VerifyAddresses(unfit); err == nil || !strings.Contains(err.Error(), "the URL") {
		t.Errorf("an unfit URL, signed: %v", err)
	}
}
