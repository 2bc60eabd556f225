# Why some tests have failed now and then

Each cause was sought by reading the test, the code and the record of its failure. Each entry says what was confirmed afterwards. No limit was changed.

## Tests that time work by the wall clock

**`TestColludersCannotUseUpAnHonestEntrysForwards`.** 2,000 members make three junk uploads each, for one round and then for two. The entry forwards each to six peers, in the same process.
Eight seconds after the uploads begin, an honest client must get its receipt within 3.5 s. The test is about the budgets for failed forwards, which refill with time.
But up to 72,000 forwards must also have been checked by then, and on busy cores they have not. So it cannot tell a spent budget from a want of CPU.
*Read only. Not mended.* In virtual time the budgets refill as now, and checking takes no time. The test's cluster would need the [scenarios'](scenarios.md) network. A benchmark should then keep the part about speed.

**`TestHostileLink`.** Five servers are the whole quorum, and each is sent 6 MB of statements. Every block needs all five within the log's timeouts, which begin at 200 ms and grow by 50 ms an attempt.
On starved cores, attempts fail until the timeouts have outgrown the delay, and each block starts again from the shortest. A commit is allowed 90 s. [That was measured](testing.md): four blocks in 90 s, at a load of over 100.
*Not repeated. Not mended,* since a longer limit would weaken it. The remedy is virtual time again. The log has its own `Dial` and `Serve`, so only the tests' cluster must change.

## Drills

**_floods_ has a limit that leaves no room.** It allows 2/7 of 300 clients, or 85, to miss a round: those whose entry is one of the two flooders.
But each client draws its entry at random. So 85.7 is the *mean* of their number, with a deviation of 7.8. Whenever each of them loses one round, as the test's comment allows, it fails half the time.
It usually passes because only up to 40 do. [On busy cores 86 did](bugs/bug-25-checker-allowances.md).
*Read only. Not mended.* The right rule is for each client: it may miss one round, if its entry flooded. The swarm does not record entries yet. A larger number would only be weaker.

**_starved_ and `no_thin_round`: the checker demands more than the protocol gives.** The checker wants three quarters of *all* clients in a published round. The protocol differs in three ways:

- It compares with the *usual* crowd, which is the fifth largest of the last 20. That can be less than all.
- It aborts for a fallen crowd at most three times in 21 rounds. The drill squeezes its clients for exactly three. One more, from an earlier squeeze or a slow recovery, is published thin.
- It cannot tell a client that is short of CPU from one that has left.

*Read only; no such failure is on record. Not mended.* It is the known issue `slow-clients`. The 4,000 clients of one process also [run out of files](bugs/bug-26-collapse.md), which real ones would not.

**_deadlock_ (`long-silence`).** The log stood still for 8 s, though two liars can cost it only about 4 s. So honest attempts failed too. Each needs all five honest servers within a timeout that is only 50 ms longer than the drill's round trip at first.
We tried to repeat that in virtual time, with the drill's three pairs of obstructors and its round trip of 150 ms, for three minutes each. The status of one server was read ten times a second.

| each server's links also stop, about once a second, for up to | blocks | the longest gap |
| --- | --- | --- |
| never | 279 | 3.4 s |
| 150 ms | 230 | 3.7 s |
| 400 ms | 189 | 3.2 s |

So neither the liars' moves nor such delays did it, in some 700 blocks. Virtual time leaves out the time that computing and syncing take. A server syncs each vote before it sends it, and CI's drills share one disk.
A disk that stalls for seconds would silence the log with no want of CPU, which is what the record showed. *That is a guess. Not repeated, and not mended.* A drill should record its longest sync.

**_amnesia_, _cabal_, _hearsay_ and _unveiling_** have periods of 4 to 6 s, and [failed on shared cores](../drill/workloads/README.md). At such a period a client's three turns do not fit, so a pause of two seconds costs it the round.
Only for *cabal* is want of CPU shown: it passed on 24 free cores. *Hearsay* failed within three seconds of *unveiling*, whose clients were then measured 2.4 s late. That fits 16 clients being left out with no faulty server.
*Not replayed,* for lack of free cores. The scenarios have liars, restarts and lost disks at 30 s and leave nobody out, but with 20 clients that shows little about these runs.

## Failed once, and changed then

| test | cause | confirmed |
| --- | --- | --- |
| `TestInBrowsers` | [It demanded a script's reply from a page that had left](bugs/bug-296-reply-from-a-page-that-left.md). A later case, in which a reopened tab had to cancel before its time ran out, now has a test with a period of an hour | from the error's text; the race was not repeated |
| `TestWithRealServers` | [It took a post that the client had recognised for a repeated one](bugs/bug-259-restored-folder-test.md) | then, in 151 runs. `TestRestoredFoldersRepeatNoPost` now judges the same by the bulletin |
| `TestAServerThatAwaitsARoundCanVote` | [Its peers' reports went stale between a question and the vote](bugs/bug-05-stale-answers.md) | then, by stopping the process |
| `TestALostSeed`, `TestFalseHashesAndALostKey` | [One unanswered question ended `vote void`](bugs/bug-48-vote-void-failure.md), at a load of 115 | only that this gives the same error. It has not come again, and nothing is left to mark |

## Marks that hide failures

`TestSprint` and `TestAPortFullOfUnreadRepliesKeepsTheWebInItsBudget` are not flaky tests, but tests of open bugs. The first has a period that no real federation can choose.
The second misses its budget of 100 MB [because connections take 66 MB before any reply](bugs/bug-95-web-memory.md). It reads the peak of resident memory, which varies with the moment of each collection.

Nine drills have a mark for `nobody_shut_out` because of their short period. The faults of seven are now also played at 30 s with no mark, as [scenarios](scenarios.md). *Floods* and *exhaust* need real time.
