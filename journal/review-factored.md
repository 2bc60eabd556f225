# A hostile reading of factored tables

**Result.** We found no way to link a post to its sender, convict an honest client, pass a malformed one, or publish a false table. We found
four ways to hurt progress, and closed them. Three more are now in [the threat model](../docs/threat-model.md#limits-of-progress).

The reader had written none of the code. The adversary had two servers and any clients, and the network too against safety and privacy.
The reading covered `internal/factored`, `round`, `submission`, `update`, the ledger's rounds, commitments and terms, the client's
session and outbox, and the rule for [stalls](stalls.md). It did not cover the assembly. What held was argued on paper: it is no proof.

## What did not hold

Each test failed before its fix.

| What an attacker could do | Why | The fix | Test |
| --- | --- | --- | --- |
| Fill a server's memory, with no invitation | An old round was copied for each connection, and stayed until that was read. A round of 50,000 posts is 8 MiB, and 34 connections held 272 MiB. A server takes 15,000 | At most 256 MiB may wait. The server hangs up on the largest copy, so readers go before sources | `TestClientsThatDoNotReadCannotFillTheMemory` |
| Keep returning clients waiting, with no invitation | A client that has been away must settle its last two rounds. Old rounds are prepared in turn, and 4,096 strangers could queue first | Only clients in good standing get old rounds | `TestOnlyClientsInGoodStandingAreSentOldRounds` |
| As a server, hold 128 copies of an old round | Subscribe went round the limit of four large replies | It gives nothing for a round that the ledger has dropped | `TestASubscriberIsNotSentARoundThatTheLedgerHasDropped` |
| With two servers, cancel a full round after one honest restart | A Stall waited a sixth of a period, so that the Closes would come first. But a Close waits as long for a backlog. In the test, the Stall came at 5.1 s and the Close at 5.4 s | A Stall waits for a third of a period after the deadline | `TestTrapAStallComesAfterEveryClose` |

## What held

| We tried to | What stops it |
| --- | --- |
| Pass with other picks than the tag's | (α + p)·A + s is zero as a function of α only for the named pick or none. One s serves all four lanes |
| Convict an honest client | Every opening needs five whole lists on the same quadratics. Seeds are checked by hash, and the header's hash covers its signature |
| Forge a header where a server skips the signature | The packet's key is bound to the header's hash, and only the client has the chain. Without that binding an entry could flip bits of the claim. Nor may a client's number pass to another key while a sealing key lives |
| Copy a submission, or cancel a contribution | Every stream is bound to the federation, round, client and pair |
| Use a triple, coin or veil twice, after a restart or a wipe | Triple and coin follow from the payload and k. The participants follow from the ledger and the opened tests. So a server that starts again sends the same bytes |
| Learn a check's coin before committing | A server gives no share until its own ledger has k hashes. The list only grows, and is empty for texts until the verdict |
| Have a false table accepted | It takes all seven points, or a fingerprint on points among those first k hashes |
| Leave honest servers without a table | Each without one runs the highest check. The last check holds all five honest hashes, and those that have a table help |
| Open a text early, or in an aborted round | Only the hash of the point leaves before the verdict. A stalled round's verdict is in the same view as its close, so not even its coin is opened |
| Have an honest server named | Four honest points and the true table fix the quartic. Five honest points always give the table |
| Spoil the record with odd texts | Invalid texts are left out by one rule, and equal posts are allowed |
| Overrun a size limit at the widest table | Offers, forwards, lent headers, feeds, sums and updates all allow for it |
| Lose a post, or have it appear twice | A round that may have been used is never skipped, and is settled only by a receipt or by all its digests |
| Tell a post from none by what a client does | The session is never told. The outbox and the claim have no branch or address that depends on the post |
| Sort suspects into two rounds from the entry | A retry goes in the next round only if settled before the cut-off, and the client asks two others in time |
| Recover the tag from a client | It is overwritten, with the summands. On processors without VAES the stream keys stay in freed memory, like the other AES keys that the threat model lists |
| Abort a round as stalled with two votes | Three of the first five are then honest, and vouch |
| Stop a close for good, or by restarts | A vote needs only a new block, the terms and a working disk. An idle log still makes blocks |
| Get a thin round out of an outage | When the log stops, all honest servers see a break, and two liars are one voucher short |

## What is left

- **Two servers can call for all six checks.** One share from a peer starts a check, and must, or a server without a table could be left alone.
  In one run of `BenchmarkServer` on four busy cores, with 50,000 clients, the honest path took 1.3 s at width 2,048, and six checks 2.1 s more.
  At width 16,384 it was 6.1 s and 7.3 s.
- **Enrolled clients can still queue for old rounds.** Keeping every round's brief and digests on disk would end that.
- **Short periods.** A round's terms must be out half a period before its deadline, and the verdict that fixes them may leave only one period.
  Two servers can pause the log for 4 s, both before that verdict's block and after it. At 30 s there is room for that. At 5 s there is not.
  This is on paper. The drill's liars do not time their pauses, and did not manage it.

## Drills

We played three small workloads twice. Two have a pair of servers that lie and obstruct, at periods of 4 s and 10 s. The third has the widest table,
with liars, bad clients and a wiped server.

The first time, all three failed with slow and stalled rounds, and in one of them eight posts were still waiting at the end. The machine's load was over 900.
Two of them, separate federations, lost about 18 s at the same moment, one with no fault active. The second time every promise held in all three, and no round aborted.
