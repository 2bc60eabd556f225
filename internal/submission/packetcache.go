package submission

import (
	"bytes"
	"slices"
)

// cachedPrefixSizes has the lengths of the prefixes of a packet that need not be sent again, the
// longest first.
var cachedPrefixSizes = [...]int{sealedRootsSize, encapsulationSize}

// A PacketCache keeps a client from uploading its roots, or an encapsulation, twice on one
// connection (docs/protocol.md, "Short packets"). Each end has a cache, which lasts as long
// as the connection, and holds the latest packet for each server. Nothing in it is
// secret, and the other servers still get whole packets. Packets must not be changed.
type PacketCache [Servers][]byte

// Shorten returns what a client sends for a server's packet.
func (c *PacketCache) Shorten(server int, packet []byte) []byte {
	last := c[server-1]
	c[server-1] = packet
	for _, n := range cachedPrefixSizes {
		if bytes.HasPrefix(last, packet[:n]) {
			return packet[n:]
		}
	}
	return packet
}

// Restore is the inverse of Shorten. It returns nil if sent stands for no packet.
func (c *PacketCache) Restore(server int, sent []byte) []byte {
	last, repeated := c[server-1], PacketSize-len(sent)
	if repeated != 0 && (last == nil || !slices.Contains(cachedPrefixSizes[:], repeated)) {
		return nil
	}
	c[server-1] = slices.Concat(last[:repeated], sent)
	return c[server-1]
}
