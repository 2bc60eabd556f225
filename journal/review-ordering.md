# A hostile reading of the log and the ledger

A second reader who had written none of it, playing two servers (as proposers too), any clients and the timing, with honest servers
killed, wiped or rolled back. It covered `internal/order` and the CometBFT code under it, the ledger, borrowing, the overload rules and
joining. Findings 1 to 6 each have a test that was run once without its fix, and failed. None was run as a drill between processes.

## What broke

**1. One hostile proposer could crash two honest servers, again at every start.** CometBFT takes blocks with one hash for the same
block. But the hash covers neither the encoding nor the height, round and block ID of the commit inside. So a proposer can give three
honest servers a block and the other two a *twin*. A twin with an extra protobuf field panics the engine when the precommits arrive; one
with a wrong commit round panics it at the fifth prevote. The engine catches the first panic. We then start another, which replays the
write-ahead log and panics outside that guard: the process dies, as it did in the test. If the liars now keep quiet the block is never
decided, so there is nothing to catch up to, and the two would stay dead and the log halted until someone deleted their write-ahead logs.

| option | verdict |
| --- | --- |
| catch the panic in the replay too | the process lives, but never votes again at that height, and leaks a file at each try |
| refuse it in `ProcessProposal` | is not shown the bytes, and a server that prevoted nil still holds the twin |
| put blocks together in the link, and pass on only good ones | needs a second, bounded copy of the engine's part sets for each peer; not built |
| **drop it as the engine puts it together** | ten lines, and works in a replay too |

The only call that the engine makes at that moment is to its logger, so the check hangs on the text of a log message. That is ugly, and
`TestTwinBlocks` fails if a new version changes it. Each block now costs one more check of a commit, and one more encoding; with all
the fixes here, an urgent entry under load at a round trip of 100 ms took a median of 409 ms, against 398 before (40 entries each). Catching up
took twins too, and now compares the parts' hash (`TestATwinIsNotTakenWhenCatchingUp`). The fault is in CometBFT v0.40.1's own state
machine, and has not been reported to its maintainers.

**2. Junk could make an honest server forget its votes.** The write-ahead log is our only record of what we have signed. The engine
deletes its beginning once the *folder* holds a gibibyte, and that counted our segments, which hostile servers can swell with full blocks.
Junk does the rest, while a height lasts a few seconds. After an ordinary restart the server had no lock and would sign again: a third
faulty server, which is enough for a fork. The engine now has a folder to itself, and rolled files are moved out of it.
`TestLongHeightKeepsItsVotes` shows the forgetting; we did not build the fork.

**3. A new link bought a new allowance.** The limit on reading was each link's, with a burst of 4 MiB, and nothing limited what we sent.
Limits are now each peer's, both ways. With the fix for 2, a stall under junk would have filled the disk at 32 MB/s, so a peer also gets
only 4 MiB of votes and parts a round, and then a trickle. `TestJunkCannotFillTheDisk`: 25 MB got in at one height. The limit on sending
also ends a busy loop, seen in the source only: a peer that announces a one-bit vote set is sent the same vote without pause.

**4. One address could push peers' handshakes off the ordering port.** It had its own oldest-first rule, the one that the
[first review](review-protocol.md) broke at the other ports. It now uses the same lobby. `TestAFloodSparesAPeersHandshake`.

**5. Anyone could enrol another's key.** A joining client shows its key to all seven. A hostile one could enrol it first with a hostile
newsroom's invitation, and the client would see only that it had joined. Suspending that newsroom, the one remedy for spam, would then
throw out honest sources. The client now signs too: a third verification, and 224 enrolments an entry instead of 256.
`TestNobodyEnrolsAnothersKey`.

**6. Two quick liars could give a joining client all its addresses.** It waited three seconds after the first copy of the federation
file, which an honest server over Tor can miss. The liars could then relay, and so cut, every connection that it ever made. It now waits
for all three, up to 45 s. `TestJoinKeepsTheHonestAddressesAndItsKey`. This is half a fix: the client still tries a false address first,
and keeps it while it works. The whole fix is for each server to state its own address over its authenticated link, which would also
let a server move. That is not built.

**7. A block could be taken for saved when it was not.** Kill a server between writing a block and syncing it: the next start reads it
from the page cache and drops that height's votes, and a power cut then loses both. The first flush now syncs the segment. There is no
test, since it needs a real power cut.

Moving the write-ahead log into a subfolder broke the chaos test's helpers, which read one level of the folder. They now walk all of it,
and so tear and damage the same files as before. `App.Check` lost a result that nothing read.

## What did not work

- *Setting the block time* with a stamp 2⁶⁴ ns ahead, which would sort as the present. The median compares whole times.
- *A false snapshot.* It takes three reports, a report cannot name a height twice, and the body is hashed before it is parsed.
- *Raising the tip, or stopping an engine,* by a report. Both take a verified commit, and the second verified blocks.
- *Cutting the write-ahead log short* with a message that is written but cannot be read back. Both ways pass the same validation.
- *Losing a lock in a replay,* because the arrival of entries is not logged. The steps on either side of it treat a proposal alike.
- *Spending another's quota or room* by replaying its entries as proposer. Entries without effect are free, and room is the sender's.
- *Ordering entries inside a block.* Holdings after the fifth close are admitted, on every server alike. Five votes beat five give-ups,
  and no text share leaves before the block is applied.
- *Overflowing the terms or a snapshot's fields.* Demand, capacity and the number of rounds are bounded before they are stored.
- *Stalling the ledger with enrolments.* Each verification enrols a client or bars its server, so the quotas bound the total. One block
  can still hold the lock for about a second.
- *A false borrowed sum.* It takes five whole vectors on one quadratic, and they are ciphertext.
- *Faking an overload.* The backlog is the third longest, so two slow readers cannot make one.

What remains is in the [threat model](../docs/threat-model.md#limits-of-progress).
