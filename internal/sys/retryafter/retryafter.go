// Package retryafter reads HTTP's Retry-After header.
package retryafter

import (
	"net/http"
	"strconv"
	"time"
)

// Delay returns the wait that a reply asks for. It is not positive if the reply asks for none.
func Delay(header http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, _ := http.ParseTime(header.Get("Retry-After")) // or long ago
	return time.Until(until)
}
