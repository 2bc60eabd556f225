//go:build !purego

package gf

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func TestStreamAgainstTheStandardLibrary(t *testing.T) {
	defer func(was bool) { useVAES = was }(useVAES)
	if !useVAES {
		t.Skip("this processor uses the standard library anyway")
	}
	for n := range 1100 {
		if n == 1099 {
			n = 2 << 20 // the counter carries twice
		}
		key := sha256.Sum256([]byte{byte(n)})
		var got [2][]byte
		for i := range got {
			got[i], useVAES = bytes.Repeat([]byte{7}, n+300), i == 0
			AddStream(got[i][1:1+n], &key)
		}
		if !bytes.Equal(got[0], got[1]) {
			t.Fatalf("they differ for %d bytes", n)
		}
	}
}
