//go:build unix

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// switches is added to each package, in the overlay only. GUARD_REMOVE names the
// check to remove. GUARD_NOTES names a file in which each check notes that it
// has refused something.
const switches = `package %s

import (
	guardos "os"
	guardsync "sync"
)

var (
	guardRemoved = guardos.Getenv("GUARD_REMOVE")
	guardNoted   guardsync.Map
)

func guardRefuses(id string, refuses bool) bool {
	if !refuses {
		return false
	}
	if _, noted := guardNoted.Load(id); !noted {
		if f, err := guardos.OpenFile(guardos.Getenv("GUARD_NOTES"), guardos.O_WRONLY|guardos.O_APPEND, 0); err == nil {
			f.WriteString(id + "\n")
			f.Close()
		}
		guardNoted.Store(id, true)
	}
	return id != guardRemoved
}

func guardRequires(id string, ok bool) bool { return !guardRefuses(id, !ok) }

func guardFails(id string, err error) error {
	if guardRefuses(id, err != nil) {
		return err
	}
	return nil
}

func guardLimits(id string, limit int64) int64 {
	if guardRefuses(id, true) {
		return limit
	}
	return 1 << 60
}
`

// id names a check within one run.
func (c *check) id() string {
	s := c.spans[0]
	return fmt.Sprintf("%s/%s:%d-%d", c.pkg.dir, filepath.Base(s.from.Filename), s.from.Offset, s.to.Offset)
}

// writeOverlay writes, in dir, a copy of the code in which any one check can be
// switched off. It returns the file to give to go build's -overlay.
func writeOverlay(dir string, pkgs []*pkg) (string, error) {
	type insertion struct {
		at, other int // offsets: its own, and that of the check's other end
		text      string
	}
	files := map[string][]byte{}
	for _, p := range pkgs {
		insertions := map[string][]insertion{}
		for _, c := range p.checks {
			for _, s := range c.spans {
				insertions[s.from.Filename] = append(insertions[s.from.Filename],
					insertion{s.from.Offset, s.to.Offset, fmt.Sprintf("%s(%q, ", c.kind, c.id())},
					insertion{s.to.Offset, s.from.Offset, ")"})
			}
		}
		for name, list := range insertions {
			code, err := os.ReadFile(name)
			if err != nil {
				return "", err
			}
			// From the end, and of two checks that start together the inner first.
			slices.SortFunc(list, func(a, b insertion) int { return cmp.Or(b.at-a.at, a.other-b.other) })
			for _, i := range list {
				code = slices.Insert(code, i.at, []byte(i.text)...)
			}
			files[name] = code
			files[filepath.Join(filepath.Dir(name), "guard_switches.go")] = fmt.Appendf(nil, switches, p.name)
		}
	}
	var overlay struct{ Replace map[string]string }
	overlay.Replace = map[string]string{}
	for name, code := range files {
		overlay.Replace[name] = filepath.Join(dir, fmt.Sprintf("%d.go", len(overlay.Replace)))
		if err := os.WriteFile(overlay.Replace[name], code, 0o666); err != nil {
			return "", err
		}
	}
	data, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	name := filepath.Join(dir, "overlay.json")
	return name, os.WriteFile(name, data, 0o666)
}
