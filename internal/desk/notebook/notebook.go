// Package notebook keeps what a newsroom has added to the bulletin: stars, notes, hidden texts and
// saved searches. It is one file, and holds no post's text.
package notebook

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

const version = 1

// Contents are all that a notebook has.
type Contents struct {
	Version  int                `json:"version"`
	Marks    map[index.Key]Mark `json:"marks"`
	Searches map[string]Search  `json:"searches"` // by what was typed
}

// A Mark belongs to a text, and so to all its copies.
type Mark struct {
	Starred bool          `json:"starred,omitempty"`
	Hidden  bool          `json:"hidden,omitempty"`
	Note    string        `json:"note,omitempty"`
	Place   archive.Place `json:"place"` // of one copy
	Made    time.Time     `json:"made"`
}

// A Search is a saved search.
type Search struct {
	Unread  uint64        `json:"unread"` // the first round whose hits are new
	Webhook string        `json:"webhook,omitempty"`
	Sent    archive.Place `json:"sent,omitzero"`     // the webhook has had every hit up to here
	Problem string        `json:"problem,omitempty"` // why its last call failed

	// These are the posts whose texts the desk lacked when Unread, and Sent, moved past them. Each is new when it comes.
	Unseen index.Places `json:"unseen,omitempty"`
	Unsent index.Places `json:"unsent,omitempty"`
}

// A Notebook is safe for concurrent use. Its file must have one user at a time.
type Notebook struct {
	path     string
	inPlace  func() error
	changing sync.Mutex
	contents atomic.Pointer[Contents]
}

// Open reads the notebook at path, or starts one. If path is a link, it stays one. A change
// neither starts nor succeeds while inPlace fails, which says that the folder may have another user.
func Open(path string, inPlace func() error) (*Notebook, error) {
	n, c := &Notebook{path: path, inPlace: inPlace}, new(Contents)
	n.contents.Store(c)
	b, state, err := durable.Read(path)
	if state == durable.Absent {
		return n, nil
	}
	if err == nil {
		err = json.Unmarshal(b, c)
	}
	if err == nil {
		n.path, err = filepath.EvalSymlinks(path)
	}
	if c.Version > version {
		return nil, fmt.Errorf("%s was written by a newer Lanternwall: use that one", path)
	} else if err != nil {
		return nil, fmt.Errorf("cannot read the stars and notes in %s (%w): restore it from a backup, or move it away to start with none", path, err)
	}
	return n, nil
}

// Read returns the contents as they are now. The caller must not modify them.
func (n *Notebook) Read() *Contents { return n.contents.Load() }

// IsHidden reports whether the newsroom has hidden a text.
func (c *Contents) IsHidden(key index.Key) bool { return c.Marks[key].Hidden }

// Change lets change modify the contents. If it returns nil, the change survives a loss of power.
func (n *Notebook) Change(change func(*Contents) error) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	c := &Contents{version, map[index.Key]Mark{}, map[string]Search{}}
	maps.Copy(c.Marks, n.Read().Marks)
	maps.Copy(c.Searches, n.Read().Searches)
	if err := cmp.Or(n.inPlace(), change(c)); err != nil {
		return err
	}
	maps.DeleteFunc(c.Marks, func(_ index.Key, m Mark) bool { return !m.Starred && !m.Hidden && m.Note == "" })
	b, err := json.MarshalIndent(c, "", " ")
	if err == nil {
		err = cmp.Or(durable.WriteFile(n.path, b), n.inPlace())
	}
	if err == nil {
		n.contents.Store(c)
	}
	return err
}
