package web

import (
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// The feed has one entry for each round with posts. An entry for each post would mean thousands
// a round. Links are relative, because a mirror does not know its own address, and the Host header
// cannot be trusted.

type atomFeed struct {
	XMLName xml.Name    `xml:"http://www.w3.org/2005/Atom feed"`
	ID      string      `xml:"id"`
	Title   string      `xml:"title"`
	Updated time.Time   `xml:"updated"`
	Author  string      `xml:"author>name"`
	Links   []atomLink  `xml:"link"`
	Entries []atomEntry `xml:"entry"`
}

type atomLink struct {
	Rel  string `xml:"rel,attr"`
	Href string `xml:"href,attr"`
}

type atomEntry struct {
	ID      string      `xml:"id"`
	Title   string      `xml:"title"`
	Updated time.Time   `xml:"updated"`
	Link    atomLink    `xml:"link"`
	Content atomContent `xml:"content"`
}

type atomContent struct {
	Type string `xml:"type,attr"`
	HTML string `xml:",chardata"`
}

// hashURI returns the RFC 6920 URI of a hash. As an identifier it is the same on
// every server, so a subscriber can move without seeing old rounds again.
func hashURI(hash [32]byte) string {
	return "ni:///sha-256;" + base64.RawURLEncoding.EncodeToString(hash[:])
}

func (s *site) feed(*http.Request) (reply, error) {
	items, _, err := s.timeline(s.archive.NextRound(), feedLimits, matchAll)
	if err != nil {
		return reply{}, err
	}
	feed := atomFeed{
		ID: hashURI(s.fed().ID()), Title: s.fed().Name, Author: "Anonymous", Updated: time.Unix(0, 0).UTC(),
		Links: []atomLink{{"self", "/feed.atom"}, {"alternate", "/"}},
	}
	for _, c := range withPosts(items) {
		var html strings.Builder
		if err := english.templates.ExecuteTemplate(&html, "entry", c); err != nil {
			return reply{}, err
		}
		feed.Entries = append(feed.Entries, atomEntry{
			ID:      hashURI(tlog.RecordHash(c.Round.Leaf(s.fed()))),
			Title:   english.Say("round", c.Number) + ": " + english.Say("site.postcount", english.formatNumber(c.Posts)),
			Updated: c.Closed,
			Link:    atomLink{"alternate", fmt.Sprintf("/round/%d", c.Number)},
			Content: atomContent{"html", html.String()},
		})
	}
	if len(feed.Entries) > 0 {
		feed.Updated = feed.Entries[0].Updated
	}
	b, err := xml.MarshalIndent(feed, "", " ")
	return reply{"application/atom+xml; charset=utf-8", "public, max-age=15", append([]byte(xml.Header), b...)}, err
}
