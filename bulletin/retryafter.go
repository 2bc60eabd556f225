package bulletin

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/retryafter"
)

// maxPause bounds a Retry-After, so that one slip does not lose a server for good.
const maxPause = time.Hour

// A pause is a server's wish to be left alone. Until it ends, the server's refusal answers for it, at once.
// So a liar cannot hold up the requests to others.
type pause struct {
	until   time.Time
	refusal error
}

// notePause returns a server's refusal, and remembers it if it came with a Retry-After.
func (r *Reader) notePause(base string, header http.Header, refusal error) error {
	wait := min(retryafter.Delay(header), maxPause)
	if wait <= 0 {
		return refusal
	}
	refusal = fmt.Errorf("%w, and asks for a pause of %v", refusal, wait.Round(time.Second))
	r.pauses.Store(base, pause{time.Now().Add(wait), refusal})
	for base := range r.pauses.Range {
		if !slices.Contains(r.Sources(), base.(string)) { // a liar can announce any number of addresses
			r.pauses.Delete(base)
		}
	}
	return refusal
}

// paused returns the refusal of a server whose pause has not ended.
func (r *Reader) paused(base string) error {
	if p, ok := r.pauses.Load(base); ok && time.Now().Before(p.(pause).until) {
		return p.(pause).refusal
	}
	return nil
}
