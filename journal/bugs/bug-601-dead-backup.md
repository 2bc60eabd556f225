# Two censors beside a dead server kept a starting client out

**How it showed.** `TestTwoCensorsBesideADeadServerKeepNoDealerOut` failed in CI. Repeated, it failed 5 times in 69: a round was published with 19 of 20 clients.

**A wrong guess.** The test is about dealings, so we first looked at the rule on absent servers. A trace showed that the missing client had never built a claim.

**The cause.** A client that starts has no terms. If its entry sends no record, it asks two more servers, so that one of the three is honest. That one could be dead.
The client then waited half a period or more before it asked others.

| option | result |
| --- | --- |
| ask four servers | a handshake more for every client at every late record, which is when servers are busiest |
| ask others sooner | the same, and more often |
| **replace a backup whose connection fails** | costs nothing while servers answer. Each server is still tried once for each choice |

**The test.** `TestTwoCensorsBesideADeadServerKeepNoTermsFromAClient` fails without the fix every time, with a dead server and with a paused one.

**The review** found the same hole beside a server that is catching up, and says that it is stalled. That one is replaced too, unless the entry is stalled: in a general stall the whole crowd would dial all seven.
