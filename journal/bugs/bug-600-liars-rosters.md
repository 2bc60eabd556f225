# Bug 600: three things that a liar could do with its rosters

All three were found by reading the code of batches as a liar would. Each was then shown at one server, or in the ledger. None was played in a drill, and the sizes are worked out from the quotas.

## One liar stopped the bulletin

At the deadline a server submits each peer's unlogged rosters, and later waits, without a limit, until the ledger has no more use for them. But the log drops a statement that the ledger refuses, and the ledger can change its mind:
a quota refills, or a number gets a member. So a liar sent a roster that was refused when it was submitted, and wanted two seconds later. Every honest server then waited for a statement that no log had, and none voted.

| option | |
| --- | --- |
| Limit the wait | Censors beside a dead server could then keep out an honest entry's roster, which the wait is there to prevent |
| Check each roster as it comes | The log checks a moment later, and again every eight blocks. A liar can aim at the gap |
| **Submit again what is still awaited, once a second** | Chosen. It does not matter why the log dropped it. The log ignores a statement that it still has |

**Cost.** The liar can add a second or so to the close. **Test.** `TestTrapARosterThatTheLogDroppedDoesNotHoldARoundOpen`.

## With whole tables, liars used up an honest server's answers

A server answered a batch again one second after each fragment that came late. The quota has room for three answers to a roster, and 64 KiB more. A liar could put its members at the end of a padded batch, so that each answer
cost 164 bytes, and send one fragment a second. About 400 members at two liars used up the quota. The server's later passes were refused while it still vouched, so the liars chose who got five.

A larger quota would let liars fill the log. Now only a batch's first answer may be partial. So before the deadline's flush there are three at most: that one, one without the entry's packets, and one with them. Repaired roots can still add one.

**Cost.** In a batch that takes over a second, the later items wait for the last, or for the deadline. **Test.** `TestTrapDrippedBodiesDoNotUseUpAServersAnswers`.

## A liar without members made every server open 60,000 packets a round

A contribution may be named again, so all 1,024 items of a roster could be live contributions. With one wrong MAC too many they stayed pending. Each cost a signature, a packet and 1,800 hashes, and its roots went to disk.
Now only a roster's first is live, so the quota allows under 1,000 in a minute. **Test.** `TestTrapARosterHasOneLiveContribution`.
