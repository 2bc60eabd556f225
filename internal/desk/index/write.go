package index

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
)

// A Round is what the index takes from a verified round.
type Round struct {
	Number uint64
	Closed time.Time
	Texts  []string // in the record's order; empty where the archive lacks one
}

func dayOf(t time.Time) int64 { return t.Unix() / (24 * 60 * 60) }

// Add indexes rounds, all or none. Each must be the next, or one that the index has. Of those it
// takes the texts that it lacked.
func (x *Index) Add(rounds ...Round) error {
	return transact(context.Background(), x.writer, func(t *transaction) {
		for _, r := range rounds {
			t.addRound(r)
		}
	})
}

func (t *transaction) addRound(r Round) {
	known := t.get(into{new(int)}, `SELECT 1 FROM rounds WHERE round = ?`, r.Number)
	if !known {
		t.exec(`INSERT INTO rounds VALUES (?, ?)`, r.Number, r.Closed.Unix())
	}
	var stretch uint64
	var day int64
	begun := t.get(into{&stretch, &day}, `SELECT stretch, day FROM stretches WHERE stretch <= ? ORDER BY stretch DESC`, r.Number)
	if !known && (!begun || day != dayOf(r.Closed)) {
		stretch = r.Number
		t.exec(`INSERT INTO stretches VALUES (?, ?)`, stretch, dayOf(r.Closed))
	}
	for i, text := range r.Texts {
		switch id := idOf(archive.Place{Round: r.Number, Post: i + 1}); {
		case !known && text == "":
			t.exec(`INSERT INTO gaps VALUES (?)`, id)
		case !known:
			t.addPost(id, stretch, text)
		case text != "" && t.get(into{new(int)}, `SELECT 1 FROM gaps WHERE id = ?`, id):
			t.exec(`DELETE FROM gaps WHERE id = ?`, id)
			t.addPost(id, stretch, text)
		}
	}
}

func (t *transaction) addPost(id int64, stretch uint64, text string) {
	var line int64
	hash := KeyOf(text).short()
	if !t.get(into{&line}, `SELECT id FROM lines WHERE stretch = ? AND hash = ? AND text = ?`, stretch, hash, []byte(text)) {
		t.exec(`INSERT INTO lines VALUES (?, ?, ?, 1, ?)`, id, stretch, hash, []byte(text))
		t.addTerms(id, text)
		return
	}
	if id < line {
		t.renumber(line, id, text)
		id, line = line, id
	}
	t.exec(`INSERT INTO repeats VALUES (?, ?)`, id, line)
	t.exec(`UPDATE lines SET copies = copies + 1 WHERE id = ?`, line)
}

func (t *transaction) addTerms(line int64, text string) {
	t.exec(`INSERT INTO search (rowid, terms) VALUES (?, ?)`, line, document(text))
}

func (t *transaction) removeTerms(line int64, text string) {
	t.exec(`INSERT INTO search (search, rowid, terms) VALUES ('delete', ?, ?)`, line, document(text))
}

// renumber gives a line another first copy.
func (t *transaction) renumber(line, first int64, text string) {
	t.removeTerms(line, text)
	t.addTerms(first, text)
	t.exec(`UPDATE lines SET id = ? WHERE id = ?`, first, line)
	t.exec(`UPDATE repeats SET line = ? WHERE line = ?`, first, line)
}

// Remove takes posts out, and overwrites what the files had of them. Other copies of their texts stay.
func (x *Index) Remove(places ...archive.Place) error {
	err := transact(context.Background(), x.writer, func(t *transaction) {
		for _, place := range places {
			t.removePost(idOf(place))
		}
	})
	if err != nil {
		return err
	}
	var busy bool // the write-ahead log has older versions of the pages
	if err = x.writer.QueryRow(`PRAGMA wal_checkpoint(truncate)`).Scan(&busy, new(int), new(int)); busy {
		return errors.New("the index is too busy to empty its log")
	}
	return err
}

func (t *transaction) removePost(id int64) {
	var line int64
	var text string
	switch {
	case t.get(into{&line}, `SELECT line FROM repeats WHERE id = ?`, id):
		t.dropRepeat(id, line)
	case !t.get(into{&text}, `SELECT text FROM lines WHERE id = ?`, id):
		return
	case t.get(into{&line}, `SELECT id FROM repeats WHERE line = ? ORDER BY id`, id):
		t.renumber(id, line, text)
		t.dropRepeat(line, line)
	default:
		t.removeTerms(id, text)
		t.exec(`DELETE FROM lines WHERE id = ?`, id)
	}
	t.exec(`INSERT INTO gaps VALUES (?)`, id)
}

func (t *transaction) dropRepeat(id, line int64) {
	t.exec(`DELETE FROM repeats WHERE id = ?`, id)
	t.exec(`UPDATE lines SET copies = copies - 1 WHERE id = ?`, line)
}
