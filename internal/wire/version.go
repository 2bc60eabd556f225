package wire

import (
	"errors"
	"strings"
)

// Version begins the name of every link's protocol. It must change whenever a program would
// disagree with the last release about a rule or a message. It is no part of anything that is
// signed or stored.
const Version = "lanternwall/6"

// fallbackVersion is the first version's name. Both sides of a link offer it last, and hang up if
// it is the only one that they share. The handshake has then proved who runs another version. A
// TLS alert would not, because anyone on the path can forge one.
const fallbackVersion = "lanternwall/1"

// ErrOtherVersion is returned by a handshake if the other side has proved its key, but does not
// speak [Version].
var ErrOtherVersion = errors.New("the other side runs another version of Lanternwall's protocol than " + Version)

// withFallbacks returns the protocols, and then their fallbacks. The log has none, or a server of
// the first version would take each attempt for a new link.
func withFallbacks(protocols ...Protocol) []Protocol {
	var fallbacks []Protocol
	for _, p := range protocols {
		if purpose := strings.TrimPrefix(string(p), Version); !strings.HasPrefix(purpose, " log ") {
			fallbacks = append(fallbacks, Protocol(fallbackVersion+purpose))
		}
	}
	return append(protocols, fallbacks...)
}

func (p Protocol) isFallback() bool {
	version, _, _ := strings.Cut(string(p), " ")
	return version == fallbackVersion
}
