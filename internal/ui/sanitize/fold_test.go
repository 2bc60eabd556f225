package sanitize

import (
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/cases"
)

func TestFold(t *testing.T) {
	for _, same := range [][]string{
		{"STRASSE", "Straße", "STRAẞE"}, {"député", "de\u0301pute\u0301", "DEPUTE"}, {"İzmir", "ızmır", "IZMIR"},
		{"اخفت", "أخفت", "إِخْفـت"}, {"کیف", "كيف"}, {"שָׁלוֹם", "שלום"}, {"minister's", "minister’s", "minister´s"},
		{"ﬁle", "ＦＩＬＥ", "fi\u00adl\u200be"}, {"Łódź", "lodz"}, {"ΟΔΌΣ", "οδος"}, {"می\u200cخواهم", "میخواهم"},
		{"المسؤول", "المسئول", "المسئُول", "المسوول"}, {"رؤوف", "رءوف"}, {"شيء", "شئ", "شىء"}, {"رئيس", "رييس"}, {"مؤتمر", "موتمر"},
		{"'a'", "‚a‘", "‛a’", "‹a›"}, {`"a"`, "„a“", "‟a”", "「a」", "『a』", "〝a〞", "｢a｣"},
	} {
		for _, other := range same[1:] {
			if Fold(other) != Fold(same[0]) {
				t.Errorf("%q folds to %q, but %q to %q", same[0], Fold(same[0]), other, Fold(other))
			}
		}
	}
	for query, text := range map[string]string{"कुल": "कल", "कल": "कुल", "か": "が", "하": "한", "กน": "กิน"} {
		if strings.Contains(Fold(text), Fold(query)) {
			t.Errorf("%q finds %q", query, text)
		}
	}
}

func TestFoldDoesFullCaseFolding(t *testing.T) {
	full := cases.Fold()
	for r := range rune(0x20000) {
		if s := string(r); unicode.IsGraphic(r) && Fold(s) != Fold(full.String(s)) {
			t.Errorf("%U folds to %+q, but its other case to %+q", r, Fold(s), Fold(full.String(s)))
		}
	}
}

func BenchmarkFold(b *testing.B) {
	for name, word := range map[string]string{"ascii": "Word ", "french": "député ", "arabic": "أخفت ", "longest": "\ufdfa"} {
		post := strings.Repeat(word, 160/len(word))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Fold(post)
			}
		})
	}
}
