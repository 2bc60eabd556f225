package cli

import (
	"io"
	"strings"
	"testing"
)

func TestEditingALine(t *testing.T) {
	for keys, want := range map[string]string{
		"café\x7f\be\r": "cae\n", "one two \x17\r": "one \n", "one\rtwo\x15\x7f": "one\n", "a\x1b[D\x1bOA\x1b[3~b\x1bc\r": "abc\n",
		"a\r\n\r\nb\n": "a\n\nb\n", "\x1b[200~a\tb\x15\x7f\x1b[201~\r": "a\tb\n", "a\x04\x1b\r": "a\n",
		strings.Repeat("x", 2*maxInput) + "\r\r": strings.Repeat("x", maxInput+1) + "\n",
	} {
		e := editor{echo: io.Discard}
		if io.WriteString(&e, keys); string(e.text) != want || !e.complete() || e.stopped {
			t.Errorf("%.40q gives %.40q", keys, e.text)
		}
	}
}
