# A drill with no coordinator

**The problem.** The drill must play one workload on a laptop and on a thousand machines, from arguments and files alone. The parts
must agree on when period 1 begins (every client enrolled and connected) and when the run is over (every post out), and neither is
known in advance.

| option | |
| --- | --- |
| A coordinator that every part connects to | One more server to write and to keep alive through the faults; and a part on a machine that loses power must rejoin it |
| A start time written into the prepared files | Must be guessed: getting all of `bench`'s 10,000 clients into one round took one to two rounds on a calm machine and eight on a busy one. It does not give the end at all |
| **Read both off the bulletin** | Chosen. The system under test already gives everyone the same co-signed sequence |

Only the last was built. The start is two rounds after the first with every client in it, because that round's record carries the
window. The end follows from the seed: every part knows every planned text, and ticks them off. So the drill on one machine is the
same programs as on many, and there is one path to keep working. The price is a warm-up of two or three periods, and that one
client who never gets in keeps the run from starting (hence `--ready`).

It puts trust in the thing being tested. If the bulletin forks or stops, the parts may disagree; but then the seven readers disagree
too, or the clock ends the run, and the checker fails it. A part that dies cannot make a run pass either: the checker counts the
planned posts, faults and attacks.

**Smaller choices.**

- Attackers are a small client of their own, not hooks in the real one. The real client has no code for misbehaving, and an attacker
  can note whether it got receipts, which turns "once admitted, must be convicted" into an exact rule.
- A keeper derives the server's state from the *set* of faults that are on, and does not undo each by itself. Kill on top of
  full-disk on top of pause then needs no cases (`testdata/overlap.json`).
- A full disk is a file-size limit of zero on the live process: no privileges, no mount. It is harsher than the real thing, which
  allows overwriting, and the error is EFBIG and not ENOSPC. Servers log through a pipe, so that they can still say so.
- A cut holds bytes and closes nothing. Closing would tell both sides at once, which is the easy case.
- Ports come in blocks below the ephemeral range, each claimed by listening on its first port. Asking the kernel for a free port and
  closing it would let one of 10,000 outgoing connections take a killed server's port.

## What it found, and where it was wrong

**The first run passed, and should not have.** `smoke` held every promise the first time that the whole system ran under the drill.
But its participants fell from 269 to 208 of 300, with a dropout of 10%, and the slowest post took 41 s at a period of 4 s. On a
fresh connection the client sent its request for records between its offer and its body, and the server hung up; a client that had
dropped out once could stay out. I first suspected the client's back-off and its clock. The promises are about posts that were
*saved*, so they allow this, and the checker only saw it when `outage` ended with a post still queued. Now the swarms count every
client that should have had a receipt and had none, and four rounds in a row is a violation. With the fix:

| | before: retries, p99 wait | after |
| --- | --- | --- |
| `attacks` | 278, 43 s | 81, 18 s |
| `crashes` | 491, 41 s | 189, 23 s |
| `outage` | 343, 50 s, and one post never out | 168, 29 s |

**A starved swarm looks like a failing federation.** `bench` failed twice and `overfull` once, with rounds of 1,200 to 7,000 clients
out of 10,000. My guess was a failover storm. The figures said no: whole uploads were at most 6% more than participants, so the
missing clients had never sent. One swarm's sampler had waited 40 s for a core. The machine was running fuzzers and simulations
under `nice`, which Linux honours only within one session: they held 59% of it. The workloads and the rules were left as they were,
and the runs repeated once that load had gone. The report now gives `swarm_late_s`, which excuses nothing but says where to look.

It happened once more, at 1c22a04, with five drills side by side on a machine at a load average of 160. `attacks`, `crashes`, `outage` and
`traitors` all lost rounds for too few participants, within the same 20 seconds by the wall clock and at different places in their
workloads. The swarms ran 3 to 12 s late, and a server step that takes a millisecond took one second. No post was lost or doubled. At
caff4c0, with half the machine idle, all four passed. I infer the cause from that coincidence; I did not see what the other load was.

**An exit put down to the wrong moment.** `overlap` passed, and later failed: a server wiped and restarted on a full disk could not
write its first file and ended, in the very tick in which the disk was given room. The keeper looked only afterwards, and reported an
exit with no fault on. The rule was wrong twice over, since it also let *any* fault excuse an exit. Now only a full disk does, until
a second after its end. The server's message there told the operator to move the folder aside; it now says to make room.

**The swarm is the larger half of a drill's cost.** At capacity 1,000 a client took 7 to 10 ms a round, so `bench`'s clients need more
CPU than its seven servers together. In one profile, building the submission was 60%, verifying the round 12%, and dialling 7%, of
which over half was certificates made for dials that then failed; `wire.Dial` now dials first.

## What it does not do

- It checks anonymity only as far as a history shows it. What servers get to see is tested in `internal/server`.
- The allowances (8 s to get level, two periods to recover from an outage) are my reading of the promises, not derived from them.
- The receipt times and misses count a receipt when it arrives, without verifying it a second time.
- A server's bytes are its own count, without the ordering log's traffic.
- A kill keeps the page cache, so on one machine nothing tests `fsync`. That takes a real loss of power.
