# A client that holds on to three servers can be kept out of a round

**How it showed.** A tester read [the fix for overload](bug-660-short-of-cpu.md), and then played one real client against scripted servers.
Three of them said that they had its claim, and dropped it. After good rounds the client asked the other four, and was admitted. After slow rounds it asked nobody else, and missed the round.

**The cause.** After a deadline without receipts, a client stops once three servers say that they have its claim. One of those is honest, but it may have been cut off from its peers
a few seconds before, and not know yet. One slow round puts the whole crowd in that state, and a censor that has the first turn keeps a client in it for 20 periods.

| option | cost, by reading |
| --- | --- |
| near the deadline, ask a fourth server all the same | one more connection for each client, while servers are slow |
| stop only after four servers have said so | the same, and sooner |

**The fix.** The first option. The client holds four connections, so that the fourth costs one handshake, and not one in each round.

**The test.** `TestTwoCensorsAndAFailingServerKeepNoClientOut`.
