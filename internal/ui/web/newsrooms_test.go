package web

import (
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ui/words"
)

func TestNewsroomsAreNamedAndNeverLinked(t *testing.T) {
	f := newFixture(t)
	f.publish("one")
	f.wants("/", "<bdi>Test newsroom</bdi>", "Start from a newsroom’s own address")

	fed := federation.NewDirectory(federationtest.New(federationtest.Options{}).Federation)
	f.handler = Handler(fed.Federation, f.archive, Options{Newsrooms: func() []string {
		return []string{"https://join.example.org/", `<a href="//x.example">Join`}
	}})
	f.wants("/", "!Test newsroom")
	for _, l := range words.Languages {
		card := regexp.MustCompile(`(?s)<section id="take-part".*?</section>`).FindString(f.get("/?lang=" + l.Code).Body.String())
		if !strings.Contains(card, "<bdi>https://join.example.org/</bdi>") || !strings.Contains(card, l.Say("site.newsrooms.start")) ||
			strings.Contains(card, "<a") {
			t.Errorf("in %s the site says:\n%s", l.Code, card)
		}
	}
}
