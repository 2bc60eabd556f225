package web

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func (f *fixture) postsOfNewestRound(path string) (texts []string) {
	first, _, _ := strings.Cut(f.get(path).Body.String(), "</article>")
	for _, found := range regexp.MustCompile(`class="post" dir="auto">(.*?)<`).FindAllStringSubmatch(first, -1) {
		texts = append(texts, found[1])
	}
	return texts
}

func numbered(text string, count int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint(text, " ", i))
	}
	return texts
}

func TestNoPosterChoosesTheFrontPage(t *testing.T) {
	const rounds = 60
	f, texts := newFixture(t), append(numbered("!!!", 40), numbered("tip", 10)...)
	shown, first := map[string]int{}, map[string]bool{}
	for range rounds {
		f.publish(texts...)
		sample := f.postsOfNewestRound("/")
		first[sample[0]] = true
		for _, text := range sample {
			shown[text]++
		}
	}
	for _, text := range texts { // each has an even chance, so this fails once in 10⁹ runs
		if shown[text] < 5 || shown[text] > rounds-5 {
			t.Errorf("%q was shown in %d of %d rounds", text, shown[text], rounds)
		}
	}
	if len(first) < 15 {
		t.Errorf("only %v ever came first", first)
	}
	f.wants("/", "drawn at random", "25 more in this round")
}

// The posters know everything about a round but its sum.
func TestTheSampleFollowsFromWhatIsDrawnAfterTheClose(t *testing.T) {
	f := newFixture(t)
	sample := func(sum byte, signers ...int) []string {
		r := f.Record(numbered("tip", 20)...)
		r.Sum[0] = sum
		other := newFixtureOf(t, f.Federation)
		other.add(r, signers...)
		return other.postsOfNewestRound("/")
	}
	if one := sample(1); len(one) != 20 || slices.Equal(one, sample(2)) || !slices.Equal(one, sample(1, 3, 4, 5, 6, 7)) {
		t.Errorf("it must change with the sum, and not with the copy: %q", one)
	}
}

func TestRepeatsPushNoTipOut(t *testing.T) {
	f := newFixture(t)
	f.publish(append(slices.Repeat([]string{"!!! tip"}, feedLimits.perRound), "a real tip")...)
	for _, path := range []string{"/", "/search?q=tip", "/feed.atom"} {
		f.wants(path, "a real tip", "1,999 more")
	}
	f.wants("/search?q=real", "a real tip", "!!!! tip")
}
