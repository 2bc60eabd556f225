// Package words has what the client's page and the bulletin's site say, in each language.
//
// A language is one file, with a line "name = sentence" for each sentence. {0} and {1}
// stand for what is filled in. A name that ends in ".one" is used when {0} is 1; languages
// with more plurals than that are worded so as to need none.
package words

import (
	"embed"
	"encoding/json"
	"fmt"
	"strings"
)

//go:embed *.txt
var files embed.FS

// A Language is one translation.
type Language struct {
	Code    string            `json:"code"`
	Name    string            `json:"name"`    // in the language itself
	Dir     string            `json:"dir"`     // ltr or rtl
	Checked bool              `json:"checked"` // by a native speaker; if not, every page says so
	Words   map[string]string `json:"words"`
}

// Languages lists every translation. The first is the original.
var Languages = []*Language{
	load("en", "English", "ltr", true),
	load("es", "Español", "ltr", false),
	load("fr", "Français", "ltr", false),
	load("ru", "Русский", "ltr", false),
	load("ar", "العربية", "rtl", false),
}

func load(code, name, dir string, checked bool) *Language {
	l := &Language{code, name, dir, checked, map[string]string{}}
	file, _ := files.ReadFile(code + ".txt") // a missing file fails the tests
	for line := range strings.Lines(string(file)) {
		if name, sentence, ok := strings.Cut(strings.TrimSpace(line), " = "); ok {
			l.Words[name] = sentence
		}
	}
	return l
}

// Say returns the sentence with that name, filled in.
func (l *Language) Say(name string, values ...any) string {
	sentence := l.Words[name]
	if one, ok := l.Words[name+".one"]; ok && len(values) > 0 && fmt.Sprint(values[0]) == "1" {
		sentence = one
	}
	var pairs []string
	for i, v := range values {
		pairs = append(pairs, fmt.Sprintf("{%d}", i), fmt.Sprint(v))
	}
	return strings.NewReplacer(pairs...).Replace(sentence)
}

// Script returns the languages as JavaScript, without the sentences that only the site has.
func Script() []byte {
	var all []Language
	for _, l := range Languages {
		page := Language{l.Code, l.Name, l.Dir, l.Checked, map[string]string{}}
		for name, sentence := range l.Words {
			if !strings.HasPrefix(name, "site.") {
				page.Words[name] = sentence
			}
		}
		all = append(all, page)
	}
	encoded, _ := json.Marshal(all) // which cannot fail for strings
	return fmt.Appendf(nil, "globalThis.lanternwallLanguages = %s;\n", encoded)
}
