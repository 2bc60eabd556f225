// Package tunnel carries a client's connection to a server inside a WebSocket, for
// browsers and for networks on which only port 443 is open (docs/protocol.md,
// "The way in by WebSocket").
//
// A tunnel is only a stream of bytes. Package wire runs its own TLS inside, so
// nothing here is trusted, and neither is any proxy on the way.
package tunnel

// Path is where a server's web port takes tunnels, below its URL.
const Path = "/socket"
