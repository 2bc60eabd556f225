# Scenarios that name no message

**Result.** [`drill/scenario`](../drill/scenario) runs seven real servers, the real log and 20 real clients in virtual time, at a period of 30 s. The drill's readers and checker judge it, with no rule waived.
There are 23 scenarios, nine with both kinds of table. They touch 20 of the design's 38 invariants, some only in part. For ten, a scenario was seen to fail with the defence out. None has shown a bug in the product.
All take 640 s of CPU and 1.4 GB of memory on three cores, in 215 s. The longest takes 45 s. CI runs them on idle cores, beside the other tests.

## The problem

The upload path is to be replaced. The tests of its invariants name its messages, and will go with them. The drills name none, but 19 of CI's have a mark for `nobody_shut_out`, and only one has the usual period.

## How it is built

The server's `Config` gained `Listen` and `Dial`, and a drill's run gained the readers' `Transport`. Nothing else in the product changed. Clients are seen only through their events, and servers through the bulletin and their metrics.
A kill copies the server's home while all goroutines wait, resets its connections, stops it, and puts the copy back. So a clean shutdown saves nothing.
The hostile servers are `drill/traitor`'s. That package names messages, and must learn the new ones. The scenarios need not.

| | wall time of *all is well* |
| --- | --- |
| first build: a disk, a round trip of 50 ms, the drill's warm-up and drain, and three cores to itself | 42 s, for seven periods |
| folders in memory, a round trip of 100 ms, no tuning of the collector, no warm-up, and no posts in the last period; one of three cores | 11 s, for two periods and a bit |

Those changes were made together. With servers' connections reset every 3 s through a close, and two servers dead, one round took 34 s from its deadline. That is within the promise. Its cause was not sought, and the scenario now resets every 2 s, during the uploads only.

We had guessed that virtual time would be nearly free. It is not: the idle log makes about two blocks a second, and seven servers sign, check and gossip each.
That is about 5 s of CPU for each period. Slowing the idle log would save most of it, but the scenarios would then not test the real log, so that was not tried.

## Invariants

Each defence was taken out by hand, once, with factored tables. A dash means that none was.

| mechanism | scenario | taken out | what followed |
| --- | --- | --- | --- |
| Forwards | `TestBrokenConnectionsBetweenServersLoseNoUpload`, `TestEntriesThatReachFewPeersKeepNobodyOut` | sending a batch again, and the client's second upload | 17 clients of 20. With the first alone it **passed**: the clients try elsewhere |
| Holdings; buckets and receipts | `TestSavedPostsOutliveACrashOfAllServers` | saving what is held | the round was given up, and the next too |
| Repair | `TestServersThatMissedTheUploadsFinishTheRound` | serving repairs | the round never came out. That peers get only their own seeds is not judged |
| Vouch, Stall | `TestAnOutageDuringTheUploadsAbortsTheRound`, `TestLostKeysBesideACrashThinNoRound`, `TestFourServersSaveAndPublishNothing` | the need for five vouchers, and the stall for three absent servers | published with 5 of 20. With the first alone it **passed** |
| Closing waits | `TestLateUploadsPrecedeTheClose` | the wait for uploads in flight | it **passed**: uploads are too early to need that wait. Servers that close 3 s early do fail it, but by the dates |
| Absent | `TestTwoCensorsBesideADeadServerKeepNobodyOut` | counting absent servers | 18 of 20. The checker excuses that; the scenarios' own rule does not |
| Fallen crowd | `TestAFallenCrowdIsNotPublished` | the rule | published with 15 of 40 |
| Copies | `TestCopiedFoldersRepeatNoPost` | a header's naming of the last, and the search for copies | posts came out twice |
| Last admission | `TestRestoredFoldersRepeatNoPost` | asking three servers | posts came out twice |
| Turns, asking all | `TestOnePortThatAnswersIsEnough` | asking the rest | 14 of 20 |
| Offer and send; retry | `TestTwoCensorsKeepNobodyOut`, `TestBrokenConnectionsToClientsLoseNoUpload` | the second upload | 19 of 20. That an entry forwards once, and that timing shows no post, are not judged |
| Demotion, backups | `TestLiarsCannotHerdClients` | demotion | it **passed**: at 30 s, turns get a client in whatever its entry. Who is whose entry does not show in the bulletin |
| Clocks | `TestWrongClocksKeepNobodyOut` | the client's correction | 14 of 20 |
| Outbox, settling | `TestRestartedClientsLoseAndRepeatNoPost`; `patient_retry` in every aborted round | - | |
| Signature, seed hashes | `spares_the_honest` in `TestTraitors` and `TestTreason`, for hostile servers only | - | |
| Locks, vote file; `progress` | `TestCrashes`, `TestMedley`: crashes and lost disks, within the budget | - | |
| Being current | `fresh_answers` in `TestCrashes` and `TestSleeper` | - | |

`TestTreason`, `TestTraitors`, `TestCrashes`, `TestMedley` and `TestSleeper` have the servers' faults of the drills with those names, but for prying, pauses and full disks.

These have no scenario yet:

| mechanisms | why not |
| --- | --- |
| Chains and sealing keys; salt; short packets; contributions; members' width; quarantine; Audited; witness; feed and pulses | They say what a liar or a thief can *learn*. No bulletin shows that. They need an observer of the wire or the disk, which must know the messages |
| Failure budgets; incomplete rounds; hostile clients in general | `drill/attack` dials real sockets. It needs a dialer from its run, as the readers now have. So do the traitor's `pry`, `flood` and `exhaust` |
| Full links; dial limits | The network has no limit on bandwidth, and computing takes no time |
| Confirm and void; heads, landmarks and trail; endorsements; five empty disks | They need an operator's command, and those use real sockets too |
| Upgrade | It needs two programs |

## What failed

- The fallen crowd was first played in a federation's second round with clients, and was published with 15 of 40. That is the rule as written: it needs a crowd from two rounds before. The siege now comes a period later.
- Censors at first did no harm even without the client's second upload, because their two victims seldom had them as entries. The crowd is now herded to them first.
- Copied and restored folders at first repeated nothing even with the defences out. A client saves its queue once a round, so the copies had only posts that were already sent, and recognised them. Each member now writes three, and the copies start just after a close.
- `TestTreason` failed once with `never_silent`, for a post of the last round. The scenario had given senders 5 s to hear of that round, and a liar that is a client's entry can withhold it for longer. The drill gives two periods, and so do the scenarios now.
- With the copies left running to the end, some runs had a post that was never published. We guessed that it had been kept. In fact [one copy shuts the other out](attacking-the-programs.md#the-copied-folders), so the owners now close the copies after three rounds.
- A stopped traitor left the goroutines of its pipes behind, and the virtual clock reported that as a deadlock. The scenario closes them.
- The checker cannot accept a thin round that is published after three aborts, so that the aborts are bounded is left to the simulation.

A run is not repeatable: keys, upload times and the order of goroutines are random. Its history and log are kept instead. The scenarios do not run under the race detector.
