# Attacking the real programs

**Result.** No log, metric, status or folder had a client's address, or anything that tells one member's post from an empty claim. Roots were erased on time.
A stolen front's file gave what [the threat model](../docs/threat-model.md#a-stolen-front) says. One sealing key outlasts its round, which is [the known issue](../docs/known-issues.md#known-issues) `first-key`.

## The problem

Dealings, fronts, long rounds and the door had been reviewed only by reading. Tests of parts had missed [bug 750](bugs/bug-750-paces-for-rounds.md), because each passed in its own period.
So someone who wrote none of the code searched what real processes leave behind. [The traps](traps.md#fronts-long-rounds-and-the-way-in) were matched to tests at the same time.

## The search

The runs were at commit aaedf3be, on loopback, with factored tables. Each had seven servers with `--verbose`, four fronts and a door. The harness was not kept.

Fourteen clients joined at the door, each from a marked address. Four used the web ports, and two read. In a *loud* run seven posted marked texts in every round. In a *quiet* one nobody posted.
One server was killed and restarted, and later another lost its data. A stranger at a marked address sent junk, bad TLS, bad HTTP and resets to two servers' public ports and to the door.

The harness copied every root and sealing key from the disks every few seconds, and stepped each root to its end. It searched every byte of every server's home for all of them.

| | loud, 10 s | quiet, 10 s | loud, 61 s |
| --- | ---: | ---: | ---: |
| last round | 36 | 36 | 16 |
| posts | 217 | 0 | 98 |
| secrets searched for | 677,909 | 703,109 | 164,802 |
| most published rounds that a running server's roots opened; ten are allowed | 9 | 9 | 9 |
| roots or keys outside their own folders | 0 | 0 | 0 |
| a marked address, as text or as four bytes; the stranger's path or user agent | 0 | 0 | 0 |

- A fourth run had one round of 31 minutes, at which the rules are those of a day. At the first look after its publication, no disk had a root of it.
- Texts were only in the archive, and in a round's record for the seconds before it was published.
- Loud and quiet logs had the same kinds of line, but for one notice of late terms. One server's metrics differed in the public count of posts, and in heights, times, bytes and connections.
- A source's files had the same sizes in both runs. The door's folder and log had none of the invitations that it had given.

Not covered: HTTPS, whole tables, a change of era, memory, and the blocks that a file system keeps.

## A front's link

| tried | result |
| --- | --- |
| a stranger's key, a peer's, the server's own and the newsroom's, under the three protocols of a front, at the peer and client ports | all 24 refused |
| a stolen front's key as a peer, or at another server | refused |
| asking for roots, in a member's session or as a fetch | the session was closed; the fetch got nothing |
| metrics, status, profiles and `../server.key`, through the call for the site | 404 |
| claiming a member's key | its number, its last round, and the receipts for its claims |
| claiming the newsroom's key | which invitations are used |
| a false bare claim for one member, a round early, at two servers | no effect: the member got in elsewhere |
| the same at all seven | the member missed those four rounds, was not convicted, and was in the next |
| `front remove` | the link ended at once, and the key was refused |

By reading, the server also signs any digest for a front with its key for HTTPS. The threat model now says so.

## The first sealing key

The simulation of day-long rounds allowed a disk ten rounds of roots. It now allows none of a published round, and no sealing key of one either. That showed one exception.
An era's first two rounds with clients get their terms at once, when each server has one key. So that key stays on disk through the second day, and opens the first day's dealings.
The run of 31 minutes showed the same. Liars have the sealed packets only of those who uploaded through them.

It could be mended in two ways. The ledger could wait for a second key, which changes the protocol. Or a server could erase its key and sign [a new one](../docs/long-rounds.md#new-keys), as after a rebuild. All seven would then count as faulty at once.
We built neither: the same seizure opens that day and the next ones anyway.

## The copied folders

[A scenario](scenarios.md#what-failed) with two running copies of a folder had failed once, for no known reason. With every client's events logged, it failed in 4 runs of 12, always in the same way.
One copy is admitted, and each of its headers names the last. The ledger refuses all of the other's. That one has told its owner of the copy, but gets no new Status, so it does not find the copy again.
Its post is sent in every second round, and its owner is told each time that it will go again. Nothing is lost or doubled.

Letting it find the copy again would only make the two take turns, and keep each other's posts. So the product is as it was, and the scenario's owners close the copies after three rounds.
That version failed in 7 runs of 15, each time because a client missed the round after its copy was closed. [The protocol](../docs/protocol/client.md#an-old-or-copied-folder) requires that, so the scenario excuses that round for those five clients. It then passed 50 runs of 50.
