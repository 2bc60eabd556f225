package words

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryLanguageHasEverySentence(t *testing.T) {
	blanks := func(s string) []string {
		return slices.Sorted(slices.Values(regexp.MustCompile(`\{\d\}`).FindAllString(s, -1)))
	}
	original := Languages[0].Words
	for _, l := range Languages {
		for name, sentence := range original {
			if !strings.HasSuffix(name, ".one") && (l.Words[name] == "" || !slices.Equal(blanks(sentence), blanks(l.Words[name]))) {
				t.Errorf("%s: %s is missing, or has other blanks: %q", l.Code, name, l.Words[name])
			}
		}
		for name := range l.Words {
			if original[strings.TrimSuffix(name, ".one")] == "" {
				t.Errorf("%s: %s is not in the original", l.Code, name)
			}
		}
	}
}

func TestEverySentenceThatIsNamedExists(t *testing.T) {
	named := regexp.MustCompile(`(?:say[ (=])"([a-z.]+)"|"(site\.[a-z.]+)"`)
	for _, path := range []string{"page/page.html", "page/page.js", "web/assets/pages.html", "web/pages.go", "web/web.go", "web/api.go", "web/feed.go"} {
		file, _ := os.ReadFile("../" + path)
		names := named.FindAllStringSubmatch(string(file), -1)
		if len(names) == 0 {
			t.Errorf("%s names no sentence", path)
		}
		for _, m := range names {
			if Languages[0].Words[m[1]+m[2]] == "" {
				t.Errorf("%s: there is no sentence %s", path, m[0])
			}
		}
	}
}
