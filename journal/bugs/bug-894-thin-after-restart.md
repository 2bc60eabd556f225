# Servers that were short of CPU after a restart published a thin round

One cause is mended, and it stays open for another. Found by the drill *starve-restart*, on six cores beside work of idle priority. The machine's host took up to 22% of their time.

**How it showed.** All seven restarted, with 1.5 times their steady CPU. Two rounds aborted, and two were full but late. The next lacked 44 of 4,000 clients. No post was lost.

**What the record shows.** The 44 had all sent, and their process was never over 0.2 s late. So the clients' machine is no excuse.
That round's terms came only one period before its deadline. Its receipts took from 4.5 to 10 s, and clients made 8,683 uploads. Nobody logged that it could not take uploads.

**Cause.** One is now known, though that run's record cannot show that it was the same. We played the drill on four cores, with servers that logged what they had taken at the deadline and at the close.
Three overloaded rounds lost 44, 34 and 1 uploads that an entry had taken. At every server that number fitted among the uploads that it read only after its first step of [Closing](../../docs/protocol/round.md#closing). No request for unlogged rosters timed out.
In two of those rounds the servers then spent five seconds on the close, with those uploads in hand.

**Fix.** A server that was swamped at the deadline repeats the first three steps after its second Vouch, and before its vote.

| one run each, on half of the cores that the drill needs | taken, and lost from a round that was not stalled | the first three rounds after the two that stall |
| --- | --- | --- |
| as it is | 79 | 2,137 and 1,728 clients, both too few, and then stalled |
| with the repeat | 0 | 3,540, 4,000 and 4,000 clients, all published |

So it saves what a server has read late. But a thin round was still published: 460 clients had reached no server, and their own process ran up to 2.3 s late. The runs differ too much to credit the repeat with the quicker recovery.

A hostile review found the repeat safe for secrecy and agreement, but in its first form strangers and one liar could add 2 s and T/4 to every close. Now it waits only for rosters that are new, and for T/8.

**Cost.** Strangers can make a server repeat. That takes one more request to each peer, or 2 s beside a silent one. A liar with a late roster adds T/8. The slowest close does not grow, since the wait for second Vouches ends the repeat too.

**What is left.** With the fix, on seven shared cores, *floods* and *treason* passed, and *starve-restart* lost no upload that a well server was sent in time. But its first round after the two that stall had 3,910 of 4,000.
The other 90 had sent no well server an upload by the deadline. They need [the client's part of a late close](../late-close.md), which is not built.
By reading, an upload is also still lost if it is read after the repeat, or if under three servers repeat. No server says when its repeat is done, so the fifth vote can also come before a late item's fifth pass. So the mark is not narrowed.

**Tests.** `TestASwampedServerWaitsForAnUploadThatWasReadLate` failed before the fix. `TestTrapLiarsGainLittleFromTheRepeatedClose` and `TestTheRepeatDoesNotAddToTheSlowestClose` fail without its bounds.
*starve-restart* has the mark `thin-after-restart` for the rule `nobody_shut_out`. Its workload and its other rules are unchanged.
