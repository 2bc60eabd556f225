package bulletin

import (
	"crypto/ed25519"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
)

// A namedSource is a server or mirror that a Reader's owner has chosen. Nobody else is to see the Reader's
// address. So a number stands for the server that had the seat then, and not for one that takes its place.
type namedSource struct {
	server   int // zero if it was named by URL
	identity ed25519.PublicKey
	lastURL  atomic.Value
}

func nameSource(fed *federation.Federation, name string) *namedSource {
	s := new(namedSource)
	if n, _ := strconv.Atoi(name); 1 <= n && n <= federation.Size {
		s.server, s.identity, name = n, fed.Server(n).Identity, fed.Server(n).URL
	}
	s.lastURL.Store(name)
	return s
}

// url returns the source's base URL, by the newest federation file.
func (s *namedSource) url(fed *federation.Federation) string {
	if s.server != 0 && fed.Server(s.server).Identity.Equal(s.identity) {
		s.lastURL.Store(fed.Server(s.server).URL)
	}
	return strings.TrimSuffix(s.lastURL.Load().(string), "/")
}
