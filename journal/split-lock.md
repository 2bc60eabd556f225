# Two servers could stop the log

**Problem.** We promise progress with any two servers hostile. A review showed that two could keep the log from deciding for as long as
they liked. We played that attack at a round trip of 40 ms, and got one block in 75 s. No drill had found it, because our traitors lied
in the log's entries and never in its votes. The timeouts had been tuned against servers that crash.

**Result.** With [five added rules](../docs/protocol.md#when-an-attempt-fails), the longest time without a block was 3.7 s, over
all 21 pairs and seven strategies. When all is well they cost nothing that we could measure.

## The cause

A server that sees five prevotes for a block locks on it, and prevotes for nothing else. With two servers silent, one lock that the
proposer does not know of is enough to spoil a round. Tendermint's proof that it ends assumes that such a lock cannot stay hidden.

| the proof assumes | what we had |
| --- | --- |
| the wait after precommits is longer than a round trip | 20 ms |
| a lock comes early enough in that wait to be passed on | CometBFT can lock as the wait ends, however long it is |
| what one honest server receives, all soon receive | a liar's second vote is dropped, unless a peer has claimed a majority for it. Claims went out every 500 ms or more, and only for the peer's round of the moment |
| that goes for the block too | our links hold back another's large block for 400 ms, and CometBFT forgets a block when the round ends |

Reading the source for this turned up two more faults.

- **A commit shown to one server** that lacks the block takes that server out of the voting, and the other four can do nothing. The
  strategy `lone-commit` stopped the old code too.
- **A lock could be lost in a restart.** Claims are not in the write-ahead log, so a replay dropped the second votes that the lock rested
  on. That server was then a third faulty one, which is enough for a fork. `TestALockOutlivesARestart` shows the loss. We did not build the fork.

## The options

The longest time without a block, in runs of 30 s at a round trip of 150 ms, with two liars whose turns are apart. "Stopped" means no block until the run ended.

| | `split-lock` | `late-lock` | `last-lock` | `lone-commit` |
| --- | --- | --- | --- | --- |
| as it was | stopped | | | stopped |
| longer timeouts, and nothing else | 5.1 s | 8.8 s | 9.0 s | stopped |
| all the rules but locking by half time | 1.6 s | 2.7 s | 8.6 s | 1.2 s |
| all but showing majorities of prevotes | stopped | 10.6 s | 1.7 s | 1.8 s |
| all but sending the block with them | 1.7 s | 2.8 s | 1.7 s | 1.5 s |
| all but showing commits | 1.7 s | 1.6 s | 1.6 s | 1.0 s |
| all but counting second votes | 1.7 s | 1.7 s | 1.6 s | 1.8 s |
| **all the rules** | 1.7 s | 1.7 s | 1.6 s | 1.0 s |

`split-lock` is the reviewer's attack. `late-lock` and `last-lock` are the same idea, timed for the new rules. No strategy profits much from
the two rows before the last. Those rules stay because the argument needs them, and each has a scene in `locks_test.go` that fails without it.

Three options were not taken.

- **Claims every 20 ms, and precommitting as soon as five precommits are in.** This was the reviewer's first fix, and cut that attacker
  to 3.4 s. But three quick honest servers and two liars make five precommits, and could cut off a slow honest server in every round,
  however long the timeouts grew. That is reasoning only. Our test links are all equally slow, and on them precommitting at once did no harm (1.9 s).
- **Changing CometBFT,** to log claims and to prevote as the paper does. We would have to keep a fork of the part that we least want to own.
- **A frame of our own for a majority,** in place of sending its votes three times. It would save some bytes in failed rounds, and add a parser.

## The cost

`BenchmarkCommit`, 120 entries a cell, before / after. The two ran side by side on a busy machine, once. CPU is for all the servers together.

| round trip | dead | load | median, ms | worst, ms | KB/s sent by a server | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | no | 49 / 50 | 83 / 102 | 90 / 96 | 0.48 / 0.53 |
| 0 | 0 | yes | 72 / 76 | 151 / 144 | 1,916 / 1,923 | 1.11 / 1.13 |
| 100 | 0 | no | 266 / 267 | 589 / 678 | 65 / 65 | 0.32 / 0.33 |
| 100 | 0 | yes | 485 / 488 | 708 / 684 | 1,774 / 1,780 | 0.57 / 0.57 |
| 0 | 2 | no | 41 / 38 | 179 / 134 | 58 / 102 | 0.40 / 0.44 |
| 0 | 2 | yes | 69 / 58 | 227 / 167 | 1,237 / 1,343 | 0.72 / 0.82 |
| 100 | 2 | no | 268 / 271 | 957 / 887 | 37 / 52 | 0.22 / 0.24 |
| 100 | 2 | yes | 486 / 470 | 1,021 / 1,010 | 1,193 / 1,204 | 0.34 / 0.36 |

The first row made 6% more blocks a second afterwards, by chance, which is its 6% more bytes. A dead proposer's round takes no longer, because
five prevotes for nothing end it at once. It does send more, since those prevotes are shown like any majority. A liar's round takes
longer than it did: `dawdle` got 1.4 s out of the old timeouts, and gets 1.9 s now.

## The drill

`deadlock` has three pairs obstruct in turn, for 40 s each. With the rules, all 17 rounds were published, the slowest 3.3 s after its close.
Without them no round came out for 84 s, and again for 54 s, and two were aborted.

The attacker had a fault of its own at first. When it was turned off, the votes that it had swallowed were never sent again, so the old
code stayed stuck for good. It now closes its links at that moment.

## Limits that remain

- The rules rest on an argument and on our own attackers. Nobody has checked them by machine, or from outside.
- The attackers do not control the network, and all test links are equally slow. At a round trip of 400 ms, two pairs got 4.2 s and 2.7 s.
- A server that holds a commit without its block can be pulled into a later round, if messages are slower than the timeouts allow. It then
  waits to fetch the block, which by calculation adds up to 2 s. We have not seen this happen.
- `engine.settle` writes the engine's lock from outside. It applies CometBFT's own rule, but an auditor should read it first.
- Being named for signing twice does not tell a liar from a server that has lost its disk. No proof is kept for others to check.
