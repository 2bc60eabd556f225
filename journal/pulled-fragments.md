# Servers pull their fragments

**A server now asks the entry for its fragment of a whole table.** Entries used to push fragments with their forwards, and batches have replaced those.
[The page on whole tables](../docs/whole-tables.md#pulling) has the rules.

## What pulling removed

[The rules for full links](full-links.md) grew up around one fact: only the sender knew what was queued. A server that asks knows that itself.

| with pushes | now |
| --- | --- |
| A server guessed from late forwards whether more would come. | It has a list of unanswered pulls. |
| Entries tracked every peer's holdings, to drop copies. | A server does not ask for what it has. |
| A yield stopped a stream, so it had to end before the sender's timeout. | A round that yields asks for nothing. |
| Two limits on each peer's queue, up to 8 GB in all. | One limit on a round's bodies, of 3 GiB. |
| A forward had two tries. | A pull is repeated while it is needed. |

The package did not shrink. It took over repair, the count of offers and the queues from the round and the links.
The pacing of the uplink stayed as it was. It had saved rounds at full size, and we had no run of that size to show that it could go.

## Choices

- **At its limit an entry drops its oldest body.** If it refused the newest, members could block it with claims whose MACs are wrong, which nobody pulls.
- **A body goes at the seventh receipt.** Dropping it once six peers had asked would leave nothing for a broken connection. The price is that a dead server makes each entry keep a round's bodies.
- **A server may pull one claim from two entries at once.** If it waited for the first, a liar could keep a client out by never answering.
- **A silent entry gets a tenth of a period** before its fragments are repaired, where a missing forward got 200 ms. An honest entry now says at once what it lacks, and a liar could always get that tenth by a trickle.

## One rule too few

We first dropped the entry's own measure of its backlog. We guessed that a server need only watch its own link, since copies no longer travel. **That was wrong.**
The fast servers took everyone's second uploads. The thin ones could then ask two entries for one fragment, before either had answered.

So each pull now carries the asker's delay, and an entry declines second uploads on the word of three peers. We rejected two measures that need no field.
Members can set the age of bodies that nobody has pulled. Two liars can set the time from an upload to its pull, by pausing the log.

These runs are `links` with whole tables and 2,000 clients, on three cores, under `shaped.sh` with `152,96,152,152,152,96,96`. There is one run of each.

| | pushes (eb65d6bb) | pulls, own link only | pulls, with peers' delays |
| --- | --- | --- | --- |
| rounds counted | 6 to 10 | 2 to 11 | 4 to 9 |
| participants | 2,000 | 1,813 to 1,999 | 2,000 |
| uploads a round | 2,425 to 2,547 | 2,926 to 4,510 | 2,046 to 2,278 |
| a round's median wait for receipts | 18 to 20 s | 12 to 29 s | 14 to 15 s |

By our mistake each run began before the last had ended. The rounds that shared the cores, or followed at once, are left out. They were thin, and three of the pushes' stalled.
Only the last run went on to be judged, and it passed. So this shows the fault and its cure. It does not show that pulls beat pushes, and nothing was run at full size.

## Tests

`TestASecondUploadIsDeclinedWhileThreePeersLinksAreFull` has that rule. The three older invariants are in `TestNoFragmentMovesWhileTheLogIsStalled`,
`TestAFullLinkIsLeftToTheOlderRound` and `TestRepairWaitsForAFullLinkButNotForLiars`, which replaces `TestRepairWaitsForLateForwardsButNotForLiars`.
