package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// The server died between opening a round and publishing it. The others withhold its post, and give the seat away.
func TestRetiringKeepsARecordUntilTheArchiveHasItsTexts(t *testing.T) {
	log, files := recordtest.New(federationtest.New(federationtest.Options{})), tempDir(t).RoundFiles(nil)
	path, fed, whole := files.dir.path, log.Federation.Federation, log.Publish("the only copy")
	without, saved := log.Without(whole, "an order", 1), files.path(0, recordFile)
	must.Get(0, errors.Join(files.Write(t.Context(), 0, recordFile, whole.Record.Marshal()), files.Write(t.Context(), 0, "held", []byte("seeds"))))
	must.Get(0, EraseAllEras(path, fed))
	if homedir.Missing(saved) || !HasRecords(path) || !homedir.Missing(files.path(0, "held")) {
		t.Fatal("it has erased the record, or kept a secret")
	}

	a := must.Get(archive.Open(files.dir.Path(ArchiveDir), fed))
	defer a.Close()
	if must.Get(0, TakeRecords(path, a)); homedir.Missing(saved) {
		t.Fatal("it gives the record up for a round that it has not stored")
	}
	if must.Get(0, errors.Join(a.Append(without), EraseAllEras(path, fed))); homedir.Missing(saved) {
		t.Fatal("it gives the record up for a round that lacks the text")
	}
	obstacle := filepath.Join(a.Dir(), "apart", "0.new")
	must.Get(0, os.MkdirAll(filepath.Join(obstacle, "x"), 0o700))
	if TakeRecords(path, a) == nil || homedir.Missing(saved) {
		t.Fatal("it gives the record up for a text that it could not write")
	}
	must.Get(0, errors.Join(os.RemoveAll(obstacle), os.Rename(saved, saved+".away"), os.Mkdir(saved, 0o700)))
	if TakeRecords(path, a) == nil {
		t.Fatal("it does without a record that it cannot read")
	}
	must.Get(0, errors.Join(os.Remove(saved), os.Rename(saved+".away", saved), TakeRecords(path, a)))
	if len(a.Wanted()) > 0 || a.NextRound() != 1 || !homedir.Missing(saved) {
		t.Error("the archive lacks the text, or the record is left")
	}
	if must.Get(0, EraseAllEras(path, fed)); HasRecords(path) {
		t.Error("it still speaks of records")
	}
}

// Round 0 is damaged in the archive, and an unsigned record cannot mend it. The others send it without its text.
func TestARecordOutlastsTheDamageToItsRound(t *testing.T) {
	log, files := recordtest.New(federationtest.New(federationtest.Options{})), tempDir(t).RoundFiles(nil)
	whole, d := log.Publish("the only copy"), files.dir
	a := must.Get(archive.Open(d.Path(ArchiveDir), log.Federation.Federation))
	defer a.Close()
	must.Get(0, errors.Join(a.Append(whole), a.Append(log.Publish("later")), files.Write(t.Context(), 0, recordFile, whole.Record.Marshal())))
	rounds := filepath.Join(a.Dir(), "rounds")
	must.Get(0, os.WriteFile(rounds, bytes.ReplaceAll(must.Get(os.ReadFile(rounds)), []byte("the only copy"), make([]byte, 13)), 0o600))
	if d.TakeRecords(a) == nil {
		t.Fatal("the test's damage was mended")
	}
	must.Get(0, errors.Join(files.Erase(t.Context(), 2, 2), a.Fill(log.Without(whole, "an order", 1)), files.Erase(t.Context(), 2, 2), d.TakeRecords(a)))
	if len(a.Wanted()) > 0 || !homedir.Missing(files.path(0, recordFile)) {
		t.Error("the text is lost, or the record is left")
	}
}

func TestARecordIsSpareOnlyOnceTheArchiveHasItsTexts(t *testing.T) {
	log, files := recordtest.New(federationtest.New(federationtest.Options{})), tempDir(t).RoundFiles(nil)
	whole, path, saved := log.Publish("unlawful", "the only copy"), files.dir.path, files.path(0, recordFile)
	a := must.Get(archive.Open(files.dir.Path(ArchiveDir), log.Federation.Federation))
	defer a.Close()
	must.Get(0, errors.Join(a.Append(log.Without(whole, "an order", 1, 2)), files.Write(t.Context(), 0, recordFile, whole.Record.Marshal())))
	must.Get(0, a.Withhold(archive.Withheld{{Round: 0, Post: 1}: "ours"}))
	if EraseSpareRecord(path, 0) == nil || homedir.Missing(saved) {
		t.Fatal("it erases the last copy of a text that is not withheld here")
	}
	if must.Get(0, errors.Join(a.Fill(whole), EraseSpareRecord(path, 0))); !homedir.Missing(saved) {
		t.Error("the record is left")
	}
}
