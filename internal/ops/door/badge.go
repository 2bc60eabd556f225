package door

import (
	_ "embed"
	"html"
	"net/http"
)

// BadgeFile is where a door serves its badge as a picture.
const BadgeFile = "badge.svg"

//go:embed badge.svg
var badgePicture []byte

// Badge returns a link to the door at url, as HTML for an article. It loads nothing, so the
// door learns nothing of the article's readers, nor which article a visitor came from.
func Badge(url string) string {
	return `<a href="` + html.EscapeString(url) + `" target="_blank" rel="noreferrer" style="display:inline-block;padding:.6em 1.1em;` +
		`border:2px solid #f0b45a;border-radius:2em;background:#24201a;color:#fff;font:600 1em sans-serif;text-decoration:none">` +
		`Help hide our sources: join the crowd</a>`
}

func serveBadge(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "image/svg+xml")
	w.Header().Set("Cache-Control", "public, max-age=86400")
	w.Write(badgePicture)
}
