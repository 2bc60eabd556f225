package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/transparency-dev/formats/proof"
	"golang.org/x/text/encoding/unicode"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func saved(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "saved")
	must.Get(0, os.WriteFile(path, content, 0o600))
	return path
}

// verified returns all that verify says of some files.
func verified(t *testing.T, federation []byte, files ...[]byte) string {
	var out strings.Builder
	root, args := Root(""), []string{"verify", "--federation", saved(t, federation)}
	for _, file := range files {
		args = append(args, saved(t, file))
	}
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(args)
	root.Execute()
	return out.String()
}

func tlogProof(fed *federationtest.Federation, r *record.Round) []byte {
	p := proof.TLogProof{Index: r.Number, Checkpoint: r.Checkpoint, ExtraData: r.Leaf(fed.Federation)}
	for _, hash := range r.Proof {
		p.Hashes = append(p.Hashes, hash)
	}
	return p.Marshal()
}

var asWindowsSaves = map[string]func([]byte) []byte{
	"a mark and CRLF": func(b []byte) []byte {
		return append([]byte("\ufeff"), bytes.ReplaceAll(b, []byte("\n"), []byte("\r\n"))...)
	},
	"blanks at the end": func(b []byte) []byte { return append(b, " \r\n\r\n"...) },
	"UTF-16": func(b []byte) []byte {
		return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(b))
	},
}

func TestVerifyReadsFilesAsWindowsSavesThem(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	round := recordtest.New(fed).Publish("le député")
	for name, save := range asWindowsSaves {
		out := verified(t, save(fed.Marshal()), save(must.Get(round.MarshalJSON())), save(tlogProof(fed, round)))
		if !strings.Contains(out, "| le député\n") || !strings.Contains(out, "Verified for") {
			t.Errorf("with %s: %s", name, out)
		}
	}
}

func TestVerifyTakesATlogProof(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	log, fork := recordtest.New(fed), recordtest.New(fed)
	first, second, forked := log.Publish("first"), log.Publish("a", "b"), fork.Publish("another first")
	altered := *second
	altered.Participants++
	for want, files := range map[string][][]byte{
		"2 posts from a crowd": {tlogProof(fed, second)},
		"Verified for":         {tlogProof(fed, second), first.Bytes()},
		"does NOT verify":      {tlogProof(fed, &altered)},
		"the log has forked":   {tlogProof(fed, second), forked.Bytes()},
	} {
		if out := verified(t, fed.Marshal(), files...); !strings.Contains(out, want) {
			t.Errorf("no %q in: %s", want, out)
		}
	}
}

func TestAnOldFederationFileIsNotTakenForAForgery(t *testing.T) {
	old := federationtest.New(federationtest.Options{})
	log := recordtest.New(old)
	altered := *log.Publish("first")
	altered.Participants++
	log.Federation = old.Replaced(1, 1)
	later := log.Publish("later").Bytes()
	if out := verified(t, old.Marshal(), later); strings.Contains(out, "NOT") || strings.Contains(out, "| later") || !strings.Contains(out, "get a fresh") {
		t.Errorf("with the old file: %s", out)
	}
	if out := verified(t, log.Federation.Marshal(), later); !strings.Contains(out, "Verified for") {
		t.Errorf("with a fresh file: %s", out)
	}
	if out := verified(t, log.Federation.Marshal(), altered.Bytes()); !strings.Contains(out, "does NOT verify") {
		t.Errorf("an altered round of an era that has ended: %s", out)
	}
}

func TestWhatAnEditorAddsIsNoPartOfAPassphrase(t *testing.T) {
	slowtest.Mark(t)
	const passphrase = "cedar stone river lamp"
	fed, plain := federationtest.New(federationtest.Options{}), saved(t, []byte(passphrase))
	for name, save := range asWindowsSaves {
		file := save([]byte(passphrase + "\n"))
		// An earlier release took the file's bytes.
		home := joined(t, fed, client.Config{Passphrase: strings.TrimRight(string(file), "\r\n")})
		for _, files := range [][2]string{{saved(t, file), saved(t, file)}, {plain, plain}, {saved(t, file), plain}} {
			if err := run("lock", "--home", home, "--passphrase-file", files[0], "--new-passphrase-file", files[1]); err != nil {
				t.Errorf("with %s: %v", name, err)
			}
		}
	}
}

func TestATrueProofOfALaterEraIsNotCalledFalse(t *testing.T) {
	old := federationtest.New(federationtest.Options{})
	log := recordtest.New(old)
	log.Publish("first")
	log.Federation = old.Replaced(1, 1)
	later := tlogProof(log.Federation, log.Publish("later"))
	if out := verified(t, old.Marshal(), later); !strings.Contains(out, "cannot be checked") {
		t.Errorf("with the old file: %s", out)
	}
	if out := verified(t, log.Federation.Marshal(), later); !strings.Contains(out, "Verified for") {
		t.Errorf("with a fresh file: %s", out)
	}
	for seat := 2; seat <= 5; seat++ {
		log.Federation = log.Federation.Replaced(seat, uint64(seat))
		later = tlogProof(log.Federation, log.Publish("by strangers"))
	}
	if out := verified(t, old.Marshal(), later); !strings.Contains(out, "does NOT verify") {
		t.Errorf("with too few signers that the file knows: %s", out)
	}
}
