package sanitize

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/bidi"
)

var hostile = map[string]string{
	"plain <b>&":               "plain <b>&",
	"\x1b[2Jgone":              "<U+001B>[2Jgone",
	"\u009b31m\x7f":            "<U+009B>31m<U+007F>",
	"a\r\nRound 9:\tb":         "a<U+000D>↵Round 9: b",
	"\u202egpj.exe\u2066":      "<U+202E>gpj.exe<U+2066>",
	"a\u200bb\u2028\U000e0041": "a<U+200B>b<U+2028><U+E0041>",
	"a\u200f1 🏴\U000e0067":     "a<U+200F>1 🏴<U+E0067>",
	"א\u200f\u202e\u2067":      "א\u200f<U+202E><U+2067>",
	"\uffff":                   "<U+FFFF>",
	"e\u0301\u0301\u200d\u0301\u0301\u0301x\u0301": "e\u0301\u0301\u200d\u0301\u0301<U+0301>x\u0301",
}

// Real writing must come through untouched.
var writing = []string{
	"می\u200cخواهم", "שָׁלוֹם", "Việt Nam", "བསྒྲུབས", "क्\u200dष", "👩\u200d👩\u200d👧 ❤\ufe0f", "新聞",
	"\u200fiPhone חדש!\u200f", "שלום C++\u200e!", "\u0600١٢ مرحبا", "ه\u200d.ش", "র\u200d্যাব", "ශ්\u200dරී", "ᠭ\u180bᠠ",
	"1\ufe0f\u20e3 🏳\ufe0f\u200d🌈 👩🏽\u200d⚕\ufe0f 🙂\u200d↔\ufe0f", "🏴\U000e0067\U000e0062\U000e0077\U000e006c\U000e0073\U000e007f",
}

func TestText(t *testing.T) {
	for in, want := range hostile {
		if got := Text(in); got != want {
			t.Errorf("Text(%+q) = %+q, want %+q", in, got, want)
		}
	}
	for _, in := range writing {
		if got := Text(in); got != in {
			t.Errorf("Text(%q) = %q", in, got)
		}
	}
}

func FuzzPlain(f *testing.F) {
	for in := range hostile {
		f.Add(in)
	}
	f.Fuzz(func(t *testing.T, s string) {
		encoded, _ := json.Marshal(s)
		shown := Text(s)
		if strings.ContainsFunc(s, func(r rune) bool {
			p, _ := bidi.LookupRune(r)
			return slices.Contains([]bidi.Class{bidi.R, bidi.AL, bidi.AN}, p.Class()) && !unicode.Is(unicode.Bidi_Control, r)
		}) {
			shown = strings.NewReplacer("↵\u200e", "↵", "↵\u200f", "↵").Replace(shown)
		}
		if strings.ContainsFunc(s, isRightToLeft) {
			shown = strings.NewReplacer("\u200e", "", "\u200f", "", "\u061c", "").Replace(shown)
		}
		for _, out := range []string{shown, string(JSON(encoded))} {
			if !utf8.ValidString(out) || strings.ContainsFunc(out, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }) {
				t.Fatalf("%+q is not safe", out)
			}
		}
		var back string
		if err := json.Unmarshal(JSON(encoded), &back); err != nil || utf8.ValidString(s) && back != s {
			t.Fatalf("JSON changed %+q to %+q (%v)", s, back, err)
		}
	})
}
