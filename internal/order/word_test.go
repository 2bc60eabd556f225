package order

import "testing"

func TestAWordEndsOnlyTheHoldThatAskedForIt(t *testing.T) {
	var l Log
	if l.Resume("") == nil {
		t.Error("a word was taken with no hold")
	}
	l.word.await(HeldForMissing, true)
	if l.Resume(HeldForTrails) == nil {
		t.Error("a word was taken for another hold")
	}
	if err := l.Resume(HeldForMissing); err != nil || l.word.hold() != "" || l.word.given(HeldForTrails) {
		t.Errorf("after its word, the server is held for %q: %v", l.word.hold(), err)
	}
}
