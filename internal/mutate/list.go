//go:build unix

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A list has a line for each check: its function, when it refuses, and an
// answer, with tabs between. An answer is a test's name, with its folder first
// if that is another, or exempt and a reason, or nothing.
const (
	listHeading = "# Each check in this package, and the test that fails without it. See \"Checks\" in CONTRIBUTING.md.\n"
	exempt      = "exempt: "
)

func (p *pkg) listFile() string { return filepath.Join(p.dir, "testdata", "checks.tsv") }

func (c *check) exempt() bool { return strings.HasPrefix(c.answer, exempt) }

// readList gives each check its answer, and keeps the other lines in p.vanished.
func (p *pkg) readList() error {
	data, err := os.ReadFile(p.listFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	byKey := map[string]*check{}
	for _, c := range p.checks {
		byKey[c.key()] = c
	}
	for line := range strings.Lines(string(data)) {
		fields := append(strings.SplitN(strings.TrimSpace(line), "\t", 3), "")
		if strings.HasPrefix(line, "#") {
			continue
		} else if len(fields) < 3 {
			return fmt.Errorf("%s: this line needs a function, a check and an answer, with tabs between: %q", p.listFile(), line)
		}
		listed := &check{pkg: p, function: fields[0], text: fields[1], answer: fields[2]}
		if c := byKey[listed.key()]; c != nil {
			c.answer = listed.answer
		} else {
			p.vanished = append(p.vanished, listed)
		}
	}
	return nil
}

func (p *pkg) writeList() error {
	if len(p.checks) == 0 {
		if err := os.Remove(p.listFile()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	text := listHeading
	for _, c := range p.checks {
		text += strings.TrimSpace(c.key()+"\t"+c.answer) + "\n"
	}
	if err := os.MkdirAll(filepath.Dir(p.listFile()), 0o777); err != nil {
		return err
	}
	return os.WriteFile(p.listFile(), []byte(text), 0o666)
}

// followMoves gives a new check the answer of one that has vanished, if they
// have the same text in functions of the same name, whatever their package and
// receiver. A test is then tried again, so only an exemption is taken on trust.
func followMoves(pkgs []*pkg) {
	short := func(c *check) string { return c.function[strings.Index(c.function, ".")+1:] + "\t" + c.text }
	answers := map[string]string{}
	for _, p := range pkgs {
		for _, c := range p.vanished {
			answers[short(c)] = c.answer
		}
	}
	for _, p := range pkgs {
		for _, c := range p.checks {
			if c.answer == "" {
				c.answer = answers[short(c)]
			}
		}
	}
}
