# A voter that moves loses its fence (open)

A model that wrote none of the code found it. Three operators vote to upgrade, and then move their servers. With the two that did not vote, they run the new era with the old program. The new one refuses all five. Nothing is lost or forked.

**Cause.** The vote is in the log, and the fence is in `data`, outside any backup. The old program cannot be changed.

These were judged from its code:

| Option | Why not |
| --- | --- |
| A fence in a file that a move keeps | The old program reads those alike at a start and in a new era, so it could not start after the move. An older backup would lack the fence anyway |
| A change that the old program cannot run | It runs every change that it accepts |
| Taking over an era that has blocks | That needs the old rules |
| A vote that lasts a minute, cast again by a command that watches the fence | It only narrows the gap, and five operators must keep a command running at once |

A second look found no fence either, and a reason why there is none. A voter that is restored from a backup older than its vote has the same bytes as one that never voted.
Five such servers are just the old program with a change that has carried, and that program must run it. So only a takeover of an era with blocks could mend this.

That argument leaves a backup that is made after the vote, as in a move. So both old programs were traced through a start and a change of era, for a call on a backed-up file that only the change makes.

| Only at the change of era | Why it is no fence |
| --- | --- |
| It replaces `federation.toml` | A failure is only a warning. Blocking that write also [strands the federation](bug-1241-succession-saved-nowhere.md) |
| It reads the archive's `index` and `rounds`, and looks in `apart` | A start opens the first two for writing. It looks for each new round in `apart` in any era |

It touches no other backed-up file then. So no file in a backup can be a fence, and the bug stays until a program can take over an era with blocks. That is a fix, which nobody has tried: it needs the old rules of both releases.

**What was done.** `vote upgrade` and the changelog say to run it again after a move, which puts the fence back. The refusal says to keep the data and vote again. That is advice, and no fix.
Followed once with the real programs, it brought all seven to `serving`.

**Test.** `TestVotersThatMoveDoNotRunTheNewEra`, marked as expected to fail.
