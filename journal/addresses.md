# Signed addresses, and servers that move

**Each server signs its own addresses, with a version.** The log carries a move to every server, and each server passes it on to its
clients. The rules are in the protocol, under [Addresses](../docs/protocol.md#addresses) and [Moving](../docs/protocol.md#moving).

## The problem

Addresses were left out of the federation's ID, so that a server could move. We reasoned that false addresses give no more power than
the network has. That was wrong: a newsroom is not the network. A review named its own URL in an invitation, and served the true file with its own
relays for addresses. `join` printed the right fingerprint. The newsroom then saw whenever that member was present, and could switch them
off to test who writes a series of posts. One server could do the same to an honest invitation, by filling the web ports of the other two that it named.

## The options

Only the last was built. The others were judged on paper.

| option | why not |
| --- | --- |
| Put addresses in the ID | No server could ever move |
| Have `join` insist on three copies of the file | The newsroom chooses all three URLs |
| Have five servers sign each new file | Every move would need five operators, to vouch for what only one of them knows |
| Put the versions in each co-signed record | No entry could hide a move. But every client would pay in every round, for something that happens once in years |
| **Each server signs its own, and anyone passes them on** | Chosen. The one thing left to an attacker is to withhold the news |

## What each attacker can still do

- **Hand out an old file.** It is rightly signed, and the attacker may own the old host names by now. So a server sends its news of moves
  *before* it says that a client is enrolled. `join` needs three to say that, and one of them is honest.
- **Keep quiet, as a client's entry.** A client that is well served talks to nobody else. So it greets all seven once in 1,000 rounds.
  Asking around whenever a dial fails would be quicker, but then every crash would bring 50,000 clients to the other six.
- **Move all the time.** Every client downloads each move: about 170 bytes with ordinary names, and 1,102 at most. The ledger allows three at once, and then one in 1,000 rounds.
- **Sign an honest server's address as its own.** This found an older fault. The log's dialler finished its handshake with any of the six, and only
  then checked which had answered. By then the honest server had taken the connection as a new link, in place of the real one. A liar could
  have done the same with its own DNS record. The dialler now refuses within the handshake.

## Smaller decisions

**The log alone cannot carry a move.** In the log the lower-numbered server dials the higher, so a server 7 that has moved has no links at all.
With two others down, the log needs that server in order to decide anything. So a server that has moved also tells each peer directly.

**The version is a date.** With a count, a server restored from its first backup would sign a second version 2, which nobody would take.

**A client keeps moves in its outbox file.** That is written once a round anyway, so a move causes no write. It grew by 1,848 bytes, and still has one size.

**The ledger ignores the addresses in the federation file,** because servers may have different copies of it. It also checks addresses against
a grammar of our own, since what Go's `net/url` accepts can change between releases.

## Two faults mended with it

**Cancelled invitations came back** when a quota was raised again, because the ledger kept only the number. It now keeps the cancelled spans too. We thought of
letting a quota count only the serials that are not cancelled. But a newsroom that had used all of 500 would then gain 400 more by being lowered to 100 and raised to 500.
So a quota is still the highest serial that works.

**nginx logged readers** with its access log off, which was all that the guide asked for. Its error log names the reader and the search whenever the server behind it is down.
The guide now gives a whole configuration. A test takes it from the guide, runs Debian's nginx 1.22, makes nine kinds of request, and reads every file that nginx has open.
With either log turned on again, it finds both the address and the search.
