# A liar's rosters grew with the members, and not with the crowd

**How it showed.** `breaking` was played with 5,000,000 members and 2,900 clients. One liar named every third number, with a false dealing and no batch.
The log grew by 55 to 65 MB a round, and receipts went from 1.7 s to 10 s.

**The cause.** An entry's quota was an item for each member, up to 2²⁰.

| option | |
| --- | --- |
| follow the last round's crowd | holds back honest entries when the crowd grows tenfold, or after an abort |
| charge each item that is void or unadmitted | clients who try again make most of an honest entry's items void |
| count items against all that the round has admitted | at the peak a liar names 630,000 dealings, which is 29 MB |
| count their bytes so | chosen: by calculation 6 MB with a small crowd, 14 MB at the peak, and 29 MB only if everyone deals |

**The fix** is [the allowance](../../docs/protocol/ledger.md#admission). Its headroom of 131,072 dealings is over a fifth of 500,000, so such a crowd fits five entries before anything is admitted.
With clients who try again, an entry is held back only if more than that wait there at once.

A server takes a roster that the ledger refuses for one that is logged. So an honest one must never be refused: the entry stops short, and the allowance never falls.
A reviewer found that rosters from before a restart can land unseen. So the entry tests each block's total against the allowance before it.
I had also claimed that junk must outweigh most of the crowd. It need not, since it can come before the crowd does. It takes 131,072 keys, which is a quarter of 524,288 seats.

## Result

The drill had 2,000,000 members, 300 clients, periods of 20 s and round trips of 150 ms. One server lied for 70 s, and another was dead for 30 s of those.
One run each, on three cores of a busy machine. The old run was slow even before the fault, so the times prove little. "After" has [the fix to relays](bug-720-slow-large-block.md) too.

| in the 100 s from the first lie | before | after |
| --- | --- | --- |
| an honest server took in | 870 to 990 MB | 210 to 235 MB |
| the log on its disk | 127 MB, and growing | 77 MB |
| rounds aborted | 3 | 0 |
| the dead server served after | 30 s | 15 s |

So the log still took about 24 MB a round, where the ledger kept 6. My reading is that the pools check a liar's rosters before the first are logged, and then propose them all.
Checking them again before a proposal would cut that, for this liar. It was not built.

## What a byte of the log cost

These are from that run's samples of three honest servers.

- **The wire: five or six copies.** One is the statement and one the proposal. The rest fits [needless relays](bug-720-slow-large-block.md), since blocks took about 2 s.
- **The disk: three copies,** 140 to 215 MB a round. They are the segment, and the locked block in both records of votes. Each is needed. The first report said 1 GB a round, and 2 GB of memory.
  The samples do not bear that out: honest servers had 1.2 GB, and the liar itself had 2.
- **Catching up did not fail.** The server fetched 200 MB in 30 s, one block at a time, while the log grew by 2 MB/s. It says "cannot catch up" after 20 s, whether or not it gains. Both are unchanged.

## What is left

- No rule of the ledger bounds the log's bytes. A liar can fill its own blocks. It can also send statements that are each valid alone, and honest proposers carry those at up to 2 MB/s at scale 4.
  The allowance bounds what the ledger keeps, and what servers then ask for and scan.
- A liar can still spend its quota on about 19,000 rosters of one item.
- Two censors beside a dead server can abort a round in which over 131,072 deal, by passing none of them. Before, those were owed, and admitted at the close.

**The tests.** `TestTrapALiarIsHeldBackAndASuddenCrowdIsNot`, `TestTheAllowanceFollowsWhatIsAdmitted`, `TestAnEntryTakesNoMoreThanTheLedgerAllows` and `TestTrapAnEntryThatWasHeldBackDoesNotVouch`.
The simulation's crowds are too small to reach the allowance.
