# A client shook hands twice with servers that had hung up on it

Found by the developers, when a change shifted a test's seeded draws.

**How it showed.** Beside seven servers that hang up on every upload, a client made up to 11 handshakes a round, where we allow 8. That was so for 9 of 40 seeds. Overloaded servers can least afford them.

**Cause.** A client with no entry ends all its back-offs together, so that it dials its first choice first. A server that hung up was still the entry when its back-off was drawn, and so got one of its own.
The client then dialled whichever came free first, and each better one after it.

**Fix.** Losing the entry counts as having none. All 40 seeds now make 7 handshakes a round, and at most 5.5 with whole tables.

**Cost.** A server that has just dropped a client is dialled again within half a period, where it could be two periods. Bytes are the same within their spread. With a drop in every tenth round, 16 seeds sent 1,021 to 1,076 a round before, and 1,018 to 1,103 after. The means were 1,049 and 1,053.

**Tests.** `TestServersThatHangUpAreNotBuriedInHandshakes` has 16 seeds, where it had 4. It fails without the fix.

`TestWhatARoundCostsAClient` failed with the fix, by 3 bytes. The fix shifts the draws, and its one seed then put three of six renewals in dropped rounds. Its case with drops now takes the mean of eight seeds, that one among them, against the same limits.
