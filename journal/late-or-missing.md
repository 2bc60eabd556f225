# Late, or missing?

[`wide` had failed](full-links.md#third-attempt-a-link-that-cannot-carry-the-round-at-all) on machines of which three had slow links, and a repeat with three links
capped had a round of 32 s that nobody had explained. We had blamed the yielding of forwards to the log, and changed that. **We had blamed the wrong thing,** or at best a part of it.

## Making it happen on one machine

Each try on many machines had cost an hour of a hundred cores, so we had one run of each variant and little insight. The drill's `thin` had not shown the fault, because
it caps one server, and two slow servers are not needed. [`shaped.sh`](../drill/benchmarks/shaped.sh) gives all seven a real queue in the kernel, on one machine. With a fifth of
the crowd and a fifth of the speeds (480 Mbit/s for three servers and 760 for four, where a round needs 340), *every other round was given up*, with no fault and no attacker.
It took five minutes to find out. We should have built it first.

The three slow servers took in all that their links could carry, for whole periods: half again the size of a round, without finishing it. Five holders admit a submission, so
the first slow server to get one admits it for the other two, who then lack it. They waited 3 s, and repaired it: three fragments, over the link on which the one that they
wanted was queued. That made the next forwards later still. The 3 s were there so that liars could not put repair off for ever.

## What we tried

One run each of `wide` with 10,000 clients, most of them stopped early, two at a time on one machine. The figures are seconds from the close, for the first rounds.

| | three links at 480 | three at 330 | all at 300 |
| --- | --- | --- | --- |
| as it was (08ab344) | given up, 21, given up, 19 | | (at 400: 32, 5, given up) |
| the sender marks a forward late; no repair while three peers do (e71e045) | 1.4, 1.4, 1.5, 1.9 | given up, 6, 24, 21 | (at 400: 1.4, 1.5, 1.5) |
| and go on waiting as the queues empty one by one | | 31, 8, 14, given up | |
| and take no upload while the round before is still coming | | 32, 7, 30, 33 | |
| and read no forward of the next round until this one is added up (bc37484) | 1.4, 1.4, 1.5, 1.9 | 8, 12, 7 | 24, 18, given up |
| the same, until it is published (3d1acd1) | | | 11, 8, 4, 8 |

The last two columns are links that cannot carry a round, and are only there to show how it degrades. The last run went on to give a round up, once a server withheld and another was wiped.

**Two guesses were wrong,** the third and fourth rows. Then we printed, each second, what a slow server still lacked. Two seconds after the close it had all but 500
submissions of 10,000. Those took it 30 s more, because the next round had begun, and its uploads and forwards got nine tenths of the link. With that mended, the sums were there
in 6 s and the *shares* took 17, for the same reason. Yielding until the round is published cured that, and needed less code.

**A wiped server** threw away every forward, because it could not open the packet, and then repaired or borrowed it all. It now keeps the fragment (156a180). In the first whole
round after the wipe it took in 1.9 GB, against 2.6 (one run each, with other changes between).

## Against the old code

[`links.json`](../drill/workloads/benchmarks/links.json) on an idle machine of 32 cores, alternately, three times each:

    benchmarks/shaped.sh ./lanternwall benchmarks/links.json /tmp/links 760,480,760,760,760,480,480 4 --ready 9000

| | 2dcd052 | bb851d8 |
| --- | --- | --- |
| verdict | failed, failed, failed | passed, passed, passed |
| slowest round | 32.4 / 32.1 / 32.8 s | 1.52 / 1.50 / 1.54 s |
| last byte to receipt, p50 and p99 | 16 and 40 s, in the second run | 9.8 and 19.9 s, in each |

**The price is the receipts.** They wait for the slowest stream of the fifth server, and nothing hurries that now. On such links most come in the last seconds of the round.

## Who may say that a link is full

- *The receiver, from forwards that come after their admission.* That was our first version, and hostile clients alone can arrange it: offer to an honest entry, get admitted through another, then send the body.
- *The helper, by not lending while its own queue to the asker is long.* That needs no trust, but the pieces from the first two helpers would be sent and thrown away for want of a third. Not built.
- *Three senders, of whom one is honest.* A review showed that the honest one may be slow by its own fault, or be made so. With two liars and 240 hostile clients it made idle
  servers decline uploads, and a round take 6.6 s instead of 0.2.
- *A sender, only if its other peers are quick.* The review's own fix. It switches the rule off when all the links are thin.
- **Four senders.** That is all the honest ones when two servers are away, and to fake it takes two liars and two jammed senders. A second review did that, with 240 hostile
  clients of 270, and had an idle server decline second uploads for ten seconds. We left it: so many could probably jam all five honest entries just as well.

The review found two more faults, both in yielding. A stream stops at its first forward of the newer round, so a few clients who uploaded a round early could block the older
round's forwards behind theirs (120 of 1,000 got through); entries now take no round before its turn. And with a long period the blocked streams timed out and were dialled
again until the peer had no connections left; a yield now lasts 15 s at most.

## One rule too many

We had also made a full link a reason to decline a *second* upload, since the slow servers were the only ones still taking those. The independent check then wrote
[`backwash`](../drill/workloads/outside/backwash.json), in which two servers censor and spoil forwards, and **four clients missed a round** on links as fast as the guide asks (bb851d8; the old code left out 16). We guessed
that receipts were too late. A log of every declined offer showed otherwise: forwards were only a second or two behind, yet for twelve seconds nearly every second upload was turned away.
A client waits over four seconds before it tries again, so a delay of one is not why it is asking. A forward now carries its delay, and a server declines only for a tenth of a period (6530046).

Our own run of that left nobody out. **The independent one still left out five,** on a busier machine. And with three links at 520, one and a half times the average, it gave a
round up, which bb851d8 had not. Both looked like the price of our fixes:

- With two servers withholding, four witnesses are *all* the honest peers, and their queues do not last equally long. One slow server stopped counting its link as full
  before the close, though repairs were filling it. It took on the next round while two others stood idle, waiting for it. Repairs now keep a link full, once it has been (edd6748).
- The vote to close used the same test as second uploads, and so had stopped waiting for forwards that were a second or two late. A censored client's third upload has
  less than two seconds to spare. The vote now waits for any full link. We did not confirm that this was what befell the five.

**Neither fix made `backwash` pass.** The independent runs, one each:

| submissions that missed their round; slowest round | all links at 740 | three at 520 |
| --- | --- | --- |
| 2dcd052, before any of this | 16 | not run |
| bb851d8, three witnesses | 4 | 1,059; 4.6 s |
| 6530046, four, on a crowded machine | 5 | a round given up |
| edd6748 | 2 | 7,705; 26.7 s |

The 7,705 must include clients who were admitted and had no receipt in time: the rounds themselves were only about 3,300 short.

On links thinner than the guide asks, and against two liars, the version that could be fooled by one slow sender did much the best. We kept four witnesses, because the attack on three
works on links of any speed. 
## The link was full of copies

We had two ideas for what to try next: three witnesses to *stay* full, and less time for a client's second server. **Neither was it.** Before building them we printed, every two seconds, what each server took in.
In the last seconds of a round, up to 70% of the forwards that reached a slow server were of submissions that it already had. The clients of the two liars need their second uploads, and others send one when
a fast server's queue has emptied before the rest. Each went to all six peers, and the first copy, still in its own queue, went too.

The log already says who holds what. So an entry now looks, when a forward's turn comes, whether that peer has announced the header, and drops it if so (86ee683). A liar can switch off only its own forwards.
This needs no judgement of whether a link is full, and we should have looked for such a rule before tuning ones that do.

`backwash` with three links at 520, on 12 cores each, old and new side by side, with the cores swapped each time:

| | 071a2c1 | 678b0a7 |
| --- | --- | --- |
| verdict | failed, failed, failed | failed, failed, failed |
| submissions without a receipt in time | 477 / 3,055 / 5,273 | 98 / 726 / 87 |
| the smallest crowd, of about 9,495 | 9,291 / 8,192 / 8,259 | 9,425 / 9,410 / 9,445 |
| slowest round | 5.0 / 8.8 / 13.7 s | 4.0 / 6.5 / 3.9 s |
| a client's upload, a round | 377 / 376 / 377 KB | 375 / 381 / 384 KB |

Our other runs of that workload, with counters built in, had 1,728 such submissions before the change, and 72, 480, 41 and 270 with it and early forms of the client's change below.

**It still fails, and we do not expect to make it pass.** In its worst round the busiest server takes in 1.8 GB, which is 27 s of a 520 Mbit/s link, and the first upload comes after 3. A liar that wanted to could fill
the rest with forwards that fail their checks. The guide asks for 740.

**The cost.** In `bench`, three times each, a server's CPU went from 12.8, 12.9 and 12.9 s a round to 13.4, 13.2 and 13.3, and a client's from 8.0 to 8.3 ms. Bytes and waits were the same. Some of that 3% may come from always
running second, since a client that meets no fault does no more than before. A repeat in the other order fell on a busy host and settled nothing: 14.5 to 17.1 s for the old code, one run of which left 2,311 out, and 13.2 to 15.3 for the new.

### What lost

- **Three witnesses to decline a second upload while the link is full** (fa6d454). One run left out 183, inside the spread of the runs without it. Uploads were 6% fewer. It is easier to fake, so it went.
- **Half of the time left for the second server, even if that is under a patience** (9d08eba). It left a twice-censored client 3 s for its third server instead of 1.7. A review then gave a 512 kbit/s client *one* censor:
  its third upload began before its second had ended, they shared the line, and it missed 3 to 7 rounds in 100 where it had missed none. At a period of 5 s it also made a slow log cost a fifth more uploads.
  A client could remember how quick its uploads are, but its entry decides that, and a proxy hides it. **Two censors who use up every wait still leave the latest clients only 1.7 s.**

What stayed of that (678b0a7) costs no uploads. A client that was declined with under 4.3 s left used to wait a patience, and so never asked again; it now waits half of what is left. And it asks last those who have had its body.
The test for the first found the second: each new pass began with the liar, who took two seconds to answer.

With both changes, [the independent check](outside.md) passed `backwash` three times of three with all links at 740. So did the old server in our two runs on 16 cores, so we cannot say that the changes are why.
That check also found that [thin uplinks lose rounds to censors](../drill/workloads/outside/undertow.json), as they did before. The cure that we would try is for a client whose uploads are slow to draw its moment
from the first quarter of the period. It needs a review first, because an entry could then move one client's moments by reading slowly.

## Not built

Moving a slow server's clients to the others would take a quarter off its link. But a client that is turned away pays for a handshake each round, and two liars who also
say that they are busy could use it to make the client stop trying.
