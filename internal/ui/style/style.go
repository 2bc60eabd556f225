// Package style holds the look that the bulletin's pages and the client's own
// page share: colours for light and dark, type, forms and lists of posts.
package style

import _ "embed"

// CSS is the style sheet. It loads nothing else, not even a font.
//
//go:embed style.css
var CSS string

// Icon is the lantern, as an SVG document.
//
//go:embed icon.svg
var Icon string
