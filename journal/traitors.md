# Two servers that try to win

Written by someone who had not written the server. The question was whether two colluding servers, with hostile clients, can
stop a round, convict an honest client, keep one out, or read what is not published.

All timings are from one 32-core machine shared with other work, at load averages of 50 to 290. They show what broke and what did
not. They are not benchmarks.

## How the traitors are made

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

## What broke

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

**A cost, not a break.** A peer counted as helpful in repairs if it gave any part at all, so one that gave one part and hung kept its
place among the first three asked. Now it must also finish. With 3,000 clients and two withholders, the median from last byte to
receipt fell from 1.83 s to 1.21 s and 1.22 s (two runs). The 99th percentile was 2.2 s before, and 6.2 s and 2.2 s after; in the bad
run the log stalled once, at a load of 250.

## Naming

The drill reads each server's metrics. It fails if a server is named before it has turned hostile, or if a server that is well
does not name one that lied through a round. In `traitors` all five honest servers named both traitors for shares, receipts,
cosignatures, votes and requests; four for repairs; two for rounds. Withholding and censoring prove nothing, and are not named.

## Privacy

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

## Floods

`TestFloods` measures the five honest servers from outside, with 300 clients at 5 s, while ten clients and two servers flood. Two runs:

| | before | periods 4 to 7 | 8 to 11 | only the clients flood |
| --- | --- | --- | --- | --- |
| most memory, MB | 113, 85 | 151, 172 | 131, 165 | 113, 105 |
| most open files | 226, 238 | 825, 882 | 785, 791 | 493, 534 |
| most disk, MB | 3, 3 | 9, 9 | 11, 9 | 18, 11 |
| CPU a round, s | 1.3, 1.2 | 1.9, 1.6 | 1.7, 1.6 | 1.6, 1.4 |

No round aborted. Of 4,500 submissions, 6 and 19 missed their round or their receipt. Rounds were slower: the slowest took 2.3 s and
5.4 s from close to co-signed, against 0.15 s in calm, the second at a load of 290.

## Not tried

- The seams do not reach the log's own links, so these traitors propose and vote in consensus honestly. Hostile proposers are tried
  only in the tests of `order` and `ledger`, and in the simulation.
- A flood that fills the wire. Nor is a peer that reads its replies limited in bytes: it can fetch the archive as fast as any reader.
- Any of this at 50,000 clients, or on separate machines.
