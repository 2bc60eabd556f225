package wire

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file is how news of a changed federation travels. See "Eras" in docs/protocol/federation.md.

// A Protocol is the name that both sides must give in the TLS handshake (ALPN).
type Protocol string

// PeerProtocol returns the protocol of the servers of one era. Servers of different eras cannot
// connect to each other.
func PeerProtocol(era int) Protocol {
	if era == 0 {
		return protocol
	}
	return Protocol(fmt.Sprintf("%s era %d", protocol, era))
}

// LogProtocol returns the protocol of the links that carry one era's log. They share the peer port.
func LogProtocol(eraID [32]byte) Protocol { return Protocol(fmt.Sprintf("%s log %x", protocol, eraID)) }

// Era is a server's first message to a client, once the federation has changed.
type Era struct{ Number uint32 }

func (*Era) kind() kind                 { return 20 }
func (m *Era) serialize(c *coder.Coder) { c.Uint32(&m.Number) }

// WantFederation asks, on the client port, for the federation's file. The reply is Data if the
// server knows a later era than the one given, and otherwise Done.
type WantFederation struct{ Era uint32 }

func (*WantFederation) kind() kind                 { return 21 }
func (m *WantFederation) serialize(c *coder.Coder) { c.Uint32(&m.Era) }

// WantEraSnapshot asks a peer for the first ledger of this era. The replies are Data, to be joined.
type WantEraSnapshot struct{}

func (*WantEraSnapshot) kind() kind             { return 50 }
func (*WantEraSnapshot) serialize(*coder.Coder) {}

// maxUnsolicited is more messages than an honest server sends before it reads any.
const maxUnsolicited = 2 * federation.Size

var errNoLaterEra = errors.New("no later era is known there")

// ErrFalseFile is wrapped in the error of [FetchEra] if a file came that proves no later era. No
// honest server sends such a file.
var ErrFalseFile = errors.New("a false federation file")

// FetchEra returns the federation in a later era than known's, if whoever answers at that client
// address can prove such an era. The file carries its own signatures, so neither side authenticates
// the other. A nil dial connects directly. The messages in first are sent before the request.
func FetchEra(
	ctx context.Context, dial DialFunc, address string, known *federation.Federation, first ...Message,
) (*federation.Federation, error) {
	_, key, _ := ed25519.GenerateKey(nil) // it never fails
	dial = LimitReads(dial, 2*federation.MaxFile)
	conn, err := protocol.dial(ctx, dial, address, key, anyKey)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for _, m := range append(first, &WantFederation{Era: uint32(known.Era())}) {
		if err := conn.Send(m); err != nil {
			return nil, err
		}
	}
	for range maxUnsolicited {
		switch m, err := conn.Receive(federation.MaxFile + MaxControlMessage); m := m.(type) {
		case nil:
			return nil, err
		case *Era, *Moved, *Status, *Attested, *FrontCertificate:
		case *Data:
			next, err := laterEra(m.Bytes, known)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrFalseFile, err)
			}
			return next, nil
		default:
			return nil, errNoLaterEra
		}
	}
	return nil, errNoLaterEra
}

// laterEra verifies a federation file, and returns the federation if its era is later than known's.
func laterEra(file []byte, known *federation.Federation) (*federation.Federation, error) {
	other, err := federation.ParseCopy(file, known.ID())
	if err != nil {
		return nil, err
	}
	newest := federation.NewDirectory(known)
	if err := newest.Merge(other); err != nil {
		return nil, err
	}
	if newest.Federation().Era() == known.Era() {
		return nil, errNoLaterEra
	}
	return newest.Federation(), nil
}
