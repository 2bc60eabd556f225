// Package withhold is what a server and a mirror share about posts whose texts they do
// not hold (docs/protocol/records.md, "Withholding"). It keeps the list of the posts that the
// operator withholds, and asks other servers for the remaining texts.
//
// The list is a file beside the data, so that the list outlives the data. A server keeps it
// in the ledger too. Whoever may write that file, or has the server's key, may withhold: no port gives that power.
package withhold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
	"github.com/lanternwall/lanternwall/internal/sys/tomlfile"
	"github.com/lanternwall/lanternwall/record"
)

// File is the list's name, in a server's home folder or a mirror's folder.
const File = "withheld.toml"

// A list that begins with opening is whole only if it has closing too. Lists from older programs, and
// lists that are written by hand, have neither.
const (
	opening = "# Keep the line that ends this list."
	closing = "# End of the list."
)

// version is the file's format. A list without one has no serials and no liftings.
const version = 2

// An Entry is the operator's last word on a post.
type Entry struct {
	Reason string // empty if the withholding was lifted
	Serial int64  // is higher in each later word on that post; 0 if it is not known
}

// A List has an entry for each post that is withheld, or once was.
type List map[archive.Place]Entry

// Set withholds a post, or lifts that if the reason is empty. The serial follows the clock, so that
// it outranks the entries that a restored list has forgotten.
func (l List) Set(place archive.Place, reason string) {
	l[place] = Entry{reason, max(time.Now().UnixMilli(), l[place].Serial+1)}
}

// Withheld returns the posts that are withheld now.
func (l List) Withheld() archive.Withheld {
	withheld := archive.Withheld{}
	for place, e := range l {
		if e.Reason != "" {
			withheld[place] = e.Reason
		}
	}
	return withheld
}

// merged returns the list that is in force, given the ledger's. The ledger can add a withholding, but
// only the operator's own list can lift one. So no restore, wrong clock or replay brings a text back.
// An entry that differs from the ledger's has a higher serial, so that the ledger will take it.
func (l List) merged(logged List) List {
	merged := List{}
	maps.Copy(merged, logged)
	for place, own := range l {
		switch other := logged[place]; {
		case own.Serial > other.Serial:
			merged[place] = own
		case own.Reason == other.Reason, other.Reason != "" && other.Serial > own.Serial:
		default:
			merged[place] = Entry{own.Reason, other.Serial + 1}
		}
	}
	return merged
}

// withNotices returns the list with each post that it says nothing of, and that the archive has the operator's
// notice for. So a list that is lost, old or cut down lifts nothing.
func (l List) withNotices(notices archive.Withheld) List {
	all := List{}
	for place, reason := range notices {
		all[place] = Entry{Reason: reason}
	}
	maps.Copy(all, l)
	return all
}

// Unlogged returns the entries that the ledger's list must still be given.
func (l List) Unlogged(logged List) List {
	changes := l.merged(logged)
	maps.DeleteFunc(changes, func(place archive.Place, e Entry) bool { return e == logged[place] })
	return changes
}

type listFile struct {
	Version  int         `toml:"version,omitempty"`
	Withheld []fileEntry `toml:"withheld"`
	Lifted   []fileEntry `toml:"lifted,omitempty"`
}

type fileEntry struct {
	Round  uint64 `toml:"round"`
	Post   int    `toml:"post"`
	Reason string `toml:"reason,omitempty"`
	Serial int64  `toml:"serial,omitempty"`
}

func parse(text []byte) (List, error) {
	var file listFile
	text = textfile.Decode(text)
	if err := tomlfile.Decode(text, &file); err != nil {
		return nil, err
	}
	if file.Version > version {
		return nil, errors.New("a later release wrote it")
	}
	hasEnd := bytes.Contains(text, []byte("\n"+closing))
	if !hasEnd && bytes.HasPrefix(text, []byte(opening)) {
		return nil, fmt.Errorf("it is cut short, for it lacks the line %q", closing)
	}
	if !hasEnd && file.Withheld == nil {
		return nil, errors.New(`it is empty, and a list of no posts says "withheld = []"`)
	}
	list := List{}
	for i, e := range slices.Concat(file.Lifted, file.Withheld) { // a post that is in both is withheld
		if e.Post < 1 {
			return nil, fmt.Errorf("an entry for round %d needs a post, and posts count from 1", e.Round)
		}
		if i < len(file.Lifted) {
			e.Reason = ""
		} else if err := record.CheckReason(e.Reason); err != nil {
			return nil, fmt.Errorf("post %d of round %d: %w", e.Post, e.Round, err)
		}
		list[archive.Place{Round: e.Round, Post: e.Post}] = Entry{e.Reason, e.Serial}
	}
	return list, nil
}

// Load reads a list. The list is empty only if its folder has nothing of that name, not even a link.
func Load(path string) (List, error) {
	list, _, err := load(path)
	return list, err
}

// load is [Load], and also returns the line that names the list's federation, if it has one.
func load(path string) (list List, owner []byte, err error) {
	text, state, err := durable.Read(path)
	if state == durable.Absent {
		if _, folder, _ := durable.Stat(filepath.Dir(path)); folder == durable.Present {
			return List{}, nil, nil
		}
		err = fs.ErrNotExist
	}
	if err == nil {
		list, err = parse(text)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot use %s (%w): correct it, mount what it links to, or restore it from your backup", path, err)
	}
	return list, ownerLine.Find(textfile.Decode(text)), nil
}

// Save replaces a list. It stays the list of the same federation.
func Save(path string, list List) error { return save(path, list, version) }

func save(path string, list List, version int) error {
	file := listFile{Version: version}
	byPlace := func(a, b archive.Place) int { return cmp.Or(cmp.Compare(a.Round, b.Round), a.Post-b.Post) }
	for _, p := range slices.SortedFunc(maps.Keys(list), byPlace) {
		if e := (fileEntry{p.Round, p.Post, list[p].Reason, list[p].Serial}); e.Reason == "" {
			file.Lifted = append(file.Lifted, e)
		} else {
			file.Withheld = append(file.Withheld, e)
		}
	}
	text, err := toml.Marshal(file)
	if err != nil {
		return err
	}
	header := opening + "\n# Written by `lanternwall withhold`. Back it up. To take a post off it, use --undo.\n"
	if _, owner, _ := load(path); owner != nil { // or else [Bind] names it again
		header += string(owner) + "\n"
	}
	return replace(path, []byte(header+string(text)+closing+"\n"))
}
