// Package textfile reads text as an editor saved it: in UTF-8, or as its byte-order mark says.
package textfile

import (
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Reader passes on r in UTF-8, without the mark. Input that has no mark is not changed.
func Reader(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

// Decode is [Reader] for a whole file.
func Decode(file []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // these decoders refuse nothing
	return text
}
