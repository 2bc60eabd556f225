//go:build !packaged

package browser

var packagedBrotli, packagedGlue []byte
