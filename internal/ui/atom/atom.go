// Package atom writes the feeds of the bulletin and of a desk, as in RFC 4287.
package atom

import (
	"encoding/base64"
	"encoding/xml"
	"time"
)

// ContentType is that of a feed.
const ContentType = "application/atom+xml; charset=utf-8"

// A Feed is made by [New].
type Feed struct {
	XMLName xml.Name  `xml:"http://www.w3.org/2005/Atom feed"`
	ID      string    `xml:"id"`
	Title   string    `xml:"title"`
	Updated time.Time `xml:"updated"`
	Author  string    `xml:"author>name"`
	Links   []Link    `xml:"link"`
	Entries []Entry   `xml:"entry"`
}

// A Link may be relative to the feed's address.
type Link struct {
	Rel  string `xml:"rel,attr"`
	Href string `xml:"href,attr"`
}

// An Entry is made by [Feed.Add].
type Entry struct {
	ID      string    `xml:"id"`
	Title   string    `xml:"title"`
	Updated time.Time `xml:"updated"`
	Link    Link      `xml:"link"`
	Content Content   `xml:"content"`
}

// Content is an entry's body.
type Content struct {
	Type string `xml:"type,attr"`
	HTML string `xml:",chardata"`
}

// New returns an empty feed, which is at self and stands for page.
func New(id [32]byte, title, self, page string) *Feed {
	return &Feed{
		ID: hashURI(id), Title: title, Author: "Anonymous", Updated: time.Unix(0, 0).UTC(),
		Links: []Link{{"self", self}, {"alternate", page}},
	}
}

// Add appends an entry. Its title is plain text.
func (f *Feed) Add(id [32]byte, title string, updated time.Time, page, html string) {
	f.Entries = append(f.Entries, Entry{hashURI(id), title, updated, Link{"alternate", page}, Content{"html", html}})
	if updated.After(f.Updated) {
		f.Updated = updated
	}
}

// Marshal returns the feed as a document.
func (f *Feed) Marshal() ([]byte, error) {
	b, err := xml.MarshalIndent(f, "", " ")
	return append([]byte(xml.Header), b...), err
}

// hashURI returns the RFC 6920 URI of a hash. As an identifier it is the same on
// every server, so a subscriber can move without seeing old entries again.
func hashURI(hash [32]byte) string {
	return "ni:///sha-256;" + base64.RawURLEncoding.EncodeToString(hash[:])
}
