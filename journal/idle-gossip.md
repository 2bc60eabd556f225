# What an idle server spends

A server with 20 clients should cost 1.2 s of CPU a round. It cost 3.1 s. Pacing the log's gossip brought that to 2.6 s, so the target is missed.

The workload was `{"seed":3,"clients":20,"posts":[2,2],"drain":1,"rtt_ms":150}`, with `LANTERNWALL_PROFILE` set, on three cores of a busy Zen 5 machine. Each row is one run.

| | busiest server, a round | sampled, a server and round | of that, the scheduler | close to co-signed |
| --- | --- | --- | --- | --- |
| 77fa7de7: thirteen goroutines poll every 10 ms | 3.1 s | 2.4 s | 0.79 s | 2.27 s |
| one beat for all, which rests at 100 ms; hints of votes wait for the beat | 2.6 s | 1.8 s | 0.50 s | 2.29 s |

[An earlier attempt](ordering.md#four-attempts-to-make-it-cheaper) at the same gained nothing, because it was measured on an overloaded machine, where waking is cheap.

**The wrong guess.** I expected signatures to dominate, and meant to cache them. Checking votes is 3% of the profile.

**What is left** is flat: waking, sockets, syncs and allocation, in proportion to the blocks, of which there are about two a second. Only fewer empty blocks would halve it.
That was not tried, because a server takes 5 s without a block for a stall. Two liars can pause the log for 4 s, and a longer pause before each empty block adds to that.
