package site

import (
	"cmp"
	"fmt"
	"html"
	"net/http"

	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/ui/atom"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

const postsPerFeed = 200

// feed has an entry for each text, so a repeat is not shown again. It has no star or note.
func (s server) feed(w http.ResponseWriter, r *http.Request) error {
	if err := s.prepareSearch(w, r); err != nil {
		return err
	}
	posts, before, err := s.findPage(r, postsPerFeed)
	if err != nil {
		return err
	}
	fed, q := s.Archive.Federation(), typed(r)
	feed := atom.New(index.KeyOf(fed.Fingerprint()+q), sanitize.Text(cmp.Or(q, "Newest posts"))+" · "+fed.Name, r.URL.RequestURI(), link("/search", "q", q))
	if before != "" {
		feed.Links = append(feed.Links, atom.Link{Rel: "next", Href: link("/feed.atom", "q", q, "before", before, "token", s.feedToken())})
	}
	for _, post := range posts {
		text := sanitize.Text(post.Text)
		content := `<p dir="auto">` + html.EscapeString(text) + "</p>"
		if post.Copies > 1 {
			content += fmt.Sprintf("<p>Posted %d times.</p>", post.Copies)
		}
		feed.Add(post.Key, text, post.Closed, proofPath(post.Place()), content)
	}
	b, err := feed.Marshal()
	w.Header().Set("Content-Type", atom.ContentType)
	w.Write(b)
	return err
}
