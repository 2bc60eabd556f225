# A budget for every input

**What a stranger, a member or a lying server can cost is now limited, and we have measured the worst attacks that we know.**

| who attacks | before | now |
| --- | --- | --- |
| strangers, against a server | 100 connections took 2.4 GB | 1,000 take 87 MB |
| two lying servers, against a third | 8.2 times the CPU of a quiet round, and 8.8 times the memory | 2.6 and 1.2 times |
| a server, with a false federation file | 190 ms and 121 MB, or a browser's client stopped for good | 20 ms and 8 MB |
| two servers, wasting a client's data | up to 5,561 MiB in 20 rounds | 32.5 MiB |

An honest federation pays about 6% more CPU. [The threat model](../docs/threat-model.md#what-each-input-can-cost) has the budgets. This file says how each was found and chosen.

- [The first limits came one at a time](#the-first-limits-came-one-at-a-time)
- [Strangers](#strangers)
- [Lying servers and hostile members](#lying-servers-and-hostile-members)
- [What a client takes from a server](#what-a-client-takes-from-a-server)
- [What it costs an honest federation](#what-it-costs-an-honest-federation)

## The first limits came one at a time

Hostile readings and [the drill's traitors](testing.md#what-broke) each found an input without a limit. The sections after this one went through all the inputs.

### Seats and lobbies

[The reading of the protocol code](testing.md#the-protocol-code) found the first three of these, and [that of the log](testing.md#the-log-and-the-ledger) the fourth.

**Exclusion gave nothing back.** Excluded and suspended clients kept their connections, counted against the 15,000, for good. And a
hostile entry could make every server hold 94 KB for each of them, every round. They now wait with the strangers, and are not held for
unless already admitted. `TestAnExcludedClientGetsNoSlotAndNoRoom`.

**Each client could take four seats.** So 1,250 hostile clients filled what 10,000 honest ones leave of a server. Spare seats are now
512 in all. `TestFewClientsCannotTakeManySlots`: 2,000 clients had 8,000.

**One address could empty a lobby.** Dropping the oldest stranger stops silent sockets, but at the peer port 256 connections within
one handshake's time push out every honest peer that is dialling, and a firewall lets the two hostile servers through. The address with
the most strangers now loses its oldest. `TestAFloodPushesOutOnlyItsOwn`.

**One address could push peers' handshakes off the ordering port.** It had its own oldest-first rule, the one that the
first review broke at the other ports. It now uses the same lobby. `TestAFloodSparesAPeersHandshake`.

### Old rounds

[The reading of factored tables](testing.md#factored-tables) found three ways to misuse [what a server sends to clients](outbox.md#what-a-client-receives). Each test failed before its fix.

| What an attacker could do | Why | The fix | Test |
| --- | --- | --- | --- |
| Fill a server's memory, with no invitation | An old round was copied for each connection, and stayed until that was read. A round of 50,000 posts is 8 MiB, and 34 connections held 272 MiB. A server takes 15,000 | At most 256 MiB may wait. The server hangs up on the largest copy, so readers go before sources | `TestClientsThatDoNotReadCannotFillTheMemory` |
| Keep returning clients waiting, with no invitation | A client that has been away must settle its last two rounds. Old rounds are prepared in turn, and 4,096 strangers could queue first | Only clients in good standing get old rounds | `TestStrangersAreSentNoOldRounds` |
| As a server, hold 128 copies of an old round | Subscribe went round the limit of four large replies | It gives nothing for a round that the ledger has dropped | `TestASubscriberIsNotSentARoundThatTheLedgerHasDropped` |

**Enrolled clients can still queue for old rounds.** Keeping every round's brief and digests on disk would end that.

### A file that is slow to refuse

[The reading of the newest code](testing.md#the-newest-code) found that one lying server, or anyone on the path, could send a federation file that took half a minute to refuse.
Unknown keys are now refused before the decoder runs (`TestStrangeKeysNeverReachTheDecoder`).

The TOML decoder's work grows with the square of the number of keys. A file may be 1 MB, and its signatures can be checked only after it is decoded.

| 1 MB of | before | after |
| --- | ---: | ---: |
| different keys | 36 s | 0.18 s |
| different tables | 38 s | 0.18 s |
| the worst of 18 hostile shapes | | 0.25 s |
| (the longest line of true successions) | | 0.13 s |

A server asks every peer for that file while it is stalled or changing era, and waits for those calls before it enters the next. A client asks whenever a server names a later era,
or shows the wrong key. A reader asks whenever a round does not verify. So one liar could have held up every change of servers for half a minute,
and frozen a browser's only thread. We timed the parser, and did not play this against running servers. The file had a fuzz test, but fuzzing makes short inputs and does not watch the clock.

### Where outside bytes come in

The same reading listed every place. The bounds are those of that time.

| into | from | what | bound | fuzzed |
| --- | --- | --- | --- | --- |
| server | anyone | TLS handshake | 4,096 strangers, 30 s each | Go's own code |
| server | client, newsroom | messages | 21 KB; 20 a second | `FuzzRead`, `FuzzParseHeader`, `FuzzParseEnrolment` |
| server | client | packets, a whole table | exact sizes; three uploads a round | `FuzzPacketCache`, `FuzzUnseal`, `FuzzMalformed` |
| server | anyone | HTTP requests | 8 KB of headers; 2,000 connections | `FuzzRequest` |
| server | anyone | WebSocket frames | framing may exceed data by 256 KB | **no**; a library's code |
| server | peer | forwards and requests | one part; paced; four large replies at once | `FuzzRead`, and those for packets |
| server | peer | sums, shares, lent seeds | the round's sizes | `FuzzParseSum`, `FuzzOpen`, `FuzzCheckRepairSeeds`, `FuzzRepairReply` |
| server | peer | the log's frames, statements and snapshots | 64 KB a statement, 1 MB a block, 4 MB an answer | `FuzzFrames`, `FuzzParse`, `FuzzCatchUp`, `FuzzRestore` |
| server | peer | rounds and texts | 24.5 MB | `FuzzParseRound` |
| server | peer | the bequest | 467 MB; hashed before it is read | `FuzzRestore` |
| server | its operator | a vote on the private port | 64 KB; signed | `FuzzParse` |
| server | certificate authority | ACME replies | five minutes; **no size of ours** | **no**; a library's code |
| server, client, reader | any server | the federation's file | 1 MB, and now its keys | `FuzzFiles` |
| client | server | messages, updates, receipts | 24.5 MB for a reader; 12 MB of waste; 512 between records | `FuzzRead`, `FuzzDetails`, `FuzzParseBrief`, `FuzzParse` |
| client | server | a new address | 28 at once, then one a period; signed | `FuzzParseAddresses` |
| client | newsroom, link | an invitation | seven URLs | `FuzzParseInvitation` |
| client | other pages | requests to the local page | 4 KB | `FuzzRequest`, `FuzzHandleRequest` |
| browser | server | WebSocket messages | 32 MB unread | **no** |
| reader, mirror | server | rounds | 24.5 MB | `FuzzParseRound`, `FuzzRoundJSON` |
| operator | opener, guests | the ceremony | 8 KB a request, 2 MB a view | `FuzzMessages` |
| newsroom | server | the fates of invitations | 10,000 a message | `FuzzRead` |

Seven of these fuzz tests were run for 20 to 30 s each, and found nothing. The others were only seen to exist. Each feeds one parser. None feeds a running server a sequence of messages.

It left three things. The first two have since been limited: see [Parsers](#parsers) and [the bequest](#five-steps-to-the-budget).

- A hostile file still costs up to a quarter of a second, and about 100 MB for a moment. A stalled server asks each peer twice a second, so each liar can take a part of one core. A phone was not measured.
- A liar can send a newcomer a false bequest of the full 467 MB, and try again until an honest peer has supplied the true one.
- All newsrooms share one queue for cancellations at each server, so a hostile one can delay the others'.

## Strangers

What somebody without a key can cost a server.

1,000 connections of the worst kind that we know grow a server by 87 MB. Before, 100 connections grew it by 2.4 GB.
The margin is thin where TLS runs inside TLS, and the figures are measurements, not proofs.

    go test ./drill/attack -run Thousand -v      # add -program PATH to measure another build

The test starts a fresh process for each of 65 cases, and reads the peak of its resident memory. These are the worst cases for each port, in MB. "Before" is one run on two cores. "After" is the larger of two runs, on two busy cores and on five.
"Certificate" had 100 connections before the change, because 1,000 would have needed over 20 GB. Everything else had 1,000.

| port | before: certificate | before: worst of the others | after: worst of all |
| --- | --- | --- | --- |
| clients | 1,039 | 1,490, a hello with 30,000 protocols | 51 |
| WebSocket | 2,388 | 1,226, the same | 77 |
| WebSocket inside HTTPS | 2,186 | 1,540, the same | 87 |
| peers | 855 | 380, the same | 29 |
| the log | 1,261 | 247, the same | 21 |
| ceremony | 2,344 | 309, the same | 27 |
| web | | 176, with 1,700 empty headers | 51 |
| web with HTTPS | | 1,523, a hello with 30,000 protocols | 81 |
| private | | 68, with 1,700 empty headers | 44 |
| a mirror, with rounds of 5,000 posts | | 175, with 1,700 empty headers | 76 |

In the drill `strangers`, with 300 clients and 1,120 strangers of all kinds, servers of about 92 MB grew by 16 to 25 MB in two runs, and no submission missed its round.
Without the limits on TLS records and certificates they grew by 3.1 to 3.5 GB, and the drill failed.

The drill's first new flood replaced most of the old one's connections, which an independent reader called weaker. It now adds 1,008 strangers to the old flood.
`floods` then failed once in seven runs: 116 submissions missed a round, against a limit of 85, and the other runs missed 14 to 59. The drill's six cores were full. A fifth of the
clients' process went on encoding the same long hello again and again. With that encoded once, the servers get the same attack, and five runs missed 6 to 23. The program of 7c67781 missed 15.
The limits are as they were. But servers that are short of CPU still lose clients to a flood.

### What was wrong

The certificate was one case of a wider fault. Go's libraries take long inputs, and make room for them before anybody is known.

- A certificate of 256 KB becomes 21 MB when parsed. A peer's *public* key was enough to have it kept on the ports for peers.
- A ClientHello with 30,000 protocols held 1.5 MB.
- After a handshake, package tls buffers one more handshake message of up to 256 KB. A limit on the handshake alone leaves that open: 543 MB on the client port.
- Five bytes that announce a record, or a message, get their room at once.
- Each empty HTTP header takes about 100 bytes.
- Error pages were drawn outside the lanes, and repeated the whole query once for each language. 1,000 connections took 18 s of CPU time, and now take 0.6 s.
- By reading: each lane let slow readers hold 64 MB of large replies, and any number of small ones. Any key could ask for the posts of the newest rounds, twenty times a second.

### The limits on strangers

- **One limiter under every TLS connection** (`wire.RecordLimiter`). It counts a record when its header arrives. It ends when a peer has proved its key, or a client is seen to be enrolled.
  A certificate may have no extensions, because even 2 KB of them would parse to 160 KB.
- **One throttle** (`lobby.Throttle`), for new connections, strangers' messages, and the web's reads and writes. Networks take turns.
  At first a connection that became known gave its unit back, so that members would not use up the rate. But then one member or one liar could shake hands without limit.
  Now every connection counts. The first 20,000 need not wait, and a server with the usual limit on files has only 15,000 seats.
- **Replies are shared.** Readers of the same bytes hold one copy, so the limit could fall from 64 MB to 8 MB a lane without refusing a crowd that follows the newest round.
- **The collector's percentage falls with the strangers' share of connections.** A server with factored tables runs at 150%, so each byte held cost 2.5.
  That left 40 KB for a connection, and an honest one over HTTPS needs more. The drill showed no cost that we could tell from noise. It was not measured with a large crowd.
- **The kernel queues 128 KiB for a reader,** on Linux. Resident memory does not show that queue, which held megabytes for each.

### What was tried for the WebSocket inside HTTPS

| step | worst case, MB |
| --- | --- |
| limits on records; the collector at 50% | 101 |
| the handshake on a goroutine of its own, to free its stack | 102. No gain, so it was removed |
| WebSocket buffers of 512 bytes; the collector at 30% | 88 |
| the attack learns to pad its outer hello and its request | 114 |
| such a tunnel counts as eight strangers | 101 |
| the collector's percentage rises again only one step for each collection | 82; 100 if a tunnel counts as one |

We guessed that the strangers who stayed made the peak. It came just after they were dropped: the percentage went back up at once, and the collector still counted their memory as live.

A smaller lobby for every port would have been simpler. We did not build it, because a crowd that reconnects together would push itself out in mid-handshake.

One version refused a WebSocket whose first frame had reached the web server's buffer, as being too early. An honest client can be that quick. An existing test of tunnels failed once and showed it.

The first limiter read each record's header and body separately. A test of clients, on a network where every read takes two seconds, then ran out of time. The limiter now reads ahead.

### What strangers can still do

- The lobbies hold more than 1,000. By proportion, 4,096 strangers on the client port take 200 to 300 MB, and 2,000 readers up to 160 MB more.
- Making one reply takes memory in proportion to its round, in each of three lanes. We measured rounds of 5,000 posts. The largest round is 24.5 MB, and more as a page, so it alone can exceed the budget.
- The kernel's buffers are not in these figures. Each connection can fill 128 KiB or so in each direction.
- The limits on CPU time are rates. Tests count the work that they allow, and the cores in the threat model are derived from the cost of one connection.
- Dropping a connection is not limited, and takes up to one core for each port.
- A flood can still keep out newcomers who share its network. [The threat model](../docs/threat-model.md#limits-of-progress) has the cases.
- `full` passed with these limits and 50,000 clients, but with no strangers. No flood was played beside a crowd of over 800.

## Lying servers and hostile members

What somebody with a key can cost a server.

**Two liars now cost an honest server 2.6 times the CPU and 1.2 times the memory of a quiet round. Before, it was 8.2 and 8.8 times.** The aim was three.
The mean meets it, and so does every server's mean. The worst single round does not: 3.4 times, in the period in which the attack begins.
With all the budgets together, on slower machines with twice the cores, the mean was 2.3 times and the worst round 2.7. A quiet round costs more there, which flatters the ratio.
[The earlier benchmarks](earlier-benchmarks.md#what-two-liars-cost-the-others) have the table.

### What a peer could ask for

Two faults were known. A new link of the log queued 32 MB before the limit on sending applied. And a forward with a true header and a junk packet cost
a decapsulation, 30,000 times a period. We then read every message of both peer ports, in both directions, and found more:

- A report of the log could be 4 MiB. Its commit, made of empty signatures, took 400 MB to refuse. Each peer is asked every second.
- A frame of the log could hold 32,000 empty messages, all of which the parser built.
- A feed could be one round of 24 MB and a hang-up. A server asked again five times a second, for each running round.
- Rounds, blocks, repairs and feeds could be asked for 100 times a second, whatever their size.
- A liar could give each proposer different statements, and fill its own blocks with signatures to check.

We taught the drill all of these first, as `exhaust` and `bloat`. With 300 clients they grew a server from about 100 MB to 5.6 GB.

### Five steps to the budget

| step | CPU a round under attack, where a quiet one took about 6 s | |
| --- | --- | --- |
| no budgets | 46 to 60 s | on 12 cores that were too few, so a lower bound. Up to 6.9 GB |
| a token bucket for each kind of input | 13 to 22 s | the cost was spread thin, and much of it was waking for each token |
| waits of 50 ms at least, and half the rate for downloads | 13 to 21 s | on a busy machine. Full blocks got dearer, and became the largest part |
| junk slows the blocks; limits on forged headers and on hang-ups | 13 to 17 s | on machines of their own, from here on |
| the attackers also spoil every packet, and get two tries | 14 to 20 s | their clients move to honest servers |

**Failed forwards.** Charging the entry lets hostile clients throttle an honest entry. Charging the client lets a hostile entry lock it out. So a failure is
charged to the pair. A false signature is charged to the entry alone, because an honest entry has checked it. We began with one try for each pair.
`TestPrivacy` then failed: its liars send a false part and then the true one, and their accomplice was no longer admitted. Two tries keep that attack as it was.
By calculation they cost 3 s a round if the liars spoil all their own clients' packets, and 10 s if every client is their accomplice.

**Full blocks.** Refusing a proposal for its junk would touch the argument that the log goes on. Fewer statements in a block would slow recovery from a stall.
So junk only puts off the next blocks, from ten a second to three, and urgent statements do not wait.

**The bequest.** A succession names only its hash. Three peers cannot vouch for its size, because only two honest ones are sure to have it. A file would let a liar
fill the disk. So a newcomer reads it twice, and only hashes the first copy.

**A wrong guess.** We first made a peer's fourth subscription to a feed wait a second. `TestPrivacy` failed again: its prying servers subscribe every second, and heard almost
nothing. Now only repeated messages wait, by their size. That came after the runs on separate machines.

**Honest servers do not meet the limits.** A build that printed each wait for a peer's rate of frames, statements, forwards, requests, downloads or repairs printed none in `full`, with 50,000 clients, or with whole tables and 10,000.
We did not run 100,000.

### What liars can still do

- Handshakes come before a key is known, so a liar can spend on them whatever a stranger can. The figures include only about 60 a second.
  The 200 a second that each port for peers allows would add about 6 s a round, and break the aim. One budget for all that a peer does, in place of one for each kind of message, is what we would try next.
- The attackers do not fill the log's links and its blocks at the same time, and give each victim only one kind of junk on those links. From profiles we guess that the
  rest would add up to 2 s. They send no false bequest or federation file, for which there are only Go tests.
- At a period of 5 s, `exhaust` made 56 submissions miss a round. They were probably the liars' own clients, but we did not confirm that.
- While a third server is down, junk in the write-ahead log is still kept until a block is decided.
- A member can have 20 old rounds a second prepared, on the one core that all members share for it.
- A liar can answer each request for a withheld text with 24 MB. Those requests back off to one an hour for each round.

## What a client takes from a server

What one server can cost a client, a reader or a mirror.

**A false federation file now takes at most 20 ms and 8 MB to refuse, and one server can delay a join by 10 s.** Before, a file could take 190 ms and 121 MB, or stop a browser's client for good.
A server that only hung delayed a join by 45 s, or by 135 s if the client's file was old.

The times below are single runs on four cores of a busy machine. Memory is all that was allocated, garbage included. WebAssembly ran in Node.js 20, compiled as the browser's client is. No phone was measured.

### Parsers

A file of 40 KB, with lists nested 9,999 deep, overflowed the stack in Chromium. No native test could notice, because Go's own stack grows to a gigabyte. So we listed every parser of outside bytes.

| parser | can it recurse or expand? | now |
| --- | --- | --- |
| TOML: the federation's file, and cards | both. The library allows 10,000 levels, and takes over 100 bytes for each item | a scan before it allows 4 levels and 16,384 items |
| TOML: `server.toml`, the list of withheld posts | the same | unchanged: they are the operator's own, and never read in a browser |
| JSON: a saved round, for `verify` | both, because it is decoded a second time with no type | a scan before it allows 3 levels, and the values of the largest round. The file's size is not limited |
| JSON: the ceremony, `status`, requests from a browser's own tab | it goes only as deep as our types, and skips the rest in a loop | unchanged |
| wire messages, rounds, briefs, receipts, addresses, invitations, the folder | no. Each list's length is checked against the bytes that are left, or it grows as they are read | unchanged |
| checkpoints | no: seven pairs of lines | unchanged |
| DEFLATE, for posts | it expands | unchanged: 256 KiB in, and out no more than the signed brief allows |
| gzip, which Go's HTTP client asks for by itself | it expands, and empty blocks pass any limit on the result | no longer asked for, or inflated |
| HTTP headers | Go allows 10 MB, which took 223 MB and 1.1 s | 64 KiB, which takes 1.7 MB and 5 ms |
| a server's certificate, inside our own TLS | it expands | see [Strangers](#strangers): the limit on a handshake binds both ends |
| a web port's certificate | 256 KB of empty names took 30 MB and 31 ms | unchanged. It is less than a false round costs, and Go's HTTP client has no setting for it |
| protobuf, in the log | the generated code skips unknown groups in a loop | unchanged; only servers read it |

The TOML library has no setting for its depth. Counting brackets will not do, because a name may hold 64 of them. So the scan must know strings and comments, and agree with the parser about them.
It refuses multi-line strings, which we never write, and is then short enough to read. A fuzz target compares the two.

| file | before | after | after, in WebAssembly |
| --- | --- | --- | --- |
| lists nested 9,999 deep | 5 ms and 3 MB; the stack overflows in WebAssembly | under 1 ms | under 1 ms |
| a list of 500,000 items | 185 ms, 121 MB | under 1 ms | under 1 ms |
| 95,000 tables | 190 ms, 93 MB | under 1 ms | under 1 ms |
| 8,000 tables, the costliest that passes the scan | | 20 ms, 8 MB | 160 ms, 8 MB |
| an invented federation with 256 eras | 95 ms, 11 MB; 1.9 s in WebAssembly | 5 ms, 0.4 MB | 45 ms |

The last row is mended by checking the ID before the history. A liar can still send the true history again, which costs 0.4 ms an era, or 7 ms in WebAssembly.

`TestParsersUnderWebAssembly` finds its packages from the imports of the browser's client, so a new one cannot be forgotten. Go's own script for Node.js raises the stack to 8 MB, which hides the fault.
The test gives it 250 KB. With no limit on depth, the file overflowed that and 500 KB too.

### Joining

A join waited for all three copies of the file. If its file was old, it also waited for all seven servers before it acted on news of a move or an era.

- **The last copy now gets 10 s after the others.** We did not count from the first valid copy, because one quick liar could then cut off both honest ones. If the join fails, it is tried again with the full wait.
- **That has a price.** Someone with five retired keys and two of an invitation's three URLs is found out only if the honest copy comes within those 10 s. It was 45 s. We saw no rule that keeps both.
- **Each server is dialled again as soon as it is known to have moved.** We thought of giving up the whole try at the first news. But a liar can sign moves of its own without end, and would use up the tries.
  Without a pause of a second, two liars that passed on each other's moves were dialled 1,000 times, which is where the test stopped them.

A join, a look around and a question about an era limited only the size of each message. TLS can pad one byte to 16 KiB, and a joining client signed a reply to every Status that called it expired.
They now count bytes below TLS, as a running client always did.

`Open` connects to nothing. A running client gives a server one prompt before it dials the next, and a reader a quarter of a second. Those needed no change.

### Rounds

The widest false brief takes 7 ms and 30 MB, or 63 ms in WebAssembly. The widest false posts take 25 MB, beside the 22 MB of their message. The widest false round takes a reader 114 MB and 80 to 170 ms.
These follow from the largest true round, so we left them. A server that owed an answer could have one true brief checked 512 times, and now cannot.

### Padded rounds

This fault and the next are older than the three parts above.
[The second check from outside](outside.md#again-after-the-last-fixes) found the first, by reading [the change that compressed rounds](records.md#compressing-the-newest-round). This is the tester's account.

A client bounded what a compressed round inflates to, but not the work. A valid round behind 4 MB of empty
DEFLATE blocks took 0.5 to 0.8 s to inflate, on the goroutine that also sends. I made two of the drill's servers send four such rounds a period, to 21 clients at 30 s.
Nobody missed a round, and within three rounds the clients had moved to other servers, but until then the mean client spent up to 880 ms a round, against 7.

I proposed bounding the compressed length, and 6595b4e does; its test fails with either half taken out. **That did less than I expected.** A message now
costs 35 ms, and the receipts' p99 in my drill fell from 5.3 to 1.3 s. But 60 such messages fit in a link's allowance, so the total is the same: about 2.6 s
of CPU a round for each client of a hostile entry. And since nothing is late any more, those clients stay. Again nobody missed a round. It went among
[the limits](../docs/threat-model.md#limits-of-progress). The padding servers were a private change to the drill, and were not kept.

**It was worse than that:** the allowance is a link's, and a server that hangs up just short of it gets five links in a period. Comparing a stream's length with what it yields would not do, because each costly block
can yield a few hundred bytes. But an honest server deflates only the newest round. So a server may now send three deflated rounds between
new records, on all its links together, and is shunned at the fourth. CPU in the session for one period, without TLS; one run before and two after:

| a hostile entry sends | before | after |
| --- | --- | --- |
| 256 KiB of empty blocks, each with its own codes | 2.65 s | 0.10 to 0.11 s |
| the same, and hangs up to be dialled again | 12.3 s | 0.11 to 0.12 s |
| the same, before a round of 3.3 MB | 1.23 s | 0.16 to 0.18 s |
| plain rounds of 3.3 MB, hanging up likewise | 0.15 s | 0.17 to 0.22 s |

The last row is about 80 MB, and was [mended only later](#wasted-bytes). Counting all messages by server, not by link, would have mended it. But in a long stall honest servers' greetings
would then add up until they were shunned, and the crowd would go to the quiet liars.

### Wasted bytes

The 80 MB above was too low. Only a Round was charged its length, so a receipt of 4 MiB for some other round cost a 512th of the allowance, and a message
that never ended cost nothing. That also ruled out our first idea, to leave an entry whose rounds are unasked for or do not advance. So the client now counts
what it reads, below TLS, against the server. It counts whole chunks of 16 KiB, which a greeting never fills: a long stall adds nothing up.

Each new record lets *every* server off one copy. With only its sender let off, a liar who came first had the honest entry shunned; with every count set
back to zero at each record, the liars wasted as much as before on unfinished messages. The tests fail either way. The limit stayed at 16 MiB, which an honest server that
is streaming old records may need when the client skips.

What a client received in 20 simulated rounds, with its first two choices hostile (honest service is 0.2 MiB); one run before and 30 after:

| the two send, and then hang up | before | after |
| --- | --- | --- |
| plain rounds of 2 MB, 15 MiB a connection | 521 MiB | 32.4 MiB at most |
| stray receipts of 1 MiB, 100 MiB a connection | 5,561 MiB | 32.3 MiB |
| 3 MiB of a message that never ends | 106 MiB | 32.5 MiB at most |

Our first build failed its test once, at 34.1 MiB: the reader went on after the session had hung up, until the closing caught up with it. It now stops at once.
[The threat model](../docs/threat-model.md) lists what is still not counted.

### What a server can still cost a client

- A browser takes in a whole WebSocket message before the page sees it, and has no setting for its size. We did not try what a message of gigabytes does.
- A reader counts bytes above TLS. A liar can keep it decrypting padding for the 30 s of each request.
- A reader that is given a list of mirrors waits for all of them to learn the newest round. One that drips can make that take 12 minutes, as the largest round on a slow line would.

## What it costs an honest federation

`bench`, with 10,000 clients on one idle machine, ran alternately at 7c67781 and with all the budgets and [confirmed rounds](void.md), three times each.

| | 7c67781 | now |
| --- | --- | --- |
| a server's CPU a round | 7.1, 6.9, 6.8 s | 7.0, 7.3, **8.1** s |
| its peak memory | 595, 592, 601 MB | 591, 571, 574 MB |
| close to co-signed, p50 | 0.63, 0.65, 0.60 s | 0.66, 0.72, 0.72 s |
| a post's wait, p99 | 50.9, 51.0, 50.9 s | 50.9, 50.8, 51.1 s |
| a client's upload | 3.2 KB each time | 3.2, 3.2, **4.5** KB |

The median CPU is 6% higher. In the last run clients also uploaded more, as they do when the servers' keys change one more time. We did not confirm that cause.
