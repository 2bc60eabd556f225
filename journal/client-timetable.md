# What a round costs a client, and its one timetable

[Later figures](client-costs.md) are lower. A client that stays connected now sends 880 bytes a round and is sent 743. At cd2b45a the two came to 6.3 KB. Coming back costs 34.7 KB, where we wanted 31. A round takes 1.2 ms of CPU, where we wanted 1.

## The problem

Every upload was signed and sealed, and began with an Offer. Every client was sent each new sealing key, and signed receipts. The rules for trying other servers had grown with bugs [26](bugs/bug-26-collapse.md), [29](bugs/bug-29-own-offers.md), [30](bugs/bug-30-kept-out.md), [128](bugs/bug-128-late-silence.md) and [200](bugs/bug-200-silence-after-outage.md).
They had passes, used turns, turns of a third, a half or all, and a model of the slowest line.

## Bytes

These are from `TestWhatARoundCostsAClient` and `TestWhatComingBackCostsAClient`. One real client talks to scripted servers in virtual time, with factored tables and a period of 30 s. Bytes are counted below TLS, without TCP's own.

| | up | down | wanted |
| --- | ---: | ---: | --- |
| staying, for each of 630 rounds | 880 | 743 | 870, and 1,600 in all |
| dropping out of every tenth round | 1,060 | 941 | 2,500 in all |
| coming back after half an hour, up to the first receipts | 18,355 | 16,319 | 31,000 in all |

A bare upload is 710 bytes, and one with a dealing 12,786. So a dealing's share is 115. The other 55 are handshakes: three an hour to check the clock, and seven in 1,000 rounds to check for moves. The plan had left those out. We kept both checks.

Coming back cannot reach 31 KB with these formats. A dealing, the seven keys and three handshakes come to about 31.7 KB before any record.

What each step gains by itself. Only the last was measured; the others follow from the formats.

| step | gain |
| --- | --- |
| only the keys' hash in the brief | 8.5 KB in each 105 rounds, where it was in each 10 |
| a cosignature's time as a varint | 35 bytes a round |
| attendance, in place of the digests | under 1 KB for each missed round, where it was 8 bytes for each post |
| remembered receipts | the digests of two rounds after a stop, or of one after a crash |
| a Follow for one round only | a client that comes back is not sent the archive for a round trip. Without it the test above fails |

A client no longer asks for the digests before it has seen the brief, since only the brief says how long they are. With few posts that costs one more brief.

With real servers, 1,000 clients, a period of 6 s and 10% dropouts, a client sent 0.9 KB a round, was sent 0.8 KB, and took 1.2 ms. That was one run on four cores, and too short for a renewal.
The brief's five signatures were 27% of that time, Go's scheduler 14%, building 8% and handshakes 8%. We did not try checking the signatures as a batch. It would accept some that readers refuse.

## The timetable

[The rules](../docs/implementation/client-timing.md#getting-into-a-round) are in `internal/client/session/timetable.go`. Each server's turn is two sevenths of the time from the first try to the deadline. The rest are asked in the last seventh.
The cut-off moved from 23.4 s before the deadline to 22.5 s. The shortest turn is 4.3 s, and two liars can hold up a block for 4 s.

- **The client waits for a new link's Status before it uploads.** That costs the round trip that the Offer did. A stalled or silent server is then sent no dealing, and nothing waits on a dial when the round ends.
- **A dealing may go to all seven.** The first build stopped at three. A review showed that a dead link would then use up one of them, which an unanswered Offer did not.
- **A dead link no longer shows by a late reply,** since an upload gets none. Calling the entry late at the end of its turn would make the whole crowd hang up whenever the log is slow. So it is late only once another server has brought the receipts, or the record is late.
- **A server that declined gets only a least turn when it is asked again.** The first build gave it a whole one, which brought back half of bug 29.
- **A refusal after a body counts, but that server gets no second body.** The first build ignored such a refusal. With whole tables, a client whose dealing the servers had lost then never dealt again.

## `many-handshakes` is gone

When all seven servers hang up on each upload, a client made 40 to 53 handshakes a round. It now makes 6.7 to 7.3, because no server is sent the submission twice.
We guessed that it must also stop after four cut uploads. That rule changed no number, and we took it out.

## `kept-out` is gone for bare claims

Two censors that read late cost a bare claim no round at 32 or 16 kbit/s. They still cost a round at 32 kbit/s if the client deals in it, and at 512 kbit/s with whole tables. Both cases keep their mark in `TestCensorsThatReadLateCostNoRound`.

## Tests

`client/dealing_test.go` has the new ones, with the traces across a renewal. We took out fifteen rules by hand, one at a time, and a test failed for each.

The client's tests still use scripted servers, which now check dealings and MACs. Real rounds cannot be made to misbehave on cue, or to repeat to the nanosecond. `client/live` has real servers.
