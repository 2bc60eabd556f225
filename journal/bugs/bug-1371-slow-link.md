# A very slow link beside two liars stops the bulletin (open)

It is the known issue `slow-link`. Found by a developer, when [a new scenario failed](../batches-tests.md). It was listed as a limit, with no proof and no test.

**How it shows.** Two liars withhold, so all five honest servers are needed. A round trip from one of those to two others takes 2.1 s. No round came out for 279 s, which was the rest of the run. Nothing wrong is published.

**Cause,** probably. A peer's report must come within 3 s, and that time includes the dial. A late report closes its connection, so the next must dial again.

**To try.** Let a dial outlast the request that began it. That changes every link between servers, and was not tried.

**Test.** `TestAVerySlowLinkBesideTwoLiarsStopsNoRound` is marked.
