package server_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Five good cosignatures satisfy a client, but the archive also wants the log
// signatures. A server must not take its refusal for a failing disk.
func TestRoundWithAFalseLogSignatureIsALie(t *testing.T) {
	g := newRig(t)
	g.stop(7)
	missed := g.finish()
	g.set(func() {
		g.bend = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Cosignature:
				return nil
			case *wire.Round:
				if from != 1 {
					return nil
				}
				round := must(record.ParseRound(m.Bytes))
				_, lines, _ := bytes.Cut(round.Checkpoint, []byte("\n\n"))
				letter := &lines[bytes.IndexByte(lines, '\n')-20]
				*letter = map[bool]byte{true: 'B', false: 'A'}[*letter == 'A']
				return &wire.Round{Bytes: round.Bytes()}
			}
			return m
		}
	})
	g.start(7)
	g.until("the liar is named", func() bool {
		if strings.Contains(g.logs[7].String(), "cannot write to disk") {
			t.Fatal("a peer made the server believe that its disk is full")
		}
		return strings.Contains(g.logs[7].String(), "liar=1")
	})
	g.set(func() { g.bend = nil })
	g.published(missed.Number, 7)
}
