# One liar stopped readers and mirrors for good, with a 101

**Found by** a model that wrote none of the code. One server's site answered "101 Switching Protocols", and kept the connection open.
`read` then printed nothing beside six slow honest servers. A mirror stored no more rounds, answered 503, and did not end on a signal.

**Cause.** The reader drains an error's body, and relied on the request's context to end that. After a 101, net/http hands over the connection itself, which no context ends.

**Fix.** The end of the context closes the body, whatever the status. A client's fetch of `federation.toml` had the same mistake.
The desk's webhook reads no body, and the tunnel's library gives up after 3 s.

**Cost.** None. Such a reply now takes as long as any that never comes.

**Tests.** `TestAReplyThatSwitchesProtocolsEndsLikeAnyOther` and `TestAFetchEndsInTimeAfterASwitchOfProtocols` failed before the fix.
