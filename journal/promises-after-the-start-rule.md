# The independent check, after the start rule

A model that wrote none of the product played the independent check at 650f651a, which has narrow claims, with seed 2100. Each run had three cores of a busy machine.
The check records what clients send and get back while servers fail under load, and holds that record against 76 promises.

No saved post was lost or doubled, and no round forked. One promise broke: P53, which is the known `whole-jam`.

## Runs

| run | period | posts | faults of servers | broken |
| --- | --- | --- | --- | --- |
| *abyss* | 8 s | 1,193 | 19 | none |
| *stale* | 5 s | 188 | 4 | none |
| *sprint* | 5 s | 1,700 | 14 | none |
| *overdraft* | 10 s | 3,480 | 28 | none |
| *vigil* | 30 s | 7,300 | 24 | none |
| *vigil-whole* | 30 s | 1,600 | 15 | none |
| *changeover* | 8 s | 1,200 | 8 | none |
| *flooders* | 6 s | 32 | 0 | P53 |
| *beyond10* | 10 s | 10,492 | 75 | none |
| *within30* | 30 s | 9,820 | 10 | none |
| *within10* | 10 s | 5,160 | 20 | none |
| *word* | 6 s | 1,788 | 25 | none |
| all 12 | | 43,953 | 242 | |

- P53: a hundred members filled whole tables with well-formed posts. None was excluded, and some honest posts never left.
- P35 held in *abyss*, with three disks wiped or rolled back. No operator was needed. It broke there at cd2b45a.
- P28 held in *overdraft*, and P23 and P24 in *sprint*. They broke at cd2b45a. One clean run does not close `short-period`.
- In *overdraft* the drill's own verdict, which this check ignores, called one abort needless. Three servers had been wiped within 20 s beside a liar, which is beyond the budget.
- Trials before narrow claims, with seed 2000: *word* at e383c6d6, and *abyss* and *stale* at 3ffe6fde, broke nothing. *flooders* broke P53.

## Not checked

P40, P48, P64, P65, P66, P67, P68, P69. *away* and *beyond30* were not played. *deluge* published rounds of up to 2,523 posts, but was stopped before it was judged. So **widened rounds have no verdict from this check.** No commit after 650f651a was checked.

## What changed in the check

- **The word.** Its operators give it only where the guide says that nothing else ends the wait. They go by the faults and the homes' marks, so any other wait still breaks P28 or P32. Times then count from the word.
  P35 lets a server that had the word for lost votes contradict one, as the guide warns. No run needed that. In a drill the keeper gives the word, the record does not show it, and times get no allowance.
- **Kept posts.** An owner says send after a period and a half. A post that reached no server gets no `Retry` now, so P26 watches the queue for those.
- **Stale answers.** A reader of all seven had two seconds' allowance, and now has none.
- **P44** ignores a half-written file that is gone within a second. That was a race in the check.
- **Six new promises.** P71: nothing is signed before the word. P72: a restored server serves no withheld text. P73: `status` names the missing servers, and `resume` takes only the newest round.
  P74: a post is kept after 20 missed rounds, not without cause, and goes only on its owner's word. P75: no server or mirror gives a stale answer. P76: a factored round is read in full.
  P18 already says that a cancelled post never comes out.
- **Two new runs.** *word* has power cuts with servers that stay away, three lost homes, restored disks and absent clients. In *deluge*, 2,600 clients post at once, so that rounds are widened.

## What failed

The first *deluge* had only stalled rounds, before any fault, and was ended after three minutes. The check's proxy had used 254 s of kernel time and 19 s of its own, and each server had 8% of a core.
It had bound 20,490 of the 28,232 ports of its one source address. The proxy now leaves the choice of port to the connection. With the same seed and cores, the crowd was then in round 2.
