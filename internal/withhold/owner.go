package withhold

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
)

// An entry names only a place, and every federation has a post there. This file ties a list to its federation,
// by a comment. Lists from older programs, and lists that are written by hand, get that line when they are first in force.

var ownerLine = regexp.MustCompile(`(?m)^# Federation: [0-9a-f]{64}`)

func ownerOf(fed *federation.Federation) []byte {
	return fmt.Appendf(nil, "# Federation: %x", fed.ID())
}

// LoadFor is [Load] for a list that will erase posts of fed. It reports whether the list names fed.
func LoadFor(path string, fed *federation.Federation) (list List, bound bool, err error) {
	list, owner, err := load(path)
	if owner != nil && !bytes.Equal(owner, ownerOf(fed)) {
		return nil, false, fmt.Errorf("%s lists posts of another federation, and would erase the wrong ones here: "+
			"move it away, and restore this federation's list if you have one", path)
	}
	return list, owner != nil, err
}

// Bind names fed in the list at path, unless that names a federation already. The caller holds [Lock].
func Bind(path string, fed *federation.Federation) error {
	text, _, err := durable.Read(path)
	if text = textfile.Decode(text); len(text) == 0 || ownerLine.Match(text) {
		return err
	}
	return replace(path, fmt.Appendf(nil, "%s\n%s\n", bytes.TrimSuffix(text, []byte("\n")), ownerOf(fed)))
}

// replace writes a list's text. If path is a link, it stays one.
func replace(path string, text []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := durable.WriteFile(path, text); err != nil {
		return fmt.Errorf("cannot write %s (%w): check the disk and its permissions", path, err)
	}
	return nil
}
