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

// switches is added to each package, in the overlay only. MUTATE_REMOVE names the
// check to remove. MUTATE_NOTES names a file in which each check notes that it
// has refused something.
const switches = `package %s

import (
	mutateos "os"
	mutatesync "sync"
)

var (
	mutateRemoved = mutateos.Getenv("MUTATE_REMOVE")
	mutateNoted   mutatesync.Map
)

func mutateRefuses(id string, refuses bool) bool {
	if !refuses {
		return false
	}
	if _, noted := mutateNoted.Load(id); !noted {
		if f, err := mutateos.OpenFile(mutateos.Getenv("MUTATE_NOTES"), mutateos.O_WRONLY|mutateos.O_APPEND, 0); err == nil {
			f.WriteString(id + "\n")
			f.Close()
		}
		mutateNoted.Store(id, true)
	}
	return id != mutateRemoved
}

func mutateRequires(id string, ok bool) bool { return !mutateRefuses(id, !ok) }

func mutateFails(id string, err error) error {
	if mutateRefuses(id, err != nil) {
		return err
	}
	return nil
}

func mutateLimits(id string, limit int64) int64 {
	if mutateRefuses(id, true) {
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

// instrument returns, by path, the files of a copy of the code in which any one check can be switched off.
func instrument(pkgs []*pkg) (map[string][]byte, error) {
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
				return nil, err
			}
			// From the end, and of two checks that start together the inner first.
			slices.SortFunc(list, func(a, b insertion) int { return cmp.Or(b.at-a.at, a.other-b.other) })
			for _, i := range list {
				code = slices.Insert(code, i.at, []byte(i.text)...)
			}
			files[name] = code
			files[filepath.Join(filepath.Dir(name), "mutate_switches.go")] = fmt.Appendf(nil, switches, p.name)
		}
	}
	return files, nil
}

// writeOverlay writes files to dir, and returns the file to give to go build's -overlay.
func writeOverlay(dir string, files map[string][]byte) (string, error) {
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
