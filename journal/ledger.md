# The ledger

**The ledger is the state that every server works out from the log, and a hostile proposer cannot hurt it.** Every entry is idempotent, only an entry that changes something is charged for,
and everything follows at the end of a block. A round's 350,000 holdings take 83 ms, or 118 ms beside two liars.

Two rules came later.

- **A stall aborts its round.** A server's vote to close says whether it was able to take uploads. Unless three of the five say so, the ledger aborts the round as `stalled`, and nothing is opened.
- **Numbers are lent, and keys are remembered.** A member that has been in no round for 90 days of published rounds loses its number. It gets another by signing with its key. The ledger keeps its key and its invitation for good, in 39 bytes.

The ledger also [sizes a whole table](whole-tables.md#how-the-table-grows-and-shrinks), [orders the hashes of a factored one](factored-tables.md#what-the-ledger-does-for-factored-tables), [voids a stuck round](void.md) and [ends an era](changing-servers.md#replacing-a-server).

- [What a hostile proposer cannot do](#what-a-hostile-proposer-cannot-do)
- [A stall must not thin a published round](#a-stall-must-not-thin-a-published-round)
- [Members who go away, and members who must go](#members-who-go-away-and-members-who-must-go)

## What a hostile proposer cannot do

The log orders entries, but its proposer may be one of the two liars, and can put anything in a block: garbage, or an honest server's
old entries a thousand times. Times here are from `go test ./internal/ledger -bench .`, five iterations each on a machine busy with other
work, so read them as rough.

### No sequence numbers

The usual defence against replay is a counter for each sender. A wiped server does not know its counter, and one lost entry holds up the
votes behind it. Instead every entry is idempotent, and quotas are charged only for entries that change something. One test
plays random entries into two ledgers, doubles every entry for one of them and restores it from its snapshot before every block.

Two things had to bend to fit:

- A server's later vote on a newsroom cannot *replace* its earlier one, or a replay would flip it back. Votes accumulate, and carry an
  expiry so that mistakes do not fill a server's 64 places for ever.
- "Changes something" is not enough for holdings. A liar could pad each new holding to 64 KB and make 50,000 valid entries a round,
  3 GB. So an entry costs its length plus 4 against a budget of 8 a client. An honest server spends at most 5, even with one holding an
  entry. The liar is held to about 14 MB, eight times an honest server.

### Everything follows at the end of the block

Entries only record what was said. Buckets, closes and verdicts are worked out once, after the last entry. A proposer then gains nothing
by putting a close before the holdings, or a give-up before the fifth vote. It also means that votes are never refused for arriving
before the previous round is finished, which would have needed the servers to send them again.

### Enrolments are verified last

An enrolment has two signatures, and an entry of 256 takes 45 ms to verify. Had that been done when the entry is parsed, like the
server's own signature, a proposer could make everyone spend 0.7 s on each 1 MiB block of replays, and each honest entry would be verified
once for every time the log looks at it. They are verified in `Apply`, and only for an enrolment that would otherwise succeed. A replayed entry
costs 0.23 ms. A forged enrolment bars its server until the next close, so a liar wastes one verification a round.

The cost is that the work is on one core, with the ledger locked: about 9 s in all for 50,000 enrolments, and up to 0.8 s for a block
that holds nothing else. That happens once in a client's life, so it was left. Verifying a block's enrolments on all cores is the next step
if it matters.

### Anyone could enrol another's key

[The reading of the log and the ledger](testing.md#the-log-and-the-ledger) found this, and that of the cryptography saw it too: an enrolment did not prove possession of its key.
A joining client shows its key to all seven. A hostile one could enrol it first with a hostile
newsroom's invitation, and the client would see only that it had joined. Suspending that newsroom, the one remedy for spam, would then
throw out honest sources. The client now signs too: a third verification, and 224 enrolments an entry instead of 256.
`TestNobodyEnrolsAnothersKey`.

### A mistake that only real servers showed

`Published` was first refused for a round that five servers had already published, since it could change nothing that mattered. Then
`lanternwall status`, on seven healthy servers, showed some of them one and two rounds behind: the sixth and seventh votes were never counted.
A server that is merely the furthest away would have looked worse with every round. Such votes now count for 16 rounds more.

### A verdict is a bitmap

A vote must fit in 64 KiB even if every client is convicted; a list of numbers stops at 16,000. A bitmap costs up to 6 KB for one
culprit among 50,000, seven times a round, and nothing when there is none. It limits a federation to 500,000 enrolments in its life.
That limit went when [numbers came to be lent](#members-who-go-away-and-members-who-must-go).

### Figures, for 50,000 clients

| | all honest | two servers hold a false header for every client |
| --- | --- | --- |
| parse and apply a round's 350,000 holdings | 83 ms | 118 ms |
| snapshot with that round open | 4.5 ms, 3.8 MB | 75 ms, 7.5 MB |

Not bounded here: the number of entries in a block. Each costs a signature check before the ledger sees it, so that limit belongs to the log.

### Attacks that did not work

[The same reading](testing.md#the-log-and-the-ledger) tried these. [That of the protocol code](testing.md#the-protocol-code) also tried the first, by replaying holdings.

- *Spending another's quota or room* by replaying its entries as proposer. Entries without effect are free, and room is the sender's.
- *Ordering entries inside a block.* Holdings after the fifth close are admitted, on every server alike. Five votes beat five give-ups,
  and no text share leaves before the block is applied.
- *Overflowing the terms or a snapshot's fields.* Demand, capacity and the number of rounds are bounded before they are stored.
- *Stalling the ledger with enrolments.* Each verification enrols a client or bars its server, so the quotas bound the total. One block
  can still hold the lock for about a second.

## A stall must not thin a published round

When two servers stopped the log for minutes, two rounds came out afterwards with 4 and 8 of their 40 clients. Servers refuse uploads while
the log is silent. But they voted to close by the clock, so the votes were waiting when the log came back. Any outage did the same. The
drill never noticed, because its checker excused everything during a fault beyond the budget.

### Four ways to notice a stall

| | for | against |
| --- | --- | --- |
| Stop the round's clock during a stall | no round is lost | Clients must go on after a deadline, in two rounds at once, on an entry's word. With whole tables two rounds' uploads would share the links |
| Let the ledger measure gaps between blocks | no votes, and liars have no say | It sees neither failing disks nor terms that were published late. A block carries the time of the one before, so the gap shows only after the close |
| Abort if the crowd is smaller than last time | no needless aborts | Fake members can fill the gap, and an evening's real decline looks the same |
| **Each server vouches in its vote** | sees every reason for refusing uploads; clients need not change | one more kind of vote; a round is lost, though it might have filled again |

Only the last was built.

### The numbers in the rule

- **Three vouchers, not five.** Five would be stronger. But with one server down and two restarted in turn, fewer than five were up all
  along, though every client got in. Three is the least that includes an honest server.
- **Who cannot vouch votes a third of a period late.** Otherwise two liars and one restarted server could be among the first five. It was
  a sixth, until [a review](#what-a-review-made-of-the-rule) found that a server with a backlog waits as long before it vouches.
- **A break is more than 5 s and more than a quarter of a period.** Our first draft added up all silences over 2.5 s. Two obstructing
  servers can make 4 s, so at a period of 10 s they could have aborted rounds at will. For the same reason a server now refuses uploads
  after 5 s of silence, where it was 2.5 s. At the usual period it was 5 s already.
- **A break counts from the last block, not from when the server noticed.** Three servers that die in the middle of the sending time leave
  four that take uploads for five more seconds. None of those can be admitted.

### What we measured

The checker now fails any published round with under three quarters of the clients that the workload leaves. At first it did so whatever the
faults, which was wrong. In `amnesia` a liar is needed for the quorum while two others are down, and keeps a third of the clients out. That is
censorship beyond the budget, with the log running, and the threat model lists it. It is the one excuse.
`drill/workloads/tests/stalls.json` stops three servers, or all seven, at five different moments.

| whole tables, 400 clients, one run each | before | after |
| --- | --- | --- |
| participants in the rounds that a long stall hit | 141, 344, 356 and 223 | all four aborted |
| rounds aborted that would have been full | none | 3 |

So the rule is cautious: a stall that runs a few seconds into the next round costs that one too. We kept that, because a client that has
lost every server waits up to half a period before it tries again.

### What the rule does not do

If three or four servers cannot take uploads while the log runs on, the others see nothing wrong, and vouch. The ledger cannot tell that
from two crashes and a restart. A stall of under 5 s is never a break, which matters only at periods of a few seconds.

### What a review made of the rule

[The reading of factored tables](testing.md#factored-tables) broke it once. The test failed before the fix.

| What an attacker could do | Why | The fix | Test |
| --- | --- | --- | --- |
| With two servers, cancel a full round after one honest restart | A Stall waited a sixth of a period, so that the Closes would come first. But a Close waits as long for a backlog. In the test, the Stall came at 5.1 s and the Close at 5.4 s | A Stall waits for a third of a period after the deadline | `TestTrapAStallComesAfterEveryClose` |

Three other attacks failed.

| We tried to | What stops it |
| --- | --- |
| Abort a round as stalled with two votes | Three of the first five are then honest, and vouch |
| Stop a close for good, or by restarts | A vote needs only a new block, the terms and a working disk. An idle log still makes blocks |
| Get a thin round out of an outage | When the log stops, all honest servers see a break, and two liars are one voucher short |

One limit is left.

- **Short periods.** A round's terms must be out half a period before its deadline, and the verdict that fixes them may leave only one period.
  Two servers can pause the log for 4 s, both before that verdict's block and after it. At 30 s there is room for that. At 5 s there is not.
  This is on paper. The drill's liars do not time their pauses, and did not manage it.

## Members who go away, and members who must go

A verdict names the convicted in a bitmap, which must fit in one statement. That allowed 500,000 numbers, and each enrolment took one for ever.
A federation of 50,000 whose members stay for half a year would have stopped taking sources in its fifth year. That is arithmetic; no run has shown it.
A newsroom could not take back one lost invitation. The only way to shut out one stolen laptop was to suspend its whole newsroom.

### What the ledger remembers

| option | bytes for an expired member | why not |
| --- | --- | --- |
| forget it, and free the invitation | 0 | Whoever finds the old invitation takes the place, and the source is shut out. |
| remember that the serial was used, and take the old enrolment as proof | 1/4 | The invitation's holder, or the newsroom, can sign an enrolment for a second key. The invitation would work twice. |
| give the member a certificate from five servers | 1/4 | It must be checked against retired keys, and a member that left before it was signed has none. |
| **keep the key** | 39 | Chosen. A million invitations make a snapshot 39 MB longer. |

Only the last was built. The state is bounded by the quotas that five operators have voted, and at most by 10,000,000 invitations.

### Coming back

The first plan was for the client to send its enrolment again, which needed no new message. But enrolments are in the log. One liar could have
replayed them all, kept every number taken, and so blocked newcomers. Signing a counter does not help: a liar that calls a client expired can ask
for the next values too. So the member signs a *ticket* that hashes a round's headers, and that is replaced at each sweep.

A client that comes back always gets another number. Keeping the old one where it was still free would have saved two handshakes, and left the
change of number to run first in a federation's fifth year. For the same reason, old numbers are lent again before new ones.

The client believes a new number only from three servers. With its entry's word, two liars could have had it sign headers that nobody would take.

### When a number is safe to lend again

A server skips the signature of a packet whose chain its sealing key knows, and it keeps chains by number. The old holder could therefore have sent
a malformed table in the new holder's name, and had it excluded. A key is named for at most 30 rounds, and two rounds are open at once. So a number
rests until the ledger has forgotten the round 32 after the one that ended its lease. That also covers every round that admitted the old holder.

### Smaller choices about members

- **Absence is counted in published rounds,** not by the clock. An outage, a run of aborted rounds or a proposer's clock then expires nobody.
- **A removal names the invitation.** A number could change hands between the first vote and the fifth.
- **A lowered quota does not stop a return.** It never removed anyone, and if it did now, cutting a source off would be a way to expel it.
- **Only the newsroom can list its invitations,** and the list does not show who has expired. Either would tell when a source was there.
- **Removals are listed by each server, and are not in the signed record.** Five who could remove in secret could also sign a record without it.
  Any honest server shows the list. A mirror does not.

### What was reviewed, and what was not measured

[The reading of the newest code](testing.md#the-newest-code) tried three attacks, and none worked. One set an old holder's chain against a number's new holder, but the rest of 32 rounds is long enough.
The others were saving a ticket's signature for later, and two liars giving a client a false number. We later found, and mended, that [one liar could give it the number zero](outbox.md#counting-servers).

The largest test with real servers has four members. Nothing was timed with millions in the register, or with thousands returning at once.
