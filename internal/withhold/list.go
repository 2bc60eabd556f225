// Package withhold is what a server and a mirror share about posts whose texts they do
// not hold (docs/protocol.md, "Withholding"). It keeps the list of the posts that the
// operator withholds, and asks other servers for the remaining texts.
//
// The list is a file beside the data, so that the list outlives the data. Whoever may
// write that file may withhold: no port gives that power.
package withhold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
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

type listFile struct {
	Withheld []entry `toml:"withheld"`
}

type entry struct {
	Round  uint64 `toml:"round"`
	Post   int    `toml:"post"`
	Reason string `toml:"reason"`
}

func parse(text []byte) (archive.Withheld, error) {
	var file listFile
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&file); err != nil {
		return nil, err
	}
	hasEnd := bytes.Contains(text, []byte("\n"+closing))
	if !hasEnd && bytes.HasPrefix(text, []byte(opening)) {
		return nil, fmt.Errorf("it is cut short, for it lacks the line %q", closing)
	}
	if !hasEnd && file.Withheld == nil {
		return nil, errors.New(`it is empty, and a list of no posts says "withheld = []"`)
	}
	list := archive.Withheld{}
	for _, e := range file.Withheld {
		if e.Post < 1 {
			return nil, errors.New("posts count from 1")
		}
		if err := record.CheckReason(e.Reason); err != nil {
			return nil, err
		}
		list[archive.Place{Round: e.Round, Post: e.Post}] = e.Reason
	}
	return list, nil
}

// Load reads a list. If there is no file, the list is empty.
func Load(path string) (list archive.Withheld, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return archive.Withheld{}, nil
	} else if err == nil {
		list, err = parse(text)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use %s (%w): correct it, or restore it from your backup", path, err)
	}
	return list, nil
}

// Save replaces a list.
func Save(path string, list archive.Withheld) error {
	var file listFile
	byPlace := func(a, b archive.Place) int { return cmp.Or(cmp.Compare(a.Round, b.Round), a.Post-b.Post) }
	for _, p := range slices.SortedFunc(maps.Keys(list), byPlace) {
		file.Withheld = append(file.Withheld, entry{p.Round, p.Post, list[p]})
	}
	text, err := toml.Marshal(file)
	if err == nil {
		const header = opening + "\n# Written by `lanternwall withhold`. Back it up: without it, these posts come back.\n"
		err = durable.WriteFile(path, []byte(header+string(text)+closing+"\n"))
	}
	if err != nil {
		return fmt.Errorf("cannot write %s (%w): check the disk and its permissions", path, err)
	}
	return nil
}
