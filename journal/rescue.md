# Rescuing a whole table from its factors

**The idea holds, but the design must change first.** As written, it can hang a round within two faults, and mark a complete round as missing posts. With the changes below, we found no way to lose a saved post, narrow down a sender, convict an honest client or fork.

**It is not built.** `whole-jam` and `whole-overfill` stay open. The review was by reading commit 37a4a795, by a model that wrote none of the code. No attack here was run. Paths leave out `internal/`.

## The design

Members can jam or overfill a whole table. So each whole upload would also carry the 600-byte factored claim of the same post. The servers run both audits, and convict whoever fails either. If the whole table decodes completely, they publish it. Otherwise they *rescue* the round: after the verdict, they read the posts from the claims. No round is overfull.

If the factored audit alone convicts someone, they rescue without opening the tags. Two members' errors can cancel in the whole table, and taking out only one would silently destroy every post.

## What must change

1. **An early Commit hangs the round.** The factored `Audit` commits at once to a sheet without those whom it convicted. If a member spoils only its whole table, that is the wrong crowd. A Commit is never replaced. With one server down, no share matches its hash, and only a void ends the round. *Begin reveals only after the verdict, with both audits' convictions.*

2. **The audit's result must say whether to skip the tags.** It lists the convicted, but not which audit caught them. So a server that fetches it cannot tell. If three honest servers vote to rescue while two wait for tags, two silent liars stop a round that cannot be given up. *Put that flag in the result, beside the factored coin.*

3. **Both audits must stop at Audited.** Today only the whole one does. A slow server then fetches the result, and sends no more audit shares. Another, still in the factored audit, waits for ever for a fifth share. Likewise, the whole `Prepare` waits for fragments, and may return false. *Always prepare the factors first. After Audited, need only the result, batches and roots.*

4. **A rescued record must reset its unrecovered.** The record starts as the verdict, and the factored `Texts` sets that number only after widening. So three jammers would mark every round as missing posts. A client whose upload was lost would keep its post, and tell its owner that it may have been read. *Take both numbers from the rescue.* Clients must keep posts that a rescue really misses.

5. **Contributions need more than skipping.** The whole audit finds clients by their place in a bucket. If it convicts a contribution, Audited still succeeds, but no verdict can hold that number, so the round hangs. *Give the whole tally buckets without contributions, under the same bucket numbers.* Empty buckets must work. Pass contributions before waiting for fragments. Require three before Audited, or liars could count the posts and then abort.

6. **The claim does not fit.** It has 1,216 bytes, and `MaxClaim` is 1,024. *Raise that, and put the factors last.* `upload.Points` hashes only the claim's first 568 bytes. With the factors first, a client could fit false fragments to known points, and abort rounds unconvicted. Build the factors last too, since the whole encoder may redraw the seeds. Use one 32-bit nonce, or a client could miss its digest and post twice.

7. **Two defences can vanish unnoticed.** Whole claims must still need five passes, so `Ledger.factored` cannot simply become true. And `whole/links.go` finds the previous round by its Go type. A wrapper around both tables would stop a round yielding the link to the one before. *Put the factors inside `wholeTable`.*

8. **It needs a new protocol version.** Old blocks would give other terms when replayed. `upgrade` knows only versions 4 and 5, and signs a vote that version 6 refuses.

## What held

The halves have different key labels and independent tags. Members can choose the route, but neither route shows who sent what. The count opens only once the round cannot be given up. Each audit always passes an honest client. The route is witnessed, and five Opened fix one record.

## What it still costs

- Three members can force a rescue in every round, and are never excluded.
- At 50,000 clients, each server syncs 30 MB more a round, and sends each peer 8.4 MB more for the audit.
- Product shares ignore `uplink_mbit`, and whole federations do not bundle connections. A flood's widening competes with the next round's fragments. Finishing within two periods is unmeasured.
- Members can still grow the table to its ceiling, and push out slow clients. Consider ending that growth.
- Whole tables inherit the factored round that three faults leave stuck.

## Build plan

Steps 1 and 2 can land alone. The rest must land together.

| step | files | tests |
| --- | --- | --- |
| 1. Split auditing from revealing, and allow an offset for steps | `factored/{verdict,steps,checks}.go` | Vectors unchanged. Auditing alone commits nothing |
| 2. Filter the buckets | `whole/{bucket,pull,store}.go`, `whole/tally` | A contribution first, last, alone, malformed, and beside a culprit |
| 3. Join the claims | `submission/header.go`, `whole/upload` | Both halves give one digest. Each fragment hash changes the points. Largest upload and batch. Equal traces with and without posts |
| 4. Allow contributions and Commits, refuse overfull, make the chance certain | `ledger/{admission,commitments,round,terms_whole}.go` | Four passes admit nobody. Snapshots reload. Old demand lowers no chance |
| 5. Run both audits | `whole/{whole,audited}.go`, `whole/tally/sum.go` | Each half spoiled. Two contributions open nothing. A fetched result beside two silent liars |
| 6. Rescue | `whole/whole.go`, `whole/tally/tally.go`, `factored/posts.go` | The cancelling pair. A whole-only culprit with a server down. Three jammers leave nothing unrecovered. A calm round sends no product share |
| 7. Settle | `client/outbox`, `client/session/settle.go`, `ui/page/view` | A lost upload goes again. A post in an unpeeled sheet is kept |
| 8. Upgrade | `upgrade`, `wire/version.go`, `ops/operator/jamming.go` | Real old programs, upgraded during a jam. `--accept-jamming` says what to change |
| 9. Attack it | `simulation`, `ledger/jam_test.go`, the drills | Restarts at every step of each route. The four marked tests, on real rounds. *jam-whole* and *overfull-whole* demand every post. Time a flood on thin links with two liars |
