// Package tunnel carries a client's connection to a server through the server's web port
// (docs/protocol/links.md, "The way in by WebSocket" and "The way in for browsers"). A program uses a
// WebSocket, on networks where only port 443 is open. A browser uses plain requests.
//
// A tunnel is only a stream of bytes. Package wire runs its own TLS inside, so
// nothing here is trusted, and neither is any proxy on the way.
package tunnel

// Path is where a server's web port takes tunnels, below its URL.
const Path = "/socket"

// A browser's tunnel has a name of nameSize characters. Each request brings it maxBody bytes at most.
const nameSize, maxBody = 26, 64 << 10
