# The first block after a power cut took up to five attempts

Mended. In virtual time, the longest wait fell from 5.0 s to 1.7 s.
`TestSixSoundServersGoOnWithinTwoPeriodsOfTheWord` is unchanged. A busy machine can still fail it, so CI runs it with no other step.

## How it showed

Twice under load, a round came 4.4 and 6.0 s after the word. The test allows two periods, which is 4 s.

| load | runs | median | longest |
| --- | --- | --- | --- |
| 16 clusters on 10 shared cores | 48 | 1.3 s | 3.9 s; the next was 2.0 s |
| 16 clusters on 5 cores beside CI, with the engine traced and a wait of 3 s before the word | about 190 | about 4.5 s | 11.1 s |

## Cause

Most of the time goes to the first block. In the one trace that was read, the cut fell in the middle of an attempt.
A server that had not locked came back without the block, so that attempt failed, and the next did too. Other runs took up to five attempts.
Their timeouts are fixed in seconds, and do not shrink with the test's period of 2 s. A real period is at least 20 s.
Under the heavier load many runs were slow with no failed attempt. The test leaves out time in which the process did not run, but sees only pauses of over 50 ms, and no wait for the disk.

Later the cut was played in virtual time, at 20 moments of a block and for each proposer, with a round trip of 10 ms.
Of 140 cuts, 135 cost 1.1 s or less, and the worst 4.9 s. So the test could fail on an idle machine too: load only made the bad moment longer.

A server that has locked sends the block to the peers that did not prevote for it. But a restart also takes it from one that prevoted and had not locked.
Each such peer then proposed another block, which those with a lock refused, until one of them had its turn.

## Options

| option | result |
| --- | --- |
| A longer period or limit | Less strict, and it would have hidden the fault. |
| Stop the servers between blocks | It leaves out the hard case. |
| Wait for links before a proposer counts as absent | Not tried. |
| Send the locked block on every link that began at this height | Chosen. The longest of 560 cuts near the bad moment cost 1.7 s. No rule of voting changes. A liar that connects again and again is held to its usual rate. |

`TestTheLogGoesOnSoonAfterACutInMidAttempt` plays 16 of those cuts, and allows 3 s. Without the fix, 8 failed.

## What load still does

After the fix, nine copies of the test of real servers shared six crowded cores with other work. It failed in none of 72 plain runs, and in 15 of 36 under the race detector.

`TestTrapNothingIsOpenedWithoutThreeContributions` also failed once under the detector, at a load average of over 200 on 32 cores. Its entry said `catching-up` for three minutes.
On one core, beside two other clusters, the run did not finish, and 158 goroutines were in handshakes when it was stopped.
A report that is over 3 s late closes its connection, so starved servers may keep each other busy with handshakes. That is a guess, and nothing was changed for it.
