package sanitize

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// This file says where writing needs a character that cannot be seen.

const (
	nonJoiner, joiner = '\u200c', '\u200d'
	asText, asEmoji   = '\ufe0e', '\ufe0f'
	keycap            = '\u20e3'
)

// isNeeded reports whether the invisible r does something between the texts before and after.
func isNeeded(before []byte, r rune, after string, rightToLeft bool) bool {
	last, _ := utf8.DecodeLastRune(before)
	next, _ := utf8.DecodeRuneInString(after)
	switch {
	case r == asText, r == asEmoji:
		return isPicture(last) || strings.ContainsRune("0123456789#*", last) && next == keycap
	case r == joiner && isPicture(last):
		return isPicture(next)
	case isJoiner(r):
		// As in RFC 5892: beside a virama, or where two letters would otherwise join, or not join.
		letter, _ := utf8.DecodeLastRune(bytes.TrimRightFunc(before, unicode.IsMark))
		return isVirama(last) || isVirama(next) || joinsNext(letter) && isCursive(next) == (r == nonJoiner)
	case isDirectionMark(r):
		// It places punctuation and numbers, or sets a line's direction. Between words it does nothing.
		last, _ = utf8.DecodeLastRune(bytes.TrimRightFunc(before, isGap))
		next, _ = utf8.DecodeRuneInString(strings.TrimLeftFunc(after, isGap))
		return rightToLeft && !(unicode.IsLetter(last) && unicode.IsLetter(next))
	}
	return unicode.Is(unicode.Mongolian, r) && unicode.Is(unicode.Mongolian, last) // they choose a letter's shape
}

func isGap(r rune) bool { return isSpace(r) || isInvisible(r) || unicode.IsMark(r) }

// The two joiners are invisible, but Persian, the Indic scripts and many emoji cannot be written without them.
func isJoiner(r rune) bool { return r == nonJoiner || r == joiner }

func isDirectionMark(r rune) bool { return r == '\u200e' || r == '\u200f' || r == '\u061c' }

func isRightToLeft(r rune) bool {
	return r >= 0x590 && unicode.IsLetter(r) && unicode.In(r, unicode.Hebrew, unicode.Arabic, unicode.Syriac, unicode.Thaana, unicode.Nko, unicode.Adlam)
}

func isVirama(r rune) bool { return norm.NFC.PropertiesString(string(r)).CCC() == 9 }

func isCursive(r rune) bool {
	return unicode.IsLetter(r) && unicode.In(r, unicode.Arabic, unicode.Syriac, unicode.Nko, unicode.Adlam, unicode.Mongolian)
}

// joinsNext leaves out the common letters that never join the next: hamza, and the forms of alef, dal, reh and waw.
func joinsNext(r rune) bool {
	return isCursive(r) && !strings.ContainsRune("\u0621\u0622\u0623\u0624\u0625\u0627\u0629\u062f\u0630\u0631\u0632\u0648\u0671\u0688\u0691\u0698\u06d2", r)
}

// isPicture is true of every emoji, and of some other symbols. Its range has room for emoji that are newer than Go's tables.
func isPicture(r rune) bool {
	return 0x1f000 <= r && r <= 0x1faff || strings.ContainsRune("‼⁉ℹ↔⤴⤵◻◼◽◾〰〽", r) ||
		unicode.Is(unicode.So, r) && r != utf8.RuneError && !isSpace(r)
}

// flagLength is the length of the flag of England, Scotland or Wales at the start of s, or 0.
// Nothing else is written with tags.
func flagLength(s string) int {
	const start, end = "\U0001f3f4\U000e0067\U000e0062", "\U000e007f"
	if rest, ok := strings.CutPrefix(s, start); ok {
		for _, land := range []string{"\U000e0065\U000e006e\U000e0067", "\U000e0073\U000e0063\U000e0074", "\U000e0077\U000e006c\U000e0073"} {
			if strings.HasPrefix(rest, land+end) {
				return len(start) + len(land) + len(end)
			}
		}
	}
	return 0
}
