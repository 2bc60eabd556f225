package federation

import (
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// Stored ledgers have addresses that these patterns judged, so the grammar must never change.
func TestTheGrammarOfAddresses(t *testing.T) {
	const host, port = `(?:[A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\])`, `:([1-9][0-9]{0,4})`
	schemes := []string{"", "", "http://", "https://", "ftp://", "http:/"}
	pieces := []string{"a", "wall.Example-1_z", "[::F.1]", "[", "]", "g", ":", ":0", ":80", ":65535", ":65536", "0", "7", "+", "_", "/", "/~x", "://", " ", "\n", "é", "\xff"}
	for pattern, wellFormed := range map[*regexp.Regexp]func(string) bool{
		regexp.MustCompile(`^` + host + port + `$`):                                          wellFormedAddress,
		regexp.MustCompile(`^https?://` + host + `(?:` + port + `)?(?:/[A-Za-z0-9._~-]+)*$`): wellFormedURL,
	} {
		random, good := rand.New(rand.NewPCG(1, 2)), 0
		for range 200_000 {
			s := schemes[random.IntN(len(schemes))]
			for range random.IntN(6) {
				s += pieces[random.IntN(len(pieces))]
			}
			want := false
			if match := pattern.FindStringSubmatch(s); match != nil {
				number, _ := strconv.Atoi(match[1])
				want = number < 1<<16
				good++
			}
			if wellFormed(s) != want {
				t.Fatalf("%q: want %v, as %v has it", s, want, pattern)
			}
		}
		if good < 500 {
			t.Errorf("only %d texts matched %v", good, pattern)
		}
	}
}

func TestTheLongestURL(t *testing.T) {
	longest := "http://" + strings.Repeat("a", MaxAddress-len("http://"))
	if checkURL(longest) != nil || checkURL(longest+"a") == nil {
		t.Errorf("the longest URL is not of %d bytes", MaxAddress)
	}
}
