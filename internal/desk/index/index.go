// Package index is the desk's search index, in SQLite's FTS5. It holds nothing that cannot be made
// again from the archive.
//
// Its unit is a line: all the copies of one text in one stretch. A stretch is rounds that follow each other and have
// one date, in UTC. That is a whole day, unless the servers' clocks were wrong. A line is numbered by the place
// of its first copy. So a search reads lines newest first and stops when its page is full, dates are
// ranges of numbers, and a flood of one text costs a search one line a day.
package index

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"unicode"

	"golang.org/x/text/unicode/norm"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// format changes with the tables, and with the terms that any text has. An index of another format is made again.
const format = "5, Unicode " + unicode.Version + " and " + norm.Version

const schema = `
CREATE TABLE about (format TEXT NOT NULL);
CREATE TABLE rounds (round INTEGER PRIMARY KEY, closed INTEGER NOT NULL);
CREATE TABLE stretches (stretch INTEGER PRIMARY KEY, day INTEGER NOT NULL); -- each is numbered by its first round
CREATE TABLE lines (id INTEGER PRIMARY KEY, stretch INTEGER NOT NULL, hash INTEGER NOT NULL, copies INTEGER NOT NULL, text BLOB NOT NULL);
CREATE INDEX lines_by_text ON lines (stretch, hash); -- the stretch comes first, so that writes stay close together
CREATE TABLE repeats (id INTEGER PRIMARY KEY, line INTEGER NOT NULL); -- every copy but a line's first
CREATE INDEX repeats_by_line ON repeats (line);
CREATE TABLE gaps (id INTEGER PRIMARY KEY); -- posts whose texts are not here
CREATE VIRTUAL TABLE search USING fts5 (terms, content='', columnsize=0, tokenize="ascii tokenchars '$'");
INSERT INTO search (search, rank) VALUES ('secure-delete', 1);
INSERT INTO search (search, rank) VALUES ('automerge', 8);
INSERT INTO about VALUES ('` + format + `');`

const file = "index.db"

// maxReaders is how many searches run at once.
const maxReaders = 8

// An Index is safe for concurrent use, and several processes may have it open.
type Index struct{ writer, readers *sql.DB }

var errFormat = errors.New("the index has another format")

// Open opens the index in dir, which is its own. It starts an empty one in the place of one that it cannot read.
func Open(dir string) (*Index, error) {
	x, err := OpenAsItIs(dir)
	if errors.Is(err, errFormat) || damaged(err) {
		if err = durable.Remove(dir); err == nil {
			x, err = OpenAsItIs(dir)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the index in %s: %w", dir, err)
	}
	return x, nil
}

// Exists reports whether dir may have an index.
func Exists(dir string) bool {
	_, state, _ := durable.Stat(filepath.Join(dir, file))
	return state != durable.Absent
}

func damaged(err error) bool {
	e, ok := errors.AsType[*sqlite.Error](err)
	return ok && (e.Code()&0xff == sqlite3.SQLITE_CORRUPT || e.Code() == sqlite3.SQLITE_NOTADB)
}

// OpenAsItIs is [Open] for an index that a desk may be using. It replaces nothing.
func OpenAsItIs(dir string) (x *Index, err error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, file)
	if err := createChecked(path); err != nil {
		return nil, err
	}
	name := "file:" + url.PathEscape(path) + "?vfs=" + checkedFiles() + "&_pragma=busy_timeout(30000)"
	x = new(Index)
	x.writer, err = sql.Open("sqlite", name+"&_txlock=immediate&_pragma=journal_mode(wal)&_pragma=synchronous(normal)&_pragma=cache_spill(off)"+
		"&_pragma=secure_delete(on)&_pragma=temp_store(memory)&_pragma=cache_size(-98304)&_pragma=journal_size_limit(67108864)")
	if err != nil {
		return nil, err
	}
	if x.readers, err = sql.Open("sqlite", name+"&_pragma=query_only(on)"); err != nil {
		return nil, errors.Join(err, x.writer.Close())
	}
	x.writer.SetMaxOpenConns(1)
	x.readers.SetMaxOpenConns(maxReaders)
	x.readers.SetMaxIdleConns(maxReaders)
	if err := x.prepare(); err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return x, nil
}

// prepare makes the tables of a new index, and checks the format of an old one.
func (x *Index) prepare() error {
	var tables int
	if err := x.writer.QueryRow(`SELECT count(*) FROM sqlite_schema`).Scan(&tables); err != nil {
		return err
	}
	if tables == 0 {
		return transact(context.Background(), x.writer, func(t *transaction) { t.exec(schema) })
	}
	var found string
	err := x.writer.QueryRow(`SELECT format FROM about`).Scan(&found)
	if err == nil && found != format {
		return errFormat
	}
	return err
}

// Close releases the files.
func (x *Index) Close() error { return errors.Join(x.readers.Close(), x.writer.Close()) }

// A Key names a text, wherever and however often it was posted.
type Key [sha256.Size]byte

// KeyOf returns a text's key.
func KeyOf(text string) Key { return sha256.Sum256([]byte(text)) }

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText writes the key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of [Key.MarshalText].
func (k *Key) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return hex.ErrLength
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// short finds a text's lines. A poster can make two texts share it, so the text is compared too.
func (k Key) short() int64 { return int64(binary.BigEndian.Uint64(k[:])) }

// postBits has room for record.MaxPosts.
const postBits = 21

func idOf(p archive.Place) int64 { return int64(p.Round)<<postBits + int64(p.Post) }

func placeOf(id int64) archive.Place {
	return archive.Place{Round: uint64(id >> postBits), Post: int(id % (1 << postBits))}
}
