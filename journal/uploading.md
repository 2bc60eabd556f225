# How a client uploads

**A client uploads once, to one server, its *entry*, which forwards the parts to the others.** It keeps a private random order of the servers, always uses the first that is fit, and gets round two bad ones within a round.
A post must be written 18 s before the deadline, which leaves time for that.

We built two other ways, and took both back.

- **Seven parts sent directly** cost a client with whole tables 2.3 times the bytes and twice the CPU, and made no wait shorter. They did cut what a server sends to a ninth.
- **A later cut-off, with smaller holdings,** cut a post's wait by 5 to 7 s. But at full size, on servers with 4 cores, 306 submissions missed their round, and the median wait still did not fall under one period.

- [Through an entry, or directly?](#through-an-entry-or-directly)
- [Choosing a server, and giving up on one](#choosing-a-server-and-giving-up-on-one)
- [A later cut-off, and smaller holdings](#a-later-cut-off-and-smaller-holdings)

## Through an entry, or directly?

Each server needs only its fragment of a ciphertext, a third of the whole. A client can upload the whole once, to an entry that cuts and
forwards it, or cut it itself and send seven thirds. The entry saves the client's bytes, and pays with traffic between servers and with a
middleman who may be hostile. At full size that traffic had just brought the system down ([below](#what-the-entry-costs-at-full-size)), so we built the other side.

All of this was with whole tables. The direct side is commit `4534ecf`; the next commit reverts it.

### How the direct side was built

The real client and server, changed. A client keeps one connection, for records and its receipt, which it checks as before. A server has
20,000 files and cannot stay connected to 50,000 clients, so in each round the client dials the other six, sends all seven parts at once,
and hangs up on each server that has its part. If the receipt is late it asks two others. The drill's dropouts stop after the same number
of packets on both sides.

Both sides were measured on top of `df49b8d`, with two counters added to the drill: handshakes, and the time from the first offer. The
commit is that code carried over a later rearrangement of the client, after which only `smoke` was played (it passes). The unit tests that
script an entry were not ported. Its two workloads are `drill/testdata/direct.json` and `direct-hostile.json`.

### All servers well

2,000 clients, capacity 1,000, a period of 15 s, 150 ms between servers, 10% dropouts, 5% of clients at 1,024 kbit/s, 1,000 posts. Six
runs, alternately, on one shared machine with 32 cores and SHA-256 at 1.46 GB/s. Every promise held in all six, and no round aborted.
Costs are for a round; servers' are those of the busiest.

| | entry 1 | entry 2 | entry 3 | direct 1 | direct 2 | direct 3 |
| --- | --- | --- | --- | --- | --- | --- |
| machine busy, with all its other work | 84% | 58% | 54% | 86% | 82% | 85% |
| the clients' timers ran late by up to, s | 0.15 | 0.01 | 0.01 | 0.20 | 0.36 | **6.5** |
| one whole submission, KB | 283 | 283 | 283 | 675 | 675 | 676 |
| client up, mean with dropouts, KB | 282 | 282 | 282 | 648 | 649 | 638 |
| client down, KB | 35 | 35 | 35 | 47 | 47 | 48 |
| client handshakes | 0.25 | 0.24 | 0.23 | 6.2 | 6.3 | 7.3 |
| client CPU, the drill's own included, ms | 6.3 | 8.5 | 8.7 | 13.9 | 16.2 | 15.7 |
| server in, MB | 232 | 235 | 233 | 191 | 191 | 205 |
| server out, MB | 168 | 174 | 167 | 20 | 19 | 39 |
| server CPU, s | 3.3 | 4.3 | 4.5 | 4.6 | 5.4 | 5.3 |
| server peak memory, MB | 394 | 392 | 388 | 397 | 374 | 442 |
| last byte to receipts, p50 / p99, s | 0.86 / 1.23 | 0.79 / 0.98 | 0.79 / 0.99 | 0.91 / 1.58 | 0.98 / 1.86 | 1.25 / 7.26 |
| first byte to receipts, p50 / p99, s | 0.89 / 3.19 | 0.80 / 3.10 | 0.80 / 3.09 | 1.06 / 6.09 | 1.14 / 6.12 | 1.88 / 9.54 |
| post to published, p50 / p99, s | 20.5 / 50.0 | 20.0 / 44.9 | 20.0 / 43.6 | 20.3 / 47.1 | 19.9 / 44.7 | 19.9 / 50.8 |
| submissions that missed their round | 0 | 0 | 0 | 0 | 0 | 70 |

The load average swung between 70 and 280, and was unkind to direct: only the first pair met a like machine, and in direct's third run the
clients were starved of cores, so its times and misses say little about the design. Trust the bytes, and the first byte's p99, which is
the thin uplinks: 283 KB take them 2.2 s and 675 KB take 5.3 s. The differences in server CPU and from the last byte are within this noise.
The waits are set by the period and the dropouts, and do not differ.

Direct's 675 KB are 643 of fragments and 32 of seven headers, seven packets and six handshakes. Resuming TLS sessions could save only part
of the 32. Clients here have no round trip to the servers, which flatters direct: a real one pays for TCP and TLS anew every round.

Direct admitted about 34 more clients a round: dropouts that had already reached five servers. The other servers must then repair
them. Through an entry, an upload that is cut short costs the other six nothing.

### Two hostile servers

500 clients at the real period of 30 s, no dropouts. Servers 2 and 5 `withhold` for two rounds, and then `censor` for two. One run of each,
at the same time on the same six cores. Every promise held, and nobody missed a round on either side.

| | entry | direct |
| --- | --- | --- |
| first byte to receipts, p99, in the round before the faults | 3.2 s | 6.1 s |
| the same while they withhold | 3.8, 3.5 s | 6.1, 6.1 s |
| the same while they censor | 7.2, 7.3 s | 6.3, 6.1 s |
| server out: before; withholding; censoring | 46; 62, 74; 47, 48 MB | 3; 3, 4; 9, 11 MB |
| clients that uploaded again, while they censor | 13 a round | none seen in the bytes |
| post to published, p99, whole run | 57.0 s | 56.1 s |

Direct is the less exposed. A withholder has nothing to forward, so it can force no repairs, whereas hostile entries raised the busiest
server's sending by up to 63%. A censor costs its victim a second upload through an entry, and directly at most a wait for the receipt.
But two uploads (566 KB) are still less than direct costs everyone in every round; only a client that meets both censors in turn pays more
(849 KB). Direct also shows every client's address to all seven servers in every round.

### What the entry costs at full size

With 50,000 clients each server takes in 6.2 GB and sends its peers 4.2 GB a round: 2.2 Gbit/s out, over the 15 s in which clients send.
On a network that carried only 1.75 Gbit/s between servers at 150 ms, [the first version collapsed](full-links.md#the-first-collapse).
Commit `71999a4` is the answer to the collapse, but the bytes must still be carried.

Direct was not run at that size. Scaling the figures above by 25 gives about 4.8 GB in and 0.5 GB out, and 43,000 handshakes a round at each
server, 2,900 a second. It would very likely have fitted that network.

### Why the entry stays

Both keep the promises. Next come a client's bytes: 283 KB against 675, which is 0.8 GB a day against 1.9, and the aim is 300 KB. Sending
to only five servers would still be 459 KB of fragments, and leave no room for a failure. Waits are level. The servers' cost comes last,
and there direct wins on bytes by a wide margin. So seven organisations must buy a few Gbit/s between them, in order that 50,000
people need not pay double. A federation that cannot get such links should look at this commit again.

## Choosing a server, and giving up on one

The entry is trusted with nothing, so a client must get round two bad ones within a round. But whatever one client does when a server is
slow, 50,000 do in the same second. Every figure here is from the real client against scripted servers in virtual time
(`client/federation_test.go`), with whole tables at a period of 30 s, unless it says otherwise.

### An order of preference, not a current entry

The obvious client has an entry, and picks another when that one fails. Thinking through a stall showed what is wrong with it: honest
servers say "stalled" and are left, liars never say so, and so every client ends up with a liar and has no reason to move again.
Restarts do the same more slowly.

| option | after a stall in which two liars claim to be well |
| --- | --- |
| stay with any server that works | 4 of 4 clients are still with a liar two rounds later |
| draw a new entry now and then | not built: at a rate that is cheap, say once an hour, the herd lasts that long |
| **a private random order; always use the first fit server** | 4 of 4 are back with their own first choice |

The order also replaced three other things: the list of shunned servers (shunning moves one to the end), the choice of whom to offer
to next, and rebalancing after a restart. Its cost is one dial every period or two to a first choice that is still down.

### Offers are cheap and bodies are not

At first I meant to use one timeout, a seventh of a period, for everything. At the drills' periods of 5 s that is 2 s, and a client
whose moment is at 0.6 and whose entry is paused would always miss the round. An offer is 1.4 KB, so the wait for an answer is half
as long, and the first server's answer still counts if it comes late. Only an upload earns the whole wait. With that wait taken out, a
block of 4 s costs three uploads and not one, and so does a thin uplink.

The kernel can take a whole upload into its buffer at once, which on a 512 kbit/s line would start the wait for receipts 4.5 s early,
more than the whole wait. So the send buffer is held to 64 KiB. That is reasoning; I did not measure it, and through a proxy it does not help.

In the `crashes` drill (800 clients, 5 s, every benign fault in pairs, on a machine at a load of 230), no submission missed its round.
In a `bench` run starved of CPU, where up to 4,125 of 10,000 clients missed a round, there were at most 1.06 uploads for each
participant: overload did not feed on itself. Later it did, on [full links](full-links.md#the-first-collapse) and [when short of CPU](factored-tables.md#overload).

### What went wrong

- **Follow between an offer and its body.** On a fresh connection the client offered before the greeting came, and answered the
  greeting with Follow, which the server read where it expected a ciphertext. It hit those who reconnect at their moment, such as
  dropouts. The first run of the scripted servers found it, as the drill was showing a crowd that decayed from 269 to 208.
- **A client that nobody will serve.** "After any other answer, try another" had a suspended client shake hands 330 times in ten
  periods, and a newsroom's thousands would have done so together. Later passes of a round now keep to the back-off: 66.
- **Back-off outlasting the fault.** A client whose network went in mid-upload and came back at the deadline was sometimes still
  backing off at its next moment. Without the record it could not retry, and its post lost a second round: 8 times in 200. With no
  connection at all it now tries again just after each deadline: 0 in 200. At a period of 5 s this changes nothing (61 in 200 both
  ways), because there the record itself comes after the earlier moments.
- **Censors that answer late.** Two that each answered just in time, and then kept the body, used up the 12 s after a late moment. I had
  seen that and left it; [the work on hostile servers](testing.md#what-broke) showed it costing a round. A server's turn is now counted from its offer.
- **An entry could spend the client's data** by repeating old records for ever. A link now has an allowance, which [had to be mended twice](budgets.md#wasted-bytes).

Two reviews found two more ways in which a liar could misuse old records.

**An entry could keep a new client out for as long as it had archive to give.** [The reading of the protocol code](testing.md#the-protocol-code) found this. The entry says that the bulletin has only begun, and hands
over true records from round 0, one every few seconds. Each counted as progress, put off asking other servers, and dismissed any that had
been asked. A year of rounds lasts over a month, and the client reports no problem. Now only a record whose terms are still to come does
either. `TestDrippingOldRecordsKeepsNobodyOut`: at round 300 the post was not out after four periods, and is now out by the second.

**A liar could herd clients to itself.** [The second reading of the cryptography](testing.md#the-cryptography) found this. A server asked for one late record stayed a helper for as long as it claimed to have more. By delivering each record first it
made the client shun one honest entry after another. Helpers now go after two current records (885edb9).

### What a hostile entry can still do

A server that takes the body and drops it costs its clients a second upload in every round, and is never shunned, since no round is
missed. Shunning it sooner would also shun honest servers for being slow once, which is the herding again. A thin uplink cannot be
told from a server that reads slowly on purpose, so an upload that needs more than half of the time left gets a competitor.

### What the rules cost a client

600 clients in one process against real servers, at capacity 1,000 with 600 posts a round, on cores shared with other load: 6.6 ms of CPU
a client and round, where 4 is the aim. Building the submission was 66% of it (4.3 ms, against 2.25 ms alone on a quiet core), checking the
record and the receipt 15%, and the rules above under 2%. Each client held two goroutines and about 115 KB, its folder in memory included.

## A later cut-off, and smaller holdings

We built both, and kept neither. The code is in commit 5685f44, and the next commit takes it back.

| 50,000 clients, seven 4-core servers, one run each | as it is | with both | the aim |
| --- | --- | --- | --- |
| wait, median | 36.7 s | 31.5 s | under 30 s |
| wait, slowest 1% | 65.8 s | 58.7 s | |
| last byte to receipts, median | 0.93 s | 1.6 s | |
| the same, slowest 1% | 1.19 s; 2.2 s with censors | 12.5 s | 1.5 s; 5 s with two faulty |
| submissions that missed their round | 0 | 306 | 0 |
| a client's upload, each round | 6.9 KB | 14.4 KB | 9 KB |

Posts arrived at random moments. 2% of the clients dropped out, 5% had 512 kbit/s, and two servers censored for two periods.

### Why a post waits so long

A post must be written 18 s before a round's deadline. So the median post waits 15 s for that cut-off, 18 s for the deadline, and 2 to 3 s
for the round to come out. For a median under 30 s, the cut-off must be about 12 s before the deadline.

The 18 s have three uses. Clients spread their first uploads over 9 s. Two servers may each waste 3.5 s of a client's time. The third needs 2 s.

We thought that the log was what kept the first part long. Each server puts 36 bytes in it for each client, which is up to 12.6 MB a round.

### The two changes

**The later cut-off** is 12 s before the deadline. First uploads take 4.5 s, and a client tries another server after 2.75 s. It is a few lines.

**Bitmaps.** Ten times a second, a server lists the submissions that clients have brought it. It sends that *batch* to the log and to its peers
at once. Each server then posts the batch's hash, with one bit for each member that it has on disk. So a header's hash passes through the log
once, and not seven times. That makes about 2 MB a round, by calculation.

It took 370 lines without tests. Three cases shaped it:

- A proposer can put a bitmap before its batch. So the ledger remembers bitmaps for batches that it has not seen.
- A server can hand out batches and never list them. That would spend the honest servers' quotas, so there is a quota for each pair of servers.
- A server can tell its peers other batches than the log. Those admit nobody, and the client goes to another server, which lists it again.

We did not attack these rules, or teach them to the simulation.

### Each half alone

Four drills of 10,000 clients shared one 32-core machine, started 7 s apart, once each. So small differences mean little. The servers were 150 ms
apart. Two periods were quiet, one had two censors, and in two a pair of servers obstructed the log. No client missed a round.

| | as it is | bitmaps | later cut-off | both |
| --- | --- | --- | --- | --- |
| wait, median | 37.1 s | 37.0 s | 31.0 s | 30.7 s |
| wait, slowest 1% | 51.7 s | 51.9 s | 45.7 s | 45.5 s |
| receipts, slowest 1%, in the worse quiet round | 1.25 s | 1.51 s | 1.44 s | 1.79 s |
| the same, with censors | 2.8 s | 2.6 s | 2.5 s | 1.8 s |
| the same, in the worse obstructed round | 2.3 s | 2.4 s | 4.7 s | 2.7 s |
| uploads in that round | 10,000 | 10,000 | 14,159 | 10,000 |
| into the busiest server, each round | 59.5 MB | 54.5 MB | 66.2 MB | 53.9 MB |
| written to its disk | 38.0 MB | 32.2 MB | 38.2 MB | 31.2 MB |
| its CPU | 10.1 s | 10.7 s | 9.9 s | 9.0 s |

**Bitmaps alone** save 8% of a server's bytes in, and 15% of its writes. At full size it takes in 255 MB against an aim of 400, so that buys little.
Receipts in quiet rounds were slower, probably because a submission now waits for two batches: its entry's, and then each holder's.

**The later cut-off alone** gives all of the gain in waits. But an obstructed log now makes clients upload again. At 50,000 clients on 4 cores,
the log stalled for over 10 s as the crowd enrolled, and the first two rounds were aborted. That run also met a limit of about 1,500 forwards a second
to each peer, which has since been lifted. We did not repeat it.

### Why it lost

The log was not the only limit. A client costs each server about 0.25 ms as it arrives. In 4.5 s, 50,000 of them need 2.8 cores of the 4. Once
receipts take over 2.75 s, clients connect to a second server and upload again, and that adds to the load. Their uploads doubled, which fits this
account. We have no profile to confirm it.

We also ran 40,000 clients and all seven servers on one 32-core machine. With both changes, 828 clients were left out of a round in which no server
was faulty. With the cut-off alone, on an earlier commit, 309 were left out of the round with censors. On that commit the present times left nobody out.

A missed round costs a post 30 s, and thins the crowd that the others hide in. That is too much to risk for 6 s.

### Other ways, which we did not build

| option | a round's holdings, calculated | why not |
| --- | --- | --- |
| hashes of 16 bytes | 7 MB | a client could find two headers with one hash, and split the servers |
| hashes of 12 bytes, salted by each holder, beside the entry's whole one | 6.6 MB | half the saving, and a new thing for an auditor to check |
| only five servers announce | 9 MB | one slow server then costs every receipt another block |
| client numbers and one hash for them all, checked against the entry's own holdings | 3 MB | one header that a hostile entry misstates spoils the whole list |

Two ways to move the cut-off would not crowd the servers' work into 4.5 s. A client with no receipt could try two more servers at once, which saves 3.5 s
but triples the uploads after a slow block. Or it could send its seeds before the cut-off, since they do not depend on the post, and only its masked table
after. That would move part of a server's work out of the window. It is the one that we would try next.

Whoever moves the window must also move the moment at which a server vouches that clients could get in (`voteToClose`). Our first version did not.
