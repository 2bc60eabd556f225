# Why a large widening was slow beside a liar

**Result.** Each window of slices stood still while its hashes went through the log. A server now submits them three windows ahead.
In a model of 490,000 clients with a slow log, 64 sheets on 5 Gbit/s take 23 to 25 s beside a liar and a dead server. They took 48 to 51 s.

**None of this was run on many machines, and the aborted round is not mended.** On the machines of [the large run](many-machines.md), the model gains only a tenth for 64 sheets. They lacked CPU.

## The problem

In that run, four sheets took 16 s when all was well, and 39 s beside a liar and a dead server. A burst of 64 sheets took 85 s, and the next round aborted. Its logs were not kept.

## The roofline

This is for one server and 490,000 participants. CPU is from one run of `BenchmarkServer` in `internal/factored/tally`, with `GOMAXPROCS=1`, on a busy Zen 5. It includes seven hashes of each slice.

| | 4 sheets | 64 sheets |
| --- | ---: | ---: |
| bytes each way, with six peers | 1.5 GB | 10.6 GB |
| on 1.9 / 5 Gbit/s | 6.3 / 2.4 s | 44 / 17 s |
| CPU with one check of each reveal: GFNI / AVX2 | 15 / 23 s | 58 / 123 s |
| of which the checks, with AVX2 | 11 s | 24 s |
| slices in a window, and windows | 64 and 3.8 | 29 and 8.3 |

When all seven shares agree, a slice needs one round trip and no block. Beside a faulty server it needs a check. That takes five hashes in the log, and then four one-way trips, or 0.3 s.
A hash waits for the block that is under way, and then for its own. The last reveal must wait like that once. No slice need do so.

The large run's servers had eight Zen 3 cores. The host took up to half, and tunnels took up to two. We reckon that as three of ours, so 64 sheets needed over 40 s of arithmetic too.

## The model

Three cores cannot run seven such servers. So seven real servers' rounds widen 240 slices in virtual time. A slice has one client, but its bytes and passes are charged for 2,048.
Round trips take 150 ms, a new connection costs 0.75 s, and machines and links differ by up to a fifth each way. The liar sends false shares, and commits every fourth only once it knows a coin.
The model has no disk, lost packets, limits on handshakes or next round. It patches the source, so it is kept only at f743b445:

    bash internal/factored/model.sh /tmp/model
    /tmp/model -test.run Model -g 64 -gbit 5 -cores 16 -liar 5 -dead 2 -block 2.5s

These are seconds for four sheets beside a liar and a dead server, on 1.9 Gbit/s and three cores. Each range is of three alternating runs.

| a block takes | 0.6 s | 1 s | 2.5 s | 4 s |
| --- | --- | --- | --- | --- |
| before | 12.6–13.5 | 16.3–16.6 | 25.4–27.3 | 39.1–42.0 |
| now | 11.9–12.2 | 12.2–13.4 | 15.4–17.5 | 17.1–21.0 |

So the checks' arithmetic explains about 5 of the extra 23 s. Waiting explains the rest if blocks took 3 s or so. Two liars [can cause such gaps](ordering.md), but we do not know that run's.
The model is too kind to seven honest servers: it gives 8 s, where they took 16.

## What each change gained

Blocks take 2.5 s here. *Slow* is 1.9 Gbit/s and three cores. *Fast* is 5 Gbit/s and 16, which stands for eight with GFNI.

| | before | committing ahead | and a second for each dial |
| --- | --- | --- | --- |
| 4 sheets, slow, two faulty | 25.4–27.3 | 15.2–18.2 | 15.4–17.5 |
| 64, slow, two faulty | 70.8–76.4 | 67.3–69.2 | 65.2–68.6 |
| 64, fast, two faulty | 48.2–51.4 | 23.0–24.3 | 23.2–24.5 |
| 4, slow, all well | 7.5–8.3 | 7.9–9.6 | 7.9–9.8 |
| 64, slow, all well, 12 runs | 50.5–60.5 | 49.2–57.4 | 49.4–67.0 |
| 64, fast, all well | 20.7–22.0 | 17.1–17.7 | 17.7–18.5 |
| dials in that last row | 160–198 | 1,583–1,790 | 226–242 |

**Committing ahead** keeps two more windows of a server's own shares, or 0.4 GB at this size. The bound on memory is unchanged. A slow log had also kept honest servers from beginning checks. They now run more, and leave a slow peer behind.

That showed an older fault. Each move of the window hung up on a dial to that peer, and began eight new handshakes. So **a dial now gets a second.**
That has a cost: four of twelve runs with slow, honest servers took over 61 s, and their mean rose from 53 to 56 s. We think that the quickest servers then run further ahead, and must make shares again for the rest.
We kept it, because a peer's port takes only 200 handshakes a second, and its fronts use that port too.

## What gained nothing

Each was run once, beside two faulty servers. `internal/factored/options.patch`, at the same commit, adds them to 593e785f.

| by itself | 4, slow | 64, fast | 64, fast, and committing ahead |
| --- | --- | --- | --- |
| no change | 26.9 | 50.7 | 23.2 |
| fetch nothing from a peer that was caught lying | 25.4 | 50.9 | 24.0 |
| and send it nothing | 27.1 | 50.7 | 25.6 |
| hash beside the passes over the clients | 26.3 | 51.8 | 24.5 |
| make a check's coin without waiting for the cores | 27.8 | 49.2 | 24.5 |
| two passes at a time | 26.3 | 51.0 | 24.2 |

Shunning a liar saves a fifth of the bytes, but a careful liar is never caught. Committing one, two or nine windows ahead gave 29.5, 25.8 and 23.5 s for 64 sheets.
A window of up to 256 slices gave 14.6 s for four sheets, and nothing for 64, where memory limits the window.

Our first guess was the rounds' lock, since every message wakes two tasks for each slice. But the whole model uses only about a second of CPU for each server.

## Why the next round aborted

**Probably because a late record sends every client to two more servers.** That [happens](../docs/implementation/client-timing.md#following-the-bulletin) 15 to 22 s after the deadline, while the next round is filling.
At 500,000 clients it is a million handshakes. In the large run, a server's fronts went from 4 to 10 GB, and used 358 s of CPU in a period. A server whose fronts are late or full does not vouch.

We played the burst twice with 9,000 real clients, on three cores, with the new code. Links had 31 Mbit/s, which is the same for each client. `scaled.sh` and `scaled.json` are beside the model.
Both times the widening took about 50 s, and kept the links full while the next round filled. In neither run did a server decline to vouch, so a full link alone is not the cause.

| processes of clients | ran late by | the rounds after the burst |
| --- | --- | --- |
| two, at a load average of 300 | 21 s, from when the record fell late | one lacked 964 clients, and two aborted with too few |
| four | 3 s | all were published. Connections rose from 1.0 to 3.3 for each client |

The checker failed both runs, also because our drain ended while posts were waiting. The second run changed both the load and the files that a client could open, so we cannot say which mattered.

A cure would let a client that knows of a widening wait longer. That changes what a lying entry can do to it, and was not built. Even a widening of 24 s makes the record late.

## What link a flood needs

If all n present members post, each server sends and receives 6 × (n × the bytes for each participant + 471,040 × G). Ordinary traffic is 2 KB more for each client.

Promise 3 allows 60 s. The large run spent 15 s outside the widening, and the model waits 10 s within it. That leaves 35 s for the bytes.
If every round is flooded, each waits for the one before, which leaves about 25 s. These figures are calculated, and have no slack.

| present | G | each way | one flood | every round | CPU: GFNI / AVX2 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 10,000 | 8 | 75 MB | 25 Mbit/s | 30 Mbit/s | 0.3 / 0.7 s |
| 50,000 | 64 | 1.24 GB | 0.31 Gbit/s | 0.43 Gbit/s | 6 / 13 s |
| 200,000 | 256 | 9.8 GB | 2.4 Gbit/s | 3.3 Gbit/s | 71 / 158 s |
| 500,000 | 512 | 33 GB | 7.8 Gbit/s | 11 Gbit/s | 280 / 820 s |

## What is left

- A slice is eight batches of 256, so a widening uses eight cores at most. If 500,000 all post, its arithmetic alone takes 35 s with GFNI, and 103 s without.
- Honest servers could fetch four shares, and verify the other two by their committed hashes. That would save a third of the bytes and most checks, but nothing beside a liar.
- The drill's liar gives up a false share if nobody asks for it within a period of its hash. Hashes now come earlier, so in a very slow widening it withholds some shares that it would have falsified.
