# A timer let old disks begin a second bulletin

Mended. No time lets a starting server sign. This closes what [bug 2](bug-02-second-history.md), [bug 33](bug-33-two-disks.md) and [bug 54](bug-54-snapshot-of-a-fork.md) left open.
The price is [bug 55](bug-55-late-after-power-cut.md)'s wait, which now has no end of its own.

## How it showed

Three marked bugs: `machines-rolled-back`, `five-homes-lost` and `forgotten-fork`. In each, servers held the same bytes as in a harmless story, and went on.

## Cause

Bugs 2 and 55 prove that no rule gives both one bulletin and a timely start. We had chosen a wait of four periods, which gave neither.

## Fix

A starting server needs evidence that no old disk can bring back: three peers that take part, a report from all six, or its operator's word.
The word is `lanternwall resume ROUND`. It is signed with the server's key, on a token that is new for each run, and kept only in memory.

Four other ways round the wait are closed.

1. The noted tip rises until the rule holds. Before, a late peer's old but higher block counted as progress, and skipped every rule.
2. Only a process that was free to sign in an earlier era skips the wait in a new one. Before, it was enough to start with an old federation file and hear of the new era.
3. A lost server without a mark needs three sound peers or the word, even with all seven heard. Blocks that it fetches give it no mark, or a restart would have released it.
4. A snapshot that under three trails lead to needs the word. A server first tries blocks, which prove themselves. A rebuilt server fetches the trail, so that rebuilds do not use up those who remember.

## Options

| option | why not |
| --- | --- |
| A longer timer | Any length fails when the true log stays away for longer. |
| Keep the timer at a founding, as a first trial did | A copy of a home from before its first start has the permit. Five such copies, beside two servers that are down, would sign round 0 again. All seven operators have just met, so a founding without one asks three of them for `resume none`. |
| Print the whole command in `status` | It would be pasted, and the server would check its own number against itself. |
| Send the operator to a mirror's front page | That was the first advice. A mirror answers 503 there while no server can confirm it, which is just this case. `read --from` works. |
| Take the word without a signature | Any web page in the operator's browser can post to a port on loopback. |
| Let the word override a mark | A mark proves that a later block was decided. |
| Guard every ledger alike | `TestTheLogComesBackFromOneDisk` failed. Two empty servers first fetched the log of a peer that had been away, and then asked for the word to leave it. A ledger that was only fetched since the start now needs none. |
| Take a trail from one peer | A liar could then make honest servers vouch for a false past, or stop a true server. |

## Cost

- If under three servers go on running and one stays away, rounds wait for it or for three operators. One silent liar can force that after a power cut.
- A server that comes back without its home waits, unless three peers have kept their logs.
- A server reads its whole trail once after each start and each fetched snapshot, in the background. For a gap it asks each peer for 16 bytes a block, since stretches overlap by half. That is up to 134 MB a peer, by calculation.
  A gap that nobody can fill is asked for again at each start.

## What stays open

The word covers published rounds only. A missing server may hold receipts or enrolments from after the newest round.
Five whole machines that go back together, beside two that were away since then, hear all seven and go on. So does one such machine beside two liars. Only a client that shows a later round holds them back.

## Test

`TestWhenAStartingServerMaySign` has the rule. `TestFiveSoundServersWaitForThreeOperators` and `TestSixSoundServersGoOnWithinTwoPeriodsOfTheWord` have the word.
The four ways are in `TestAnOldHigherBlockSkipsNoWait`, `TestLearningOfAnEraSkipsNoWait`, `TestFiveHomesFromBackupsFollowNoOldLog` and `TestNoSecondHistoryIsFollowedWhenNobodyRemembersTheFirst`.
`TestThreeWholeMachinesRolledBackBeginNoSecondBulletin` shows a mirror's round being refused.
