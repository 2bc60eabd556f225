# What a client receives

**Result.** A client that does not read is sent about 2.7 KB a round, where it was sent 48.7 KB. Every round now has one cut-off for all
clients. With factored tables that costs no time. With whole ones the slowest 1% of waits rose from 81 s to 101 s.

| `bench` cut to 2,000 clients, one run each on a busy machine | before, whole | after, whole | after, factored, with no attacker |
| --- | --- | --- | --- |
| a client, a round: down | 48,712 bytes | 2,697 bytes | 2,787 bytes |
| up | 282,702 | 282,169 | 6,848 |
| CPU | 6.9 ms | 5.3 ms | 3.2 ms |
| wait, median and slowest 1% | 22.6 s, 81.2 s | 26.1 s, 100.8 s | 21.0 s, 81.4 s |

No round of these had more than 809 posts. A run with all 10,000 clients and factored tables **failed**. Other work had the machine's load at 100 to 200
on 32 cores, and the clients ran up to 8 s late. The log stalled, two rounds aborted, and clients paid 12.6 KB up and 4.3 KB down. So the figures
above hold only while receipts come in time.

## The problem

Every client was sent every post, because the only way to learn that a post was out was to find it in the list. Beside a table of 284 KB
that hardly mattered. Beside a factored table, of a few kilobytes, it would be nearly all that a client pays.

## What is sent now

A client gets a *brief*: the record without its posts, and five cosignatures. A receipt and a clean brief prove that its post is in. Without
that proof it fetches the round's *digests*, eight bytes for each post. It does the same whether or not it had a post.

| each round, at 1,000 posts and 10% dropouts | bytes | how we know |
| --- | --- | --- |
| the brief | 511 | its encoding |
| new sealing keys, seven in ten rounds | 853 | calculated |
| digests, in one round of ten | 800 | calculated |
| the receipt, from a full bucket | 584 | its encoding |
| a handshake in one round of ten, an answer, and TLS | about 300 | estimated |

## Choices

**Sealing keys.** Each record names seven keys of 1,216 bytes. They used to be spared by deflating a round against the last one on the same
connection, so every new connection paid 8.5 KB. Now the client says whether it has the round before, and the brief leaves out what has not
changed. The proof is left out too, since it follows from the round before. We did not build the other option, naming keys by hash and
fetching them: it adds 224 bytes to every round, and one more thing that an entry could withhold.

**Cosignatures.** A checkpoint with five signers is about 1.9 KB of text. A brief has only the five cosignatures, in 360 bytes. Clients never
checked the other five lines.

**How digests are asked for.** A request of its own would leave the client holding half a record, with more states to get right. Instead it
sends Follow again, and the brief comes again with the digests. A round is then taken whole or not at all, and withheld digests are just a late
record. The second brief costs 511 bytes and any new key. A client that has dropped out does not pay it: it asks for the digests as it reconnects.

**Sorted digests** could be coded in about 13% fewer bytes, which is 100 a round. We left them plain.

**A hash for each post.** The leaf commits to the list of the posts' hashes, not of their texts. So a copy that lacks one text could still be checked.
Nothing uses that yet. The hash is of the padded post, so that a client computes its own in constant time.

## Coming back from a dropout

The first measurement, against simulated servers, was 3,254 bytes a round, with 39 handshakes for 10 dropouts. We had expected one each.

| | bytes a round | handshakes for 10 dropouts |
| --- | --- | --- |
| each server has its own back-off | 3,254 | 39 |
| those that cannot be reached share one | 2,901 | 19 |
| and the entry is not shunned when five could not be reached | 2,742 | 10 |

With separate back-offs the client greeted whichever server came due first, and then each that it liked better. Then it blamed its entry for
the missed round, and moved again.

## One cut-off

A post used to go in a round if it was written before its client's own moment, which the entry sees. Now it must be written before an instant
that is the same for all. Looking at the queue at the cut-off is not enough, because an entry can withhold the terms until later, and a client can be
restarted. So each post carries the time at which it was written, in the outbox too.

The old test of a wrong clock then failed. A client built its submission before the servers had corrected its clock, and so used a false
cut-off. It now waits for three servers to agree with its clock, for a prompt at most.

## The round of a retry

A post that missed round N may go in N+1 only if N is settled before that round's cut-off. An entry must not decide that, so a client with no
receipt asks two more servers a patience earlier. That needs a period of 10 s with factored tables. With whole tables the cut-off comes a tenth of
a period after the deadline, so a retry always waits for N+2. That and the earlier cut-off are the 20 s in the first table.

We thought of using one time for both rules, by counting a missed post as written anew when its round is settled. That is wrong: an entry that
delayed the record past the cut-off of N+2 would move the post to N+3.

Two hostile servers have each record a little before the honest ones. If it comes out just at the cut-off, they still choose who has it in time.
[The threat model](../docs/threat-model.md#limits-of-privacy) lists this.

## Counting servers

**Three rules could be met by liars alone, and all are mended.** Each count is now taken afresh from the list of seven servers, by `count` in the session.

- **The three servers of a hurry.** The client counted its entry as one, but kept that link only for being the entry. A liar that was earlier in its order could say that it had recovered.
  The honest link was then closed, and only the two liars could hand over the record. One line would have kept the link. But the count was still a tally made once, so a link that broke
  later was not noticed. A liar can break one, by bringing the news that its server has moved. The client now counts its live links at every step, and replaces each that it loses until the cut-off.
- **A new number.** Zero stood for "this server has named no other number". So when one liar named the number zero, the six others seemed to agree, and the client took it.
  By reading, it would then have sent a header that no server accepts. Nobody had reported this one. We found it by going through the list below.
- **A late record, after an outage.** The client asked only servers that it had not backed off from. After a partition that could be none of the honest ones, for up to two periods, and a lying entry then
  kept it out of a round. The simulation found this, in one schedule of 11,600, after our reading had missed it. The client now ignores back-offs here, as it did in a hurry. It still asks only two at a time.
  In a long outage that is more handshakes: by estimate up to 530 a second at each server, with 50,000 clients. We did not measure that.

For a record that is merely late, a lost link is not replaced. The client asks again within a period anyway, and more handshakes would come just when the servers are [overloaded](two-kinds.md#overload).

| where | the rule | found |
| --- | --- | --- |
| session, `askForLateRecord` | three servers are followed | **wrong**, as above, also for a record that is merely late |
| session, `countNumber` | three give a new number | **wrong**, as above |
| session, clock | three dispute it, three agree, or five answer | one sample for each server |
| session, `wasOffline`, `diagnose`, `mayDial` | five are unreachable, three complain, four are busy | one trouble for each server |
| session, offers and uploads | each server once a pass; three bodies | sets of servers. A link that has had the body is kept for its receipt. An upload that breaks does count, on purpose |
| session, texts | each of six is asked | a list of servers. A liar's answer only hurries it on. A search is dropped for 16 newer ones, which can come quickly only while the client catches up |
| session, `judgeEntry` | three records in a row came from others | a helper cannot stay long enough, which has its own test |
| `Join` | three name one number | was right, since each server was asked once. It now asks again after a move, so it keeps one claim for each server |
| receipts, briefs, checkpoints, successions | five signatures | one place for each server, and no key may appear twice in a federation |
| reader: `Latest`, `race`, `complete` | five answers, three requests, three copies | each server has one request at a time, and is asked again only after it has failed |
| `withhold.Seek`, the mirror | none of their own | they ask through the reader, or through one task for each peer, and no answer is final |

## Limits

The widest table has a limit of 98,304 posts, but peeling can yield a few more. So every limit allows one post for each of its 131,072 cells,
which makes a round at most 24.6 MB. Looking for other limits found two more. A reader gave a whole request 30 s, so a slow line could never
have fetched such a round. And the web server refused any reply over 64 MB, which such a round can be as JSON.

A brief takes a server the hashing of all the round's posts, for a reply of 511 bytes. So the four newest are kept ready, and older ones are made
one at a time. Hostile clients can keep that one core busy, and so slow others who are catching up. We have not measured by how much.
