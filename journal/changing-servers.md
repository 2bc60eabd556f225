# Moving a server, and replacing one

**Each server signs its own addresses, with a version.** The log carries a move to every server, and each server passes it on to its clients. So a server can move, and nobody else can say where it is.
The rules are in the protocol, under [Addresses](../docs/protocol/federation.md#addresses) and [Moving](../docs/protocol/federation.md#moving).

**Five operators can replace a server without starting a new bulletin.** The servers finish every round, sign the change, and start a new *era* with the same members and archive.
That usually costs one idle period, and each client about 11 KB up and 32 KB down. Retired keys can still forge a future for someone who knows no later era, so they are overwritten.

- [Signed addresses](#signed-addresses)
- [Replacing a server](#replacing-a-server)

## Signed addresses

### Two half fixes came first

The federation's ID leaves out addresses, so the server that `join` fetches the file from could send a source only to itself. A majority
of the invitation's three copies would not stop two liars, so at first the client kept the addresses of all three. If the one honest server
was down during the join, the liars' addresses were all that it had.

[The reading of the log and the ledger](testing.md#the-log-and-the-ledger) found a hole in that.
**Two quick liars could give a joining client all its addresses.** The client waited three seconds after the first copy of the federation
file, which an honest server over Tor can miss. The liars could then relay, and so cut, every connection that it ever made. We made it wait
for all three, up to 45 s. `TestJoinKeepsTheHonestAddressesAndItsKey`. That was half a fix: the client still tried a false address first,
and kept it while it worked. The whole fix is for each server to state its own address over its authenticated link, which would also
let a server move. We built that only after the next finding. The wait has since [been shortened](budgets.md#joining).

### A newsroom could watch its members

Addresses were left out of the federation's ID, so that a server could move. We reasoned that false addresses give no more power than
the network has. That was wrong: a newsroom is not the network. A review named its own URL in an invitation, and served the true file with its own
relays for addresses. `join` printed the right fingerprint. The newsroom then saw whenever that member was present, and could switch them
off to test who writes a series of posts. One server could do the same to an honest invitation, by filling the web ports of the other two that it named.

### Who may say where a server is

Only the last was built. The others were judged on paper.

| option | why not |
| --- | --- |
| Put addresses in the ID | No server could ever move |
| Have `join` insist on three copies of the file | The newsroom chooses all three URLs |
| Have five servers sign each new file | Every move would need five operators, to vouch for what only one of them knows |
| Put the versions in each co-signed record | No entry could hide a move. But every client would pay in every round, for something that happens once in years |
| **Each server signs its own, and anyone passes them on** | Chosen. The one thing left to an attacker is to withhold the news |

### What each attacker can still do

- **Hand out an old file.** It is rightly signed, and the attacker may own the old host names by now. So a server sends its news of moves
  *before* it says that a client is enrolled. `join` needs three to say that, and one of them is honest.
- **Keep quiet, as a client's entry.** A client that is well served talks to nobody else. So it greets all seven once in 1,000 rounds.
  Asking around whenever a dial fails would be quicker, but then every crash would bring 50,000 clients to the other six.
- **Move all the time.** Every client downloads each move: about 170 bytes with ordinary names, and 1,102 at most. The ledger allows three at once, and then one in 1,000 rounds.
- **Sign an honest server's address as its own.** This found an older fault. The log's dialler finished its handshake with any of the six, and only
  then checked which had answered. By then the honest server had taken the connection as a new link, in place of the real one. A liar could
  have done the same with its own DNS record. The dialler now refuses within the handshake.

### Smaller decisions

**The log alone cannot carry a move.** In the log the lower-numbered server dials the higher, so a server 7 that has moved has no links at all.
With two others down, the log needs that server in order to decide anything. So a server that has moved also tells each peer directly.

**The version is a date.** With a count, a server restored from its first backup would sign a second version 2, which nobody would take.

**A client keeps moves in its outbox file.** That is written once a round anyway, so a move causes no write. It grew by 1,848 bytes, and still has one size.

**The ledger ignores the addresses in the federation file,** because servers may have different copies of it. It also checks addresses against
a grammar of our own, since what Go's `net/url` accepts can change between releases.

### A fault that was mended with it

**Cancelled invitations came back** when a quota was raised again, because the ledger kept only the number. It now keeps the cancelled spans too. We thought of
letting a quota count only the serials that are not cancelled. But a newsroom that had used all of 500 would then gain 400 more by being lowered to 100 and raised to 500.
So a quota is still the highest serial that works.

## Replacing a server

A federation's ID covered its seven cards, and every hash was bound to that ID. So one operator who left, or one leaked key,
meant a new bulletin: a new archive, and a new invitation for every source.

### Three ways to change the cards

| Option | Why not, or why |
| --- | --- |
| Change the validators of the running log, and the cards from some round on | No idle time. But rounds N and N+1 overlap, so for a while a seat has two holders. Links, repair, holdings and the log's catching up would each have to ask "for which round?", and one slip lends a newcomer old seeds |
| Sign the new file by hand, outside the log | Two changes started at once can each get five signatures. Nor can anyone name the round, or the members, in advance |
| **A clean break: finish every round, sign, start afresh** | Chosen. Within one *era* nothing changes, so the rounds and the log run as they always have. It costs a pause |

### The clean break, step by step

An *era* is a run of rounds with one set of cards and rules.

1. **Vote.** A server posts a vote for a *change*: a new card in one seat, a period and a minimum crowd. Five alike carry. The log
   orders them, so of two changes only the first carries.
2. **Wind down.** The two rounds that have terms run as usual. Their records carry no terms. When the last is decided, the ledger freezes.
3. **Sign.** The frozen ledger fixes the *succession*: the change, the new era's first round, and the hash of the *bequest*, which is
   the new era's first ledger (newsrooms, members, moves). A server signs it only once the bequest and every round are on its disk.
   The signatures go in the log. Five make the succession, which is appended to the federation file.
4. **Start afresh.** A server that has the longer file erases its seeds, sealing keys and log. It starts a new log from the
   bequest, which it may fetch from a peer by its hash. The new era opens like the first: new sealing keys, then two empty rounds.

The founding ID stays the origin, and stays in every hash. Each era also has an ID, a hash of the one before and the succession.
It names the ordering log and the peers' links, and is in every log entry's signature and every leaf. So nothing signed in one
era counts in another, and a round does not verify for someone who has not learnt its era.

The file proves itself, from the founding fingerprint. So anyone may pass it on. A server names its era to each client that connects,
and hands out the file on its client port and its web port. A client also asks when it meets an unknown key at a server's
address. A reader asks when a round does not verify. A server asks while it is stalled or waiting for a seat.

A server that has lost its seat overwrites its keys, and from then on only hands out the file.

A dead or hostile departing server is one of the two faulty. The other five do every step without it.

Five keys of one era, however long retired, can forge a future for someone who knows no later era. No design without a
trusted third party avoids that. Keys are overwritten on retiring, a retired key can never return, and a client that is joining
refuses two files that disagree.

### What two reviews found

The design above was attacked on paper, in a separate review, while it was being built. The clean break stood. These were the findings.

| Finding | Answer |
| --- | --- |
| A frozen ledger must still take the hashes that check the last round's texts | Right, and the first build had this fault. Beside a liar the last factored round might never have come out. Fixed |
| The succession should pin the archive's root | Not added. The new era's first checkpoint covers every earlier leaf, and archives, mirrors and following readers check that it does. One old round alone still rests on its era's keys, and the threat model says so |
| Keys must count only for their own rounds, and old rounds must still be settled | The era is found from the round's number. A client now also ignores the terms of an era that is over |
| Three retired keys are enough to forge a future, since the two liars have theirs | Right: "five keys" above hid that. An invitation now pins the era in which it was printed |
| One retired key is enough while two honest servers are kept in the old era | No fix keeps the bulletin going. It is an assumption in the threat model, and the guide says to destroy backups |
| Votes must lapse, and should be replaceable | They lapse after a week, and die with the era. They cannot be replaced, because a proposer could replay the earlier one |
| The ledger must refuse whatever the file would | Both call one function. A test writes the longest possible file and reads it back |
| A new era could open with five sealing keys, and with a small table just as a burst arrives | It waits for all seven ([at first 5 s, now a period](outside.md#a-sixth-time-with-factored-tables)), and keeps the table's size |
| Only two servers that stay are sure to have the bequest | It is kept for the whole era. A server that is fetching it still hands out the file, so that those two hear of the era |
| Erasing must survive a crash, and never hit the new era | The data folder records its era after the erasing, and before the new log starts |
| A newcomer is faulty until it has the archive, and might not be there at all | It can mirror the archive first. The vote does not check that it answers: one that reuses its predecessor's ports cannot |
| Asking for the file must be bounded, and a lower minimum crowd should be shown to sources | One request for each connection, within the usual back-off and waste. The client's page does not show the rule yet |
| After all seven have gone, a client knows no address | Retired servers go on handing out the file. Otherwise its owner must |

[The reading of the newest code](testing.md#the-newest-code) came once it was built. It tried votes and signatures replayed in another era, a bequest that changes after the freeze, a retired key coming back,
and an old holder's address outranking a newcomer's. None worked. But it found that successions [let one founder take over a federation](founding.md#one-fingerprint-for-seven-federations).

### What a change costs

The drill `succession` replaces all seven in 40 periods of 4 s, with 150 clients and 2,000 posts. Server 7 lies throughout and goes last.
Two changes are proposed at once, and two servers are killed during changes. With either kind of table, every post came out once.

Of those 14 changes, 12 cost one idle period. One cost two. The other cost three, while a server was down.

A larger run had 3,000 clients, a period of 10 s, two changes, and a server that equivocated and withheld. No post was lost. But in its first run, on an overloaded
machine, 405 clients missed the first round after one change. Each change also cost a client about 11 KB up, nearly all in handshakes.

We guessed that clients were going round servers that had not started yet, and made them wait P/10 to P/4. That spreads the handshakes, but saved no bytes.
Then we stopped them from asking two more servers the moment that an era's last record came. That saved nothing either, so we took it back.
A change costs a client about 11 KB up and 32 KB down, once.
Nobody missed a round in either later run. The machine was quieter then, so that does not show that the wait was the cure. A change has not been tried with 50,000 clients.

While nothing changes, a client sends and receives no byte more. After the first change it gets five bytes more on each connection.
