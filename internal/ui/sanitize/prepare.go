package sanitize

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Changes says what [Prepare] did. None of it shows on a screen, so the author must be told.
type Changes struct {
	Removed   int  // invisible characters that were taken out
	Kept      int  // invisible characters that stay, because the writing or an emoji needs them
	Spacing   bool // inside the text, odd or spare spaces or line ends were made plain
	Respelled bool // a letter was given its usual code, such as é for an e and an accent
}

// Prepare returns a typed or pasted text as it should be posted. Two copies of a memo can look the
// same and differ in what nobody sees, which would show whose copy a post came from. So Prepare removes
// invisible characters, makes spacing plain, trims the ends, and composes accents (NFC). It leaves a
// prepared text as it is. So it does a text that is not UTF-8, for the caller to refuse.
func Prepare(text string) (string, Changes) {
	if !utf8.ValidString(text) {
		return text, Changes{}
	}
	// A removal can bring a letter and its accent together, which can make another character needless.
	var changes Changes
	shown := text
	for before := ""; shown != before; {
		before = shown
		dropped := dropInvisible(before)
		shown = norm.NFC.String(dropped)
		changes.Respelled = changes.Respelled || shown != dropped
	}
	shown = strings.TrimFunc(shown, isSpace)
	prepared := plainSpacing(shown)
	changes.Spacing, changes.Kept = prepared != shown, countInvisible(prepared)
	changes.Removed = max(0, countInvisible(text)-changes.Kept)
	return prepared, changes
}

// isInvisible is true of Unicode's default-ignorable characters, and of controls other than spaces.
func isInvisible(r rune) bool {
	return !isSpace(r) && (isUnsafe(r) || isJoiner(r) ||
		unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector))
}

func isSpace(r rune) bool { return unicode.IsSpace(r) || r == '\u2800' } // the blank of Braille

func countInvisible(s string) (n int) {
	for _, r := range s {
		if isInvisible(r) {
			n++
		}
	}
	return n
}

func plainSpacing(s string) string {
	s = strings.Map(func(r rune) rune {
		if strings.ContainsRune("\r\v\f\u0085\u2028\u2029", r) {
			return '\n'
		}
		return r
	}, strings.ReplaceAll(s, "\r\n", "\n"))
	lines := strings.Split(s, "\n")
	for i, line := range lines {
		lines[i] = strings.Join(strings.FieldsFunc(line, isSpace), " ")
	}
	return strings.Join(lines, "\n")
}

// dropInvisible keeps an invisible character only where it can change how its neighbours look.
func dropInvisible(s string) string {
	rightToLeft := strings.ContainsFunc(s, isRightToLeft)
	var out []byte
	for s != "" {
		r, size := utf8.DecodeRuneInString(s)
		if !isInvisible(r) {
			size = max(size, flagLength(s))
			out, s = append(out, s[:size]...), s[size:]
			continue
		}
		after := strings.TrimLeftFunc(s, isInvisible)
		var kept []rune // of this run, which lies between two characters that show
		for _, r := range s[:len(s)-len(after)] {
			if (kept == nil || len(kept) == 1 && kept[0] == asEmoji && r == joiner) && isNeeded(out, r, after, rightToLeft) {
				kept = append(kept, r)
			}
		}
		out, s = append(out, string(kept)...), after
	}
	return string(out)
}
