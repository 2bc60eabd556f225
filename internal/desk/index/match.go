package index

import (
	"hash/crc32"
	"strings"

	"github.com/lanternwall/lanternwall/internal/desk/query"
)

// This file turns texts and searches into FTS5's terms. Besides words there are two kinds, both
// characters for private use, which no word can hold.
const (
	everyText = "\ue000" // FTS5 can only exclude from something
	firstPair = 0xf0000
	pairs     = 1 << 16
)

// terms puts between each two words a hash of the pair. So a rare phrase of common words has a
// rare term, and a search for it need not read every post that has the words (journal/desk.md).
func terms(words []string) string {
	var b strings.Builder
	var previous uint32
	for i, word := range words {
		hash := crc32.ChecksumIEEE([]byte(word))
		if i > 0 {
			b.WriteByte(' ')
			b.WriteRune(rune(firstPair + (31*previous+hash)%pairs))
			b.WriteByte(' ')
		}
		b.WriteString(word)
		previous = hash
	}
	return b.String()
}

// document has no pairs among a text's other words, so they are in no phrase.
func document(text string) string {
	words, others := query.Terms(text)
	return everyText + " " + terms(words) + " " + strings.Join(others, " ")
}

// match writes e in FTS5's language. A word has no quotation mark, so it needs no escaping.
func match(e query.Expr) string {
	var with, without []string
	switch {
	case e.Not:
		return match(query.Expr{All: []query.Expr{e}})
	case e.Prefix:
		return `"` + e.Words[0] + `"*`
	case e.Words != nil:
		return `"` + terms(e.Words) + `"`
	case e.Any != nil:
		for _, choice := range e.Any {
			with = append(with, match(choice))
		}
		return "(" + strings.Join(with, " OR ") + ")"
	}
	for _, part := range e.All {
		if part.Not {
			part.Not = false
			without = append(without, " NOT "+match(part))
		} else {
			with = append(with, match(part))
		}
	}
	if with == nil {
		with = []string{`"` + everyText + `"`}
	}
	return "((" + strings.Join(with, " AND ") + ")" + strings.Join(without, "") + ")"
}
