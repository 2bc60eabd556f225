package query

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// Words cuts a post, or a part of a search, into folded words. Punctuation only separates them.
//
// In a script that has no spaces, each character is a word. A search for several is then a phrase,
// which is found anywhere in a sentence, with no dictionary.
func Words(text string) []string {
	words, _ := Terms(text)
	return words
}

// Terms returns a post's [Words], and the other words by which it is to be found. Those are each form that a
// word has with an article, or with what only looks like one, and the words as they run into a sign like ㎏.
func Terms(text string) (words, others []string) {
	apart := setSignsApart(text)
	words = cut(apart)
	bare := func(word string) string {
		for rest := withoutArticle(word); rest != word; rest = withoutArticle(word) { // a noun may itself begin with those letters
			others, word = append(others, word), rest
		}
		return word
	}
	if apart != text {
		for _, word := range cut(text) {
			if !slices.Contains(words, word) {
				word = bare(word)
				others = append(others, word)
			}
		}
	}
	for i, word := range words {
		words[i] = bare(word)
	}
	return words, others
}

// setSignsApart puts spaces around each sign that folds to several letters, like ™. One that folds to a single
// letter, like Ⓐ, may spell a word.
func setSignsApart(text string) string {
	var b strings.Builder
	b.Grow(len(text))
	for _, r := range text {
		if r >= utf8.RuneSelf && unicode.In(r, unicode.So, unicode.Sc) && utf8.RuneCountInString(sanitize.Fold(string(r))) > 1 {
			b.WriteString(" " + string(r) + " ")
		} else {
			b.WriteRune(r)
		}
	}
	return b.String()
}

func cut(text string) (words []string) {
	text = sanitize.Fold(text)
	start := 0
	for i, r := range text + " " {
		alone := standsAlone(r)
		if !alone && (unicode.IsLetter(r) || unicode.IsNumber(r) || unicode.IsMark(r)) {
			continue
		}
		if start < i {
			words = append(words, text[start:i])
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
			return rest
		}
	}
	return word
}
