# The check of promises, repeated while the bugs were mended

**No run lost, doubled or forged a post, and none forked or crashed.** Answers from a server that had not caught up no longer occur.
Each promise that still broke is among [the known issues](../README.md#known-issues). One of them is new: the late start after a power cut.

The check was written for the review of commit b1f8cdc, and is not in this repository. It runs seven server processes behind proxies, with real clients and readers.
It kills, pauses, cuts off, wipes and rolls back servers, and judges the record against a list of 70 promises. It shares no code with the drill's checker.
Those who ran it wrote none of the fixes. The machine had other work, with a load of up to 160 on 32 cores.

| commit | runs | what broke |
| --- | --- | --- |
| b1f8cdc, with new seeds | 9 | stale answers (bug 5), a lost vote (4), thin rounds (27, 28), clients kept out (30), a false "stalled" (41), and `serving` after a partition (49) |
| 844c3e8, with the first fixes | 12 | a lost vote that was needed (4), the late start (2), 27, 28, 30, 35 and 41 |
| d78fcd0, with most of the reviews' fixes, and new seeds | 9 | a lost vote that was needed (4), the late start (2), 27, 28 and 41. The runs that show 30 and 35 were not played |

The last nine runs had 41,397 posts and 217 faults. Two later fixes, 705c213 and 9a9b3b7, have not been through this check.

## What was changed in the check

Three runs first failed to start, because the check speaks to the client port itself. Two lines had to change. It now offers `lanternwall/2`, and reads a Status of 35 bytes, where it read 23.

Five rules were added or tightened, and none was loosened:

- Every retry must wait for the round after next.
- An answer that goes back in time counts, even if `latest` is refused.
- A reader of all seven may get no error while at most two servers are faulty.
- No post may be kept for its owner without a void or a restored folder.
- A server that says `serving` must name the newest round.

The last rule fails. A server that has just been cut off says `serving` for a few seconds while it answers 503. The longest was 5 s, at a period of 10 s. It gave no stale answer.

## Not explained

- With two servers killed beside a liar, one round lacked 89 of 600 clients. Earlier runs of that workload lacked 5 and 1. It is probably bug 27, but a new cause was not ruled out.
- In one run with spam, a client reported a post as published in a round that no reader saw. The record ends just before that round, so the readers had probably stopped.
