package query

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// Words cuts a post, or a part of a search, into folded words. Punctuation only separates them.
//
// In a script that has no spaces, each character is a word. A search for several is then a phrase,
// which is found anywhere in a sentence, with no dictionary.
func Words(text string) (words []string) {
	text = sanitize.Fold(text)
	start := 0
	for i, r := range text + " " {
		alone := standsAlone(r)
		if !alone && (unicode.IsLetter(r) || unicode.IsNumber(r) || unicode.IsMark(r)) {
			continue
		}
		if start < i {
			words = append(words, withoutArticle(text[start:i]))
		}
		if start = i + utf8.RuneLen(r); alone {
			words = append(words, text[i:start])
		}
	}
	return words
}

// standsAlone is also true of emoji and currencies, and of Korean, whose words carry their particles.
func standsAlone(r rune) bool {
	const firstThai = 0xe00
	return r == '$' || r >= utf8.RuneSelf && unicode.In(r, unicode.So, unicode.Sc) ||
		r >= firstThai && (r == 'ー' || unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul,
			unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar))
}

// withoutArticle takes off Arabic's "the", which is written as a part of its noun, and what is joined before it.
func withoutArticle(word string) string {
	for _, article := range [...]string{"ال", "وال", "بال", "كال", "فال", "لل", "ولل", "وبال"} {
		if rest, ok := strings.CutPrefix(word, article); ok && utf8.RuneCountInString(rest) >= 2 {
			return withoutArticle(rest) // a noun may itself begin with those letters
		}
	}
	return word
}
