# Servers that were short of CPU after a restart published a thin round

Open. Found by the drill *starve-restart*, on six cores beside work of idle priority. The machine's host took up to 22% of their time.

**How it showed.** All seven restarted, with 1.5 times their steady CPU. Two rounds aborted, and two were full but late. The next lacked 44 of 4,000 clients. No post was lost.

**What the record shows.** The 44 had all sent, and their process was never over 0.2 s late. So the clients' machine is no excuse.
That round's terms came only one period before its deadline. Its receipts took from 4.5 to 10 s, and clients made 8,683 uploads. Nobody logged that it could not take uploads.

**Cause.** Not established. The record does not say when or where the 44 sent. We guess that they were still unread in a server's queue at the close, and that too few were held up for [the rule that counts those](bug-780-overloaded-fronts.md).

**To try.** Record each missing client's turns. Then have a server vote to close only once it has read all that came before the deadline. That changes who is admitted, so it needs a hostile review. No fix has been tried.

**Test.** *starve-restart* has the mark `thin-after-restart` for the rule `nobody_shut_out`. Its workload and its other rules are unchanged.
