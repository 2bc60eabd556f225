# Fronts: the split, the link, vouching and draining

**Result.** Clients' connections are held by fronts, of which one is inside the server. For a client at a front elsewhere, the server spends about 15 µs on an upload and its reply, and 0.6 KB.
It spent about 100 µs and 37 KB. Keys, ports and browsers are in [their own entry](fronts-keys-and-ports.md).

## The problem

A process may have 20,000 files. With 500,000 clients an operator holds 71,000 connections, and 100,000 when two servers are dead.
Each had two goroutines in the server, took the rounds' lock for each upload, and got a goroutine for each receipt.

## What the link costs

3,000 members connect over loopback, and each sends a dealing. Then they send 20,000 bare claims at an even 2,000 a second, and each gets a reply (*early*, since no round runs).
The clients are another process. CPU is the whole process's, memory is live heap and stacks. Three runs of each in turn, on four cores of a busy machine. The harness was thrown away.

| | CPU for an upload and its reply, µs | memory for a connection |
| --- | ---: | ---: |
| before: direct calls | 99, 122, 102 | 36.8 KB |
| the front inside, and the server | 133, 118, 131 | 33.1 KB |
| the same, with dealings in records of 2 KiB | 119, 126, 115 | 23.6 KB |
| a front elsewhere, over TLS | 139, 125, 121 | not measured |
| and its server | 18, 15, 14 | 0.56 KB |

So the link adds about 15 µs to an upload in memory, and 35 µs between processes. The runs differ by nearly as much. An operator is the entry of a seventh of the crowd, so that is 2 or 5 µs a client.
In a profile most of the rest is system calls and waking an idle core, for one message at a time. Handshakes, briefs and receipts are not in these figures.

- No goroutine waits to write. One is started when there is something to send. With the rest of the split that saved 3.7 KB.
- Package tls keeps room for the longest record that it has read, and a dealing was one record of 12.7 KB. Cutting it saved 9.5 KB, for 130 bytes an hour.

## Choices

| | chosen | not chosen |
| --- | --- | --- |
| gathering frames | 50 writes a second, after a burst of 200. A quiet link adds no delay | a fixed wait, which a small federation would pay for nothing |
| published rounds | the front fetches the parts that its clients want, and the server prepares them | pushing each round: a flood's is 80 MB, every front would hash it, and a brief is under 1 KB |
| withheld texts | before it sends posts, a front asks whether a round has changed. One answer serves all who wait | the revision in each beat, which leaves 250 ms in which a withheld text goes out |
| a stall | the server makes a fresh Status for each client, in 32 groups | one frame, with the front changing the last Status. An old admission could then pass for news |
| a whole table's body | the server asks the front to read one message, with a limit. The round's code is as it was | teaching fronts about offers and tables |
| slots for one key | counted at the server | at each front, so that the same members could fill them all |

The losers were not built.

## Vouching

The first design lost a tick if any linked front was full, late or silent, for a period after a link broke, and if under half were linked. A review broke it.
One sick front of ten made its server a fault. Adding a front stopped the vouching until it ran. With every front drained, the server vouched.
[The rule](../docs/protocol/fronts.md#fronts-and-vouching) is now one fraction. It has three costs:

- With up to three fronts, one that is dead keeps its server from vouching until it runs again or is removed.
- A restart or a new era forgets which fronts had drained, and expects all that are listed. Keeping that would need a file, and forgetting errs on the safe side.
- Members who fill three servers now abort rounds. Before, they kept others out of rounds that were published.

A full front goes on listening, and closes each new connection at once. Closing a shared port would drop the connections that are queued on it.

## Draining

Closing idle connections at once, as first planned, races with an upload that is on its way, and sends a crowd elsewhere in one instant. So a client leaves after its next receipts.
The price is that a drain takes up to two periods, and a client two handshakes: one at its second server, and one on coming back.

`TestADrainUnderLoadCutsNoUpload` plays 200 clients in virtual time. By hand, a drill had 1,500 real clients, a period of 20 s, and two fronts for each server.
One front of each of the seven was drained at once. That took 21 s, and every round had all 1,500. The drill itself failed, but only because it takes a front that ends for a crash.
In an earlier run, a server whose fronts were killed for a period declined to vouch, and no round aborted. That run found [bug 610](bugs/bug-610-link-deadline.md).

## What went wrong

- Members shared 16,384 places for requests, and a packaged front has 60,536 seats. Slow requests could have kept everyone from dealing while the server vouched. The reviewer found it by reading. Each session now has its own place.
- A front's own reply overtook the server's reply to a bare claim, and an old test failed. The front now waits for the server before it handles another kind of message.
- An empty front could end before its server heard of the drain, which would look like a crash. The server now answers.
- The first harness connected its clients one after another, and got about 50 a second. That is the gathering: on a busy link each round trip takes 20 to 40 ms.
