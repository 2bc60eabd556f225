package submission

import (
	"bytes"
	"slices"
)

// ShortPacketSize is the length of a packet without its encapsulation.
const ShortPacketSize = PacketSize - encapsulationSize

// Repeats keeps a client from uploading an encapsulation twice on one connection
// (docs/protocol.md, "Short packets"). Each end has one, which lasts as long as the
// connection, and holds the latest encapsulation for each server. Nothing in it
// is secret, and the other servers still get whole packets.
type Repeats [Servers][]byte

// Shorten returns what a client sends for a server's packet.
func (r *Repeats) Shorten(server int, packet []byte) []byte {
	if bytes.Equal(r[server-1], packet[:encapsulationSize]) {
		return packet[encapsulationSize:]
	}
	r[server-1] = slices.Clone(packet[:encapsulationSize])
	return packet
}

// Restore is the inverse of Shorten. It returns nil if sent stands for no packet.
func (r *Repeats) Restore(server int, sent []byte) []byte {
	switch {
	case len(sent) == PacketSize:
		r[server-1] = slices.Clone(sent[:encapsulationSize])
		return sent
	case len(sent) == ShortPacketSize && r[server-1] != nil:
		return slices.Concat(r[server-1], sent)
	}
	return nil
}
