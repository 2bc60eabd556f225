package sanitize

import (
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"
)

var marked = []struct {
	text, want string
	changes    Changes
}{
	{" plain\ntext\r\n", "plain\ntext", Changes{}},
	{"Clo\u200bse t\u2060he no\u200c\u200drth si\u00adte", "Close the north site", Changes{Removed: 5}},
	{"\ufeffone\r\ntwo\rthree\u2028four", "one\ntwo\nthree\nfour", Changes{Removed: 1, Spacing: true}},
	{"a\u00a0b\u2009c\td  e \n f\u2800g", "a b c d e\nf g", Changes{Spacing: true}},
	{"a\ufe0fb\U000e0101c\u3164d\u034fe\x1b\x00", "abcde", Changes{Removed: 6}},
	{"🏴\U000e0069\U000e0064\U000e007f", "🏴", Changes{Removed: 3}},
	{"❤\ufe0f\ufe0e\ufe0f\u200d 1\ufe0f", "❤\ufe0f 1", Changes{Removed: 4, Kept: 1}},
	{"cafe\u0301", "café", Changes{Respelled: true}},
	{"cafe\u200b\u0301", "café", Changes{Removed: 1, Respelled: true}},
	{"no\u200f, \u200eright", "no, right", Changes{Removed: 2}},
	{"\u202bשל\u200fום \u200fלך!\u200f\u200e\u200f", "שלום לך!\u200f", Changes{Removed: 5, Kept: 1}},
	{"می\u200c\u200c\u200dخوا\u200cه\u200dم\u200c", "می\u200cخواهم", Changes{Removed: 5, Kept: 1}},
	{"caf\xe9\u200b", "caf\xe9\u200b", Changes{}},
}

func TestPrepareRemovesWhatNobodySees(t *testing.T) {
	for _, c := range marked {
		if got, changes := Prepare(c.text); got != c.want || changes != c.changes {
			t.Errorf("Prepare(%+q) = %+q, %+v; want %+q, %+v", c.text, got, changes, c.want, c.changes)
		}
	}
}

func TestPrepareKeepsWhatWritingNeeds(t *testing.T) {
	for _, in := range writing {
		if got, changes := Prepare(in); got != norm.NFC.String(in) || changes.Removed != 0 {
			t.Errorf("Prepare(%+q) = %+q, %+v", in, got, changes)
		}
	}
}

func TestNoInvisibleCharacterStaysInAnEnglishSentence(t *testing.T) {
	for r := range rune(0xe1000) {
		if unicode.In(r, unicode.Cc, unicode.Cf, unicode.Z, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) &&
			!unicode.Is(unicode.Prepended_Concatenation_Mark, r) {
			got, _ := Prepare(strings.Join(strings.Split("^No 1.$", ""), string(r)))
			if strings.Join(strings.FieldsFunc(got, func(r rune) bool { return r == ' ' || r == '\n' }), "") != "^No1.$" {
				t.Errorf("%U gives %+q", r, got)
			}
		}
	}
}

// What its author has confirmed must not change when it is prepared again.
func FuzzPrepare(f *testing.F) {
	for _, c := range marked {
		f.Add(c.text)
	}
	for _, in := range writing {
		f.Add(in)
	}
	f.Fuzz(func(t *testing.T, s string) {
		once, _ := Prepare(s)
		if twice, _ := Prepare(once); twice != once {
			t.Fatalf("%+q becomes %+q, and then %+q", s, once, twice)
		}
	})
}

func TestPreparingTwiceChangesNothing(t *testing.T) {
	alphabet := rapid.RuneFrom([]rune("e1! \r\n\u0301\u064e\u094d\u0dd9\u0dca\u20e3ابאकᠭ❤←\u0338🏴\u200b\u200c\u200d\u200f\ufe0f\u180b\U000e0067"))
	rapid.Check(t, func(t *rapid.T) {
		once, _ := Prepare(rapid.StringOfN(alphabet, 0, 8, -1).Draw(t, "text"))
		if twice, _ := Prepare(once); twice != once {
			t.Fatalf("%+q becomes %+q", once, twice)
		}
	})
}
