# Factored tables

**A client sends only the two factors of its table, and the servers multiply them. This is the default.** It costs a client a sixtieth of the bytes of [a whole table](whole-tables.md), 4.7 KB a round,
and a server two fifths of the CPU. It also carries bursts and lying servers that whole tables do not, and nobody can jam cells. Whole tables stay, because they rest on an older and plainer argument.

The price is that the work moves to after the close, so a liar costs a round 1.6 s more. We missed our target for a server's CPU. And a federation that is short of CPU [can collapse](#overload), which is not mended.

Sending a table's two factors, and letting the servers multiply, is the idea of Blinder (Abraham, Pinkas and Yanai, 2020). Blinder needs nine
servers to survive two; [the check of a table](#opening-a-product-with-seven-servers-two-of-which-lie) is what makes seven enough. **US patent 11,102,179 has a claim that reads
much like Blinder. Nobody has had legal advice on it.**

- [The two kinds side by side](#the-two-kinds-side-by-side)
- [What a server computes](#what-a-server-computes)
- [Opening a product with seven servers, two of which lie](#opening-a-product-with-seven-servers-two-of-which-lie)
- [What the ledger does for factored tables](#what-the-ledger-does-for-factored-tables)
- [What a hostile reading could not break](#what-a-hostile-reading-could-not-break)
- [The server's CPU, a target that we missed](#the-servers-cpu-a-target-that-we-missed)
- [Overload](#overload)

## The two kinds side by side

**The problem.** A client sent the whole table, 290 KB a round. Every failure under load had come from a full link, and three sets of
rules about full links had not cured that ([the account](full-links.md)).

`full`, with 50,000 clients. The first two columns are from the same machines.

| | whole, 793895f | factored, 7b9495b | factored with [the ratchet](sealing.md#step-3-dealing-seeds-once-for-ten-rounds), f96ac40, on 4 cores |
| --- | ---: | ---: | ---: |
| a client: up | 292 KB | 7.2 KB | 4.7 KB |
| a client: down | 5.4 KB | 3.1 KB | 3.1 KB |
| a client: CPU | 8.0 ms | 3.0 ms | 2.6 ms |
| the busiest server: CPU | 55.7 s | 22.8 s | 20.0 s |
| of which the audit | **0.8 s** | 2.7 s | 2.7 s |
| bytes in | 5.9 GB | 0.25 GB | 0.23 GB |
| peak memory | 10.5 GB | 2.4 GB | 2.4 GB |
| close to co-signed, slowest: all well / two faulty | **1.9 / 1.9 s** | 1.9 / 3.5 s | 2.5 / 4.4 s |
| receipts, p99: all well / two faulty | 12.6 / 13.4 s | 1.0 / 1.3 s | 1.1 / 2.7 s |
| a post's wait, p50 / p99 | 33 / 123 s | 33 / 93 s | 34 / 94 s |

| | whole | factored |
| --- | --- | --- |
| a burst | 1,400 posts fit. More abort the round, and then posts take turns | 6,144 fit. A wider table costs a client almost nothing |
| colluders who jam cells | can delay others, and are never found | cannot, since a coin after the close places every post |
| what hides a post | a pad that rests on a lattice problem, with our own parameters | shares, and the hashes and ciphers that make them |
| what liars can do after the close | nothing: their shares are corrected | send false points, which costs further checks |
| a third fault beside two liars | costs time | can [halt the bulletin for good](../docs/threat-model.md#only-with-factored-tables) |

The last row has since changed: five operators can now [void such a round](void.md).

**What factored tables make worse.** The work moves to after the close, so a liar costs a round 1.6 s more. They also take more trips between
servers. With a real 150 ms and 500 Mbit/s, rounds took 4.2 s and 7.1 s, against 1.9 and 3.5 with the drill's relay. We suspect that TCP
opens its window afresh for each large message, and have not tested that.

## What a server computes

A server spends about 58 µs on a client, 11 of them before the close. At 50,000 clients the work after the close takes 0.32 s on
eight cores. It keeps about 1.3 KB of shares for each client, whatever the table's width. A client builds its factors in 16 µs.

### Keep the picks, or expand them again?

A client's picks are a bit for each cell, but a share of them is a byte for each cell. A server needs that share three times: for the audit,
the tags and the texts, and once more for each check.

| | memory for one round of 50,000 | after the close, for each client and pass |
| --- | --- | --- |
| keep the shares (not built) | 410 MB; 3.3 GB when all post; 6.6 GB at the largest width | nothing |
| expand the seeds again | none | about 10 µs |

Two rounds are alive at once, and the whole server should stay under 2.5 GB. Keeping fails exactly when the bulletin is needed most, so expanding had
to be built anyway. It turned out fast enough to be the only way. It also lets the texts be folded while they are still bits, which is eight times less
to add up.

### Where the time went

These are from `BenchmarkServer` in `internal/factored/tally`, on a shared machine with a load of 25 to 75 on 32 cores. The width is 2,048, and the
texts are folded to 512.

| µs for a client, one core | admit | audit | tags | texts | all | a check of the tags |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| without AVX-512 | 27 | 55 | 55 | 49 | 186 | 53 |
| with kernels for bits and products, and the standard library's AES | 18 | 20 | 18 | 16 | 71 | 19 |
| with a kernel for AES too | 11 | 19 | 14 | 13 | 58 | 19 |

| seconds for 50,000 clients, eight cores | audit | tags | texts | a check |
| --- | ---: | ---: | ---: | ---: |
| the standard library's AES | 0.46 | 0.44 | 0.38 | 0.33 to 0.40 |
| a kernel for AES | 0.10 | 0.10 | 0.12 | 0.10 to 0.14 |
| the same at width 16,384, not folded | 0.53 | 0.51 | 1.38 | 0.6 |

We first guessed that the standard library's AES would do, and on one core it nearly did. But it allocates a kilobyte for each stream, which came to 15 KB
a client in every pass, and eight cores were then only twice as fast as one. The kernel allocates nothing. It is the key schedule of the whole tables' pad,
copied, so that either kind of table can be deleted alone. A server without AVX-512 still pays for the garbage.

The product of the two factors uses GFNI's affine instruction, which multiplies by a constant in any field of 256 elements. So the field can stay the one that
klauspost/reedsolomon has, and that library is the fallback. The kernel does 150 billion multiply-adds a second.

An inner product of words and bytes adds up the words that meet the same byte, and multiplies only at the end. That uses shares as addresses. We accept it on a
server, where one leaked share is within the fault budget. The client's code has no table at all.

### How often decoding fails

`go test ./internal/factored/table -run HowOften -trials 2000 -v`:

| width | 2,048 | 2,048 | 2,048 | 2,048 | 2,048 | 2,048 | 16,384 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| posts | 1,000 | 4,000 | 6,000 | 6,144 | 6,300 | 6,600 | 50,000 |
| rounds that failed, of 2,000 | 0 | 0 | 0 | 0 | 733 | 2,000 | 0 |

So a limit of three posts for each unit of width is just under the cliff.

### Small choices in the arithmetic

- The audit's challenge is hashed from the coin and the round, without the admitted headers that whole tables add. An honest server's contribution is always
  in the coin, and the headers are fixed before it is opened.
- α gets its top bit set, in place of being drawn again until it is no cell's number. That costs one bit of soundness and saves a loop.
- To see whether the protocol's text is enough, we wrote its arithmetic again in 77 lines of Python. That gave the same 30 values as the test vectors at the first try:
  every claim, share, point and hash. It had the same author, so it shows that the text is exact, not that a stranger finds it clear.

## Opening a product with seven servers, two of which lie

If all seven points agree, a table is accepted after one exchange. If not, it is checked against the clients' own shares, which takes one
block and three more exchanges. There is no timer. [The protocol](../docs/factored-tables.md#revealing-a-table) has the steps.

### Why five points are not enough

A share is a point on a quadratic, and five of seven outvote two lies. A product of two shares is a point on a quartic. Five points fix one, so two
liars can put a wrong quartic through four honest points, and six servers then agree on a false table.

| way out | cost |
| --- | --- |
| nine servers, as in Blinder | the federation has seven |
| share each point again, with a proof that it is right | not built: every server would send a proof about a table of up to 22 MB |
| work out the true table's fingerprint from the clients' shares, and accept five points that give it | chosen: 96 random bytes and 48 stated ones for each client, and 0.1 s of eight cores for each check at 50,000 clients |

A fingerprint is a fair test only of points that were fixed before its coin was known. The log fixes them. But nobody can wait for all seven hashes, and the
first five may include both liars'. So there are three checks, for five, six and seven hashes, each with its own coin and triple.

### When a server takes part in a check

The first plan was that a server which starts a check finishes it. But the hashes of the texts are usually all in the log by the verdict. So every server
starts check 7 at the moment that it sends its point, one exchange before the other points come, and would open 800 KB for nothing in every round.

A server now decides at each of the three steps, and again after working out its share: it gives the share only if it still lacks the table, or a peer has given
that same share. This opens no more than the first plan would. A server that needs a check asks for each step by giving its own share, so it still gets all three.
It saves less than we hoped. On a busy machine one server is often an exchange behind the rest, and in the three rounds with posts whose logs we read, check 7 of the
texts still ran to its end. We have not counted how often it does on idle machines.

Checks of the tags end at the verdict. After it, a server that lacks the tags fetches them by hash.

### Small choices in opening

- **A peer's first point is the only one.** A liar could otherwise make a server hash and compare tables again and again. Now it does that at most ten times.
- **A point that does not match its hash is ignored, and nobody is named for it.** Naming has one rule, about quartics, and that one has a proof.
- **Each step has its own limit on length.** With one limit for all 23 steps, a liar could have parked its largest message in each of them.
- **A round with no tags opens no texts.** The table would be empty, unless two tags were equal.
- **There is no spare triple.** Two false hashes of the texts, and then a third server lost for good, halt the bulletin. A fourth check would help only if the liars then
  chose to commit again, honestly. It is in [the threat model](../docs/threat-model.md#limits-of-progress).
  The way out that we built later is [a vote to void the round](void.md).

### What went wrong in the tests

One test could not fail. It was meant to show that the texts need no share of the audit's coin, by restarting everyone after the verdict. With the coin taken out of the
sum it still passed, because the five honest servers simply opened the coin again. It now drops every share of the audit after the restart.

The tests on real servers passed alone and then ran out of open files together: seven servers in one process have up to 1,900. At most nine such tests now run at once.

## What the ledger does for factored tables

Factored tables asked four things of the federation and its ledger: a choice of table, a rule for the width, seeds from the servers
themselves, and an order for the hashes of the servers' points. The rules are in [the protocol](../docs/protocol/ledger.md#the-ledger). This
section says which choices were open, and why we took the ones we did. The other options were weighed on paper, unless a test is named.

### The choice of table

It is part of the federation's ID, and the file must state it. A file that left it out would change its meaning on the day that the
default changes.

A ceiling and a quiet capacity exist because a whole table costs every client hundreds of kilobytes. The picks of the narrowest
factored table are one kilobyte, so there is little to save by shrinking it. A ceiling would need a chance, which factored tables do not
have. So a federation of factored tables has neither. Giving one is an error: an operator should not believe in a limit that does
nothing. The drill drops a workload's `quiet_capacity`, so that one workload serves both kinds.

### The width

The terms carry the width as their *capacity*. We thought of renaming the field, or of putting the limit in it. But the word is already
true. A whole table made for c posts takes a burst of 1.4c, and a factored one takes 3c.

Three details needed deciding.

- **The crowd's size stops growth, and never narrows the table.** The obvious code keeps the width between the least and the most in
  every round. But a round that gave up has no participants. Tried in `TestWidths`, that took a width of 32,768 straight to 2,048.
- **Growth doubles the decided round's width, and not the newest.** Terms apply two rounds later, so a rise in demand is seen twice
  at the old width. Doubling the newest gave 8,192 where 4,096 was enough.
- **Quiet is judged against the newest width,** because that is the one that would be halved.

`TestFactoredBursts` plays the real ledger against a model, in which a table fails at one post over its limit. It has no dropouts and no network.

| clients | posts, round by round | aborted rounds | widest table |
| --- | --- | --- | --- |
| 10,000, and 600 who always post | 900, 1,400, 900, 4,800, 900, … | 0 | 4,096 |
| 10,000 | 900, then all of them three times | 2 | 4,096 |
| 50,000 | 900, then all of them three times | 2 | 32,768 |
| 5,000 | 900, 1,400, 0, 0, 4,000 | 0 | 2,048 |
| 50,000 | 900, 900, 2,000, 3,000, 2,000, 900, … | 0 | 2,048 |

Two aborted rounds is the least possible for a sudden burst that lasts: the second has its terms before the first is decided.

50,000 is just over the limit of a width of 16,384, which is 49,152. So one overfull round at that size costs each client 16 KB of picks
a round for an hour, and not 8. About 6,200 colluders can cause that. About 3,100 can hold the width at 4,096 without aborting anything.

### The servers' contributions

A contribution is a member of an ordinary Holdings entry, so repair, buckets and quotas need nothing new. Its number had to be one that no
client has. Numbers just above the last client's, 500,001 to 500,007, looked natural. But they lie in the last byte of the bitmap of the
convicted, so a vote could have named them. The numbers are now near 2³², where no vote reaches.

One slip was left for [a new user](testing.md#following-the-guides-as-a-newcomer) to find, at 7c67781: `status` showed 32 admitted, with 26 enrolled. The ledger admits each server's contribution as it does a client.
`status` now counts only clients, and `--json` has the contributions apart.

### The hashes of the points

A check of a table judges the first k hashes, and its coin is opened once there are k. So the list may only grow at its end.

The hash of the texts may be posted beside the vote, to save a block. Which table it is a hash of depends on the verdict, so it names a ballot.

| option | what is wrong with it |
| --- | --- |
| Put the hash in the vote | The ledger takes no vote after the fifth. If two liars are among the five, only three true hashes are in. |
| One hash for each server, whatever its ballot | A server whose ballot lost could never give a point. |
| One for each server and ballot | A liar makes up ballots, and the state has no bound. |
| **One early hash each. The verdict keeps the winners, and the rest may commit again** | A liar gets a second try, but only behind every hash already in the list. That is no more than it gets by waiting. |

Hashes of the tags are taken only until the verdict. By then three honest servers have the tags on disk, and anyone can fetch them by
their hash. The list is kept all the same, so that no list ever shrinks.

We took out or bent 32 parts of these rules, one at a time, and a test failed each time. The traps among them are in [the list](traps.md#the-ledger-receipts-and-invitations).

## What a hostile reading could not break

[The reading of factored tables](testing.md#factored-tables) found no way to link a post to its sender, convict an honest client, pass a malformed one, or publish a false table.
What held was argued on paper: it is no proof.

| We tried to | What stops it |
| --- | --- |
| Pass with other picks than the tag's | (α + p)·A + s is zero as a function of α only for the named pick or none. One s serves all four lanes |
| Convict an honest client | Every opening needs five whole lists on the same quadratics. Seeds are checked by hash, and the header's hash covers its signature |
| Copy a submission, or cancel a contribution | Every stream is bound to the federation, round, client and pair |
| Use a triple, coin or veil twice, after a restart or a wipe | Triple and coin follow from the payload and k. The participants follow from the ledger and the opened tests. So a server that starts again sends the same bytes |
| Learn a check's coin before committing | A server gives no share until its own ledger has k hashes. The list only grows, and is empty for texts until the verdict |
| Have a false table accepted | It takes all seven points, or a fingerprint on points among those first k hashes |
| Leave honest servers without a table | Each without one runs the highest check. The last check holds all five honest hashes, and those that have a table help |
| Open a text early, or in an aborted round | Only the hash of the point leaves before the verdict. A stalled round's verdict is in the same view as its close, so not even its coin is opened |
| Have an honest server named | Four honest points and the true table fix the quartic. Five honest points always give the table |
| Spoil the record with odd texts | Invalid texts are left out by one rule, and equal posts are allowed |
| Overrun a size limit at the widest table | Offers, forwards, lent headers, feeds, sums and updates all allow for it |

It left one cost, which is now in the threat model.
**Two servers can call for all six checks.** One share from a peer starts a check, and must, or a server without a table could be left alone.
In one run of `BenchmarkServer` on four busy cores, with 50,000 clients, the honest path took 1.3 s at width 2,048, and six checks 2.1 s more.
At width 16,384 it was 6.1 s and 7.3 s.

The reader also played three small workloads twice. Two have a pair of servers that lie and obstruct, at periods of 4 s and 10 s. The third has the widest table,
with liars, bad clients and a wiped server.

The first time, all three failed with slow and stalled rounds, and in one of them eight posts were still waiting at the end. The machine's load was over 900.
Two of them, separate federations, lost about 18 s at the same moment, one with no fault active. The second time every promise held in all three, and no round aborted.

## The server's CPU, a target that we missed

The aim was a quarter of whole tables' CPU. The first run at full size cost 32.5 s, or 0.58. The profile showed that the arithmetic was a
small part. Most went on handling 50,000 small messages: system calls, waking threads, signatures and garbage. We tried three things together.

1. **No signature check on a known chain.** The sealing chain already authenticates the header.
2. **Fewer writes.** Forwards to a peer are gathered before they are written.
3. **Less garbage,** and a collector that runs less often.

That gave 22.8 s, or 0.41. We did not measure the three apart. The collector's setting doubled the memory, from 1.2 to 2.4 GB. What is left is flat.
Bitmaps for holdings were the next idea, and [lost](uploading.md#a-later-cut-off-and-smaller-holdings).

**A wrong guess.** We expected cost to follow bytes. Bytes fell to a twenty-fourth, and CPU only to two fifths. It follows the number of messages.

## Overload

This was [mended later](bugs/bug-26-collapse.md), and `slow_log` was removed.

Some runs collapsed, and did not recover. One had 10,000 clients and all seven servers on one 8-core machine. The other had 50,000 clients at a
period of 6 s, with the clients' machines at 97% of their CPU. A client that waits too long turns to another server, and each handshake costs
more than the submission did. We paced enrolments, which had done the same to the log. Handshakes are not paced, and should be.

**The round in which keys change sets it off.** We found this last, by running the README's tests on two cores. `smoke` collapsed in round 12, when
[all seven keys change at once](sealing.md#the-round-in-which-the-keys-change). So did `surge` and `quiet` on an overbooked 32 cores. We had kept the ratchet on the strength of one
run at full size, which had CPU to spare. An earlier small run had aborted in that very round, and we blamed its machine.

On two cores most of the CPU went to the log, which makes blocks as fast as it can when servers have no delay between them. We tried three pauses between blocks.
Each run had a two-core machine of its own, and half had a busy loop beside them. Both kinds of table were played.

| pause | runs of `smoke` that passed |
| --- | --- |
| 10 ms, the default | 4 of 9 |
| 80 ms | 5 of 9 |
| 160 ms | 7 of 8 |

So the drill sets `slow_log` on fewer than four cores, and `go test` plays it after the other tests. That buys room, and does not mend the collapse:
with it, 11 runs of 11 passed on idle machines, but 4 of 7 beside a busy loop failed, each in round 12.
The next things to try are a limit on handshakes, and clients that deal their next roots ahead of time, spread over the ten rounds.
