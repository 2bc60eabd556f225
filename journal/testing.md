# How Lanternwall is tested

**A test counts only once it has been seen to fail.** Ours passed too easily, again and again, so each kind is now tried with its defence taken out.

- **A drill** runs real servers and clients under faults, on one machine or many, with no coordinator. Two of its servers can be traitors. No lie of theirs gave a wrong result, but they broke progress three times.
- **Every check on input is removed in turn,** and a test must fail. At first none did for 366 of 593. Now 1,078 are either caught or among 98 exemptions.
- **Each of 41 attacks and faults does harm** once its defence is taken out. One tool does that, and removes the checks.
- **One checker** of 31 rules judges every drill. The quick tests take under six minutes on two cores, and CI runs the slow ones too.
- **Hostile readings** found the worst faults, which every test had missed. Five of them covered large parts of the code. All were made inside the project.

CI misses its aim of 15 minutes, because tests that judge real time fail when they are short of cores.
Other files have [the simulation](round.md#the-simulation), [the checks from outside](outside.md), and [the list of traps](traps.md).

- [A drill with no coordinator](#a-drill-with-no-coordinator)
- [Two servers that try to win](#two-servers-that-try-to-win)
- [Does each attack bite?](#does-each-attack-bite)
- [Removing every check in turn](#removing-every-check-in-turn)
- [Claims that no test backed](#claims-that-no-test-backed)
- [The five hostile readings](#the-five-hostile-readings)
- [Following the guides as a newcomer](#following-the-guides-as-a-newcomer)
- [Fitting it all into CI](#fitting-it-all-into-ci)
- [One checker](#one-checker)
- [One tool that takes defences out](#one-tool-that-takes-defences-out)
- [Quick tests](#quick-tests)

## A drill with no coordinator

The drill must play one workload on a laptop and on a thousand machines, from arguments and files alone. The parts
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

### What it found, and where it was wrong

**The first run passed, and should not have.** `smoke` held every promise the first time that the whole system ran under the drill.
But its participants fell from 269 to 208 of 300, with a dropout of 10%, and the slowest post took 41 s at a period of 4 s. On a
fresh connection the client sent [its request for records between its offer and its body](uploading.md#what-went-wrong), and the server hung up; a client that had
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

### What a drill does not do

- It checks anonymity only as far as a history shows it. What servers get to see is tested in `internal/server`.
- The allowances (8 s to get level, two periods to recover from an outage) are my reading of the promises, not derived from them.
- The receipt times and misses count a receipt when it arrives, without verifying it a second time.
- A server's bytes are its own count, without the ordering log's traffic.
- A kill keeps the page cache, so on one machine nothing tests `fsync`. That takes a real loss of power, or [a disk image that is shut down](outside.md#a-fourth-time-with-real-links-and-real-cuts), as we did later.

## Two servers that try to win

The traitors were written by someone who had not written the server. The question was whether two colluding servers, with hostile clients, can
stop a round, convict an honest client, keep one out, or read what is not published.

All timings are from one 32-core machine shared with other work, at load averages of 50 to 290. They show what broke and what did
not. They are not benchmarks.

### How the traitors are made

`drill/traitor` wraps the real server at the four seams of its configuration. The server inside stays honest, so the
wrapper always has the true message from which to make the best false one. Colluders need no channel: each joint choice is a
function of the round, the victim and the client.

| kind | what it does |
| --- | --- |
| lie | Both put their shares and bucket sums on one wrong quadratic through two honest points, so four servers agree on it; in odd rounds only the last word is wrong. False seeds, sums, blocks and bucket signatures. A valid cosignature on an invented record. False votes and holdings; closes, give-ups and "published" as early as the log takes them |
| equivocate | One peer gets the truth, one a lie through its own point, one both, one the truth under another step, one nothing. Two votes. Five kinds of forged or stale round to readers, clients and peers. Wrong clocks, answers and receipts to clients. To some, the number zero, a stall that soon ends, or news of an era. To whoever asks for the federation's file, one of the [costliest](budgets.md#what-a-client-takes-from-a-server) |
| withhold | Forwards to exactly three honest servers: the same three in even rounds, others for each client in odd ones. Gives no shares, cosignatures or votes. In a repair it sends one part at once, then trickles or hangs |
| censor | Answers a victim's offer at the last moment, takes the body, drops it, and sends no records. Leaves victims out of its holdings and repairs |
| frame | Sends a spoilt packet, fragment or header, another client's parts, or a replay, ahead of the true part; forces a repair, and spoils that too. Tilts the audit's shares, votes to convict everybody, and tells clients that they are excluded |
| pry | Asks for every feed, sum, bucket and client, at every stage of three rounds. In a drill it also floods: 160 connections to each honest server (oversized, bad, endless and byte-at-a-time messages, and replies that it never reads), a feed that repeats itself, forwards read slowly, and the largest log entries that pass the ledger's checks |

### What broke

No lie ever gave a wrong result, convicted an honest client or got an honest server named. Three things broke, all in progress.

**1. A flood stalled the log.** The first run of `traitors` passed five kinds and failed on the sixth: no block for 11 s, a round
12.3 s late, and the next aborted with nobody in it. My first suspect was the log spam. Alone, it did nothing (1.15 s from close to
co-signed). The cause was work that a peer could ask for without limit. A bad Forward blames nobody, so it could be sent for ever; a
feed could repeat a share or a signature, each checked again; and 128 connections could each hold a large reply. Now a peer's
forwards are paced to what all enrolled clients could upload, a feed has one message a topic, and a peer has four large replies at
a time. I did not cut off a peer for bad forwards, because a hostile client can make an honest entry send them.

| 200 clients, two flooders for 11 s; one run each | an honest server's CPU | its memory | two slowest rounds |
| --- | --- | --- | --- |
| without the first two limits | 12.7 s | 181 MB | 3.9 s, 3.1 s |
| with them | 9.3 s | 103 MB | 2.8 s, 1.3 s |

So the stall itself did not come back in that smaller run, even without the limits. On one machine the flooders and the drill's
relays take their CPU from their victims, and that was probably part of it. `traitors` has passed both runs since, with slowest
rounds of 2.7 s and 3.5 s.

**2. One peer could make a server say that its disk was full.** A round from a peer was checked for five cosignatures, but the
archive also checks the log signatures. A true round with one false log signature passed the first check and failed the second,
and that was retried as a failed write. The server sent its clients away and told its operator to make room, and the liar was not
named. Found by reading; `TestRoundWithAFalseLogSignatureIsALie` failed before the fix.

**3. Two censors could cost a client a round at 30 s.** The client's tests had censors that were silent or quick. One that answers
after 2.0 s and then drops the body takes 6.3 s; two take 12.7 s; and a client's moment may be only 12 s before the deadline. In
virtual time it missed 1 round of 57 in each of three ways, one of them by slow reading (`TestTwoDawdlingCensorsCostNoRound`). Now a
server's turn is counted from the offer, and covers answer, upload and receipts. At the latest moment the third server has about 1.7 s,
which is enough on a good line and may not be over Tor. In the drill `censors` (1,000 clients, 30 s, two censors throughout) nobody
missed a round. At 5 s (`treason`) and 6 s (`traitors`) 8 to 12 submissions a run missed theirs, and no client four in a row.

[The reading of the protocol code](#the-protocol-code) saw all three at the same time: the messages without limit, the round that passed `adopt` and failed in the archive, and the censor that dawdled.

**A cost, not a break.** A peer counted as helpful in repairs if it gave any part at all, so one that gave one part and hung kept its
place among the first three asked. Now it must also finish. With 3,000 clients and two withholders, the median from last byte to
receipt fell from 1.83 s to 1.21 s and 1.22 s (two runs). The 99th percentile was 2.2 s before, and 6.2 s and 2.2 s after; in the bad
run the log stalled once, at a load of 250.

### Naming the liars

The drill reads each server's metrics. It fails if a server is named before it has turned hostile, or if a server that is well
does not name one that lied through a round. In `traitors` all five honest servers named both traitors for shares, receipts,
cosignatures, votes and requests; four for repairs; two for rounds. Withholding and censoring prove nothing, and are not named.

### Privacy

`TestPrivacy` runs seven servers and 24 real clients, with two prying servers and their clients, through a search to single
clients, repairs, restarts, a round given up after its audit, a crowd thinned to two, a jam in the very cells of an honest post, and
an overfull burst. Each scene is repeated until it has had its effect, so a slow machine only plays more rounds. It takes 25 s on
two cores, and 60 s with the race detector.

The recording is every message that the two and their clients receive, and the two servers' files after each round. The truth
comes from all seven sealing secrets and from receipts. Each check also has to find what *is* allowed, so that it cannot pass by
being blind. In one run:

- **Seeds.** The recording, and all packets that their secrets open, had 20 of the 21 seeds of 213 submissions, and the 21st of none.
- **Shares.** All 889 shares from honest servers were, word for word, ones that the rules name. The test works those out without
  package `tally`, though with the same `audit` and `table`.
- **Texts.** From one honest share and their own two, less their own jamming entries, the traitors worked out 19 texts, all
  published in that round, and none of the 17 that were sent and not published.

| defence taken out | seeds | shares | texts |
| --- | --- | --- | --- |
| a repair gives all 15 seeds | **fails**: 252 submissions | passes | **fails** |
| some clients seal one honest server's packet to a traitor's key | **fails**: 8 | passes | passes |
| the tags are opened below `min_crowd` | passes | **fails** | passes |
| the texts are opened before the verdict | passes | **fails** | **fails**: read in the round given up |
| the whole table is opened | passes | **fails** | **fails**: the jammed post was read |

This tests what is sent, not the cryptography: a weak pad or mask would pass. Nor does it look at timing.

### Floods

`TestFloods` measures the five honest servers from outside, with 300 clients at 5 s, while ten clients and two servers flood. Two runs:

| | before | periods 4 to 7 | 8 to 11 | only the clients flood |
| --- | --- | --- | --- | --- |
| most memory, MB | 113, 85 | 151, 172 | 131, 165 | 113, 105 |
| most open files | 226, 238 | 825, 882 | 785, 791 | 493, 534 |
| most disk, MB | 3, 3 | 9, 9 | 11, 9 | 18, 11 |
| CPU a round, s | 1.3, 1.2 | 1.9, 1.6 | 1.7, 1.6 | 1.6, 1.4 |

No round aborted. Of 4,500 submissions, 6 and 19 missed their round or their receipt. Rounds were slower: the slowest took 2.3 s and
5.4 s from close to co-signed, against 0.15 s in calm, the second at a load of 290.

### What these traitors did not try

- The seams do not reach the log's own links, so these traitors propose and vote in consensus honestly. Hostile proposers are tried
  only in the tests of `order` and `ledger`, and in the simulation.
- A flood that fills the wire. Nor is a peer that reads its replies limited in bytes: it can fetch the archive as fast as any reader.
- Any of this at 50,000 clients, or on separate machines.

We later found real faults beyond these traitors' reach. Two servers [could stop the log](ordering.md#two-servers-could-stop-the-log), and [could make a third hold gigabytes](budgets.md#lying-servers-and-hostile-members). The drill now plays both.

## Does each attack bite?

With factored tables, each of the 27 cases below does harm once its defence is taken out. `drill/bites/bites.py` repeats them.

The drill's attackers were written for whole tables. They spoiled a ciphertext, and a factored submission has none. Its traitors spoiled
fragments and the sums of buckets, which do not exist either. An attack that is turned away at the door, or changes nothing, passes every drill.

### How we checked

Each case builds the drill with a few lines of the product replaced, and plays 40 clients at a period of 5 s. The harm must be something
that honest people suffer: that a culprit went unconvicted does not count. We used a Go overlay, so the product has no switch that turns a defence off.

| attack | defence taken out | what followed |
| --- | --- | --- |
| `garbage`, `one-word`, `wrong-key` | convictions | rounds abort as overfull |
| `stuff`, `two-posts` | the test of the picks | the same |
| `negative` | the test of the products | the same |
| `collide`, `blanket` | the shift | the same |
| `cancel` | the shift | posts are left unrecovered |
| `bad-shares` | seeds are checked against the header | rounds are given up |
| `split` | a server uses only the admitted header | rounds are given up |
| `replay` | seeds and packets are bound to a round and a client | an honest post comes out twice |
| `flood` | a round does not wait for an upload | a round has 14 of 40 clients |
| dropouts | only whole uploads are forwarded, and five must hold one | rounds are given up |
| `kill` | headers and seeds are saved | the restarted server fetches 314 submissions again |
| `lie`: shares | five must agree, not four | rounds are given up |
| `lie`: noise, committed first | checks 6 and 7 | rounds are given up |
| `lie`: six agree | only seven that agree are accepted unchecked | posts are left unrecovered |
| `lie`: any committed false point | the fingerprint | rounds abort as overfull |
| `lie`: a blind error, committed last | a check judges only the first hashes | posts are left unrecovered |
| `lie`: the right table | the rule for naming | an honest server is named |
| `equivocate` | readers want five signers | a reader takes a round signed by two |
| `withhold`: parts | repair | rounds are given up |
| `withhold`: points | checks 6 and 7 | rounds are given up |
| `censor` | clients try other servers | a client misses four rounds in a row |
| `frame` | a forward's signature is checked | an honest client is convicted |
| `pry` | no check before its hashes | the privacy test sees a share that the rules do not name |

Each case was run once or twice, on a machine at a load of 200 to 900. Load alone can abort a round, so we also played the workloads with every
defence in place. Two of those 21 runs failed. In one a round aborted as `stalled`, which no case counts as its harm. The other is told below.

### What has no case

- **`spam`** is a well-formed post. There is no defence to take out.
- **`obstruct`** attacks the log, which is the same for both kinds. [The attack on the log](ordering.md#two-servers-could-stop-the-log) shows it biting.
- **Abused contributions.** A forged one would only let the liars know the coins, which a history cannot show. A post hidden in one would come out if
  contributions counted as clients, but then honest ones would break the round too. They are played, and have tests of their own for the rules.
- **The faults other than `kill`** are done to a process from outside, whatever its tables.

### Wrong guesses about the cases

- We first killed all seven servers to show that seeds must be saved. That round aborted as `stalled` before it needed any, and the checker
  excused the next. The workload `restart` now kills one, and counts what it fetches.
- With checks allowed early, the privacy test hung: a check was spent before there were hashes to judge. It now stops at the first share that is out of turn.
- The dropouts' workload failed with every defence in place. With 30% dropping out, four periods were too few for the last posts. It now has 25.

## Removing every check in turn

CI now removes each check on input from outside, one at a time, and requires a test to fail. [CONTRIBUTING.md](../CONTRIBUTING.md#checks)
says how to use it.

| | checks | no test failed | exempt |
| --- | --- | --- | --- |
| the first run, over all but the server | 593 | 366 | |
| the first run over the server and whole tables' part in it | 48 | 33 | |
| at the end, over everything | 853 | 0 | 91 |

The rows do not add up. The code grew meanwhile, and the search changed as described below.

### Five checks that no test missed

A reviewer took five checks out of the server. Its tests passed, and so did the drill `traitors`. The worst was the client's signature on a
forwarded submission: without it, one server could get any honest client excluded. In the client, no test of its own missed the check of a
record's cosignatures, or of a receipt. We had [seen each trap's test fail](traps.md), but only once, and only for the traps that we had thought of.

Most of the misses had one cause. A test's bad input was wrong in several ways, so another check refused it too. The traitor `frame`
had the same fault: each of its forgeries also failed a check that comes before the signature.

### Four ways to remove a check

| | |
| --- | --- |
| A list of patches, kept by hand | Not built. Nothing would notice a new check, and each patch breaks when its code moves. |
| A general mutation tester | Not built or measured. It would build and run a package's tests for every change, and the server's take half a minute. |
| Marks in the source | Not built. Whoever forgets the test would forget the mark. |
| **Find checks in the syntax tree, and build once** | Chosen. An overlay gives every check a switch, which the shipped code never has. |

Two things make it cheap. A check notes in which tests it refuses anything, so only those are tried. And the list names the test that
caught it, so CI runs just that one. The whole step took 44 to 59 s in five runs, with 10 or 12 tests at once on a very busy machine.
It used five or six minutes of CPU.

A removal counts as caught only if the test passes with the check, reaches it, and fails without it. A test goes in the list only after
three such failures in a row. Property tests get a fixed seed. A test that hangs does not count.

### The forgery

Once a round, `frame` now makes a whole malformed submission in an honest client's name, with right hashes and packets, and signs it with
its own key. We played `traitors` with whole tables both ways. With the check, every promise held. Without it, four honest clients were
convicted in two rounds, and the drill failed. A run of 60 clients with factored tables and only `frame` gave the same two results.

### Wrong guesses about checks

- **That each read of a parser is a check.** When one read is removed the next fails in its place, so most of them could never be caught.
  A parser's reads are now one check, and are removed together. 65 of the first 366 were of this kind.
- **That a check is an `if` that returns an error.** One of the five was a wait, and others are counts of servers, or conditions on doing the
  work at all. Each form was added when we read the list beside the code and saw one missing. There will be more: the search knows only
  the forms that it has been taught.
- **That the run would find missing checks.** It found only missing tests. Among them were the signatures on fetched blocks and snapshots of the log,
  the rule that a new client believes three servers and not two, nearly every rule about a snapshot of the ledger, and the least crowd of a factored round.

### What is exempt

Each exemption has its reason in the list. Over a third are short cuts, whose input a later check also refuses. Most of the rest are not
refusals of anything from outside: the search errs on the side of listing too much. Nothing tests that an exemption's reason is true.

## Claims that no test backed

Late on, someone who wrote none of the code took each claim about the system, found the test that was meant to show it, and asked
whether that test could fail. The system was wrong nowhere. The tests were short in these places.

**"Every parser has a fuzz target."** Listing the parsers from the source, and not the targets, found these without one: a peer's answers
when catching up, a piece of a repair, the records inside a round's two spools (only their framing was fuzzed), the private port's status,
requests to the client's page, the stream that `post` reads, files given to `verify`, and a history's lines. Eight targets were added.
They ran for ten minutes, but all at once on two cores and beside a drill, so they got through only 34,000 to 2.4 million inputs each. They found nothing.

**"Paused for longer than its peers keep blocks, also as the fifth server."** The ordering package tested that alone, and `long-pause` with
real processes, but there the sleeper has nine seconds to get level before it is needed. In the drill `sleeper` two others die first.
After 336 s asleep the server was about 2,500 blocks behind. It restored a snapshot, co-signed a round 3.0 s after waking, and served all 95 rounds.
For a moment on waking it had 1,701 files open, against 250 before and 190 after; we take those to be connections that had queued while it slept.

**"Attacks and faults in any combination."** `medley` has every field of a workload and all 13 attacks, and all 14 faults on each of two
servers, many of them at once. No round aborted and the slowest took 1.2 s. It is one combination, with 50 clients, and not all of them.

**Tests that were missing, or could not fail.** Each of the first four was seen to fail with a fault put in.

| claim | test | the fault |
| --- | --- | --- |
| No log, metric or file has a client's address | `TestNothingKeptHasAClientsAddress` | a failed handshake logged its address at the debug level |
| Another version is refused on the wire | `TestAnotherVersionIsRefused` | the agreed protocol was not checked, so a client that named none was served |
| Sealed seeds are masked throughout | `TestEveryBitOfTheSealedSeedsVaries` | the last seed was left in the clear |
| Exclusion outlasts a restart of all servers, and two wipes | `TestWipedFifthServerCatchesUpAndKeepsExclusions` | a conviction excluded nobody |
| A liar is named in the metrics | `TestLiarIsNamed` | none: it asked only that the counter was not 0, which a missing counter satisfies |

`go test ./...` without `-v` drops what a passing package prints, so it did not say that it had skipped the browser. A skipped test now
writes to the terminal itself. In a pipe, on Windows, or when the result comes from the cache, it is still silent.

**"The same traffic and writes with and without a post."** The tests watch above TLS, with a folder in memory, and time by a simulated clock.
So two real client processes were traced once with `strace`, one posting in every round and one never. In 12 rounds both made the same
writes and syncs, of the same sizes, and sent the same numbers of bytes. Differences of microseconds are beyond such a trace, and have not been measured.

## The five hostile readings

Each reader had written none of the code. Each finding is told with the decision that it changed, and so is each attack that did not work. This section says what was read, and what was not.
Other reviews looked at one design each, such as [hidden locks](ordering.md#two-servers-could-stop-the-log), [addresses](changing-servers.md#signed-addresses), [succession](changing-servers.md#what-two-reviews-found) and [voiding](void.md#the-hostile-review).

### The protocol code

One reader played two servers, any clients and the network's timing, against the server, wire, ledger,
tally, client, record and bulletin packages. The arithmetic, the decoder and the inside of the ordering layer were taken on trust.
This was reading, not a drill. Each of its six findings but the last has a test that was run once without its fix, and failed.

- [A retry told the servers who had been given the record](outbox.md#a-wrong-guess-retrying-as-early-as-possible). That was the worst.
- [An entry could keep a new client out](uploading.md#what-went-wrong).
- [Three faults in seats and lobbies](budgets.md#seats-and-lobbies).
- [A lost wake-up](round.md#what-a-hostile-reading-made-of-it).

### The log and the ledger

A second reader played two servers (as proposers too), any clients and the timing, with honest servers
killed, wiped or rolled back. It covered `internal/order` and the CometBFT code under it, the ledger, borrowing, the overload rules and
joining. Each of its seven findings, but for the block that was not synced, has a test that was run once without its fix, and failed. None was run as a drill between processes.

- [Twin blocks, forgotten votes, junk, and a block that was not synced](ordering.md#twin-blocks-forgotten-votes-and-junk).
- [One address could fill the ordering port](budgets.md#seats-and-lobbies).
- [Anyone could enrol another's key](ledger.md#anyone-could-enrol-anothers-key).
- [Two quick liars could give a joining client all its addresses](changing-servers.md#two-half-fixes-came-first).

### The cryptography

A reviewer who wrote none of the code read it against [the protocol](../docs/protocol.md), and redid the algebra, before opening the journal.
It was one short reading from inside the project. It is not the outside review that [the threat model](../docs/threat-model.md) asks for.

**The algebra held. Erasure did not.** We found nothing by which two servers learn more of a round than the protocol says.
Four of the five findings were [secrets that were not erased](sealing.md#erasing-what-has-been-used). The fifth was that [the client's steps depended on its post](outbox.md#the-clients-steps-depended-on-its-post).
The specification's table of capacities had also been run together into a paragraph.

Not examined: CometBFT, the ledger's snapshots, the standard library's own timing, and code compiled for other processors than amd64.

**A second reading** was made at 885edb9, after the client's rules had moved, by someone who had not read the first one's findings. It found nothing new in labels, randomness, the order of openings, the
constant-time code or erasure, and no way to tell a post from none. It did not reach the assembly, measured timing, or the pad's estimate. It found three attacks on progress.
A liar could [herd clients to itself](uploading.md#what-went-wrong). Two could [draw out a repair](full-links.md#the-fix-had-a-hole), or [fill the forward queues](full-links.md#what-reviews-made-of-these-rules) while a third server is down.

### Factored tables

The adversary had two servers and any clients, and the network too against safety and privacy.
The reading covered `internal/factored`, `round`, `submission`, `update`, the ledger's rounds, commitments and terms, the client's
session and outbox, and the rule for [stalls](ledger.md#a-stall-must-not-thin-a-published-round). It did not cover the assembly.

[Safety and privacy held](factored-tables.md#what-a-hostile-reading-could-not-break). It found four ways to hurt progress, and we closed them: three [with old rounds](budgets.md#old-rounds),
and one [with the rule for stalls](ledger.md#what-a-review-made-of-the-rule). Three more, one under each of those links, are now in [the threat model](../docs/threat-model.md#limits-of-progress).

### The newest code

**Four attacks worked, and all four are closed.** Two of them let one of the seven groups read posts. None was in the cryptography of a round.
They were where trust begins: in founding a federation, in joining one, and in reading its file.

- [The opener of a ceremony could cheat in two ways](founding.md#two-ways-for-an-opener-to-cheat).
- [A link could lead a browser into another federation](browser.md#a-link-to-another-federation).
- [A file took half a minute to refuse](budgets.md#a-file-that-is-slow-to-refuse).

It also listed [where outside bytes come in](budgets.md#where-outside-bytes-come-in), and checked [two tests that had been changed](outside.md#two-more-from-a-hostile-reading).
This was a short reading, with experiments only where something looked wrong. Where something held, that means that
it found no attack, and no more than that.

Not looked at: the algebra of both kinds of table, the audit, repair, the ordering log beyond its pool, the disk formats, the site's pages and search, the local page's scripts, and the release scripts.
Nothing was run under load, and no new attack was added to the drill. Constant time and erasure from memory were not measured.

## Following the guides as a newcomer

The question was whether the documents alone get a source, a reader and an operator to a working system. They were followed three times.

### The first pass

It began with a fresh clone of 7faf25c, with empty Go caches, on two cores of a busy machine. The drills were played at 30271d4.

| | |
| --- | --- |
| `go run ./cmd/lanternwall demo`, until it says what to try | 110 s, downloads included |
| `go test ./...` | passed in 6 min 4 s, sharing the cores with the demo and then with another federation |
| `deploy/release.sh linux/amd64` | 2 min 36 s |
| the ceremony, votes, a restore, a move, and restarting all seven in turn on the release build | worked; no round aborted in the restarts |
| a client frozen for eleven rounds with a post in hand | the post came out once, 3 s after it woke |
| `smoke`, and the recipe for many machines on loopback | passed |

It found [a damaged archive that nobody was told of](records.md#the-archive), [other damage that gave no warning](round.md#a-damaged-disk-or-only-a-power-cut), and [wrong advice and gaps in the guides](founding.md#walking-the-guide).
Three more were left that day, and [mended later](structure.md#three-small-faults): a client that woke said for under a second that the federation was
stalled; `status` said "All is well" while rounds aborted for too small a crowd; and a post of only spaces was accepted.

**Not tried.** The Docker image; the systemd unit and the commands that install the program and its user; Tor itself; any system but Linux; and an upgrade between two
different versions.

### A second pass, at b12b1e4

Again from fresh clones. The README's two commands had empty Go caches and two cores; the other guides had warm caches and two other cores.

| | |
| --- | --- |
| `go run ./cmd/lanternwall demo`, until it says what to try | 79 s, downloads included |
| a post to the demo | published in 6 s, and on the bulletin's page |
| interrupting the demo | it and its seven servers were gone in 0.4 s; the folder `demo/`, which git ignores, stays |
| `go test ./...`, after the demo | passed in 5 min 6 s |
| the small program, built as the guide says | 12.6 MB, against 51.4 MB; `join`, `client`, `post`, `lock`, `read` and `verify` worked |
| the ceremony on loopback, `uplink_mbit`, votes, invitations, `status`, metrics and a restore | worked |
| a server started without its archive, its log, its keys, or all of `data/` | each logged the warning that the guide describes; a post came out afterwards |
| 64 bytes overwritten in an old round | `read --server 3` failed, `status` said what to do, and that mended it |
| a mirror, every address of the API on it and on a server, and the shell loop | as documented; `verify` refused an altered round |
| `smoke` (46 s), `smoke` with the guide's `thin` (too wide to bite at that size), and the recipe for many machines on loopback | every promise held, each at the first try |
| `deploy/release.sh linux/amd64` | 9 s, with warm caches |

**No command failed, but the guides left out three things,** now added. Building the small program replaces an installed full one, as both are
`~/go/bin/lanternwall`. The small program lacks `federation show` and `mirror`, which the readers' guide uses. And the check of older rounds
read as if the archive were to be deleted in any case, and did not say how damage shows. [Two small faults](records.md#the-archive) were left as they were.

**Not tried.** systemd, Docker, Tor, a working proxy, and the `sudo` commands; the pages in a browser; the demo's suggested kills; running a client from a locked
folder; routes, a move or an upgrade; damage to `data/rounds`; the readers' Go example; `LANTERNWALL_DRILLS`, and the larger workloads.

### A third pass, at 7c67781

It found four faults, and all are mended: in [the count that `status` shows](factored-tables.md#the-servers-contributions), in [`mirror`](records.md#reading-from-servers-that-may-lie), in [the guide to releases](founding.md#what-was-tried), and in [the modes of a newsroom's files](browser.md#the-way-in-to-a-server).

## Fitting it all into CI

`.ci/run` took 19 min 25 s on 32 cores, with some test results cached: 273 s of checks one after another, and 892 s of drills in three
groups, each of which waited for its slowest. The aim was 15 minutes, with every check and every drill as it was.

**Drills.** One queue now gives each drill cores of its own, so the long, light ones run beside `bench` and `overfull`. Those two get
the 24 cores that they were said to need, where they used to get all 32. To find the light ones we played eight drills on four cores, and sampled each second:

| cores in use | sleeper | censors | overlap | parts | jam | floods | treason | medley |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean | 1.0 | 1.5 | 1.5 | 1.5 | 1.8 | 2.8 | 2.8 | 3.2 |
| 95th percentile | 1.5 | 2.2 | 2.1 | 2.5 | 3.5 | 4.0 | 3.9 | 3.9 |

All passed, but only the first four had room to spare, and only they get four cores. We had guessed that `medley`, with 50 clients, would be the lightest.
A model of the queue, with each drill's time varied by about 10 s, gives 672 s on average and 698 s at worst.

**Checks.** The cross-builds, the fallback arithmetic and the simulation have no clock, so they run at idle priority while the tests wait.
With `GOGC=300`, 500 schedules took 70 s of CPU on eight cores, against 87 s.

**Not done.** The tests are not run beside the race tests, or beside drills. With the race detector on eight cores, two tests already failed for want
of CPU: `TestAFloodSparesAPeersHandshake`, whose flood then outlasts the lobby's three seconds, and `TestReturningServerFetchesSums`.
Both have since been mended, and the replacements checked by someone else.

These figures add up to about 14.5 minutes. The first real run on 32 cores took 15 min 7 s, and failed: the race detector itself crashed in the client's tests, by a known
bug of Go's with virtual clocks (golang/go#78156). Those tests now run on one thread under the detector.

The next two runs failed under the detector too, each in a test that assumed a brisk log. With a test for every core, and seven servers in each, a first block took up to 30 s.
`TestForwardsWaitForASilentLog` enrolled before the log had started; it now waits, and has a period of two minutes so that its round cannot close under it.
`TestAnExcludedClientGetsNoSlotAndNoRoom` asked a server that had the round from a peer before its own ledger had the verdict; it now waits for that block.
We also ran fewer tests at once (d2b951b), and took that back: the load is what showed these two mistakes.

### The longest packages

By 1f161f6, `.ci/run` took up to 51 minutes on 32 cores. The drills took 20. Most of the rest was spent waiting for one package, with most cores idle.

| step | seconds | its longest package | the next |
| --- | ---: | --- | --- |
| slow tests | 528 | `internal/server`, 516 | `internal/simulation`, 333 |
| race | 1,196 | `internal/simulation`, 1,074 | `client`, 874, and `internal/server`, 602 |

The race tests of the simulation and the client use virtual time, so they now start before all else.
The simulation's run in two processes: one takes a pattern of names with `-run`, and the other the same pattern with `-skip`. So no test can fall between them.
Every other package is taken from `go list`. The step `mutate` and the drills first wait for all of these to end.

We also let the server's slow tests go on beside the race step, and took that back. At a load of over 100, the log in `TestHostileLink` made only four blocks in 90 s, and that test failed.
Tests in real time must not share the machine with that step.

### Dealing tests out to several processes

The server's slow tests took 530 s, of which 302 s were 30 tests that run one at a time. With the four longest packages dealt out to two or four processes each, the whole step took 280 s, on a busier machine.
The simulation's scripts no longer run under the race detector, which can find nothing in them: 33 s in place of 1,074 s. The server's race tests, 967 s in one process on a busy machine, are dealt out to three.

The drills still take 20 minutes, so CI misses its aim of 25. They used about 20,000 s of CPU, which is 11 minutes of 32 cores. Even the smallest keeps two cores busy, since the log polls every 10 ms. That is the next thing to cut.

### Failing by chance

CI then failed once on the drill `jam`, with every promise kept: "the jam caught no honest post". Honest clients draw their cells from
`crypto/rand`, so the seed did not decide that. With gangs in random cells, 60 gangs miss all of 50 posts in 19% of rounds at width 89, and
in 59% at width 118. The gangs now divide the cells among themselves. More colluders were rejected, because over 240 posts the chance term falls.

Someone else checked that, with a model made of the real plan, dropouts, decoder and rule for terms.

| `jam` | runs of the model | no post caught | last post out, of 26 periods |
| --- | ---: | --- | --- |
| random cells | 40,000 | 787, or 2%; we had said 1% | 13 at worst |
| cells divided | 440,000 | none, and never fewer than 3 posts; calculated, under 10⁻⁷ | 9 as a rule, 20 at worst |

The chance term falls all the same, in 37% of runs before the last post is out, and recovers. With a client that forgets a jammed post, the drill fails on delivery.
The check also showed that the threat model understated jamming, for its figures came from random cells. With 1,000 honest posts,
240 colluders delay 0.1% of them in random cells, and 49% when they divide the cells.

**The other drills.** The seed fixes who posts, drops out and stops. Only the cells, each client's moment and the coin for the chance are free.
In at least 8,000 runs of the model each (800 of `bench`), every workload had its posts out with four periods or more to spare, and `overfull` and `quiet` never
aborted more often than they may. We also let a tenth of all submissions miss their round at random, to stand for faults. No post was left in 40,000
runs each, though `crashes` used its last period in three. The model has no servers, so it says nothing of a slow machine.

**The tests.** Of those with real randomness, the likeliest to fail are the tally's: two honest posts draw the same cells in some one of
its tiny tables about twice in 100,000 runs. We left that. What matters is time, and running the race tests on eight crowded cores found three things.

- A real data race: `read --follow` set a field of its reader while slow requests still ran. The detector saw it in 2 runs of 50.
- The server's tests gave an enrolment one connection, which a server keeps for 30 s. Under the detector a block can take that long. They now
  connect again, as the real client does, but only after 30 s. `TestAFloodSparesAPeersHandshake` had the same mistake with three seconds, and has the same cure.
- Under the detector, blocks of a megabyte need about a quarter of a core. `TestBulk` takes 9 s on one core, 38 s on half of one and 160 s on a quarter.
  With less, it, `TestHostileLink` and `TestChaos` ran out of their 90 s for one block. We guessed that relaying made it worse; without it half a core still takes 30 s.
  The server's tests pass with half a core each, and most time out at about a tenth. **Neither is mended:** do not run the race tests on a machine that has other work.

### Starved under the detector

CI failed again in `TestForwardsWaitForASilentLog`: its one offer met a server that was catching up for 200 ms. The cause is the processor. Under the
detector a test of seven servers wants nearly two cores, and `go test` gave it one, which it shared with other packages. On eight cores, eight such tests took 14.4 s on disk,
13.9 s in memory and 13.9 s beside eight loops of idle priority, so it is neither the disk nor the simulation. `GOGC=400` saved no processor time.

| cores for each test | 4 | 1 | 1/2 | 1/4 |
| --- | --- | --- | --- | --- |
| a test takes, as a rule | 4 to 10 s | 9 to 20 s | 30 to 70 s | 27 failed; most never saw a first round |

So the race step again runs fewer tests at once, one for every five cores. We had taken such a limit back because load finds mistakes. It finds them by chance,
and so we looked for them on purpose: by stopping the whole process for 1 to 8 s every few seconds, and with a build whose servers say "catching up" on a quarter of their ticks and whose goroutines nap at random.

| mistake | failed before | after |
| --- | --- | --- |
| two tests made one offer, which a stalled server declines | 8 of 22 | 0 of 24 |
| one upload must bring a receipt, but an entry waits only a period for the body and 3 s for a peer's handshake | 7 in two runs of the package | 0 in three |
| the client's test compared packets' sizes when one client had connected anew | 5 of 25 | 0 of 25 |
| a call between peers had one handshake | 2 of 54 | 0 of 200 |

The rig uploads again only if forwards are overdue and the process has measurably been kept waiting, so on a quiet machine an entry that drops a first upload still fails.
Our first version counted a forward when it was sent. That was too early: a peer may hang up on a slow handshake, or not have begun the round.
Reading the tests also showed a fault in the server. `disk-failing` lapsed 750 ms after a failed write, so a disk that is slow to refuse passed for sound between attempts.
The log's, the page's and the commands' tests survived the pauses unchanged. The drill `smoke` judges real time, so it was not paused.

### Booking too few cores

Factored tables brought more drills. A federation uses up to two cores however small its crowd. With cores of their own, 27 drills would have needed about 11 minutes or more on 32.
So we let a drill book one and a half times its mean use, and run on any core. One whose servers flood is kept to its own.
When three such drills ran together on a busy machine, two aborted rounds as `stalled`. In the one that we read, the log was silent for 6 s.
A model of the queue gives 519 s on average and 567 s at worst. Its times, and the shares of the large factored drills, are estimates.

**That was too few.** In the first whole run the load reached 200, and two drills
failed for want of a core. A round's work comes all at once, so the mean was the wrong measure. Each now books about twice its mean. The drills take
longer, and CI misses its aim of 15 minutes.

The same run found four tests that nobody had run since a change elsewhere. On two cores, the client's tests had also outgrown Go's limit of ten minutes
for a package. Those with real servers are now in `client/live`.

## One checker

**One checker, in Go, now has every rule of both, and judges every drill.** Before, CI gave no drill to `check.py`.

**Options.** CI could have run `check.py` too. But `lanternwall-drill` would still have judged by fewer rules, and `check.py` fails some runs in which nothing goes wrong. Merging costs the second opinion.

**The comparison.** Real histories were corrupted 12,300 times: events dropped, doubled, moved in time or altered.

| | flagged |
| --- | ---: |
| the old Go checker | 5,164 |
| `check.py` (258 of them by crashing) | 6,060 |
| the merged checker | 6,549 |

The merged checker missed none that the old one flagged, and 17 that `check.py` flagged. All 17 put faults on founders in *succession*, where faults stop counting once a founder can have been replaced.

**Where `check.py` was wrong.** Small workloads were written to show each of these. The merged checker allows them.

- It demanded faults and attacks that were planned for after the run's end.
- It demanded every post in a run that ends with three servers dead.
- It counted a dead founder as down after its replacement.
- It trusted a round's date when three or more clocks ran ahead. The same allowance now applies to a retry that seems to come before its round closed.
- It counted attackers as honest by the round's number, which falls behind the clock in an outage. It also demanded them in an outage, though they try only three times.

Three more are allowed from reading alone: an attacker's well-formed post in the round after its conviction; an attacker that two faulty servers keep out of the run's last two rounds; and several clients that are all numbered 0, with `--ready`.

**What the comparison found in the Go checker.** It excused all lost posts if a run ended within two periods of an outage. *restart* does, so a post lost there would have passed. The first merge kept that hole.

**What failed.** The machine froze three times, for 7, 7 and 65 s. The drills then playing failed by both old checkers, and were played again.

Someone who had not written it then compared the merged checker with both old ones, rule by rule, and found each allowance sound.

## One tool that takes defences out

**`internal/mutate` removes each of 1,078 checks, and each of 41 defences that are written by hand.** There were three tools: `guards`, a Python script for the drill's 27 cases, and 14 faults planted by the simulation's own test.
Each built its own overlay. The cases are the same, and a quick test fails when a line that one quotes has changed.

Its first version ran the simulation's worker, which reports a broken invariant and then exits with success. The old test had read only the output. The new one also demands a failure, so it noticed, and it now runs the real test.

CI runs the 14 of the simulation. The 27 of the drill take 4 min 24 s on 16 cores, and all showed their harm. CI does not run those, because it is already too long.

## Quick tests

**From a fresh clone on two cores, with an empty build cache, `go test ./...` takes under six minutes.** It took 5 min 38 s at 1f161f6, and about four minutes when the tests were first divided. It took 14.5 minutes at 7c67781, and more after that. A slow test now begins with `slowtest.Mark(t)`, and runs only with the tag `slow`, which CI sets.

Building is most of what is left. With no test run at all, the command took 187 s and 233 s on a busy machine. Of 360 s of work, compiling was 245, linking 59 and vetting 55. CometBFT brings libp2p, QUIC and WebRTC with it, and the test that sends a post through seven real servers needs CometBFT.

| option | for | against |
| --- | --- | --- |
| Move slow tests to files, or a folder, behind the tag | saves about 2 s of linking for each of eight packages | Slow and quick tests share their fixtures. Tagged files are not vetted or compiled by default, and so rot |
| Give the server's tests a log in memory | an earlier trial cut that package from 338 s to 122 s | Still half the budget. CI would have to run them twice |
| **One line at the top of each slow test** | every test is always compiled, and `-v` says what was skipped | nothing enforces the rule of two seconds |

We built only the third. The price is that most tests of real servers, 52 of the 67 in `internal/server`, run only with the tag. So does the drill `smoke`.

One trap: a test that runs `go test` on itself must be marked after the point where the child returns. The child has no tag, and would skip, and two runs that both did nothing compare equal.
