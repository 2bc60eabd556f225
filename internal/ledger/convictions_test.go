package ledger

import (
	"reflect"
	"testing"

	"github.com/lanternwall/lanternwall/record"
)

// convicting returns a verdict on so many clients, with the highest numbers.
func convicting(clients uint32) record.Verdict {
	v := record.Verdict{Outcome: record.TooFew}
	for id := MaxClients - clients; id < MaxClients; id++ {
		v.Convicted = append(v.Convicted, id+1)
	}
	return v
}

func TestTrapAVerdictWaitsForItsOwnPieces(t *testing.T) {
	w, v := closedLedger(t), convicting(2*pieceSize+1)
	vote, pieces := NewVote(2, v)
	if _, none := NewVote(2, convicting(pieceSize)); len(pieces) != 2 || none != nil {
		t.Fatalf("%d pieces, and %d for a list that fits", len(pieces), len(none))
	}
	w.submit(pieces[0], 1)
	w.refuses(errNoEffect, pieces[0], 2)
	w.refuses(errNoEffect, Convictions{3, pieces[1].Clients}, 2)
	w.submit(Convictions{2, []uint32{1}}, 7)
	w.submit(vote, five...)
	if w.reload(); w.round(2).Agreed {
		t.Fatal("it agreed on part of a verdict")
	}
	if w.submit(pieces[1], 6); !reflect.DeepEqual(w.round(2).Verdict, &v) {
		t.Error("the verdict is not the one that five voted for")
	}
}

func TestTrapALiarsPiecesAreBounded(t *testing.T) {
	w := closedLedger(t)
	for n := range uint32(maxPieces) {
		w.submit(Convictions{2, []uint32{n}}, 7)
	}
	next := Convictions{2, []uint32{maxPieces}}
	w.refuses(errNoEffect, next, 7)
	if urgent, err := w.Check(Signed{1, next}); urgent || err != nil {
		t.Errorf("another server's piece: urgent %v, %v", urgent, err)
	}
	w.submit(Close{Round: 3}, five...)
	w.submit(VerdictVote{Round: 3, Verdict: published}, five...) // agreed, and waiting for round 2
	w.refuses(errNoEffect, Convictions{3, []uint32{1}}, 1)
}
