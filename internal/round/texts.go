package round

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file takes a round from its verdict to the record that this server may sign.
// See "Confirming or voiding a round" in docs/protocol/round.md.

// RecordFile has the unsigned record, with every text in the clear. It lacks the next terms, as do
// the bytes that are hashed and served: a peer could forge what the hash did not cover.
const RecordFile = "record"

// finalRecord returns the one record that the ledger allows a decided round to have, without the next terms.
func (r *Round) finalRecord() (*record.Record, error) {
	if !r.Aborted() {
		r.Spawn(func() { r.reportError("open the texts", r.openTexts(r.notVoided)) })
	}
	if err := r.Await(r.Alive, func() bool { return r.Ended() }); err != nil {
		return nil, err
	}
	if r.Aborted() {
		return new(r.Record()), nil
	}
	fetchCtx, stop := context.WithCancel(r.Alive)
	defer stop()
	r.Spawn(func() { r.fetchRecord(fetchCtx) })
	if err := r.Await(r.Alive, r.hasConfirmedRecord); err != nil {
		return nil, err
	}
	var result *record.Record
	encoded := r.record
	err := r.tryUnlocked(func() (err error) { result, err = record.ParseRecord(encoded); return err })
	return result, err
}

// openTexts opens the posts, and tells the log once the record is on disk. So a confirmed
// record is on three honest disks, and a server that cannot open the texts can fetch it.
func (r *Round) openTexts(ctx context.Context) error {
	result := r.Record()
	if err := r.loadSum(ctx, result.Verdict); err != nil {
		return err
	}
	if err := r.Await(ctx, func() bool { return r.Witnessed(ledger.FactVerdict) }); err != nil {
		return err
	}
	if err := r.table.Texts(ctx, &result); err != nil {
		return err
	}
	r.MarkStage("texts")
	var encoded []byte
	var hash [32]byte
	r.Unlocked(func() { encoded = result.Marshal(); hash = sha256.Sum256(encoded) })
	if err := r.saveRecord(encoded, hash); err != nil {
		return err
	}
	r.Submit(ledger.Opened{Round: r.Number, Hash: hash})
	return nil
}

// fetchRecord gets the confirmed record from disk or from a peer. It waits first, so that a server
// that is only a little slower than its peers opens the texts itself, and fetches nothing.
func (r *Round) fetchRecord(ctx context.Context) {
	if !r.Sleep(ctx, HedgeDelay) {
		return
	}
	hash := r.RecordHash
	request := &wire.WantRecord{Round: r.Number}
	encoded := r.Fetch(ctx, RecordFile, request, record.MaxSize(r.Verdict.Participants), LieRound, func(b []byte) (matches bool) {
		r.Unlocked(func() { matches = sha256.Sum256(b) == hash })
		return matches
	})
	if encoded != nil {
		r.saveRecord(encoded, hash)
	}
}

// saveRecord keeps a record and writes it, unless the server already has the confirmed record.
func (r *Round) saveRecord(encoded []byte, hash [32]byte) error {
	if r.hasConfirmedRecord() {
		return nil
	}
	r.record, r.recordHash = encoded, hash
	r.Changed.Broadcast()
	return r.Write(RecordFile, encoded)
}

// wideningPatience is for how many periods a widening may stand still, and the server still count as
// having the texts. Without an end to that, a slice that three faults have stuck could never be voided.
const wideningPatience = 120

// NoteTexts says that this server has accepted a table with the round's texts in it, or has come a
// step nearer to reading them all. Its operator must not vote to void the round.
func (r *Round) NoteTexts() { r.textsAt = r.Now() }

// wideningFile shows a later run that this server has accepted a sheet, which it went on to widen.
const wideningFile = "widening"

// NoteWidening makes [Round.NoteTexts] outlast a restart. Without a widening, the record's file follows at once.
func (r *Round) NoteWidening() error { return r.Write(wideningFile, []byte{1}) }

// hasTexts reports whether this server may have opened the posts, in this run or an earlier one.
func (r *Round) hasTexts() bool {
	recent := func(t time.Time) bool { return r.Since(t) < wideningPatience*r.Federation.Pace() }
	return recent(r.textsAt) || recent(r.begunAt) && r.mayHaveSaved(wideningFile) || r.record != nil || r.mayHaveSaved(RecordFile)
}

func (r *Round) mayHaveSaved(file string) bool {
	saved, err := r.read(file)
	return saved != nil || err != nil
}

func (r *Round) hasConfirmedRecord() bool { return r.Confirmed() && r.recordHash == r.RecordHash }

// serveRecord gives a peer the record, but only once the round can no longer be voided.
func (r *Round) serveRecord(conn wire.Sender) error {
	if !r.hasConfirmedRecord() {
		return nil
	}
	return r.Send(conn, &wire.Data{Bytes: r.record})
}
