package server_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Five good cosignatures satisfy a client, but the archive also wants the log
// signatures. A server must not take its refusal for a failing disk.
func TestRoundWithAFalseLogSignatureIsALie(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.stop(7)
	missed := g.finishRound()
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Cosignature:
				return nil
			case *wire.Round:
				if from != 1 {
					return nil
				}
				round := must.Get(record.ParseRound(m.Bytes))
				_, lines, _ := bytes.Cut(round.Checkpoint, []byte("\n\n"))
				letter := &lines[bytes.IndexByte(lines, '\n')-20]
				*letter = map[bool]byte{true: 'B', false: 'A'}[*letter == 'A']
				return &wire.Round{Bytes: round.Bytes()}
			}
			return m
		}
	})
	g.start(7)
	g.waitUntil("the liar is named", func() bool {
		if strings.Contains(g.logs[7].String(), "cannot write to disk") {
			t.Fatal("a peer made the server believe that its disk is full")
		}
		return strings.Contains(g.logs[7].String(), "liar=1")
	})
	g.update(func() { g.intercept = nil })
	g.waitPublished(missed.Number, 7)
}

// A feed that could repeat itself would keep a core of each subscriber busy.
func TestFeedThatRepeatsItselfIsCutOff(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testFeedThatRepeatsItselfIsCutOff)
}

func testFeedThatRepeatsItselfIsCutOff(t *testing.T, g *testCluster) {
	s := g.enrol()
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Share); ok && from == 3 {
				return &wire.Share{}
			}
			return m
		}
		g.holdBack = isVote
	})
	s.save(1, s.build("heard once", nil))
	number := g.closeRound()
	g.waitUntil("it is named", func() bool { return strings.Contains(g.logs[1].String(), "about=request") })
	g.update(func() { g.holdBack = nil })
	wantPosts(t, g.waitPublished(number), "heard once")
}

func TestAFloodOfBadBatchesIsCheckedOnceForEachClient(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	s := g.enrol()
	sub := s.build("past the flood", nil)
	for i := range 200 {
		bad := *sub
		bad.MACs = submission.MACs{{byte(i)}}
		g.packAs(7, &bad)
	}
	g.waitUntil("the flood is under way", func() bool { return g.rejectedParts(1) > 0 })
	s.save(2, sub)
	wantPosts(t, g.finishRound(), "past the flood")
	if rejected := g.rejectedParts(1); rejected > 1 {
		t.Errorf("%v were checked", rejected)
	}
}
