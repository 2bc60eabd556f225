# Suspicions

The review of b1f8cdc suspected these by reading, and had no test for them.

## Edges

- The private port does not check `Host`. It was true, and is [bug 67](bugs/bug-67-rebinding.md).
- The client port keeps a failed read of a recent round. It was true, and is [bug 68](bugs/bug-68-kept-failure.md).
- A page of under 64 KiB can count as a large reply, because the pool goes by its capacity. It was true, and went with [bug 21](bugs/bug-21-unread-replies.md): see `TestABodyCountsByItsLength`.

## Leads from the testers

- An empty or cut `withheld.toml` brings posts back. It was true, and is [bug 84](bugs/bug-84-withheld-list-cut.md).
- A crash can lose a `Published` that a slow `OnEvent` had yet to take. True, but no bug: the post is out once and gone from `Waiting`, and a write that waited for the callback, or a note on disk, would show who posted. `client.Kind` now says so.
- A reader that restarts can keep a notice for good. It was true, and is [bug 85](bugs/bug-85-fuller-copy.md).
- `live.js` says "Newest rounds" during a 503. It was true, and is [bug 86](bugs/bug-86-live-page.md).
- A mirror forgets moves. It was true, and is [bug 87](bugs/bug-87-mirror-moves.md).
- A server on other ports than it announces gets no advice. It was true, and is [bug 88](bugs/bug-88-other-port.md).
- Voting again does not renew a vote. It was true, and is [bug 89](bugs/bug-89-vote-renewal.md).

## The client

- The page says "Waiting" when Cancel is too late. It was true, and is [bug 111](bugs/bug-111-late-cancel.md).
- `post` loses sight of a post with many steps. It was true, and is [bug 112](bugs/bug-112-endless-steps.md).
- Small errors of the clock stay. It was true, and is [bug 113](bugs/bug-113-small-clock-errors.md). That covers steps, and a clock that runs fast.
- A removed member never learns of its post. [Bug 39](bugs/bug-39-suspended-unsettled.md) covered it: every key that the ledger knows is sent old rounds.
- A client with a frozen terminal goes on, and publishes. [Bug 40](bugs/bug-40-cancel-blocked.md) covered it: the page answers, so the post can be cancelled.
- A browser ignores a new link after an exclusion or a forgotten passphrase. [Bug 43](bugs/bug-43-client-stuck.md) covered those two. Joining again only to read still takes clearing the site's data, because a link alone must erase nothing.
- The oldest recent round is cut when the ring wraps. [Bug 41](bugs/bug-41-partial-round.md) covered it: a round with another number of posts is not shown.
- `post --kept` drops the answers after one that fails. A tester suspected it. It was true, and is [bug 114](bugs/bug-114-kept-answers.md).

## Storage

- A round that is already wanted waits out its backoff. A tester suspected it. It was true, and is [bug 115](bugs/bug-115-stale-backoff.md).
- A liar's vote also fails Docker's health check, and `withhold`'s wait. Both read the status, which [bug 15](bugs/bug-15-far-expiry.md) mended.
- A retired key of mode 0400 is not overwritten. [Bug 23](bugs/bug-23-retired-keys.md) covered it: the file is made writable first.
- A damaged round with a withheld post stops a mirror, or a change of era. [Bug 44](bugs/bug-44-damaged-file.md) covered it, in `Archive.Withhold`, which both use.
- A passing read error of the era's file erases the folder. [Bug 8](bugs/bug-08-era-file.md) covered it: the log says which era it is of.
- EIO does not set `Damaged`, and a mirror logs no damage. Bug 44 covered both, in `asDamage` and `withhold.Watch`.
- A lost index takes `apart/` with it. It was true, and is [bug 155](bugs/bug-155-forgotten-rounds.md).
- A server says `serving` while it lacks texts. True, and meant: otherwise a liar could keep it out of that state. Since [bug 76](bugs/bug-76-last-copy.md), `status` says which peer not to rebuild.
- A server says `serving` one round behind. True while it runs, when that round is on its way. After a start or a stall it needs every final round: see [bug 49](bugs/bug-49-serving-after-partition.md).
- `roundCache` keeps a read error. That is [bug 68](bugs/bug-68-kept-failure.md).
- A liar can slow the rebuilding of an archive. True by reading, and no bug: to end an honest peer's reply it must deliver the next true round first, each time that peer is asked. So the archive still grows by about a round for each round trip. That was not measured.

## The log

- Cancelled ranges overflow the status. [Bug 15](bugs/bug-15-far-expiry.md) covered it: the status lists 32 for each newsroom.
- A panic in the replay of the WAL ends the process, and a second restart signs with no lock. Bugs [1](bugs/bug-01-restart-fork.md) and [3](bugs/bug-03-long-height.md) covered both: nothing is replayed, and the lock is saved.
- A server that is cut off calls itself caught up. [Bug 49](bugs/bug-49-serving-after-partition.md) covered it: `Status.Current` needs four fresh reports.
- A wiped server may vote again on one block. [Bug 4](bugs/bug-04-lost-votes.md) covered it, and the threat model now says until when it counts as faulty. What is left is the known bug `needed-lost-vote`.
- Three wrong clocks can move the log's time, or two liars and one. [Bug 31](bugs/bug-31-clock-jump.md) covered it: five servers set it back, whoever moved it.
- A second history's snapshot overwrites the true ledger. That is [bug 54](bugs/bug-54-snapshot-of-a-fork.md), which lists what it cannot find.
- Four empty disks wait for ever if one holder is down, and say `disk-failing`. [Bug 33](bugs/bug-33-two-disks.md) lets one disk restore the rest, and [bug 45](bugs/bug-45-false-status.md) mended the word. They still wait for three sound servers or all seven, which is meant.
- `recordHoldings` ignores numbers above the count of members. True, and no bug: the entry then forwards a submission that the peer already has.
- The drill's operator of a seat never votes again if its founder was killed for good. It was true, in the drill alone. That operator now votes at the newcomer once it has the seat: see `TestASeatsOperatorVotesAtTheNewcomerOnceThatIsSeated`.
- `machines-rolled-back` needs less than three whole machines. A tester suspected it. It was true: one is enough. The README and [bug 2](bugs/bug-02-second-history.md) now say so, and it is still open.

## Restarts

- A rotated WAL's name is not synced. [Bug 3](bugs/bug-03-long-height.md) covered it: the server's own WAL is never rotated.
- `MkdirAll` trusts a folder that exists, and a start trusts a killed process's rename. [Bug 10](bugs/bug-10-folder-syncs.md) covered both.
- The upgrade to bug 1's first fix replays another path. That fix is gone, and nothing is replayed.
- A peer's claim of five precommits is forgotten at a restart. No bug: it matters only for a block that is decided, which the server then fetches.

## Rounds

- A share can leave just after the void. [Bug 13](bugs/bug-13-voided-post.md) covered it: `serveFeed` sends no share of a voided round.
- `vote void` goes ahead on a server that has the posts. Bug 13 covered that too.

## Anonymity

- The network can halve the crowd as two liars could. [Bug 11](bugs/bug-11-bisection.md) covered it: a round whose tags may be open is never given up.
- A given-up round hides how thin its crowd was. Since bug 11 its tags are not opened, so it shows nothing of that crowd.
- Colluders can use up the forwards of all five honest entries, and a restarted peer allows only 64. [Bug 18](bugs/bug-18-forward-budget.md) covered both. The queue of 15,000 is [bug 143](bugs/bug-143-entry-burst.md).
- Liars can demote the honest servers again after each miss. [Bug 19](bugs/bug-19-herding.md) covered it.
- Liars beside a third server can admit a crowd that grows slowly, and so narrow down an old post. True, and is [bug 225](bugs/bug-225-growing-crowd.md), which is open.

## Load

- A hostile proposer can move the deadline about 4 s earlier. True: see [bug 135](bugs/bug-135-early-close.md).
- The first era does not wait for seven keys. It was true, and is [bug 153](bugs/bug-153-founding-race.md).
