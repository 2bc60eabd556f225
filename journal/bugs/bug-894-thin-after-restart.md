# Servers that were short of CPU after a restart published a thin round

Open. Found by the drill *starve-restart*, on six cores beside work of idle priority. The machine's host took up to 22% of their time.

**How it showed.** All seven restarted, with 1.5 times their steady CPU. Two rounds aborted, and two were full but late. The next lacked 44 of 4,000 clients. No post was lost.

**What the record shows.** The 44 had all sent, and their process was never over 0.2 s late. So the clients' machine is no excuse.
That round's terms came only one period before its deadline. Its receipts took from 4.5 to 10 s, and clients made 8,683 uploads. Nobody logged that it could not take uploads.

**Cause.** One is now known, though that run's record cannot show that it was the same. We played the drill on four cores, with servers that logged what they had taken at the deadline and at the close.
Three overloaded rounds lost 44, 34 and 1 uploads that an entry had taken. At every server that number fitted among the uploads that it read only after its first step of [Closing](../../docs/protocol/round.md#closing). No request for unlogged rosters timed out.
In two of those rounds the servers then spent five seconds on the close, with those uploads in hand.

**What was tried.** A server that was swamped at the deadline repeats the first three steps after its second Vouch, and before its vote. The branch `wip-thin` has that.

| one run each, on half of the cores that the drill needs | taken, and lost from a round that was not stalled | the first three rounds after the two that stall |
| --- | --- | --- |
| as it is | 79 | 2,137 and 1,728 clients, both too few, and then stalled |
| with the repeat | 0 | 3,540, 4,000 and 4,000 clients, all published |

So it saves what a server has read late. But a thin round was still published: 460 clients had reached no server, and their own process ran up to 2.3 s late. The runs differ too much to credit the repeat with the quicker recovery.

It is not merged. Its review found it safe for secrecy and agreement, but strangers and one liar could add 2 s and T/4 to every close. It asked for a test of a late roster from two liars, and for the drills *floods* and *treason*, which there were no cores to play.

**To try.** Finish that. Those who reach no server in time need [the client's part of a late close](../late-close.md) too.

**Test.** *starve-restart* has the mark `thin-after-restart` for the rule `nobody_shut_out`. Its workload and its other rules are unchanged.
