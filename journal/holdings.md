# Smaller holdings, and a later cut-off

**Result.** We built both, and kept neither. Together they cut a post's wait by 5 to 7 s. But at full size, on servers with 4 cores, 306
submissions missed their round, and the median wait still did not fall under one period. The code is in commit 5685f44, and the next commit
takes it back.

| 50,000 clients, seven 4-core servers, one run each | as it is | with both | the aim |
| --- | --- | --- | --- |
| wait, median | 36.7 s | 31.5 s | under 30 s |
| wait, slowest 1% | 65.8 s | 58.7 s | |
| last byte to receipts, median | 0.93 s | 1.6 s | |
| the same, slowest 1% | 1.19 s; 2.2 s with censors | 12.5 s | 1.5 s; 5 s with two faulty |
| submissions that missed their round | 0 | 306 | 0 |
| a client's upload, each round | 6.9 KB | 14.4 KB | 9 KB |

Posts arrived at random moments. 2% of the clients dropped out, 5% had 512 kbit/s, and two servers censored for two periods.

## The problem

A post must be written 18 s before a round's deadline. So the median post waits 15 s for that cut-off, 18 s for the deadline, and 2 to 3 s
for the round to come out. For a median under 30 s, the cut-off must be about 12 s before the deadline.

The 18 s have three uses. Clients spread their first uploads over 9 s. Two servers may each waste 3.5 s of a client's time. The third needs 2 s.

We thought that the log was what kept the first part long. Each server puts 36 bytes in it for each client, which is up to 12.6 MB a round.

## What we built

**The later cut-off** is 12 s before the deadline. First uploads take 4.5 s, and a client tries another server after 2.75 s. It is a few lines.

**Bitmaps.** Ten times a second, a server lists the submissions that clients have brought it. It sends that *batch* to the log and to its peers
at once. Each server then posts the batch's hash, with one bit for each member that it has on disk. So a header's hash passes through the log
once, and not seven times. That makes about 2 MB a round, by calculation.

It took 370 lines without tests. Three cases shaped it:

- A proposer can put a bitmap before its batch. So the ledger remembers bitmaps for batches that it has not seen.
- A server can hand out batches and never list them. That would spend the honest servers' quotas, so there is a quota for each pair of servers.
- A server can tell its peers other batches than the log. Those admit nobody, and the client goes to another server, which lists it again.

We did not attack these rules, or teach them to the simulation.

## Each half alone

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

## Why it lost

The log was not the only limit. A client costs each server about 0.25 ms as it arrives. In 4.5 s, 50,000 of them need 2.8 cores of the 4. Once
receipts take over 2.75 s, clients connect to a second server and upload again, and that adds to the load. Their uploads doubled, which fits this
account. We have no profile to confirm it.

We also ran 40,000 clients and all seven servers on one 32-core machine. With both changes, 828 clients were left out of a round in which no server
was faulty. With the cut-off alone, on an earlier commit, 309 were left out of the round with censors. On that commit the present times left nobody out.

A missed round costs a post 30 s, and thins the crowd that the others hide in. That is too much to risk for 6 s.

## What we did not build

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
