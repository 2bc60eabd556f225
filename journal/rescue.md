# Rescuing a whole table from its factors

**A whole table that members jam or overfill is read from factors, and loses no post.** That mends bugs [35](bugs/bug-35-whole-jam.md) and [328](bugs/bug-328-whole-overfill.md), for 600 bytes an upload.

The first design could hang a round within two faults. A review found that by reading commit 37a4a795. The reviewer was a model that wrote none of the code.
The design was built with all eight of its changes. The code itself has had no such review. Paths leave out `internal/`.

## The design

Members can jam or overfill a whole table. So each whole upload also carries the 600-byte factored claim of the same post. The servers run both audits, and convict whoever fails either. If the whole table decodes completely, they publish it. Otherwise they *rescue* the round: after the verdict, they read the posts from the claims. No round is overfull.

If the factored audit alone convicts someone, they rescue without opening the tags. Two members' errors can cancel in the whole table, and taking out only one would silently destroy every post.

## What the review changed

1. **An early Commit hangs the round.** The factored `Audit` commits at once to a sheet without those whom it convicted. If a member spoils only its whole table, that is the wrong crowd. A Commit is never replaced. With one server down, no share matches its hash, and only a void ends the round. *Begin reveals only after the verdict, with both audits' convictions.*

2. **The audit's result must say whether to skip the tags.** It lists the convicted, but not which audit caught them. So a server that fetches it cannot tell. If three honest servers vote to rescue while two wait for tags, two silent liars stop a round that cannot be given up. *Put that flag in the result, beside the factored coin.*

3. **Both audits must stop at Audited.** Today only the whole one does. A slow server then fetches the result, and sends no more audit shares. Another, still in the factored audit, waits for ever for a fifth share. Likewise, the whole `Prepare` waits for fragments, and may return false. *Always prepare the factors first. After Audited, need only the result, batches and roots.*

4. **A rescued record must reset its unrecovered.** The record starts as the verdict, and the factored `Texts` sets that number only after widening. So three jammers would mark every round as missing posts. A client whose upload was lost would keep its post, and tell its owner that it may have been read. *Take both numbers from the rescue.* Clients must keep posts that a rescue really misses.

5. **Contributions need more than skipping.** The whole audit finds clients by their place in a bucket. If it convicts a contribution, Audited still succeeds, but no verdict can hold that number, so the round hangs. *Give the whole tally buckets without contributions, under the same bucket numbers.* Empty buckets must work. Pass contributions before waiting for fragments. Require three before Audited, or liars could count the posts and then abort.

6. **The claim does not fit.** It has 1,216 bytes, and `MaxClaim` is 1,024. *Raise that, and put the factors last.* `upload.Points` hashes only the claim's first 568 bytes. With the factors first, a client could fit false fragments to known points, and abort rounds unconvicted. Build the factors last too, since the whole encoder may redraw the seeds. Use one 32-bit nonce, or a client could miss its digest and post twice.

7. **Two defences can vanish unnoticed.** Whole claims must still need five passes, so `Ledger.factored` cannot simply become true. And `whole/links.go` finds the previous round by its Go type. A wrapper around both tables would stop a round yielding the link to the one before. *Put the factors inside `wholeTable`.*

8. **It needs a new era.** Old blocks would give other terms when replayed. Protocol 6 was not released yet, so it took no new number.

## What held

The halves have different key labels and independent tags. Members can choose the route, but neither route shows who sent what. The count opens only once the round cannot be given up. Each audit always passes an honest client. The route is witnessed, and five Opened fix one record.

## No table grows beyond its capacity

Members could grow the table to its ceiling, and so push out slow clients. A rescue carries any demand, so that growth is gone, and so is the chance.
The ceiling stays in the federation's file, because the fingerprint covers it. Members can still keep a quiet table from shrinking.

## What it costs

| | in every round | in a rescued round |
| --- | --- | --- |
| a client's bytes | 600 more, or 0.2% at a capacity of 1,000 | the same |
| a server's bytes, calculated for 50,000 clients | 30 MB more synced, and 8.4 MB more to each peer | also a factored round's product shares |
| a server's CPU, from a model with the real arithmetic | 11 µs a client | 10 more for the sheet, and 10 for each check |
| delay | three more openings before Audited | a reveal in place of one opening. Its Commit follows the verdict, so a check waits for one more block |

One run of each drill, on five cores of a busy machine: *jam-whole* took 0.46 s from the close to co-signed at the median, with 480 clients and every round jammed.
*smoke-whole* took 0.34 s, with 301 clients and no jam. The old program was not timed beside them, so the difference is not measured.

- Three members can force a rescue in every round, and are never excluded.
- Product shares ignore `uplink_mbit`, and whole federations do not bundle connections. A flood's widening competes with the next round's fragments. That is not measured on thin links, or at full size.
- Whole tables inherit the factored round that three faults leave stuck, and the need for three contributions.

## What was tried

- `simulation/rescue_test.go` plays jams, a flood, the cancelling pair, and a culprit whom only the table's audit finds. The random schedules take both routes.
- A model that wrote none of it played jams and bursts beside two liars, and an upgrade, and found nothing. It did not try wipes inside a rescue, or long rounds. *Overfull-whole* had all 6,300 posts in their rounds.
- *jam-whole* had all 300 posts in their rounds, with no retry.
- A real federation of 77fa7de7 was upgraded just after two overfull rounds, with a grown table and a chance of 1 in 32. All 128 waiting posts came out, once each. That was one run, of a changed copy of the rehearsal.

## The drill that uploaded 300,653 bytes

*overfull-whole* once missed its limit of 300 KB a client on a crowded host. Its table cannot have grown: the ceiling was the capacity.
The figure is a mean that includes second uploads. A client makes one when its receipts take longer than a turn, which is 2.2 to 3 s there, and a few in a hundred use up the margin.
That cause is inferred from the code, and was not reproduced. Second uploads are the defence against censors, so they stay. An excess that late receipts explain is marked `short-of-cpu`.
