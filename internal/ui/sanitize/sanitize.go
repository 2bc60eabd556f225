// Package sanitize makes hostile text safe to show to a person, and a person's text safe to post.
// It also folds text for a search.
//
// A post can be any UTF-8. Left alone, it could move a terminal's cursor, start
// a line that passes for ours, reverse the words around it, hide a message in
// invisible characters, or pile accents over its neighbours. Markup is not this
// package's concern: html/template and encoding/xml escape that.
package sanitize

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/unicode/bidi"
)

// maxMarks is how many combining marks may follow a letter. Tibetan and
// pointed Hebrew need up to four.
const maxMarks = 4

// Text returns s as one line that shows all it holds and affects nothing
// around it. Line breaks become ↵, tabs spaces, and any other control or
// invisible character is spelled out, like <U+202E>. Joiners and flags stay. So do the marks
// of direction in right-to-left writing, which can do no more than its letters can.
func Text(s string) string {
	var b strings.Builder
	marks, flagEnd := 0, 0
	rightToLeft := strings.ContainsFunc(s, isRightToLeft)
	for i, r := range s {
		flagEnd = max(flagEnd, i+flagLength(s[i:]))
		if unicode.In(r, unicode.Mn, unicode.Me) {
			marks++
		} else if !isJoiner(r) && !isDirectionMark(r) {
			marks = 0
		}
		switch {
		case r == '\n':
			b.WriteRune(r)
		case r == '\t':
			b.WriteByte(' ')
		case i < flagEnd, rightToLeft && isDirectionMark(r):
			b.WriteRune(r)
		case isUnsafe(r), marks > maxMarks && !isJoiner(r):
			fmt.Fprintf(&b, "<U+%04X>", r)
		default:
			b.WriteRune(r)
		}
	}
	shown := b.String()
	if strings.Contains(shown, "\n") {
		shown = strings.ReplaceAll(shown, "\n", "↵"+lineStart(shown))
	}
	return shown
}

// lineStart returns the mark of a text's own direction, if some of the text runs from the right. An arrow has no
// direction, so by itself it would let the end of one line change places with the start of the next.
func lineStart(text string) string {
	mark, needed := "", false
	for _, r := range text {
		switch p, _ := bidi.LookupRune(r); p.Class() {
		case bidi.L:
			mark = cmp.Or(mark, "\u200e")
		case bidi.R, bidi.AL:
			mark, needed = cmp.Or(mark, "\u200f"), true
		case bidi.AN:
			needed = true
		}
	}
	if !needed {
		return ""
	}
	return cmp.Or(mark, "\u200e")
}

// JSON rewrites compact encoded JSON so that it is safe to print. The JSON keeps its meaning:
// dangerous characters only become \u escapes.
func JSON(encoded []byte) []byte {
	out := make([]byte, 0, len(encoded))
	for _, r := range string(encoded) {
		out = AppendJSON(out, r)
	}
	return out
}

// AppendJSON appends one character of encoded JSON, as [JSON] rewrites it.
func AppendJSON(out []byte, r rune) []byte {
	if r < 0x7f || !isUnsafe(r) {
		return utf8.AppendRune(out, r)
	}
	for _, unit := range utf16.AppendRune(nil, r) {
		out = fmt.Appendf(out, `\u%04x`, unit)
	}
	return out
}

func isUnsafe(r rune) bool {
	if r < 0x80 {
		return r < 0x20 || r == 0x7f
	}
	return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp, unicode.Noncharacter_Code_Point) &&
		!isJoiner(r) && !unicode.Is(unicode.Prepended_Concatenation_Mark, r) // Arabic's signs over numbers
}
