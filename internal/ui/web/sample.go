package web

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// sample is [site.item], but it draws the posts by lot, and shows them in the order of the draw.
//
// The record's order is by text, so a poster can choose to be first in it. A lot is a hash of the text
// and of the round's leaf, which has a value that is drawn after the close ([record.Verdict.Sum]). So
// nobody can try texts until one wins, and every server draws the same. A text has one lot, however
// often it was posted.
func (s *site) sample(n uint64, match matcher, limit int) (timelineItem, error) {
	leaf, err := s.leaf(n)
	if err != nil {
		return timelineItem{}, err
	}
	var shown []numberedPost
	var lots [][sha256.Size]byte // of those, ascending
	seed, matched := tlog.RecordHash(leaf), 0
	hashed := slices.Clone(seed[:])
	c, err := s.scanItem(n, func(number int, post storedPost) {
		if !match(number, post.text) {
			return
		}
		matched++
		hashed = append(append(hashed[:len(seed)], post.text...), post.hash...)
		lot := sha256.Sum256(hashed)
		i, repeated := slices.BinarySearchFunc(lots, lot, func(a, b [sha256.Size]byte) int { return bytes.Compare(a[:], b[:]) })
		if kept := min(len(lots)+1, limit); i < kept && !repeated {
			lots = slices.Insert(lots, i, lot)[:kept]
			shown = slices.Insert(shown, i, numberedPost{n, number, post.forPage()})[:kept]
		}
	})
	c.Shown, c.More = shown, matched-len(shown)
	return c, err
}
