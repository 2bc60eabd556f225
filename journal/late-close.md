# Closing a round late

**Result: do not build this as written.** [Its review](#a-hostile-review) asks for seven changes, and keeps the decline for held-up members. Nothing was built or run. D is the deadline, T the period, and C the admitted crowd.

| bug | expected |
| --- | --- |
| `feigned-queue` | mended |
| `unseen-queue` | mended for queues that drain by D + T/4 |
| `thin-after-restart` | probably mended, but its cause is unproved |
| `short-of-cpu` | eased at best |

## What is impossible

In one run, a queue keeps honest members out for over two periods. In another they are offline, and strangers and hostile members send the same packets. Callers show no key until they leave the queue, so servers see the same in both.
Within two periods they must publish the first round thin, or let attackers abort the second.

We publish. Chosen aborts narrow down a sender, and a harder flood already evades today's rule.

With 55% of the CPU, k rounds take 1.8k periods, so no rule keeps the cadence. Three rounds in ten are possible, but this design removes no handshakes. Nor can it stop repeated uploads: a slow server looks like a censor.

## The design

*Overtime* applies to factored tables, if T is at least 8 s and rounds are not long. No message, statement or file changes.

**A client** without five receipts runs its timetable on until D + T/4, the next cut-off. So it never delivers two submissions at once. The record, or *closed* from three servers, stops it sooner.
It builds nothing after D, and still begins to hold on at D. None of this reads its post.

**A server** is *strained* at D if any of these holds:

1. It is swamped, whether or not the log is slow.
2. Over C/32 held-up members are neither admitted nor taken.
3. Its entry took over 20 + C/1,000 uploads in the last T/8. That threshold is a guess.

It does the four steps of Closing as today. If it is strained, it then waits until D + T/3, and repeats steps 1 to 3. Only then does it go on to the waits before its vote.
Overtime ends early if the round closes, three decline their first Vouch, or the existing wait for second Vouches runs out. What is lacking in the repeat withdraws no Vouch.

Three strained servers keep the round open, since only four votes remain.

| rule | change |
| --- | --- |
| A client sends nothing after D | D + T/4 |
| Held-up members decline the second Vouch, and set off rule 6 | deleted for both kinds of table, with 4,096 and C/8 |
| A swamped server declines beside a slow log | it puts off that Vouch until overtime ends. It declines if the repeat is unfinished, or it was still swamped at D + T/4 |

All other rules stay. Dropping the last guard [published a thin round](bugs/bug-660-short-of-cpu.md).

**Do not put off every strained server's Vouch.** Liars could then have honest servers named absent, and abort the round. Longer waits would prevent that, but take `slow-close` from 26 s to 36.

## What attackers can do

- **Abort:** overtime adds no reason to decline, and delays only a Vouch that was a refusal. Filling seats still aborts rounds. So does a flood after a restart, or beside a slow log.
- **Thin:** overtime only admits more, and servers already take late uploads. A longer flood still keeps out clients with no honest connection. So can two censors beside two flooded servers, if the client does not ask the rest.
- **Delay:** strangers or members can add T/3 to every round, and a little for the repeat. The worst case does not grow: one liar and one member can already use up the wait that bounds overtime.

**The price.** [Bug 780](bugs/bug-780-overloaded-fronts.md) returns under lasting overload, even with no attacker. In its drill, overtime would give 210 more handshakes, for over 1,000 missing clients.
Only the rule on fallen crowds bounds that. A record that comes after D + T/2 also makes clients dial two more servers.

## Build plan

Paths omit `internal/`.

1. `client/session`, 20 minutes. Add `overtime` to `timing.go`. In `upload.go`, extend `isOver` for a built submission, and `mayBringReceipt`. Call `onMissed` once, at D. In `timetable.go`, count *closed*, and keep `timeLeft` from going negative.
   Test that a Status at D + T/8 gets the upload, that two *closed* stop nothing, and that the next upload is on time. Compare timings with a post and without.
2. `round`, 25 minutes. Count late uploads in `entry.go`. Put the signs and the repeat in `overtime.go`. In `close.go`, call it after `unvouched` is made and before the four waits, bounded by `secondOverdue`. Give `crowding` in `vouch.go` its time as an argument.
   Test that a late upload is logged before the vote, that endless uploads cannot pass the bound, and that no strained server is named.
3. `round/heldup.go`, 15 minutes, in its own commit. Delete the decline. `TestMembersWhoPretendToBeHeldUpAbortNoRound` loses its mark.
   Four tests in `heldup_test.go` demand the old rule, and their replacements need a second reader. Keep `unseen-queue` marked, on a queue that outlasts overtime.

| drills at risk | why |
| --- | --- |
| *starved, starve, starve-restart* | `nobody_shut_out`, since rounds that aborted now come out. The audit also meets the next round's uploads |
| *surge, widening, everyone* | `two_periods`, and dials for late records |
| *fronts, restart, stalls, deadlock* | a round that is final after D + T moves a later deadline by a period |

Play the first row first. If a round is thin, restore the swamped server's immediate decline.

## `lost-at-new-era`

This part [has been built](bugs/bug-906-lost-at-new-era.md).

Let the mark say "entered this era, and signed nothing". In `datadir.enterEra`, after erasing and before writing the era's file, remove `progress.votes`. Then sync a mark with the new era's ID, and a prevote at height 0 as its step.
Do both only with a valid permit, and an intact mark of an earlier era. Restored data must never lower a mark.

`loss.remembers` needs no change. It accepts that step only while no block is known. Three sound peers are still needed.

A home copied at that moment, and restored without data after a vote on block 1, can sign twice. Today's rule takes that risk at every other height. A loss before the mark is written still waits.

The marked test should pass. Also test a loss after one vote, restored data, and a crash at each write.

## The wait after a plain restart

Keep a copy of the mark in memory, with the boot ID and the order key. Use the unit's `RuntimeDirectory`, with `RuntimeDirectoryPreserve=yes`. Ignore it unless it is on tmpfs and outside the home.

Only a process that is free to sign writes it. It does so at once, and in `progress.raise`, after the mark and before a signature leaves. If that fails, it removes the copy or stops.

A start compares before it fetches anything. `start.anchored` also holds if the server is not lost, the boot, key and era match, and both parts of its mark reach the copy. Otherwise it removes the copy.
Such a server has forgotten no signature, so its restart equals a pause. Three of them release the others.

A restored memory image defeats this, as it does today's rule. So does a run elsewhere, or without that folder, followed by a rollback. Moves and restores must remove the copy.
After a reboot [no fix exists](bugs/bug-55-late-after-power-cut.md).

Test five restarts beside two silent servers. A rolled-back home, another boot ID, and a second restart while waiting must each still wait.

## A hostile review

A model read the designs and the code. It ran nothing.

### Overtime: does not hold as written

1. **Keep the swamped server's immediate decline.** A drained queue does not show that everyone got in. `askTheRest` runs once, and gives up if four servers are busy. An upload lost with its connection never goes there again. So a round that aborts today could come out without a censor's victim.
2. **Pack again for the repeat.** `serveUnlogged` packs only at a peer's first request. Behind eight unlogged rosters, late uploads stay unpacked, and the repeat misses them. Pack at the second request too.
3. **Fetch the next round's keys during overtime.** `uploader.advance` stops at the unfinished upload, and fetches none. A client that needs keys then loses its head start. Two silent liars cost it 2T/7 more, so one missed round can cause another.
4. **Bound each repeated step.** All three wait on `r.Open`, so `secondOverdue` would not end them. Also bypass each entry only once a round, as the budgets assume.
5. **Split `finish`.** Only `onMissed` belongs at D. The rest drops the submission, and may recall its post.
6. **Claim less for `unseen-queue`.** Overtime needs three strained *honest* servers. A queue in the kernel that lets nobody through sets off no sign. Only T/12 is left for clock error and transit.
7. **State the real delay.** One liar can add 2 s and T/4 to the repeat. At T = 30 s the vote comes after 19.5 s. Records are then late, and the crowd's dials can strain the next round.

**What held.** We found no lost saved post and no fork. Admissions are final, and shares still wait for a witnessed close. No new timing reads the post. Two false *closed* replies stop nobody. Vouching before overtime gets no honest server named.

### Deleting the decline: does not hold

Keep the decline, and the mark on `feigned-queue`.

- Whole tables would lose the guard and get no overtime.
- The rule on fallen crowds is no lasting bound. After three aborts `leastCrowd` returns zero, and only the minimum crowd is left. Plain overload once published 25,000 of 488,000.
- Enough members could still abort rounds, by filling seats.

Chosen aborts do break the promises, and a harder flood does evade the rule. But feigning takes over 4,096 members, and thinning takes no attacker. Delete it only when the overload drill publishes no thin round without it.

### The proof: holds for a narrower claim

- Make the second run's missing members hostile. Attackers cannot choose when honest ones go offline.
- It assumes that callers are unknown until they leave the queue. That is our choice. A cheap proof of membership in the hello could give each member a turn. Only queues before that check are beyond any rule.
- The CPU figure assumes that a round's cost is fixed. At most it shows that rounds must be late, not that they must abort.

### `lost-at-new-era`: holds, with changes

1. **Do not remove `progress.votes`.** Votes of another era already fail verification. Removal can only destroy evidence.
2. **Never overwrite a later era's mark.** With old data and an old federation file, `parseMark` ignores that mark, and `raise` replaces it. Entering the era again would then falsely record "signed nothing". Stop at an unknown era's mark, and match earlier eras by ID.
3. **Read the permit from disk.** After a crash or an upgrade, the old log is already gone.

**What held.** `remembers` refuses the new step once a block is known. A real vote replaces it before leaving. The copied home is today's risk. A server still waits if block 1 was decided without it.

### The plain restart: holds only if the key ran nowhere else

1. **A move can fork, with no rollback.** Server A moves, and its old machine stays on. Two honest servers stop then too. The log goes on. Later those two and the old A start, and reach only the liars. A's copy matches, so A and the liars release both. Five sign a second history. Today all three wait.
   Add removal to the steps for moving. A restore may not reach the old machine, so expire the copy after a minute unrefreshed, by the boot clock. That only narrows the risk.
2. **A copy ahead of the mark proves a loss.** Raise the mark to it. Removing it lets the server pass as sound.
3. **Retry a failed copy.** The engine restarts, `raise` sees an unchanged mark and returns, and the vote leaves uncopied.

**What held.** Reboots and rolled-back homes gain no release.
