# The drill's checker passed histories that break a promise

## How it showed

The review of b1f8cdc found it. The checker passed five histories that were broken on purpose:

1. With no fault, every round lacks a quarter of its clients.
2. With no fault, a client misses three rounds in every four.
3. A saved post is dropped in silence in round 2, and an outage ends the run after round 9.
4. A running server dies of a full disk.
5. Never more than two servers are down, and a round is given up long after both are back.

Nor did any rule ask whether a server catches up before it answers.

## Cause

Each allowance was wider than its reason. The first held at any period under 30 s, and so in 32 of CI's 33 drills.

## Fix

| rule | now |
| --- | --- |
| `nobody_shut_out` | One missing client fails it, at any period. With no faulty server, so does one missing receipt. Churn is counted from the plan, and no longer to five deviations |
| `no_thin_round` | New. It is the old limit of a quarter, so that a drill with a mark is held to no less than before |
| `never_silent`, `exactly_once` | An outage at the end excuses only the rounds just before it |
| `no_crash` | A full disk excuses only a server that had to start on it |
| the rules about time | Only three faults at once earn time to recover. A third fault within 8 s of another's end is excused for those 8 s alone |
| `two_periods` | An outage starts its clock again. Before, it waived the rule for that round |
| `fresh_answers` | New. The readers keep asking each faulty server for its checkpoint. After a start it must know every round that was out before |

A drill can now have [a mark](../../docs/drill.md#known-bugs-in-drills) for one rule. No workload was changed.

## What the drills then showed

Eighteen of CI's drills, and *smoke*, were played on five cores, often beside other work. These broke `nobody_shut_out`, and no other rule of the checker:

| drill | clients that a round lacked | why |
| --- | --- | --- |
| *treason* | up to 9 of 500, in three rounds | two censors, at a period of 5 s |
| *traitors* | up to 7 of 800, in three rounds | two hostile servers, at 6 s |
| *floods* | up to 40 of 300, in both runs | two servers that flood, at 5 s |
| *sleeper* | one of 31 when a server was paused, and up to five later, in one run of two | a silent server at 4 s, and busy cores |

They were marked with `kept-out`, and are now with [`short-period`](bug-106-short-period.md). The other marks were reasoned from the workloads. *Medley* and *smoke* passed without theirs.

For ten minutes, up to four drills shared the five cores. That is far less than CI books for them.
*Attacks*, with both kinds of table, and *crashes* then collapsed, and broke many rules. *Outage* aborted a round too many, and *restart* lacked two clients in one round.
*Floods* missed 86 submissions, where its test allows 85. That was [bug 26](bug-26-collapse.md), and no mark was added for it.
With the cores to themselves, *attacks*, *crashes*, *outage* and *restart* passed.

`fresh_answers` found nothing. With the server's check for being up to date taken out, it caught both a restarted server and one on an old disk.

## The independent check

A reviewer of this fix gave 40,000 made-up histories to the old checker and the new one. The new one was looser in three ways, which are now mended:

- An outage that was over before the last round counted as cutting the run short. That waived `never_silent`.
- Any round that aborted as *too few* above the minimum crowd counted as unaudited, even with every client in it. That waived `convicts`.
- A liar counted as unable to vouch for 8 s after it turned honest. So a round of *deadlock* could stall as two liars took over from two others.

One excuse is new on purpose: a round may stall if three servers could not vouch for it, though never three at once. That is the cost of [bug 27's fix](bug-27-thin-round.md).
By their plans, no drill of CI's has such a round that was not excused before.

The reviewer also played drills, one at a time on five cores. *Deadlock* failed: two obstructing servers kept the log from deciding for 5.1 s, so a round aborted as stalled.
Three of 37 obstructed blocks lost an honest proposer's attempt as well. Why was not established. The older code passed its one run. That abort became [bug 105](bug-105-short-silence.md).

## What it still cannot see

- If a hostile server is needed for a quorum, a round may have any crowd above the minimum. No rule checks the bound on a fallen crowd.
- With churn, a stopped client that took part all the same hides one that was left out. In one round of *crashes*, two clients had no receipt, and the count could not tell whether they were in the round.
- A history does not show votes. Whether a server catches up before it votes is left to the tests of `internal/order`.
- Hostile servers and wrong clocks count among the faulty, as they do in the README. So three of them waive the rules about time.
- With whole tables, `saved_is_kept` still accepts a jammed post if the round owns to it. That is the known issue `whole-jam`.

## Cost

A drill with a mark can lose some clients without failing CI, as every drill at a short period could before.
The workloads that CI does not play have no marks, and some at short periods will now fail.

## Test

`TestNoAllowanceHidesABrokenPromise` has the five histories, each with the rule that must catch it. `TestAMarkCoversOneRuleOfOneDrill` tests the marks.

Two histories that the tests called valid were among the five, and are now refused: a client that misses three rounds with no fault, and a running server's exit on a full disk.
The made-up histories had also counted one participant too few while an attacker was still honest, which the quarter had hidden.
