package sanitize

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

var cases = map[string]string{
	"plain <b>&":               "plain <b>&",
	"\x1b[2Jgone":              "<U+001B>[2Jgone",
	"\u009b31m\x7f":            "<U+009B>31m<U+007F>",
	"a\r\nRound 9:\tb":         "a<U+000D>↵Round 9: b",
	"\u202egpj.exe\u2066":      "<U+202E>gpj.exe<U+2066>",
	"a\u200bb\u2028\U000e0041": "a<U+200B>b<U+2028><U+E0041>",
	"\uffff":                   "<U+FFFF>",
	"e\u0301\u0301\u200d\u0301\u0301\u0301x\u0301": "e\u0301\u0301\u200d\u0301\u0301<U+0301>x\u0301",
}

// Real writing must come through untouched.
var writing = []string{"می\u200cخواهم", "שָׁלוֹם", "Việt Nam", "བསྒྲུབས", "क्\u200dष", "👩\u200d👩\u200d👧 ❤\ufe0f", "新聞"}

func TestText(t *testing.T) {
	for in, want := range cases {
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
	for in := range cases {
		f.Add(in)
	}
	f.Fuzz(func(t *testing.T, s string) {
		encoded, _ := json.Marshal(s)
		for _, out := range []string{Text(s), string(JSON(encoded))} {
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
