package sanitize

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Fold gives one spelling to all the ways in which people write a word, for a search. Fold both the
// query and the text. It ignores case, accents, the points of Arabic and Hebrew, the forms of hamza,
// of quotes and of dashes, and whatever is invisible. The vowel signs of other scripts count.
//
// It does Unicode's full case folding without the tables of x/text/cases, which a browser would have
// to download. A test compares the two.
func Fold(s string) string {
	folded := common()
	var b strings.Builder
	b.Grow(len(s))
	for _, r := range s {
		if int(r) < len(folded) {
			b.WriteString(folded[r])
		} else {
			foldRune(&b, r)
		}
	}
	s = b.String()
	for _, spelling := range hamzas {
		s = strings.ReplaceAll(s, spelling[0], spelling[1])
	}
	return norm.NFC.String(s) // so that a syllable of Korean is not found inside a longer one
}

const hamza, hamzaAbove, waw, yeh = "\u0621", "\u0654", "\u0648", "\u064a"

// A hamza is dropped and its seat is kept, as people do in haste. Before a waw, custom differs on the seat.
var hamzas = [][2]string{{yeh + hamzaAbove + waw, waw + waw}, {hamza + waw, waw + waw}, {hamzaAbove, ""}, {hamza, ""}}

// common has the characters of one and two bytes, folded. A search folds 50,000 posts.
var common = sync.OnceValue(func() []string {
	folded := make([]string, 0x800)
	for r := range folded {
		var b strings.Builder
		foldRune(&b, rune(r))
		folded[r] = b.String()
	}
	return folded
})

func foldRune(b *strings.Builder, r rune) {
	parts := norm.NFKD.PropertiesString(string(r)).Decomposition()
	// A sign for a whole phrase stays one sign, or a post of them would cost a search ten times as much.
	if _, listed := plainer[r]; listed || parts == nil || utf8.RuneCount(parts) > 4 {
		parts = []byte(string(r))
	}
	for _, r := range string(parts) {
		r = unicode.ToLower(unicode.ToUpper(r)) // lower case alone keeps ς apart from σ, and ı from i
		if plain, ok := plainer[r]; ok {
			b.WriteString(plain)
		} else if r != '\'' && unicode.Is(unicode.Quotation_Mark, r) {
			b.WriteByte('"')
		} else if unicode.IsLetter(r) || string(r) == hamzaAbove || !isAccent(r) && (r < utf8.RuneSelf || !isInvisible(r)) {
			b.WriteRune(r)
		}
	}
}

func isAccent(r rune) bool {
	return unicode.IsMark(r) && unicode.In(r, unicode.Inherited, unicode.Hebrew, unicode.Arabic) &&
		r != '\u3099' && r != '\u309a' // these make other sounds of kana
}

// plainer has the spellings that decomposing does not give.
var plainer = map[rune]string{
	'ß': "ss", 'æ': "ae", 'œ': "oe", 'ø': "o", 'ł': "l", 'đ': "d", 'ħ': "h",
	'´': "'", '‘': "'", '’': "'", '‚': "'", '‛': "'", '‹': "'", '›': "'", 'ʼ': "'", 'ʻ': "'", '′': "'", '׳': "'",
	'״': `"`,
	'‐': "-", '‒': "-", '–': "-", '—': "-", '−': "-", '־': "-",
	'\u0671': "\u0627", '\u0649': "\u064a", '\u06cc': "\u064a", // alef wasla; the dotless and the Persian yeh
	'\u06a9': "\u0643", '\u0629': "\u0647", '\u0640': "", // the Persian kaf; teh marbuta; tatweel
}
