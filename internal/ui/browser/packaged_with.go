//go:build packaged

package browser

import _ "embed"

// The tag "packaged" lets the program serve the page without Go or the source, for 2 MB more. It is off
// because a clone lacks these files until ./pack has run. Releases set it. See journal/packaged-page.md.
var (
	//go:embed packaged/client.wasm.br
	packagedBrotli []byte
	//go:embed packaged/wasm_exec.js
	packagedGlue []byte
)
